// Package revocation refuses every request of a revoked user, on new and open connections alike.
package revocation

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/rpc"
	"github.com/timbrel-animation/cowstore/internal/sched"
)

const (
	pollInterval = time.Second
	// fetchTimeout ends a request to a replica that hangs, so that the next one can find the leader.
	fetchTimeout = 5 * time.Second
)

// Source answers protocol.ListRevocations.
type Source func(context.Context, *protocol.ListRevocationsRequest) (*protocol.RevocationList, error)

// Filter is a node's in-memory copy of the revoked credential IDs.
type Filter struct {
	source Source
	// revokedIDs is sorted. It is nil until the first fetch, so that a restart readmits nobody.
	revokedIDs atomic.Pointer[[]uint64]
}

// InstallFilter puts a Filter in front of every handler that mux has.
func InstallFilter(mux *rpc.Mux, source Source) *Filter {
	filter := &Filter{source: source}
	mux.Wrap(func(_ *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if err := filter.checkPeer(rpc.GetPeer(ctx)); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
	return filter
}

func (f *Filter) checkPeer(peer rpc.Peer) error {
	if !peer.IsRevocable() {
		return nil
	}
	revokedIDs := f.revokedIDs.Load()
	if revokedIDs == nil {
		return errcode.Unavailable.Errorf("this node has not yet fetched the revoked credentials from the catalog")
	}
	if _, isRevoked := slices.BinarySearch(*revokedIDs, peer.CredentialID); isRevoked {
		return errcode.PermissionDenied.Errorf("the credentials of user %q are revoked", peer.Name)
	}
	return nil
}

// Run keeps the copy current until ctx ends. While the source fails, the last copy stays in force.
func (f *Filter) Run(ctx context.Context) {
	request := &protocol.ListRevocationsRequest{}
	for ctx.Err() == nil {
		if err := f.fetchRevocations(ctx, request); err != nil {
			slog.Debug("fetch revoked credentials", "error", err)
		}
		_ = sched.Sleep(ctx, sched.System, pollInterval) // It fails only when ctx ends.
	}
}

// fetchRevocations updates the copy, and advances request past it.
func (f *Filter) fetchRevocations(ctx context.Context, request *protocol.ListRevocationsRequest) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	list, err := f.source(ctx, request)
	if err != nil {
		return err
	}
	revokedIDs := list.CredentialIds
	if len(revokedIDs) == 0 {
		f.revokedIDs.CompareAndSwap(nil, &revokedIDs)
		return nil
	}
	request.NewestCredentialId = revokedIDs[len(revokedIDs)-1]
	slices.Sort(revokedIDs)
	f.revokedIDs.Store(&revokedIDs)
	return nil
}

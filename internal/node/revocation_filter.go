package node

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	pollInterval = time.Second
	// fetchTimeout ends a request to a replica that hangs, so that the next one can find the leader.
	fetchTimeout = 5 * time.Second
)

// revocationSource answers protocol.ListRevocations.
type revocationSource func(context.Context, *protocol.ListRevocationsRequest) (*protocol.RevocationList, error)

// revocationFilter is a node's in-memory copy of the revoked credential IDs.
type revocationFilter struct {
	source revocationSource
	// list is nil until the first fetch, so that a restart readmits nobody.
	list    atomic.Pointer[protocol.RevocationList]
	changed sched.Signal
}

// installRevocationFilter puts a revocationFilter in front of every handler that mux has.
func installRevocationFilter(mux *rpc.Mux, source revocationSource) *revocationFilter {
	filter := &revocationFilter{source: source, changed: sched.NewSignal()}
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

func (f *revocationFilter) checkPeer(peer rpc.Peer) error {
	if !peer.IsRevocable() {
		return nil
	}
	list := f.list.Load()
	if list == nil {
		return errcode.Unavailable.Errorf("this node has not yet fetched the revoked credentials from the catalog")
	}
	if list.IsRevoked(peer.CredentialID) {
		return errcode.PermissionDenied.Errorf("the credentials of user %q are revoked", peer.Name)
	}
	return nil
}

// Run keeps the copy current until ctx ends. While the source fails, the last copy stays in force.
func (f *revocationFilter) Run(ctx context.Context) {
	request := &protocol.ListRevocationsRequest{}
	for ctx.Err() == nil {
		if err := f.fetchRevocations(ctx, request); err != nil {
			slog.Debug("fetch revoked credentials", "error", err)
		}
		_ = sched.Sleep(ctx, sched.System, pollInterval) // It fails only when ctx ends.
	}
}

// fetchRevocations updates the copy, and advances request past it.
func (f *revocationFilter) fetchRevocations(ctx context.Context, request *protocol.ListRevocationsRequest) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	list, err := f.source(ctx, request)
	if err != nil {
		return err
	}
	fingerprint := list.ComputeFingerprint()
	if fingerprint == 0 {
		f.list.CompareAndSwap(nil, list)
		return nil
	}
	request.Fingerprint = fingerprint
	f.list.Store(list)
	f.changed.Notify()
	return nil
}

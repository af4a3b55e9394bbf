package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// revocationPollTimeout bounds the wait for each node's list while there is no leader.
const revocationPollTimeout = time.Second

// checkRevocations is an argument of rpc.Mux.Wrap. Unlike a node's periodic copy of the list, it refuses the first
// request after a revocation has been acknowledged.
func (s *Server) checkRevocations(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		switch {
		case !rpc.GetPeer(ctx).IsRevocable():
		case protocol.IsServedByFollowers(method):
			// The read has no effect, and its barrier makes the local state current.
			response, err := next(ctx, body, payload)
			if refusal := s.Database.ReadLocal(newCredentialCheck(ctx)); refusal != nil {
				response.Payload.Release()
				return rpc.Message{}, refusal
			}
			return response, err
		default:
			if err := s.checkCaller(ctx, method, body); err != nil {
				_, decodeError := method.DecodeRequest(body) // No replica would accept a malformed request.
				return rpc.Message{}, cmp.Or(decodeError, err)
			}
		}
		return next(ctx, body, payload)
	}
}

func newCredentialCheck(ctx context.Context) func(state.Reader) error {
	return func(reader state.Reader) error { return access.CheckCredentials(reader, rpc.GetPeer(ctx)) }
}

func (s *Server) checkCaller(ctx context.Context, method *rpc.Descriptor, body []byte) error {
	// A leader has applied every acknowledged revocation, and the request of a former leader fails by itself.
	term := s.term.Load()
	needsBarrier := term == nil || (*term).Err() != nil
	switch method {
	case protocol.GetReplicaStatus.Descriptor, protocol.ListCatalogReplicas.Descriptor, protocol.GetNodeProgram.Descriptor,
		protocol.Ping.Descriptor:
		needsBarrier = false
	case protocol.TrustCatalogDisk.Descriptor:
		return s.checkWithoutLeader(ctx)
	case protocol.ReadBackup.Descriptor:
		decoded, err := method.DecodeRequest(body)
		if err != nil {
			return err
		}
		if request := decoded.(*protocol.ReadBackupRequest); request.Offset > 0 {
			needsBarrier = false
		} else if request.IsUnconfirmed {
			return s.checkWithoutLeader(ctx)
		}
	}
	if needsBarrier {
		return s.Database.Read(ctx, newCredentialCheck(ctx))
	}
	return s.Database.ReadLocal(newCredentialCheck(ctx))
}

// checkWithoutLeader also asks the other replicas and the witnesses, because this disk may be old or empty.
func (s *Server) checkWithoutLeader(ctx context.Context) error {
	peer := rpc.GetPeer(ctx)
	own, err := s.listLoggedRevocations(ctx, nil)
	if err != nil || s.options.ListPeerAddresses == nil {
		return cmp.Or(err, own.CheckPeer(peer))
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, revocationPollTimeout)
	defer cancel()
	group := sched.NewGroup(s.scheduler, 0)
	for _, address := range s.options.ListPeerAddresses() {
		group.Go(func() error {
			// A node that does not answer may never return.
			list, _ := protocol.GetSavedRevocations.Call(ctx, s.options.Caller, address, &protocol.Empty{})
			return access.OmitRestoreRevocations(list).CheckPeer(peer)
		})
	}
	return cmp.Or(group.Wait(), own.CheckPeer(peer))
}

// listLoggedRevocations includes the entries that a replica without a leader has not applied.
func (s *Server) listLoggedRevocations(context.Context, *protocol.Empty) (list *protocol.RevocationList, err error) {
	err = s.Database.SimulateCommand(s.Database.GetLocalLevel(), func(tx *state.Tx) (err error) {
		var commands [][]byte
		if s.options.ListCommands != nil {
			commands, err = s.options.ListCommands(tx.Revision())
		}
		if hasLeader := errors.Is(err, errcode.Conflict); err != nil && !hasLeader {
			return err
		}
		list = access.ReplayRevocations(tx, commands)
		return nil
	})
	return list, err
}

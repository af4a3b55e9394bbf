package statecheck

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// ErrDivergent means that a majority of the replicas has contradicted this replica's state, or that a row is damaged.
var ErrDivergent = errors.New("the state of this catalog replica differs from the majority's")

// WaitForDivergence returns ErrDivergent, or nil once ctx has ended. After ErrDivergent the caller must stop the
// replica, and start it again only with an empty disk, which R14 then recovers.
func (s *Service) WaitForDivergence(ctx context.Context) error {
	for s.options.Scheduler.Wait(ctx, s.diverged, sched.NoTimeout) {
		if len(s.listReplicas()) > 1 {
			return ErrDivergent
		}
		s.options.Logger.Error("the only catalog replica has a damaged row: restore the catalog from a backup")
		s.options.Machine.Resume()
	}
	return nil
}

// handleDivergence accepts only a report about this process's last hash, so a delayed one cannot discard a
// repaired state.
func (s *Service) handleDivergence(_ context.Context, compared *protocol.StateRange) (*protocol.Empty, error) {
	if compared.Index == 0 || compared.Index != s.hashedIndex.Load() {
		return nil, errcode.Conflict.Errorf("the last comparison of this replica was not at index=%d", compared.Index)
	}
	s.diverged.Notify()
	return &protocol.Empty{}, nil
}

// reportDivergence tells each replica that the majority has contradicted. The next comparison repeats a lost report.
func (s *Service) reportDivergence(
	ctx context.Context, compared *protocol.StateRange, replicas []*protocol.NodeStatus, hashes []*protocol.StateHash,
) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, requestTimeout)
	defer cancel()
	isLeaderDivergent := false
	for index, replica := range replicas {
		if classifyHash(hashes[index], hashes) != Divergent {
			continue
		}
		if replica.Name == s.options.Name {
			isLeaderDivergent = true
		} else {
			_, _ = protocol.ReportDivergence.Call(ctx, s.options.Caller, replica.Address, compared)
		}
	}
	// The leader stops last, because that cancels its calls.
	if isLeaderDivergent {
		s.diverged.Notify()
	}
}

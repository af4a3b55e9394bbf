package statecheck

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	voterPollInterval = 200 * time.Millisecond
	// applyTimeout is how long another replica may take to apply a committed entry and to report that.
	applyTimeout = 5 * time.Second
)

// ErrDivergent means that a majority of the replicas has contradicted this replica's state, or that a row is damaged.
var ErrDivergent = errors.New("the state of this catalog replica differs from the majority's")

// WaitForDivergence returns ErrDivergent, or nil once ctx has ended. After ErrDivergent the caller must stop the
// replica, and start it again only with an empty disk, which R14 then recovers.
func (s *Service) WaitForDivergence(ctx context.Context) error {
	for s.options.Scheduler.Wait(ctx, s.diverged, sched.NoTimeout) {
		s.options.Logger.Error("this catalog replica has a damaged or divergent state")
		for {
			voters := s.options.ListOtherVoters()
			if s.isOutvoted.Load() || s.canDiscardDamagedState(voters) {
				return ErrDivergent
			}
			if len(voters) == 0 {
				break
			}
			if sched.Sleep(ctx, s.options.Scheduler, voterPollInterval) != nil {
				return nil //nolint:nilerr // ctx has ended.
			}
		}
		s.options.Logger.Error("the only catalog replica has a damaged row: restore the catalog from a backup")
		s.options.Machine.Resume()
	}
	return nil
}

// canDiscardDamagedState reports whether the other voters can serve without this replica. A suspended replica serves
// nothing, so one that has the state suffices.
func (s *Service) canDiscardDamagedState(voters []*protocol.CatalogReplica) bool {
	currentCount := 0
	for _, voter := range voters {
		if voter.Current {
			currentCount++
		}
	}
	return 2*currentCount > len(voters)+1 || currentCount > 0 && s.options.Machine.IsSuspended()
}

// IsAppliedElsewhere is the argument of state.Machine.SetPanicCheck. A command that fails on every replica is a defect
// of the program, for which none may discard its state.
func (s *Service) IsAppliedElsewhere(index uint64) (isApplied bool) {
	backoff.Retry(context.Background(), s.options.Scheduler, applyTimeout, func() bool {
		voters := s.options.ListOtherVoters()
		isApplied = slices.ContainsFunc(voters, func(voter *protocol.CatalogReplica) bool {
			return voter.AppliedIndex >= index
		})
		return isApplied || len(voters) == 0
	})
	return isApplied
}

func (s *Service) acceptDivergence() {
	s.isOutvoted.Store(true)
	s.diverged.Notify()
}

// handleDivergence accepts only a report about this process's last hash, so a delayed one cannot discard a
// repaired state.
func (s *Service) handleDivergence(_ context.Context, compared *protocol.StateRange) (*protocol.Empty, error) {
	if compared.Index == 0 || compared.Index != s.hashedIndex.Load() {
		return nil, errcode.Conflict.Errorf("the last comparison of this replica was not at index=%d", compared.Index)
	}
	s.acceptDivergence()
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
		s.acceptDivergence()
	}
}

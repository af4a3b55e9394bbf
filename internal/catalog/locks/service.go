// Package locks grants advisory byte-range locks to leases.
//
// Exclusive locks are rows, which a commit can require. Shared locks cost no log entry: they are in the memory of the
// leader and of their holder, which reports them to each new leader. An exclusive request waits for those reports, and
// makes the shared locks of a silent holder lapse.
package locks

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// cleanupInterval is how often the leader deletes the locks of ended leases that no request has met.
const cleanupInterval = 10 * time.Second

var errNoTerm = errcode.Unavailable.Errorf("this replica's lock service is starting or stopping")

// Service answers the lock RPCs of one catalog replica.
type Service struct {
	scheduler sched.Scheduler
	database  *state.Database
	logger    *slog.Logger
	// leadership is the context of the last call of RunLeader.
	leadership atomic.Pointer[context.Context]
	term       atomic.Pointer[term]
	// beginning serializes the changes of term.
	beginning *sched.Semaphore
}

// NewService returns a Service that answers while RunLeader runs.
func NewService(scheduler sched.Scheduler, database *state.Database, logger *slog.Logger) *Service {
	return &Service{scheduler: scheduler, database: database, logger: logger, beginning: sched.NewSemaphore(scheduler, 1)}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.ReportLocks, s.ReportLocks)
	rpc.Handle(mux, protocol.SetLocks, s.SetLocks)
	rpc.Handle(mux, protocol.TestLock, s.TestLock)
	rpc.Handle(mux, protocol.ListLocks, s.ListLocks)
	rpc.Handle(mux, protocol.ReadClock, s.ReadClock)
}

// ReadClock returns the wall time at which the term began, advanced by the monotonic clock.
func (s *Service) ReadClock(ctx context.Context, _ *protocol.Empty) (*protocol.ClockReading, error) {
	t, err := s.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	return &protocol.ClockReading{Term: t.id, Time: t.clockOrigin.Add(s.scheduler.Now()).UnixNano()}, nil
}

// RunLeader is called while this replica is the leader. It logs nothing in a cluster that uses no locks.
func (s *Service) RunLeader(ctx context.Context) {
	s.leadership.Store(&ctx)
	defer s.term.Store(nil)
	// Poll returns only ctx's error.
	_ = sched.Poll(ctx, s.scheduler, cleanupInterval, func() (bool, error) {
		if err := s.evictEndedLeases(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("the locks of ended leases were not deleted", "error", err)
		}
		return false, nil
	})
}

func (s *Service) evictEndedLeases(ctx context.Context) error {
	var hasUsedLocks bool
	err := s.database.ReadLocal(func(reader state.Reader) error {
		hasUsedLocks = currentTerm.Get(reader) != 0
		return nil
	})
	if !hasUsedLocks {
		return err
	}
	t, err := s.getTerm(ctx)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	leases := slices.Sorted(maps.Keys(t.holders))
	// A silent lease without locks loses nothing, and would delay the next term's exclusive locks.
	idleLeases := slices.DeleteFunc(slices.Clone(leases), func(lease uint64) bool {
		return t.holders[lease].rangeCount > 0 || t.unreported[lease] != nil
	})
	t.mutex.Unlock()
	if _, err = t.evictHolders(leases, nil); err == nil {
		_, err = t.evictHolders(idleLeases, &protocol.LockSet{})
	}
	return err
}

// getTerm returns the current term, and begins one if there is none.
func (s *Service) getTerm(ctx context.Context) (*term, error) {
	if t := s.term.Load(); t.isActive() {
		return t, nil
	}
	// A follower fails here, with the leader's address.
	if err := s.database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		return nil, err
	}
	leadership := s.leadership.Load()
	if leadership == nil || (*leadership).Err() != nil || s.beginning.Acquire(ctx) != nil {
		return nil, errNoTerm
	}
	defer s.beginning.Release()
	if t := s.term.Load(); t.isActive() {
		return t, nil
	}
	t, err := beginTerm(*leadership, s.scheduler, s.database)
	s.term.Store(t)
	return t, err
}

// checkLease requires a live lease of the caller.
func checkLease(ctx context.Context, reader state.Reader, lease uint64) error {
	row := namespace.GetLiveLease(reader, lease)
	if row == nil {
		return newLeaseEndedError(lease)
	}
	if user := rpc.GetPeer(ctx).GetPrincipal(); row.User != user {
		return errcode.PermissionDenied.Errorf("lease %d and its locks do not belong to user %q", lease, user)
	}
	return nil
}

// findFile is namespace.FindLockedFile with the caller's permissions.
func findFile(ctx context.Context, reader state.Reader, set *protocol.LockSet) (string, *protocol.FileInfo, error) {
	return namespace.FindLockedFile(reader, access.LoadPermissions(reader, rpc.GetPeer(ctx)), set)
}

func lookUpName(ctx context.Context, reader state.Reader, set *protocol.LockSet) (*protocol.LookupResponse, error) {
	return namespace.LookUpLockedName(reader, access.LoadPermissions(reader, rpc.GetPeer(ctx)), set)
}

func validateRange(set *protocol.LockSet, r *lockrange.Range) error {
	isName := set.Identity >= lockrange.MinNameIdentity
	switch {
	case r.Start >= r.End || r.End > lockrange.MaxEnd:
		return errcode.InvalidArgument.Errorf("lock range start=%d end=%d is empty or too large", r.Start, r.End)
	case isName != (r.Name != "") || isName != (r.Kind == protocol.LockRange_NAME) ||
		isName && set.Identity != lockrange.ComputeNameIdentity(set.Inode, r.Name):
		return errcode.InvalidArgument.Errorf("lock identity=%d does not match kind=%s and its name", set.Identity, r.Kind)
	}
	return nil
}

func validateSets(sets ...*protocol.LockSet) error {
	rangeCount := 0
	for _, set := range sets {
		if set.GetIdentity() == 0 || set.Inode == 0 {
			return errcode.InvalidArgument.Errorf("a lock requires a committed file, but its identity or inode is 0")
		}
		for _, r := range set.Ranges {
			if err := validateRange(set, r); err != nil {
				return err
			}
		}
		rangeCount += max(len(set.Ranges), 1)
		if err := limits.CheckLockCounts(len(set.Ranges), rangeCount); err != nil {
			return err
		}
	}
	return nil
}

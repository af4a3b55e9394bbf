package locks

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/locks/lockspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/lockrange"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// waitTimeout is below the silence after which a client suspects the leader and probes the other replicas.
	waitTimeout = 200 * time.Millisecond
	// recoveryPollInterval is how often a waiting request checks whether all holders have reported.
	recoveryPollInterval = 50 * time.Millisecond
	// A holder with maxEntriesPerHolder entries must report, which deletes those without ranges.
	maxEntriesPerHolder = 2 * limits.MaxLocksPerLease
)

// SetLocks replaces a lease's locks on a file.
func (s *Service) SetLocks(ctx context.Context, request *protocol.SetLocksRequest) (*protocol.SetLocksResponse, error) {
	set := request.Set
	t, denial, err := s.admitRequest(ctx, set)
	if err != nil {
		return nil, err
	}
	result, err := t.replaceSet(request, denial)
	if err != nil {
		return nil, err
	}
	status, found := result.status, result.blockers
	if hasEvicted, err := t.evictHolders(found.leases, set); hasEvicted || err != nil {
		return &protocol.SetLocksResponse{Status: protocol.SetLocksResponse_STALE}, err
	}
	if status == protocol.SetLocksResponse_APPLIED && lockrange.GetName(set) != "" {
		return t.lookUpLockedName(ctx, set, result.wasLogged)
	}
	response := &protocol.SetLocksResponse{Status: status}
	// This replica has applied the commits of the previous holder, because it has acknowledged them.
	describeFile := func(reader state.Reader) error {
		if path, file, err := findFile(ctx, reader, set); err == nil {
			response.File, response.Conflict = file, describeLock(reader, path, found.conflict)
		}
		return nil
	}
	if status == protocol.SetLocksResponse_APPLIED {
		return response, t.readAfterGrant(ctx, result.wasLogged || len(set.Ranges) == 0, describeFile)
	}
	return response, s.database.Read(ctx, describeFile)
}

// readAfterGrant confirms the leadership, unless skipsBarrier: a log entry has confirmed it, or nothing is held.
func (t *term) readAfterGrant(ctx context.Context, skipsBarrier bool, read func(state.Reader) error) error {
	if skipsBarrier {
		return t.database.ReadLocal(read)
	}
	return t.database.Read(ctx, read)
}

// TestLock returns a lock that conflicts with the request's.
func (s *Service) TestLock(ctx context.Context, request *protocol.TestLockRequest) (*protocol.TestLockResponse, error) {
	t, denial, err := s.admitRequest(ctx, request.Set)
	if err := cmp.Or(err, denial); err != nil {
		return nil, err
	}
	found, err := t.testSet(request.Set)
	t.addWaiter(request)
	for deadline := s.scheduler.Now() + waitTimeout; err == nil && len(found.leases) > 0; {
		timeout := deadline - s.scheduler.Now()
		if timeout <= 0 || ctx.Err() != nil || found.conflict != nil && !request.Waits {
			break
		}
		s.scheduler.Wait(ctx, found.changed, min(timeout, recoveryPollInterval))
		found = t.lockAndFindBlockers(request.Set)
	}
	response := &protocol.TestLockResponse{
		IsRecovering: found.conflict == nil && len(found.leases) > 0, IsDeadlocked: t.removeWaiter(request),
	}
	if err != nil {
		return nil, err
	}
	return response, s.database.Read(ctx, func(reader state.Reader) error {
		path, _, err := findFile(ctx, reader, request.Set)
		response.Conflict = describeLock(reader, path, found.conflict)
		return err
	})
}

// admitRequest checks the lease. denial is set if the caller may not read the file.
func (s *Service) admitRequest(ctx context.Context, set *protocol.LockSet) (t *term, denial, err error) {
	if err := validateSets(set); err != nil {
		return nil, nil, err
	}
	if t, err = s.getTerm(ctx); err != nil {
		return nil, nil, err
	}
	checkCaller := func(reader state.Reader) error {
		_, _, denial = findFile(ctx, reader, set)
		return checkLease(ctx, reader, set.Lease)
	}
	if s.database.ReadLocal(checkCaller) != nil || denial != nil {
		// A former leader may lack a recent lease or grant.
		err = s.database.Read(ctx, checkCaller)
	}
	return t, denial, err
}

// blockers is what prevents a grant. It is zero if nothing does.
type blockers struct {
	// leases hold conflicting locks or, if conflict is nil, have yet to report.
	leases   []uint64
	conflict *protocol.LockInfo
	// changed is closed when conflict may have been released.
	changed <-chan struct{}
}

// findBlockers requires the mutex.
func (t *term) findBlockers(requested *protocol.LockSet) (found blockers) {
	isName := lockrange.GetName(requested) != ""
	if isName && !hasExclusiveRange(requested.Ranges) {
		return found
	}
	conflicts := slices.DeleteFunc(t.files.findConflicts(requested), func(held *protocol.LockInfo) bool {
		return isName && !held.Range.IsExclusive && !t.isResponsive(held.Lease)
	})
	for _, conflict := range conflicts {
		found.leases = append(found.leases, conflict.Lease)
	}
	switch {
	case len(conflicts) > 0:
		found.conflict, found.changed = conflicts[0], t.files[requested.Identity].changed
	case isName:
		found.leases = t.listAwaitedNameHolders()
	case t.awaitsReports(requested):
		found.leases = slices.Sorted(maps.Keys(t.unreported))
	}
	return found
}

func (t *term) lockAndFindBlockers(requested *protocol.LockSet) blockers {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findBlockers(requested)
}

// testSet returns the blockers that remain after the eviction of ended and silent leases.
func (t *term) testSet(requested *protocol.LockSet) (blockers, error) {
	for {
		found := t.lockAndFindBlockers(requested)
		if hasEvicted, err := t.evictHolders(found.leases, requested); !hasEvicted {
			return found, err
		}
	}
}

// decision is the result of a SetLocksRequest.
type decision struct {
	status    protocol.SetLocksResponse_Status
	blockers  blockers
	wasLogged bool
}

// replaceSet decides request. It returns denial, if that is not nil, unless the request only releases locks.
func (t *term) replaceSet(request *protocol.SetLocksRequest, denial error) (decision, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	set := request.Set
	current := t.acceptSequence(request)
	if current == nil {
		return decision{status: protocol.SetLocksResponse_STALE}, nil
	}
	previous := current.set
	added := lockrange.Filter(set.Ranges, func(r *lockrange.Range) bool { return !lockrange.Covers(previous.Ranges, r) })
	if len(added) > 0 {
		rangeCount := t.holders[set.Lease].rangeCount + len(set.Ranges) - len(previous.Ranges)
		if err := cmp.Or(denial, limits.CheckLockCounts(len(set.Ranges), rangeCount)); err != nil {
			return decision{}, err
		}
		if found := t.findBlockers(replaceRanges(set, added)); len(found.leases) > 0 {
			return decision{status: protocol.SetLocksResponse_BLOCKED, blockers: found}, nil
		}
	}
	wasLogged, err := t.commitSet(current, set)
	return decision{status: protocol.SetLocksResponse_APPLIED, wasLogged: wasLogged}, err
}

// acceptSequence returns the entry that request changes, or nil if the request is stale. It requires the mutex.
func (t *term) acceptSequence(request *protocol.SetLocksRequest) *entry {
	h := t.holders[request.Set.Lease]
	if h == nil || !h.hasReported || !proto.Equal(t.getView(h), request.View) || request.Sequence < h.oldestSequence ||
		len(h.entries) > maxEntriesPerHolder {
		return nil
	}
	current := t.ensureEntry(request.Set)
	if current.isProposing || request.Sequence <= current.sequence {
		return nil
	}
	current.sequence = request.Sequence
	return current
}

// commitSet stores set in current. It requires the mutex, which it releases while it logs changed exclusive ranges.
func (t *term) commitSet(current *entry, set *protocol.LockSet) (wasLogged bool, err error) {
	previous, exclusive := current.set, lockrange.FilterExclusive(set.Ranges)
	areEqual := func(a, b *lockrange.Range) bool { return proto.Equal(a, b) }
	if !slices.EqualFunc(exclusive, lockrange.FilterExclusive(previous.Ranges), areEqual) {
		t.storeSet(replaceRanges(set, slices.Concat(previous.Ranges, set.Ranges)))
		current.isProposing = true
		_, err = t.proposeWithoutMutex(&lockspb.ChangeLocks{ExclusiveSet: replaceRanges(set, exclusive)})
		current.isProposing, wasLogged = false, true
	}
	switch {
	case err == nil:
		t.storeSet(set)
	case t.isActive():
		t.storeSet(previous)
	}
	return wasLogged, err
}

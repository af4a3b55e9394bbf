package locks

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxSearchedWaiterCount bounds the time for which one search for a deadlock holds the mutex.
const maxSearchedWaiterCount = 64

// addWaiter lets other requests find a deadlock through request, until removeWaiter.
func (t *term) addWaiter(request *protocol.TestLockRequest) {
	if len(request.BlockedOwners) > 0 {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		slices.Sort(request.BlockedOwners)
		t.waiters[request.Set.Lease] = append(t.waiters[request.Set.Lease], request)
	}
}

// removeWaiter reports whether request was the newest of a cycle of waiters. The others then find no cycle.
func (t *term) removeWaiter(request *protocol.TestLockRequest) (isDeadlocked bool) {
	if len(request.BlockedOwners) == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isDeadlocked, lease := t.closesCycle(request), request.Set.Lease
	remaining := slices.DeleteFunc(t.waiters[lease], func(r *protocol.TestLockRequest) bool { return r == request })
	if t.waiters[lease] = remaining; len(remaining) == 0 {
		delete(t.waiters, lease)
	}
	return isDeadlocked
}

// The remaining methods require the mutex.

func (t *term) closesCycle(request *protocol.TestLockRequest) bool {
	reached := []*protocol.TestLockRequest{request}
	for index := 0; index < len(reached); index++ {
		for _, blocker := range t.listWaitingBlockers(reached[index].Set) {
			if blocker == request {
				return true
			}
			if len(reached) < maxSearchedWaiterCount && blocker.RetryCount >= request.RetryCount &&
				!slices.Contains(reached, blocker) {
				reached = append(reached, blocker)
			}
		}
	}
	return false
}

// listWaitingBlockers returns the waiters whose blocked owners have a range that conflicts with requested.
func (t *term) listWaitingBlockers(requested *protocol.LockSet) (blockers []*protocol.TestLockRequest) {
	for _, conflict := range t.files.findConflicts(requested) {
		for _, waiter := range t.waiters[conflict.Lease] {
			if slices.ContainsFunc(t.files[requested.Identity].sets[conflict.Lease].Ranges, func(held *protocol.LockRange) bool {
				_, isBlocked := slices.BinarySearch(waiter.BlockedOwners, held.Owner)
				return isBlocked && isConflict(conflict.Lease, held, requested)
			}) {
				blockers = append(blockers, waiter)
			}
		}
	}
	return blockers
}

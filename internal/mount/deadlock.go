package mount

import (
	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/timbrel-animation/cowstore"
)

// listBlockedLocks returns the locks that stay held while the thread waits for a range of waiter. As on Linux, only
// the POSIX locks of a process count, because other threads may release those of an open file description.
func (t *lockTable) listBlockedLocks(
	waiter *lockHolder, processes process.CallInspector, threadID int,
) (locks []*cowstore.Lock) {
	if waiter.isOwnedByHandle.Load() {
		return nil
	}
	t.mutex.Lock()
	for _, holders := range t.holders {
		for _, holder := range holders {
			if !holder.matchesRequest(waiter) {
				continue
			}
			if held, _ := holder.ListRanges(); len(held) > 0 {
				locks = append(locks, holder.Lock)
			}
		}
	}
	t.mutex.Unlock()
	if len(locks) > 0 && processes.IsWaitingForDescriptionLock(threadID) {
		return nil
	}
	return locks
}

package mount

import (
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// listBlockedLocks returns the locks that stay held while the thread waits for a range of waiter. As on Linux, only
// the POSIX locks of a process count, because other threads may release those of an open file description.
func (t *lockTable) listBlockedLocks(waiter *lockHolder, threadID int) (locks []*cowstore.Lock) {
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
	if len(locks) > 0 && isWaitingForDescriptionLock(threadID) {
		return nil
	}
	return locks
}

// isWaitingForDescriptionLock reports whether the thread is known to call F_OFD_SETLKW, which no request shows.
func isWaitingForDescriptionLock(threadID int) bool {
	const commandIndex = 2
	call := readSystemCall(threadID)
	return len(call) > commandIndex && call[0] == strconv.Itoa(unix.SYS_FCNTL) &&
		call[commandIndex] == fmt.Sprintf("%#x", unix.F_OFD_SETLKW)
}

package mount

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
)

// lockHolder has the locks of one of the kernel's lock owners on one file. The owner of a POSIX lock is a process, and
// that of an open file description lock or of flock is a handle.
type lockHolder struct {
	*cowstore.Lock
	identity, owner uint64
	kind            cowstore.LockKind
	// handle made the first request. A POSIX lock ends when any descriptor of its file is closed, so it never outlives
	// handle either.
	handle    *fileHandle
	createdAt time.Time
	// processID is 0 unless the first request was for a lock.
	processID uint32
	// isOwnedByHandle is set for flock, and once the locks have outlived a close by their process.
	isOwnedByHandle atomic.Bool
	// orderMutex is held by the requests that the watchdog may answer, so that no later request overtakes their handlers.
	orderMutex sync.Mutex
	// requestCount counts the requests in progress. The table's mutex guards it.
	requestCount int
}

// matchesRequest cannot rely on the owner alone. The kernel derives that of a handle from an address, which a new
// handle can get before the mount has served the RELEASE of the old one.
func (h *lockHolder) matchesRequest(request *lockHolder) bool {
	return h.owner == request.owner && h.kind == request.kind && (h.handle == request.handle ||
		!h.isOwnedByHandle.Load() && (h.processID == request.processID || min(h.processID, request.processID) == 0))
}

// listExclusiveRanges includes the ranges that have lapsed with their lease.
func (h *lockHolder) listExclusiveRanges() []cowstore.LockInfo {
	ranges, _ := h.ListRanges()
	return slices.DeleteFunc(ranges, func(r cowstore.LockInfo) bool { return r.Mode != cowstore.LockExclusive })
}

func (h *lockHolder) overlapsExclusiveRange(bytes cowstore.Range) bool {
	return slices.ContainsFunc(h.listExclusiveRanges(), func(held cowstore.LockInfo) bool {
		return held.Offset < getLockEnd(bytes) && bytes.Offset < getLockEnd(held.Range)
	})
}

func (h *lockHolder) hasPartialLock() bool { return isPartial(h.listExclusiveRanges()) }

func isPartial(ranges []cowstore.LockInfo) bool {
	return len(ranges) > 0 && ranges[0].Range != cowstore.Range{}
}

func (h *lockHolder) hasWholeLock() bool {
	return len(h.listExclusiveRanges()) > 0 && !h.hasPartialLock()
}

func (h *lockHolder) describe() save.LockHolder {
	return save.LockHolder{Handle: h.handle.Handle, CreatedAt: h.createdAt, ProcessID: int(h.processID)}
}

func describeHolders(holders []*lockHolder) (described []save.LockHolder) {
	for _, holder := range holders {
		described = append(described, holder.describe())
	}
	return described
}

// lockTable indexes the holders by their file's identity, which all kernel inodes of the file share. The zero value is
// empty.
type lockTable struct {
	mutex   sync.Mutex
	holders map[uint64][]*lockHolder
	// startedReleaseCount exceeds finishedReleaseCount while a release is in progress.
	startedReleaseCount, finishedReleaseCount atomic.Uint64
	// closingCount counts the closes in progress that will release locks.
	closingCount atomic.Int64
}

// acquireHolder returns the holder with the file, owner and kind of candidate, which it adds if there is none. The
// caller passes the result to releaseHolder.
func (t *lockTable) acquireHolder(candidate *lockHolder) *lockHolder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[candidate.identity] {
		if holder.matchesRequest(candidate) {
			holder.requestCount++
			return holder
		}
	}
	if t.holders == nil {
		t.holders = map[uint64][]*lockHolder{}
	}
	t.holders[candidate.identity], candidate.requestCount = append(t.holders[candidate.identity], candidate), 1
	return candidate
}

// releaseHolder ends a request, and removes a holder that has neither locks nor lapsed ones.
func (t *lockTable) releaseHolder(holder *lockHolder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder.requestCount--
	if ranges, err := holder.ListRanges(); holder.requestCount > 0 || len(ranges) > 0 || err != nil {
		return
	}
	remaining := slices.DeleteFunc(t.holders[holder.identity], func(h *lockHolder) bool { return h == holder })
	if t.holders[holder.identity] = remaining; len(remaining) == 0 {
		delete(t.holders, holder.identity)
	}
}

func (t *lockTable) listHolders(n *kernelInode) []*lockHolder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.holders[n.identity.Load()])
}

// listRequiredLocks returns the locks that a write to n relies on: this mount's exclusive locks on the file, through
// any descriptor. It fails with cowstore.ErrLockLost if one of those, or a writer's shared lock, has lapsed.
func (t *lockTable) listRequiredLocks(n *kernelInode) (locks []*cowstore.Lock, err error) {
	for _, holder := range t.listHolders(n) {
		isExclusive := len(holder.listExclusiveRanges()) > 0
		if isExclusive {
			locks = append(locks, holder.Lock)
		}
		if _, lapse := holder.ListRanges(); isExclusive || holder.handle.IsWriter() {
			err = cmp.Or(err, lapse)
		}
	}
	return locks, err
}

// hasPartialLock reports whether this mount has an exclusive lock on only a part of n's file.
func (t *lockTable) hasPartialLock(n *kernelInode) bool {
	return slices.ContainsFunc(t.listHolders(n), (*lockHolder).hasPartialLock)
}

// hasWholeLock reports whether this mount has an exclusive lock on all of n's file.
func (t *lockTable) hasWholeLock(n *kernelInode) bool {
	return slices.ContainsFunc(t.listHolders(n), (*lockHolder).hasWholeLock)
}

// hasExclusiveLock reports whether the kernel's lock owner has an exclusive range of n's file.
func (t *lockTable) hasExclusiveLock(n *kernelInode, owner uint64) bool {
	return slices.ContainsFunc(t.listHolders(n),
		func(holder *lockHolder) bool { return holder.owner == owner && len(holder.listExclusiveRanges()) > 0 })
}

// listPartialHolders returns the holders through which the process has locked a part of a file.
func (t *lockTable) listPartialHolders(processID int) (partial []*lockHolder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holders := range t.holders {
		for _, holder := range holders {
			if held, _ := holder.ListRanges(); int(holder.processID) == processID && isPartial(held) {
				partial = append(partial, holder)
			}
		}
	}
	return partial
}

// guardsEdits reports whether each edit in n's draft belongs to a holder that matches. It requires n's mutex.
func (t *lockTable) guardsEdits(n *kernelInode, matches func(*lockHolder) bool) bool {
	holders := slices.DeleteFunc(t.listHolders(n), func(holder *lockHolder) bool { return !matches(holder) })
	return n.save.HasOnlyEditsOf(describeHolders(holders))
}

// beginRelease counts a release as in progress until the call of finish.
func (t *lockTable) beginRelease() (finish func()) {
	t.startedReleaseCount.Add(1)
	return func() { t.finishedReleaseCount.Add(1) }
}

// watchReleases returns a function that reports whether a release has been in progress at any time since this call.
func (t *lockTable) watchReleases() (hasReleased func() bool) {
	finishedCount := t.finishedReleaseCount.Load()
	return func() bool { return t.startedReleaseCount.Load() > finishedCount }
}

package mount

import (
	"cmp"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/mount/save"

	"github.com/timbrel-animation/cowstore"
)

// unlockRange serves an unlock by the thread. Once it has reported the loss of writes, their handles may lock again.
func (h *lockHandler) unlockRange(holder *lockHolder, bytes cowstore.Range, threadID int) error {
	inodes := h.listWrittenInodes(holder)
	for _, n := range inodes {
		n.mutex.Lock()
		n.save.DismissKills(threadID)
		n.mutex.Unlock()
	}
	err := h.releaseRange(holder, bytes)
	for _, n := range inodes {
		n.mutex.Lock()
		err = cmp.Or(err, n.save.TakeLockFailure(holder.describe(), len(holder.listExclusiveRanges()) > 0))
		n.mutex.Unlock()
	}
	return err
}

// releaseRange commits what was written under holder's locks, and then releases bytes even if that failed. The writes
// then go to a recovery name, because a later commit could revert those of the next holders.
func (h *lockHandler) releaseRange(holder *lockHolder, bytes cowstore.Range) error {
	err := h.publishWrites(holder, bytes, false)
	defer h.locks.beginRelease()()
	return cmp.Or(err, holder.Release(h.ctx, bytes))
}

// restoreRanges undoes the grant of bytes in mode, before which holder had the ranges previous.
func (h *lockHandler) restoreRanges(
	holder *lockHolder, previous []cowstore.LockInfo, mode cowstore.LockMode, bytes cowstore.Range,
) (err error) {
	defer h.locks.beginRelease()()
	offset, end := bytes.Offset, getLockEnd(bytes)
	releaseUpTo := func(limit int64) {
		if offset < limit {
			err = cmp.Or(err, holder.Release(h.ctx, newLockRange(offset, limit)))
		}
	}
	slices.SortFunc(previous, func(a, b cowstore.LockInfo) int { return cmp.Compare(a.Offset, b.Offset) })
	for _, held := range previous {
		heldStart, heldEnd := max(held.Offset, offset), min(getLockEnd(held.Range), end)
		if heldStart >= heldEnd {
			continue
		}
		releaseUpTo(heldStart)
		if offset = heldEnd; held.Mode != mode {
			_, conversionError := holder.TryAcquire(h.ctx, held.Mode, newLockRange(heldStart, heldEnd))
			err = cmp.Or(err, conversionError)
		}
	}
	releaseUpTo(end)
	return err
}

func getLockEnd(bytes cowstore.Range) int64 {
	if bytes.Length == 0 {
		return math.MaxInt64
	}
	return bytes.Offset + bytes.Length
}

func newLockRange(start, end int64) cowstore.Range {
	if end == math.MaxInt64 {
		return cowstore.Range{Offset: start}
	}
	return cowstore.Range{Offset: start, Length: end - start}
}

// listWrittenInodes returns the inodes whose writes holder's locks may guard, or did until they lapsed.
func (h *lockHandler) listWrittenInodes(holder *lockHolder) (inodes []*kernelInode) {
	if held, lapse := holder.ListRanges(); len(holder.listExclusiveRanges()) > 0 {
		for _, handle := range h.files.listHandles() {
			if n := handle.inode; handle.IsWriter() && n.identity.Load() == holder.identity && !slices.Contains(inodes, n) {
				inodes = append(inodes, n)
			}
		}
	} else if (len(held) > 0 || lapse != nil) && holder.handle.IsWriter() {
		inodes = append(inodes, holder.handle.inode)
	}
	return inodes
}

// publishWrites publishes each draft that holder has had a part in, before it gives up bytes. keepsLock is that of
// save.Unlock.
func (h *lockHandler) publishWrites(holder *lockHolder, bytes cowstore.Range, keepsLock bool) (err error) {
	for _, n := range h.listWrittenInodes(holder) {
		err = cmp.Or(err, h.publishBeforeRelease(n, holder, bytes, keepsLock))
	}
	if err != nil {
		return err
	}
	return h.publishRollbackJournal(holder)
}

func (h *lockHandler) publishBeforeRelease(
	n *kernelInode, holder *lockHolder, bytes cowstore.Range, keepsLock bool,
) error {
	isExclusive := len(holder.listExclusiveRanges()) > 0
	if isExclusive {
		h.writeBackMappings(n)
	}
	hasMapper := h.hasSurvivingMapper(n, holder)
	defer h.lockBetweenAppends(n)()
	return h.publisher.runEvent(n, n.save.Unlock(save.Unlock{
		Holder: holder.describe(), KeepsLock: keepsLock, ReleasesExclusiveRange: holder.overlapsExclusiveRange(bytes),
		HasChangedUnderLock: isExclusive && !n.info.ChangedTime.Before(holder.createdAt),
		MayBeObserved:       func() bool { return h.mayBeObserved(n, holder, hasMapper && n.save.HasWriteback()) },
	}))
}

// mayBeObserved reports whether holder was killed beside others on this mount, whom no exclusive lock has kept from
// reading the writes to n. Unless isSharedMemory, an exclusive lock of its process guards all of them, as a mutex does.
func (h *lockHandler) mayBeObserved(n *kernelInode, holder *lockHolder, isSharedMemory bool) bool {
	var exclusive [][2]int64
	hasOtherHolder := false
	for _, other := range h.locks.listHolders(n) {
		held, _ := other.ListRanges()
		hasOtherHolder = hasOtherHolder || other.processID != holder.processID && other.kind == holder.kind && len(held) > 0
		for _, locked := range other.listExclusiveRanges() {
			if other.processID == holder.processID && !isSharedMemory {
				return false
			}
			exclusive = append(exclusive, [2]int64{locked.Offset, getLockEnd(locked.Range)})
		}
	}
	exclusive = mergeIntervals(exclusive)
	isUnlocked := func(written cowstore.Range) bool {
		return !coversInterval(exclusive, [2]int64{written.Offset, written.Offset + written.Length})
	}
	return hasOtherHolder && h.mayBeKilled(holder) && slices.ContainsFunc(n.draft.changes.ranges, isUnlocked)
}

// hasSurvivingMapper reports whether holder was killed beside another holder that may have a writable mapping of n. The
// caller must not hold n's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
func (h *lockHandler) hasSurvivingMapper(n *kernelInode, holder *lockHolder) bool {
	others := slices.DeleteFunc(h.locks.listHolders(n),
		func(other *lockHolder) bool { return other.processID == holder.processID || other.processID == 0 })
	return len(others) > 0 && h.mayBeKilled(holder) && slices.ContainsFunc(others, func(other *lockHolder) bool {
		isMapped, err := h.processes.HasWritableMapping(int(other.processID), h.getFileID(n))
		return isMapped || err != nil && !h.processes.IsReaped(int(other.processID))
	})
}

func (v *volume) mayBeKilled(holder *lockHolder) bool {
	return process.MayBeKilled(v.processes, int(holder.processID))
}

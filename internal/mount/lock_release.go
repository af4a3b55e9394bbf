package mount

import (
	"cmp"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore"
)

// unlockRange serves an unlock by the thread. Once it has reported the loss of writes, their handles may lock again.
func (h *lockHandler) unlockRange(holder *lockHolder, bytes cowstore.Range, threadID int) error {
	inodes := h.listWrittenInodes(holder)
	for _, n := range inodes {
		n.mutex.Lock()
		n.dismissKills(threadID)
		n.mutex.Unlock()
	}
	err := h.releaseRange(holder, bytes)
	for _, n := range inodes {
		n.mutex.Lock()
		for _, handle := range holder.listFailedHandles(n) {
			if err = cmp.Or(err, handle.diversion.cause); len(holder.listExclusiveRanges()) == 0 {
				handle.diversion = nil
			}
		}
		n.mutex.Unlock()
	}
	return err
}

// releaseRange commits what was written under holder's locks, and then releases bytes even if that failed. The writes
// then go to a recovery name, because a later commit could revert those of the next holders.
func (h *lockHandler) releaseRange(holder *lockHolder, bytes cowstore.Range) error {
	err := h.publishWrites(holder, bytes, h.publisher.finishDraft)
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
			if n := handle.inode; handle.isWriter && n.identity.Load() == holder.identity && !slices.Contains(inodes, n) {
				inodes = append(inodes, n)
			}
		}
	} else if (len(held) > 0 || lapse != nil) && holder.handle.isWriter {
		inodes = append(inodes, holder.handle.inode)
	}
	return inodes
}

// publishWrites calls publish for each inode with a draft that holder has had a part in, before it gives up bytes.
func (h *lockHandler) publishWrites(
	holder *lockHolder, bytes cowstore.Range, publish func(*kernelInode) error,
) (err error) {
	for _, n := range h.listWrittenInodes(holder) {
		err = cmp.Or(err, h.publishBeforeRelease(n, holder, bytes, publish))
	}
	if err != nil {
		return err
	}
	return h.publishRollbackJournal(holder)
}

func (h *lockHandler) publishBeforeRelease(
	n *kernelInode, holder *lockHolder, bytes cowstore.Range, publish func(*kernelInode) error,
) error {
	isExclusive := len(holder.listExclusiveRanges()) > 0
	if isExclusive {
		h.writeBackMappings(n)
	}
	hasMapper := h.hasSurvivingMapper(n, holder)
	defer n.lockBetweenAppends()()
	locked := holder.handle
	hasWritten := locked.inode == n && (locked.isDirty || locked.opener.isAppending && n.draft != nil)
	if hasWritten || isExclusive && n.draft != nil && !n.info.ChangedTime.Before(holder.createdAt) {
		for _, handle := range n.listDirtyHandles() {
			handle.detectKills(0)
		}
		switch d := n.draft; {
		case !n.isInterrupted() && locked.isWriter && locked.inode != n && d.size == 0 && !holder.mayHaveWritten(n):
			// A waiter has emptied another version. Its own lock orders that truncation, as on another mount.
		case !n.isInterrupted():
			// An exclusive range may guard any process's writes. Otherwise those may be half of a transaction.
			if holder.overlapsExclusiveRange(bytes) || holder.mayHaveWritten(n) {
				return publish(n)
			}
		case !d.mayBeObserved && !h.mayBeObserved(n, holder, hasMapper && d.changes.hasWriteback):
			h.publisher.revertInterruptedDraft(n)
		case d.mayBeObserved && !holder.mayBeKilled():
			n.clearInterruption()
			return publish(n)
		default:
			d.isInterrupted, d.mayBeObserved = true, true
			return errWriterKilled
		}
	}
	if failed := holder.listFailedHandles(n); len(failed) > 0 {
		return failed[0].diversion.cause
	}
	// Another holder's call may have failed the draft that had this one's writes.
	isOwnWriter := func(handle *fileHandle) bool { return handle.isWriter && holder.ownsHandle(handle) }
	if n.diversion == nil && n.failedAt.After(holder.createdAt) && slices.ContainsFunc(n.handles, isOwnWriter) {
		return n.failure
	}
	return nil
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
	return hasOtherHolder && holder.mayBeKilled() && slices.ContainsFunc(n.draft.changes.ranges, isUnlocked)
}

// hasSurvivingMapper reports whether holder was killed beside another holder that may have a writable mapping of n. The
// caller must not hold n's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
func (h *lockHandler) hasSurvivingMapper(n *kernelInode, holder *lockHolder) bool {
	others := slices.DeleteFunc(h.locks.listHolders(n),
		func(other *lockHolder) bool { return other.processID == holder.processID || other.processID == 0 })
	return len(others) > 0 && holder.mayBeKilled() && slices.ContainsFunc(others, func(other *lockHolder) bool {
		isMapped, err := hasWritableMapping(int(other.processID), fileIdentity{h.device, n.inodeNumber})
		return isMapped || err != nil && !isReaped(int(other.processID))
	})
}

func (h *lockHolder) mayBeKilled() bool {
	return isReaped(int(h.processID)) || inspectProcess(int(h.processID)).isKilled
}

// revertInterruptedDraft moves n's draft to a recovery name, so that the other holders of locks neither read nor commit
// a part of a killed one's transaction. It requires n's mutex.
func (p *publisher) revertInterruptedDraft(n *kernelInode) {
	n.draft.isInterrupted = true
	for _, handle := range n.handles {
		if len(handle.kills) > 0 && !handle.hasSurvivingWriter() {
			// The processes that share the handle lose nothing.
			handle.isDirty = false
		}
	}
	// The handles keep the errors, and the next lock tries again.
	if _ = p.finishDraft(n); n.diversion != nil && n.draft == nil {
		_ = p.resumeInode(p.ctx, n, n.diversion.filePath)
	}
}

// listFailedHandles returns the holder's handles of n whose writes were diverted since its first request. It requires
// n's mutex.
func (h *lockHolder) listFailedHandles(n *kernelInode) []*fileHandle {
	return slices.DeleteFunc(slices.Clone(n.handles), func(handle *fileHandle) bool {
		return handle.diversion == nil || handle.diversion.createdAt.Before(h.createdAt) || !h.ownsHandle(handle)
	})
}

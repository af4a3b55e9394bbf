package save

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// LockHolder is one of the kernel's lock owners on the file.
type LockHolder struct {
	// Handle made its first request, at CreatedAt. It may belong to another inode of the file.
	Handle    *Handle
	CreatedAt time.Time
	// ProcessID is 0 unless that request was for a lock.
	ProcessID int
}

// ownsHandle reports whether the holder has locked through h, or its process has opened h or written through it.
func (l LockHolder) ownsHandle(h *Handle) bool {
	return l.Handle == h || h.opener.ProcessID == l.ProcessID || slices.Contains(h.listWriters(), l.ProcessID)
}

func (h *Handle) isOwnedByAny(holders []LockHolder) bool {
	return slices.ContainsFunc(holders, func(holder LockHolder) bool { return holder.ownsHandle(h) })
}

// mayHaveWritesOf reports whether the draft may have a write of holder.
func (f *File) mayHaveWritesOf(holder LockHolder) bool {
	isOwnWriter := func(h *Handle) bool { return (h.isDirty || h.opener.IsAppending) && holder.ownsHandle(h) }
	return f.hasHandle(isOwnWriter) || slices.ContainsFunc(f.draft.editors, holder.ownsHandle)
}

// HasOnlyEditsOf reports whether each edit in the draft belongs to one of holders.
func (f *File) HasOnlyEditsOf(holders []LockHolder) bool {
	if f.draft == nil {
		return true
	}
	isGuardedMapper := func(h *Handle) bool { return h.hasWrittenBack && h.isOwnedByAny(holders) }
	return (!f.draft.hasWriteback || f.hasHandle(isGuardedMapper)) &&
		!slices.ContainsFunc(f.draft.editors, func(h *Handle) bool { return !h.isOwnedByAny(holders) })
}

// RecordLockRequest notes that the handle accepts newer versions from now on.
func (h *Handle) RecordLockRequest() { h.usesLocks.Store(true) }

// PublishForLock is the event of a lock request on a new file, which has no identity until its first commit.
func (f *File) PublishForLock() Action {
	if f.draft != nil && f.draft.isInterrupted && f.environment.DescribeContent().Size > 0 {
		return reply(ErrWriterKilled)
	}
	return f.publish()
}

// Lock is the event of a grant. It leaves a diversion that has no write of the handle for the version at filePath, and
// replies with the error that keeps the handle from writing.
func (h *Handle) Lock(filePath string) Action {
	f, reverted := h.file, reply(nil)
	if f.draft != nil && f.draft.isInterrupted && !f.draft.mayBeObserved && f.diversion == nil {
		reverted = f.revertInterruptedDraft()
	}
	return reverted.onSuccess(func() Action {
		if d := f.diversion; d != nil && (h.diversion == nil || slices.Contains(d.truncators, h)) {
			return f.resume(Action{Path: filePath})
		}
		return reply(nil)
	}).onSuccess(func() Action {
		if f.failure == nil && h.diversion != nil {
			return reply(h.diversion.Cause)
		}
		return reply(f.failure)
	})
}

// RecordRefresh follows Lock, once the file has the current version. The handles of holder accept that.
func (h *Handle) RecordRefresh(holder LockHolder) {
	for _, other := range h.file.handles {
		other.isOutdated = other.isOutdated && other != h && !holder.ownsHandle(other)
	}
}

// revertInterruptedDraft moves the draft to a recovery name, so that the other holders of locks neither read nor commit
// a part of a killed one's transaction. The handles keep the errors, and the next lock tries again.
func (f *File) revertInterruptedDraft() Action {
	f.draft.isInterrupted = true
	for _, h := range f.handles {
		if len(h.kills) > 0 && !h.hasSurvivingEditor() {
			// The processes that share the handle lose nothing.
			h.isDirty = false
		}
	}
	return f.finish().then(func(error) Action {
		if f.diversion != nil && f.draft == nil {
			return f.resume(Action{Path: f.diversion.FilePath})
		}
		return reply(nil)
	}).replyWith(nil)
}

// Unlock describes the release of a range.
type Unlock struct {
	Holder LockHolder
	// KeepsLock marks a downgrade, or the end of a transaction: after a transient error, a later call commits the draft.
	KeepsLock bool
	// HasChangedUnderLock means that the holder has an exclusive range, and that the file has changed since CreatedAt.
	HasChangedUnderLock bool
	// ReleasesExclusiveRange means that the released bytes overlap an exclusive range.
	ReleasesExclusiveRange bool
	// MayBeObserved reports whether the holder was killed beside others whom no lock has kept from reading the draft.
	MayBeObserved func() bool
}

// Unlock is the event before the release. It publishes a draft that the holder has had a part in, and replies with the
// loss of any of its writes.
func (f *File) Unlock(event Unlock) Action {
	holder, locked := event.Holder, event.Holder.Handle
	hasWritten := locked.file == f && (locked.isDirty || locked.opener.IsAppending)
	if f.draft == nil || !hasWritten && !event.HasChangedUnderLock {
		return f.reportLostWrites(holder)
	}
	for _, h := range f.listHandles((*Handle).IsDirty) {
		h.detectKills(0)
	}
	publish := f.finish
	if event.KeepsLock {
		publish = f.publish
	}
	switch d := f.draft; {
	case !f.IsInterrupted():
		// A waiter that has emptied another version orders that truncation by its own lock, as on another mount.
		isWaitersDraft := locked.isWriter && locked.file != f && f.environment.DescribeContent().Size == 0
		// An exclusive range may guard any process's writes. Otherwise those may be half of a transaction.
		if f.mayHaveWritesOf(holder) || event.ReleasesExclusiveRange && !isWaitersDraft {
			return publish()
		}
		return f.reportLostWrites(holder)
	case !d.mayBeObserved && !event.MayBeObserved():
		return f.revertInterruptedDraft().onSuccess(func() Action { return f.reportLostWrites(holder) })
	case d.mayBeObserved && !process.MayBeKilled(f.processes, holder.ProcessID):
		f.clearInterruption()
		return publish()
	}
	f.draft.isInterrupted, f.draft.mayBeObserved = true, true
	return reply(ErrWriterKilled)
}

func (f *File) reportLostWrites(holder LockHolder) Action {
	if failed := f.listFailedHandles(holder); len(failed) > 0 {
		return reply(failed[0].diversion.Cause)
	}
	// Another holder's call may have failed the draft that had this one's writes.
	isOwnWriter := func(h *Handle) bool { return h.isWriter && holder.ownsHandle(h) }
	if f.diversion == nil && f.failedAt.After(holder.CreatedAt) && f.hasHandle(isOwnWriter) {
		return reply(f.failure)
	}
	return reply(nil)
}

// listFailedHandles returns the holder's handles whose writes were diverted since its first request.
func (f *File) listFailedHandles(holder LockHolder) []*Handle {
	return f.listHandles(func(h *Handle) bool {
		return h.diversion != nil && !h.diversion.createdAt.Before(holder.CreatedAt) && holder.ownsHandle(h)
	})
}

// TakeLockFailure follows an explicit unlock, and returns the cause of the loss of the holder's writes, or nil.
// Unless the holder keepsExclusiveRange, their handles may then lock and write again.
func (f *File) TakeLockFailure(holder LockHolder, keepsExclusiveRange bool) (err error) {
	for _, h := range f.listFailedHandles(holder) {
		if err = cmp.Or(err, h.diversion.Cause); !keepsExclusiveRange {
			h.diversion = nil
		}
	}
	return err
}

// EndTransaction is the event of a rollback journal after holder has committed its database. SQLite may end a
// transaction by an unsynced change of its open journal, without which the next holder would roll it back.
func (f *File) EndTransaction(holder LockHolder) Action {
	if f.IsInterrupted() || !f.hasHandle(func(h *Handle) bool { return h.isDirty && holder.ownsHandle(h) }) {
		return reply(nil)
	}
	return f.publish()
}

package save

import (
	"errors"
	"slices"
	"syscall"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// The kernel sends FLUSH for every close of a descriptor, and RELEASE after the last one has returned. Only FLUSH can
// return an error or delay close(2), so it commits if it is provably the last. Its events are RecordFlush, PlanSearch,
// RecordSearch and Close, between which the caller searches without the inode's mutex.

// Closer is the sender of a FLUSH.
type Closer struct {
	// IsProducer means that its process has opened the handle or written through it.
	IsProducer bool

	state    process.State
	threadID int
	// hasClosedBefore marks an opener that has duplicated the descriptor, as a shell does for a redirection.
	hasClosedBefore bool
}

// RecordFlush notes that a thread closes one of the writer's descriptors. state and inspectionError describe that
// thread at the arrival of the request. Unless mayBeLast, the close succeeds.
func (h *Handle) RecordFlush(threadID int, state process.State, inspectionError error) (closer Closer, mayBeLast bool) {
	isInspected := inspectionError == nil
	if h.isDirty && !isInspected {
		h.uninspectedClosers = append(h.uninspectedClosers, threadID)
	} else if h.isDirty {
		h.recordClose(state)
	}
	isOpener := state.ProcessID == h.opener.ProcessID
	closer = Closer{isOpener || h.isWrittenBy(state.ProcessID), state, threadID, isOpener && h.wasFlushedByOpener}
	h.wasFlushed, h.wasFlushedByOpener = true, h.wasFlushedByOpener || isOpener || !isInspected
	h.wasFlushedByOther = h.wasFlushedByOther || !isOpener
	h.hasOpenerEnded = h.hasOpenerEnded || isOpener && state.IsExiting
	// Otherwise a child drops an inherited descriptor, usually in execve, where it blocks any search that inspects it.
	return closer, isInspected && (closer.IsProducer || state.IsExiting)
}

// CloseSearch is the search that decides whether a close is the last. The caller sets File, CountFlushes and Probe.
type CloseSearch struct {
	process.HolderSearch
	// OtherHandles are the writers without a part in the draft, which a probe can rule out.
	OtherHandles []*Handle
	// handles must all be closed for the draft to be complete.
	handles []*Handle
}

// PlanSearch is a query. It returns nil if a dirty handle is certainly open, or must wait for its RELEASE.
func (h *Handle) PlanSearch(closer Closer) *CloseSearch {
	f := h.file
	s := &CloseSearch{handles: f.listHandles((*Handle).IsDirty)}
	if !h.isDirty {
		s.handles = append(s.handles, h)
	}
	for _, closed := range s.handles {
		if !closed.wasFlushed || len(closed.uninspectedClosers) > 0 {
			return nil
		}
		s.Openers = append(s.Openers, closed.opener)
		s.KnownIDs = slices.Concat(s.KnownIDs, []int{closed.opener.ProcessID}, closed.listWriters())
	}
	s.KnownIDs, s.WaitsForExec = slices.Compact(append(s.KnownIDs, closer.threadID)), closer.IsProducer
	if h.isDirty {
		s.OtherHandles = f.listHandles(func(other *Handle) bool { return other.isWriter && !other.isDirty })
	}
	if h.hasOnlyEmptiedFile() {
		// A shell's `: > file` is ruled out if it has no socket. The search for recipients is slow on a busy machine, and
		// takes any queued descriptor for this one.
		_, hasChild := h.lastChildren[closer.state.ProcessID]
		s.IncludesRecipients, s.SenderID = !closer.hasClosedBefore || closer.state.IsExiting || hasChild, closer.threadID
	}
	isAppending := func(opener process.Opener) bool { return opener.IsAppending }
	if f.hasHandle((*Handle).isOpenAppender) && !slices.ContainsFunc(s.Openers, isAppending) {
		s.IgnoredFlags = syscall.O_APPEND
	}
	return s
}

// hasOnlyEmptiedFile reports whether the handle is the only writer, and a commit would replace content with an empty
// file. Its opener may have passed it on to the producer.
func (h *Handle) hasOnlyEmptiedFile() bool {
	content := h.file.environment.DescribeContent()
	return h.file.draft != nil && content.Size == 0 && content.BaseSize > 0 && !h.hasOtherWriter()
}

// RecordSearch reports whether the handles of search are provably closed, and then marks them so. If search is nil,
// holder is ignored.
func (h *Handle) RecordSearch(closer Closer, search *CloseSearch, holder process.Holder) (isLast bool) {
	if search == nil {
		holder = process.Holder{IsHeld: true}
	}
	if h.setMapper(holder); holder.IsHeld {
		return false
	}
	for _, closed := range search.handles {
		if closed.isClosed = true; closed.isDirty {
			closed.detectKills(closer.state.ProcessID)
		}
	}
	return true
}

// Close ends a FLUSH that may be the last, and replies with the result of close(2).
func (h *Handle) Close(closer Closer, isLast bool) Action {
	f := h.file
	hasWritten, closed := h.isDirty || h.opener.IsAppending, reply(f.getPendingError())
	switch {
	case isLast:
		closed = f.closeDraft()
	case closed.Err == nil && closer.IsProducer && h.hasOtherWriter() && f.draft != nil && h.hasEdited() && !f.isUnlinked:
		// This may be the handle's last close, although another handle's descriptor remains.
		closed = Action{Kind: DetectConflict}
	}
	return closed.then(func(err error) Action {
		if errors.Is(err, ErrWriterKilled) && !hasWritten && h.diversion == nil {
			return reply(nil)
		}
		return h.selectError(err)
	})
}

// Release removes the handle. It commits the draft if no FLUSH could, for example because a mapping outlived the
// descriptors.
func (h *Handle) Release() Action {
	f, closed := h.file, reply(nil)
	h.isClosed = true
	h.setMapper(process.Holder{})
	if h.isDirty {
		h.recordRelease()
	}
	if h.isDirty || h.isWriter && f.draft != nil && !f.hasHandle((*Handle).IsDirty) {
		closed = f.closeDraft()
	}
	return closed.then(func(err error) Action {
		h.isDirty = false
		if f.handles = slices.DeleteFunc(f.handles, func(other *Handle) bool { return other == h }); f.HasHandles() {
			return reply(err)
		}
		f.dropDraft()
		f.isAbandoned.Store(false)
		f.usesWriteAheadLog.Store(false)
		return Action{Kind: ReleaseContent}.replyWith(err)
	})
}

// closeDraft commits the draft if every handle that contributed to it is closed.
func (f *File) closeDraft() Action {
	for _, h := range f.handles {
		if h.isClosed {
			h.finalizeKills()
		}
	}
	// The remaining writers take an interrupted draft over: they share its inode, and may repair it. Appenders cannot.
	mayBeRepaired := f.IsInterrupted() && !f.hasHandle((*Handle).isOpenAppender)
	if f.hasHandle(func(h *Handle) bool { return !h.isClosed && (h.isDirty || h.isWriter && mayBeRepaired) }) {
		return reply(f.getPendingError())
	}
	return f.finish()
}

// getPendingError returns the error for a close that is not the last, if the last one is known not to publish.
func (f *File) getPendingError() error {
	switch {
	case f.draft == nil:
		return f.failure
	case f.draft.isInterrupted:
		return ErrWriterKilled
	}
	return f.draft.conflict
}

// Restart is the event before an open with O_TRUNC. It lets the new save start from the committed version, although the
// writers of an interrupted draft keep the inode open. It reports whether they have lost the file's name to that save.
func (f *File) Restart() (action Action, isStranded bool) {
	for _, h := range f.handles {
		if h.hasOpenerEnded && !slices.ContainsFunc(h.kills, h.hasRunningSupervisor) {
			h.finalizeKills()
		}
	}
	if f.draft == nil || !f.draft.isInterrupted || f.environment.DescribeContent().Size == 0 {
		return reply(nil), false
	}
	// The file keeps the error for its writers.
	return f.finish().replyWith(nil), true
}

package save

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// commit stores the draft, if there is one: under a conflict name if another machine has committed first. After a
// transient error the draft remains.
func (f *File) commit() Action {
	if f.draft == nil || f.isUnlinked {
		return reply(f.failure)
	}
	if d, content := f.diversion, f.environment.DescribeContent(); d != nil {
		if d.hasLostAppends = d.hasLostAppends || content.HasEditedAppends; content.Size == 0 {
			// There is no work to keep.
			return f.fail(d.Cause)
		}
	}
	return Action{Kind: Commit}.then(func(err error) Action {
		commitAgain := func(error) Action { return f.commit() }
		switch isResultDropped := protocol.IsResultDropped(err); {
		case err == nil:
			f.dropDraft()
			return reply(nil)
		case errors.Is(err, errcode.Conflict) && f.diversion == nil:
			return f.divert(LabelConflict, err).then(commitAgain)
		case errors.Is(err, ErrAbandoned), isResultDropped && f.diversion == nil:
			return f.divert(LabelRecovery, err).then(commitAgain)
		case IsTransient(err) && !isResultDropped:
			return reply(err)
		}
		err = f.describeFailure(err)
		return f.fail(err).replyWith(err)
	})
}

// publish is commit that succeeds only if all writes are stored under the name that the application used.
func (f *File) publish() Action {
	return f.commit().onSuccess(func() Action {
		if d := f.diversion; d != nil {
			return f.resumeAppenders().replyWith(d.Cause)
		}
		return reply(nil)
	})
}

// finish commits the draft for the last time, under a recovery name if it cannot be published.
func (f *File) finish() Action {
	first := reply(nil)
	if f.IsInterrupted() {
		first = f.divert(LabelRecovery, ErrWriterKilled)
	}
	return first.onSuccess(f.publish).then(func(err error) Action {
		if f.draft == nil || !IsTransient(err) {
			return reply(err)
		}
		if f.UsesWriteAheadLog() {
			return f.scheduleRetry().replyWith(err)
		}
		// The application is told that the save failed, so the data must not appear under its name later.
		return f.divertUnlessAppending(err).onSuccess(f.scheduleRetry).replyWith(err)
	})
}

// fail gives up the draft. The kernel's pages then match no version, so the file's name gets a new inode.
func (f *File) fail(cause error) Action {
	f.failure, f.failedAt = cmp.Or(f.failure, cause), f.environment.Now()
	if d, content := f.diversion, f.environment.DescribeContent(); d != nil {
		if d.hasLostAppends = d.hasLostAppends || content.HasEditedAppends; content.HasAppends {
			f.failAppenders(d)
		}
	}
	return Action{Kind: Discard, Err: cause}.then(func(error) Action {
		f.dropDraft()
		return reply(nil)
	})
}

// describeFailure removes the class of cause if all changes may be committed already: its errno would tell a program
// that the file is unchanged.
func (f *File) describeFailure(cause error) error {
	content := f.environment.DescribeContent()
	mayBeCommitted := content.IsResolvedAsCommitted && !f.draft.hasEdits || content.IsUnresolved ||
		f.diversion != nil && errors.Is(f.diversion.Cause, errMayBeCommitted)
	if !mayBeCommitted || IsTransient(cause) || errors.Is(cause, ErrWriterKilled) {
		return cause
	}
	return fmt.Errorf("%w: %s", errMayBeCommitted, cause.Error())
}

// PrepareSync precedes Sync, unless it fails. A writer thus also publishes the writes of a killed process that shared
// the file: a database calls fsync after it has rolled them back.
func (h *Handle) PrepareSync(threadID int) error {
	if err := h.getFailure(); err != nil {
		return err
	}
	if h.file.DismissKills(threadID); h.file.IsInterrupted() && !h.canRepair(threadID) {
		return ErrWriterKilled
	}
	return nil
}

// Sync is the event of an fsync.
func (h *Handle) Sync() Action { return h.file.publish().then(h.selectError) }

// Rename is the event before a rename of the file, which would otherwise publish older content under the new name.
func (f *File) Rename() Action {
	if f.IsInterrupted() {
		return reply(ErrWriterKilled)
	}
	return f.publish()
}

// CommitBeforeIndex is the event before the commit of the NAME-shm that describes the writes to this file.
func (f *File) CommitBeforeIndex() Action {
	if f.IsInterrupted() {
		return reply(nil)
	}
	return f.commit()
}

// Truncate is the event before a truncation. It commits the appends that would be lost if the truncation were never
// published. After an error they share its fate.
func (f *File) Truncate() Action {
	if f.HasOnlyAppends() && f.environment.DescribeContent().HasAppends {
		return f.commit()
	}
	return reply(nil)
}

// PublishAppends is the event of a call that needs the earlier appends to be committed. It has no effect on a save.
func (f *File) PublishAppends() Action {
	if f.HasOnlyAppends() {
		return f.publish()
	}
	return reply(nil)
}

func (f *File) scheduleAppendCommit() Action {
	if f.isAppendCommitScheduled {
		return reply(nil)
	}
	f.isAppendCommitScheduled = true
	return Action{Kind: ScheduleAppendCommit}.replyWith(nil)
}

// FireAppendTimer is the event that ScheduleAppendCommit has requested.
func (f *File) FireAppendTimer() Action {
	if f.isAppendCommitScheduled = false; !f.HasOnlyAppends() {
		return reply(nil)
	}
	return f.commit().then(func(err error) Action {
		if err == nil {
			return reply(nil)
		}
		return reportAppendFailure(err).onSuccess(f.scheduleAppendCommit)
	})
}

func reportAppendFailure(err error) Action {
	if err == nil {
		return reply(nil)
	}
	return Action{Kind: ReportAppendFailure, Err: err}.replyWith(nil)
}

func (f *File) scheduleRetry() Action {
	for _, h := range f.handles {
		h.isDirty = false
	}
	return Action{Kind: ScheduleRetry}
}

// NeedsRetry reports whether the file has a diverted draft, appends or the writes of a database. A save that has begun
// since ScheduleRetry is incomplete until its own close.
func (f *File) NeedsRetry() bool {
	return f.draft != nil && !f.isUnlinked &&
		(f.diversion != nil || f.HasOnlyAppends() || f.UsesWriteAheadLog() && !f.IsInterrupted())
}

// FireRetryTimer is the event that ScheduleRetry has requested.
func (f *File) FireRetryTimer() Action {
	if !f.NeedsRetry() {
		return reply(nil)
	}
	return f.commit().onSuccess(f.resumeAppenders)
}

// Unmount stores the draft under a recovery name, unless it has only appends, and refuses further writes.
func (f *File) Unmount() Action {
	stored := reply(nil)
	if f.draft != nil {
		stored = f.divertUnlessAppending(errUnmounted).onSuccess(f.commit)
	}
	return stored.then(func(err error) Action { return f.fail(errUnmounted).replyWith(err) })
}

package save

import (
	"errors"
	"slices"
	"syscall"
)

// Write is the event of a write by the thread without O_APPEND, or of a clone.
func (h *Handle) Write(threadID int) Action {
	return h.edit(func() Action {
		h.recordWriter(threadID)
		return Action{Kind: ApplyChange}
	})
}

// Edit is the event of a change by the thread that writes no data: a truncation or an fallocate.
func (h *Handle) Edit(threadID int) Action {
	return h.edit(func() Action {
		h.recordResizer(threadID)
		return Action{Kind: ApplyChange}
	})
}

func (h *Handle) edit(apply func() Action) Action {
	f := h.file
	if err := h.getFailure(); err != nil {
		return reply(err)
	}
	return f.changeUnderLocks(func() Action {
		return h.beginEdit().then(func(error) Action {
			h.joinDiversion()
			return apply()
		}).then(h.endEdit)
	})
}

func (h *Handle) beginEdit() Action {
	f := h.file
	if f.environment.DescribeContent().Size == 0 {
		// An empty draft has no data of a killed process.
		f.clearInterruption()
	}
	h.updateAbandonment()
	if !h.isDirty || !f.draft.hasEdits {
		h.detectWriteAheadLog()
	}
	h.isDirty, h.isClosed, f.draft.hasEdits = true, false, true
	if h.isOutdated {
		return f.divert(LabelConflict, errOutdatedWriter)
	}
	return reply(nil)
}

func (h *Handle) endEdit(err error) Action {
	if d := h.file.draft; h.file.environment.DescribeContent().Size == 0 {
		h.hasEmptied, d.editors, d.hasWriteback = true, nil, false
	} else if !slices.Contains(d.editors, h) {
		d.editors = append(d.editors, h)
	}
	return reply(err)
}

// detectWriteAheadLog precedes the first change of a draft through the handle.
func (h *Handle) detectWriteAheadLog() {
	f := h.file
	h.usesWriteAheadLog = f.environment.IsDatabaseFile(h.opener.ProcessID)
	if h.usesWriteAheadLog || !f.draft.hasEdits {
		f.usesWriteAheadLog.Store(h.usesWriteAheadLog)
	}
}

// Append is the event of a write by the thread with O_APPEND. That is complete in itself, so it leaves the handle clean
// unless it fails. A timer publishes a draft without dirty handles, whatever becomes of its writers.
func (h *Handle) Append(threadID int) Action {
	f := h.file
	return f.changeUnderLocks(func() Action {
		if h.isClosed = false; f.diversion != nil && !f.diversion.keepsAppends {
			h.joinDiversion()
		}
		if h.isDirty {
			h.recordWriter(threadID)
		}
		return Action{Kind: ApplyChange}.then(func(err error) Action {
			if err != nil {
				h.isDirty = h.isDirty || !errors.Is(err, syscall.EFBIG)
				return reply(err)
			}
			return f.scheduleAppendCommit()
		})
	})
}

// WriteBack is the event of a write of mapped pages. It accepts them after the lapse of a lock too: the kernel would
// discard them, and tell only an fsync. After ApplyChange, listWriters returns the exclusive holders that may have
// stored them.
func (h *Handle) WriteBack(listWriters func() []LockHolder) Action {
	f := h.file
	return f.change(func() Action {
		h.updateAbandonment()
		return f.divertAfterLapse().then(func(error) Action { return Action{Kind: ApplyChange} }).then(
			func(err error) Action {
				f.recordWriteback(listWriters())
				return reply(err)
			})
	})
}

// divertAfterLapse replies with the lapse of a lock, if there is one.
func (f *File) divertAfterLapse() Action {
	lapse := f.environment.CheckLocks()
	if lapse == nil || f.draft == nil {
		return reply(lapse)
	}
	return f.divert(LabelConflict, lapse).replyWith(lapse)
}

func (f *File) changeUnderLocks(modify func() Action) Action {
	return f.divertAfterLapse().onSuccess(func() Action { return f.change(modify) })
}

// change runs modify with a draft. A failure diverts or discards the draft, so that a program which ignores the error
// cannot publish a file with a gap.
func (f *File) change(modify func() Action) Action {
	accept := func() Action { return Action{Kind: AcceptChange} }
	return f.prepareDraft().onSuccess(modify).onSuccess(accept).then(func(err error) Action {
		switch {
		case err == nil || errors.Is(err, syscall.EFBIG):
			return reply(err)
		case IsTransient(err) && f.failure == nil && f.UsesWriteAheadLog():
			if f.draft == nil {
				return reply(err)
			}
			return Action{Kind: UpdateSize}.replyWith(err)
		case IsTransient(err) && f.draft != nil:
			return f.divert(LabelRecovery, err).replyWith(err)
		}
		return f.fail(err).replyWith(err)
	})
}

func (f *File) prepareDraft() Action {
	switch {
	case f.failure != nil:
		return reply(f.failure)
	case f.draft == nil:
		return Action{Kind: CreateDraft}.onSuccess(func() Action {
			f.draft = &draft{}
			return reply(nil)
		})
	case f.environment.DescribeContent().IsUnresolved:
		return Action{Kind: ResolveCommit}
	}
	return reply(nil)
}

package save

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// Diversion redirects an inode's commits to another name in its directory. A lock or an appender ends it: the handles
// whose writes it has taken keep its error, and the others continue on the committed version.
type Diversion struct {
	Cause error

	// The caller sets Name, File and FilePath at Divert. File is what the inode presented before, at FilePath. FilePath is
	// empty if the inode cannot return to it.
	Name     string
	File     cowstore.FileInfo
	FilePath string
	// Appends are the appended ranges of the diverted file. The caller adds those of each commit.
	Appends []cowstore.Range

	createdAt time.Time
	// truncators had only emptied the file, as those do that wait for a lock on it. They can repeat that.
	truncators []*Handle
	// keepsAppends means that the appenders have no part in Cause, so Appends are still due at FilePath.
	keepsAppends bool
	// hasLostAppends means that the diverted edits have removed or overwritten some of them.
	hasLostAppends bool
}

// divert leaves the file's name to the committed version, and gives the draft a new one.
func (f *File) divert(label Label, cause error) Action {
	if f.diversion != nil || f.isUnlinked {
		return reply(nil)
	}
	hasAppends := f.environment.DescribeContent().HasAppends
	d := &Diversion{
		Cause: f.describeFailure(cause), createdAt: f.environment.Now(),
		keepsAppends: f.environment.CheckLocks() == nil && !f.HasOnlyAppends() &&
			(hasAppends || f.hasHandle((*Handle).isOpenAppender)) &&
			!f.hasHandle(func(h *Handle) bool { return h.opener.IsAppending && h.isDirty }),
	}
	for _, h := range f.listHandles((*Handle).IsDirty) {
		mayHaveWritten := h.hasEdited() || h.opener.IsAppending && hasAppends
		if h.diversion = d; h.hasEmptied && len(h.kills) == 0 && !mayHaveWritten {
			d.truncators = append(d.truncators, h)
		}
	}
	if f.diversion = d; !d.keepsAppends && hasAppends {
		f.failAppenders(d)
	}
	return Action{Kind: Divert, Label: label, Diversion: d}.replyWith(nil)
}

func (f *File) divertUnlessAppending(cause error) Action {
	if f.HasOnlyAppends() {
		return reply(nil)
	}
	return f.divert(LabelRecovery, cause)
}

// RecordRenameConflict notes that the committed file has been moved to name, instead of over the file that it saves.
func (f *File) RecordRenameConflict(name string, conflict error) {
	f.diversion = &Diversion{Name: name, Cause: conflict}
}

// failAppenders records that the appends to the file remain under the name of d.
func (f *File) failAppenders(d *Diversion) {
	d.keepsAppends = false
	for _, h := range f.handles {
		if h.opener.IsAppending {
			h.diversion = cmp.Or(h.diversion, d)
		}
	}
}

// joinDiversion precedes a write that goes to the file's diversion, if it has one.
func (h *Handle) joinDiversion() {
	if d := h.file.diversion; d != nil {
		h.diversion = cmp.Or(h.diversion, d)
		d.truncators = slices.DeleteFunc(d.truncators, func(other *Handle) bool { return other == h })
	}
}

// getFailure returns the cause of a diversion that has ended with writes of the handle.
func (h *Handle) getFailure() error {
	if h.diversion == nil || h.diversion == h.file.diversion {
		return nil
	}
	return h.diversion.Cause
}

// selectError replies with what the handle reports of err, the result of publishing the draft: nothing if the file has
// continued, and has committed all writes of the handle.
func (h *Handle) selectError(err error) Action {
	if f := h.file; h.diversion == nil && f.diversion == nil && f.failure == nil && f.draft == nil {
		return reply(nil)
	}
	return reply(cmp.Or(h.getFailure(), err))
}

// resume stores the diverted draft, and continues on the version that reopen finds.
func (f *File) resume(reopen Action) Action {
	d := f.diversion
	return f.commit().then(func(err error) Action {
		if f.draft != nil || d.FilePath == "" || f.environment.IsUnmounting() {
			return reply(cmp.Or(err, d.Cause))
		}
		reopen.Kind, reopen.Diversion = Reopen, d
		return reopen.onSuccess(func() Action {
			f.diversion, f.failure = nil, nil
			f.isAbandoned.Store(false)
			for _, h := range f.handles {
				h.isAbandoned.Store(false)
			}
			return f.repeatTruncations(d, d.truncators).then(func(err error) Action { return f.repeatAppends(d, err) })
		})
	})
}

// repeatTruncations replies with the first error.
func (f *File) repeatTruncations(d *Diversion, truncators []*Handle) Action {
	if len(truncators) == 0 {
		return reply(nil)
	}
	return truncators[0].repeatTruncation(d).then(func(firstError error) Action {
		return f.repeatTruncations(d, truncators[1:]).then(func(err error) Action { return reply(cmp.Or(firstError, err)) })
	})
}

// repeatTruncation leaves the handle with the cause of d, unless it can empty the current version without a loss.
func (h *Handle) repeatTruncation(d *Diversion) Action {
	content := h.file.environment.DescribeContent()
	if h.isClosed || content.Version != d.File.Version && content.Size > 0 {
		return reply(nil)
	}
	h.diversion = nil
	return h.edit(func() Action { return Action{Kind: RepeatTruncation} }).then(func(err error) Action {
		if err != nil {
			h.diversion = cmp.Or(h.diversion, d)
		}
		return reply(err)
	})
}

// repeatAppends replies with truncationError if no appends are due.
func (f *File) repeatAppends(d *Diversion, truncationError error) Action {
	if d.hasLostAppends {
		f.failAppenders(d)
	}
	if !d.keepsAppends || len(d.Appends) == 0 {
		return reply(truncationError)
	}
	return f.scheduleAppendCommit().onSuccess(func() Action {
		return f.changeUnderLocks(func() Action { return Action{Kind: RepeatAppends, Diversion: d} })
	})
}

// resumeAppenders follows the commit of a draft that may be diverted. It always succeeds.
func (f *File) resumeAppenders() Action {
	d := f.diversion
	if d == nil || !d.keepsAppends {
		return reply(nil)
	}
	return f.resume(Action{Path: d.FilePath, IsForAppenders: true}).then(func(err error) Action {
		if err != nil {
			f.failAppenders(d)
		} else if f.HasOnlyAppends() {
			return f.commit()
		}
		return reply(err)
	}).then(reportAppendFailure)
}

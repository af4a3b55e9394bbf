package mount

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
)

const (
	conflictLabel         = "conflict"
	recoveryLabel         = "recovered"
	recoveryRetryInterval = time.Second
)

// diversion redirects an inode's commits to another name in its directory. A lock or an appender ends it: the handles
// whose writes it has taken keep its error, and the others continue on the committed version.
type diversion struct {
	name      string
	cause     error
	createdAt time.Time
	// file is what the inode presented before, at filePath. filePath is empty if the inode cannot return to it.
	file     cowstore.FileInfo
	filePath string
	// truncators had only emptied the file, as those do that wait for a lock on it. They can repeat that.
	truncators []*fileHandle
	// keepsAppends means that the appenders have no part in the cause, so the ranges appends of the diverted file are
	// still due at filePath.
	keepsAppends bool
	appends      []cowstore.Range
	// hasLostAppends means that the diverted edits have removed or overwritten some of them.
	hasLostAppends bool
}

// divertInode leaves n's name to the committed version, and gives n's draft a new one. It requires n's mutex.
func (p *publisher) divertInode(n *kernelInode, label string, cause error) {
	if n.diversion != nil || n.isUnlinked {
		return
	}
	cause = n.draft.describeFailure(cause)
	p.recordFailedSave(n, cause)
	_, name := p.inodes.getLocation(n)
	_, lapse := p.locks.listRequiredLocks(n)
	d := &diversion{
		name: filename.FormatDiverted(name, label), cause: cause, createdAt: time.Now(), file: n.info,
		filePath: p.inodes.getFilePath(n),
		keepsAppends: lapse == nil && !n.hasOnlyAppends() &&
			(len(n.draft.changes.appends) > 0 || slices.ContainsFunc(n.handles, (*fileHandle).isOpenAppender)) &&
			!slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.opener.isAppending && h.isDirty }),
	}
	for _, handle := range n.listDirtyHandles() {
		if handle.diversion = d; handle.hasEmptied && len(handle.kills) == 0 && !handle.hasEdited() {
			d.truncators = append(d.truncators, handle)
		}
	}
	n.diversion, n.info.Version, n.draft.isUnresolved = d, 0, false
	if !d.keepsAppends && len(n.draft.changes.appends) > 0 {
		n.failAppenders(d)
	}
	p.inodes.detachInode(n)
}

// failAppenders records that the appends to n remain under the name of d. It requires the mutex.
func (n *kernelInode) failAppenders(d *diversion) {
	d.keepsAppends = false
	for _, handle := range n.handles {
		if handle.opener.isAppending {
			handle.diversion = cmp.Or(handle.diversion, d)
		}
	}
}

// joinDiversion precedes a write that goes to the inode's diversion, if it has one. It requires the inode's mutex.
func (h *fileHandle) joinDiversion() {
	if d := h.inode.diversion; d != nil {
		h.diversion = cmp.Or(h.diversion, d)
		d.truncators = slices.DeleteFunc(d.truncators, func(other *fileHandle) bool { return other == h })
	}
}

// getFailure returns the cause of a diversion that has ended with writes of the handle. It requires the inode's mutex.
func (h *fileHandle) getFailure() error {
	if h.diversion == nil || h.diversion == h.inode.diversion {
		return nil
	}
	return h.diversion.cause
}

// selectError returns what the handle reports of err, the result of publishing its inode's draft: nothing if the inode
// has continued, and has committed all writes of the handle. It requires the inode's mutex.
func (h *fileHandle) selectError(err error) error {
	if n := h.inode; h.diversion == nil && n.diversion == nil && n.failure == nil && n.draft == nil {
		return nil
	}
	return cmp.Or(h.getFailure(), err)
}

// resumeInode stores the draft of the diverted n, and moves n to the current version of its file, which is at filePath.
// It requires n's mutex.
func (p *publisher) resumeInode(ctx context.Context, n *kernelInode, filePath string) error {
	d := n.diversion
	if err := p.commitDraft(n); n.draft != nil || d.filePath == "" || p.isStopping() {
		return cmp.Or(err, d.cause)
	}
	newest, err := p.openSameFile(ctx, n, filePath, d.cause)
	if err != nil {
		return err
	}
	// The cache update of the rebase keeps this reader open while the mutex is held.
	diverted := n.reader
	n.diversion, n.failure = nil, nil
	n.hasAbandonedRequest.Store(false)
	for _, handle := range n.handles {
		handle.hasAbandonedRequest.Store(false)
	}
	if err := p.rebaseInode(n, newest); err != nil {
		return err
	}
	for _, handle := range d.truncators {
		if !handle.isClosed && (n.info.Version == d.file.Version || n.info.Size == 0) {
			handle.diversion = nil
			err = cmp.Or(err, p.modifyDraft(handle, func(emptied *draft) error { return emptied.truncate(0) }))
		}
	}
	if d.hasLostAppends {
		n.failAppenders(d)
	}
	if !d.keepsAppends || len(d.appends) == 0 {
		return err
	}
	p.scheduleAppendCommit(n)
	return p.changeDraft(n, func(target *draft) (err error) {
		for _, appended := range d.appends {
			if err := target.copyRange(diverted, appended, target.size); err != nil {
				return err
			}
			target.changes.addAppend(target.size-appended.Length, appended.Length)
		}
		return nil
	})
}

// resumeAppenders follows the commit of a diverted draft. It requires n's mutex.
func (p *publisher) resumeAppenders(n *kernelInode) {
	d := n.diversion
	if d == nil || !d.keepsAppends {
		return
	}
	err := p.resumeInode(p.fileCtx, n, d.filePath)
	if err != nil {
		n.failAppenders(d)
	} else if n.hasOnlyAppends() {
		err = p.commitDraft(n)
	}
	if err != nil {
		p.logger.Error("appends were not published", "path", p.inodes.getPath(n), "error", err)
	}
}

func (v *volume) logDiversion(intendedPath, actualPath string, cause error) {
	v.logger.Warn("saved under another name", "path", intendedPath, "saved_as", actualPath, "cause", cause)
}

// recoverInBackground retries the commit of a diverted draft, of appends or of a database, until the catalog answers. A
// handle of its own keeps the draft alive, and visible to shutDown. It requires n's mutex.
func (p *publisher) recoverInBackground(n *kernelInode) {
	for _, handle := range n.handles {
		handle.isDirty = false
	}
	handle := p.attachHandle(n, false)
	id := p.files.addHandle(handle)
	// A save that has begun since is incomplete until its own close.
	isPending := func() bool {
		return n.draft != nil && !n.isUnlinked &&
			(n.diversion != nil || n.hasOnlyAppends() || n.usesWriteAheadLog.Load() && !n.isInterrupted())
	}
	go func() {
		for willRetry := true; willRetry; {
			select {
			case <-p.stopping:
				return
			case <-time.After(recoveryRetryInterval):
			}
			n.mutex.Lock()
			if isPending() {
				if err := p.commitDraft(n); err != nil {
					p.logger.Error("recovery failed", "path", p.inodes.getPath(n), "will_retry", n.draft != nil, "error", err)
				} else {
					p.resumeAppenders(n)
				}
			}
			willRetry = isPending()
			n.mutex.Unlock()
		}
		p.releaseAndLog(handle)
		p.files.removeHandle(id)
	}()
}

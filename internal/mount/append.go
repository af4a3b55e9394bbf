package mount

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// A write with O_APPEND is complete in itself, so it leaves its handle clean. A draft without dirty handles is
// published by a timer, whatever becomes of its writers, and after a conflict it moves behind the newest version.

const (
	appendCommitDelay = 2 * time.Second
	// The random delay after a conflict grows by appendBackoffStep with each attempt, up to maxAppendBackoff.
	appendBackoffStep = 10 * time.Millisecond
	maxAppendBackoff  = 500 * time.Millisecond
)

// hasOnlyAppends requires the mutex. A new file that was renamed onto another one must replace it, so it has not.
func (n *kernelInode) hasOnlyAppends() bool {
	return n.draft != nil && n.diversion == nil && n.draft.baseVersion == n.info.Version && len(n.listDirtyHandles()) == 0
}

// appendData writes data at the end of the handle's file, which is beyond the kernel's offset after a rebase.
func (p *publisher) appendData(handle *fileHandle, data []byte) (offset int64, err error) {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	offset, wasDirty := n.info.Size, handle.isDirty
	// A refusal leaves the earlier appends intact.
	if err := p.checkQuota(n, offset+int64(len(data))); err != nil && !wasDirty {
		return offset, err
	}
	return offset, p.modifyDraft(handle, func(d *draft) error {
		if err := d.writeAt(data, offset); err != nil {
			return err
		}
		handle.isDirty = wasDirty
		p.scheduleAppendCommit(n)
		return nil
	})
}

// scheduleAppendCommit requires n's mutex.
func (p *publisher) scheduleAppendCommit(n *kernelInode) {
	if n.isAppendCommitScheduled {
		return
	}
	n.isAppendCommitScheduled = true
	time.AfterFunc(appendCommitDelay, func() {
		defer p.lockPathAndInode(n)()
		n.isAppendCommitScheduled = false
		if !n.hasOnlyAppends() {
			return
		}
		if err := p.commitDraft(n); err != nil {
			p.logger.Error("appends were not published", "path", p.inodes.getPath(n), "error", err)
			p.scheduleAppendCommit(n)
		}
	})
}

// publishAppends commits n's draft now if it has only appends.
func (p *publisher) publishAppends(n *kernelInode) error {
	defer p.lockPathAndInode(n)()
	if !n.hasOnlyAppends() {
		return nil
	}
	return p.publishDraft(n)
}

// rebaseAppends moves n's appends behind the version that has won at filePath, or returns conflict if that is not a
// newer file. It requires n's mutex.
func (p *publisher) rebaseAppends(n *kernelInode, filePath string, attemptIndex int, conflict error) error {
	time.Sleep(rand.N(1 + min(time.Duration(attemptIndex)*appendBackoffStep, maxAppendBackoff)))
	newest, err := p.client.Open(p.fileCtx, filePath)
	switch {
	case isTransient(err):
		return err
	case err != nil:
		return conflict
	case newest.Info().Version == n.info.Version, n.info.Version != 0 && newest.Info().Identity != n.identity.Load():
		return errors.Join(conflict, newest.Close())
	}
	return p.rebaseInode(n, newest)
}

// followAppends moves an inode whose writers only append to entry, if that is a newer version of its file, and reports
// whether it did. On two inodes, the appends of one process could change their order. It requires n's mutex.
func (p *publisher) followAppends(n *kernelInode, entry cowstore.FileInfo) bool {
	if entry.Version <= n.info.Version || entry.Identity != cmp.Or(n.identity.Load(), entry.Identity) ||
		n.draft != nil && (!n.hasOnlyAppends() || n.draft.unresolvedSize != 0) {
		return false
	}
	hasAppender := false
	for _, handle := range n.handles {
		if handle.keepsVersion() || handle.isWriter && !handle.isClosed && !handle.opener.isAppending {
			return false
		}
		hasAppender = hasAppender || handle.opener.isAppending && !handle.isClosed
	}
	if !hasAppender || p.advanceInode(n, p.inodes.getFilePath(n)) != nil {
		return false
	}
	go p.invalidateCache(n)
	return true
}

// dropCommittedAppends learns the outcome of the last commit, if that is unknown, so that no append is repeated.
func (d *draft) dropCommittedAppends() error {
	if d.unresolvedSize == 0 || !d.inode.hasOnlyAppends() {
		return nil
	}
	switch _, err := d.volume.client.Resolve(d.volume.fileCtx, d.transaction.ID()); {
	case errors.Is(err, cowstore.ErrOutcomeUnknown):
		return err
	case err == nil:
		d.markAppendsCommitted()
	}
	d.unresolvedSize = 0
	return nil
}

// markAppendsCommitted keeps the first unresolvedSize bytes out of the next rebase.
func (d *draft) markAppendsCommitted() {
	d.changes = changeSet{baseSize: d.unresolvedSize}
	d.changes.addWrite(d.unresolvedSize, d.size-d.unresolvedSize)
	d.unresolvedSize = 0
}

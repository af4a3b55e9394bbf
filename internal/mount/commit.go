package mount

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
)

// publisher creates drafts, and decides when and under which name each is committed.
type publisher struct {
	*volume
	spools        *spoolDirectory
	stagingBudget *semaphore.Weighted
	// stopping is closed when the shutdown begins.
	stopping chan struct{}
}

// Fsync implements fuse.RawFileSystem.
func (h *fileHandler) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.convertError(h.publisher.syncFile(h.files.getHandle(in.Fh), int(in.Pid)))
}

// syncFile publishes the handle's draft. A writer thus also publishes the writes of a killed process that shared the
// file: a database calls fsync after it has rolled them back.
func (p *publisher) syncFile(handle *fileHandle, threadID int) error {
	n := handle.inode
	defer p.lockPathAndInode(n)()
	if n.isInterrupted() && !handle.canRepair(threadID) {
		return errWriterKilled
	}
	return p.publishDraft(n)
}

// publishDraft is commitDraft, but returns nil only if all writes to n are stored under the name that the
// application used.
func (p *publisher) publishDraft(n *kernelInode) error {
	if err := p.commitDraft(n); err != nil || n.diversion == nil {
		return err
	}
	return n.diversion.cause
}

// commitDraft stores n's draft, if it has one: under a conflict name if another machine has committed first. After a
// transient error the draft remains. It requires pathLock and n's mutex.
func (p *publisher) commitDraft(n *kernelInode) error {
	if n.draft == nil || n.isUnlinked {
		return n.failure
	}
	parent, name := p.inodes.getLocation(n)
	if n.diversion != nil {
		if name = n.diversion.name; n.draft.size == 0 {
			// There is no work to keep.
			p.failInode(n, n.diversion.cause)
			return nil
		}
	}
	path := p.inodes.getChildPath(parent, name)
	if n.diversion == nil {
		path = p.inodes.getFilePath(n)
	}
	reader, err := p.commitUnderLocks(n, path)
	switch {
	case errors.Is(err, cowstore.ErrConflict) && n.diversion == nil:
		p.divertInode(n, conflictLabel, err)
		return p.commitDraft(n)
	case errors.Is(err, errRequestAbandoned):
		p.divertInode(n, recoveryLabel, err)
		return p.commitDraft(n)
	case isTransient(err):
		return err
	case err != nil:
		p.failInode(n, err)
		return err
	}
	n.info.WriteAccess.RemainingBytes = max(0, n.info.WriteAccess.RemainingBytes+n.draft.changes.baseSize-n.draft.size)
	n.dropDraft()
	n.setReader(reader)
	n.recordCommit(reader.Info())
	p.inodes.registerIdentity(n, reader.Info().Identity)
	if n.diversion != nil {
		p.logDiversion(p.inodes.getPath(n), reader.Info().Path, n.diversion.cause)
	}
	return nil
}

// failInode moves n's draft to the local disk. The kernel's pages of n then match no version, so its name gets a new
// inode. It requires n's mutex.
func (p *publisher) failInode(n *kernelInode, cause error) {
	n.failure = cmp.Or(n.failure, cause)
	if d := n.draft; d != nil && d.size > 0 && !n.isUnlinked && !d.spool.isUnused() {
		if errors.Is(cause, cowstore.ErrQuotaExceeded) {
			p.keepRefusedDraft(n)
		}
		p.saveLocalCopy(n, cause)
	}
	n.dropDraft()
	p.inodes.detachInode(n)
}

func (p *publisher) isStopping() bool {
	select {
	case <-p.stopping:
		return true
	default:
		return false
	}
}

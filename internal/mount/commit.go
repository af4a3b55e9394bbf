package mount

import (
	"cmp"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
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
	return h.convertError(h.publisher.syncFile(h.files.getHandle(in.Fh), in.Unique, int(in.Pid)))
}

// syncFile publishes the handle's draft. A writer thus also publishes the writes of a killed process that shared the
// file: a database calls fsync after it has rolled them back.
func (p *publisher) syncFile(handle *fileHandle, requestID uint64, threadID int) error {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := cmp.Or(p.watchdog.checkPending(requestID), handle.getFailure()); err != nil {
		return err
	}
	if n.dismissKills(threadID); n.isInterrupted() && !handle.canRepair(threadID) {
		return errWriterKilled
	}
	err := handle.selectError(p.publishDraft(n))
	if p.watchdog.checkPending(requestID) != nil {
		// The kernel discards this reply, so the next fsync must report a failed save.
		return err
	}
	return cmp.Or(err, n.takeSaveError())
}

// publishDraft is commitDraft, but returns nil only if all writes to n are stored under the name that the
// application used.
func (p *publisher) publishDraft(n *kernelInode) error {
	if err := p.commitDraft(n); err != nil || n.diversion == nil {
		return err
	}
	defer p.resumeAppenders(n)
	return n.diversion.cause
}

// commitDraft stores n's draft, if it has one: under a conflict name if another machine has committed first. After a
// transient error the draft remains. It requires n's mutex.
func (p *publisher) commitDraft(n *kernelInode) error {
	if n.draft == nil || n.isUnlinked {
		return n.failure
	}
	if err := p.commitIndexedFiles(n); err != nil {
		return err
	}
	parent, name := p.inodes.getLocation(n)
	if n.diversion != nil {
		n.diversion.hasLostAppends = n.diversion.hasLostAppends || n.draft.changes.hasEditedAppends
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
	sharedMemory := p.copySharedMemory(n)
	reader, err := p.commitUnderLocks(n, path)
	switch {
	case errors.Is(err, cowstore.ErrConflict) && n.diversion == nil:
		p.divertInode(n, conflictLabel, err)
		return p.commitDraft(n)
	case errors.Is(err, errRequestAbandoned), protocol.IsResultDropped(err) && n.diversion == nil:
		p.divertInode(n, recoveryLabel, err)
		return p.commitDraft(n)
	case isTransient(err) && !protocol.IsResultDropped(err):
		return err
	case err != nil:
		err = n.draft.describeFailure(err)
		p.failInode(n, err)
		n.failedSharedMemory = sharedMemory
		return err
	}
	p.recordDraftCommit(n, reader.Info())
	n.dropDraft()
	n.setReader(reader)
	if n.diversion != nil {
		p.logDiversion(p.inodes.getPath(n), reader.Info().Path, n.diversion.cause)
	}
	return nil
}

// recordDraftCommit notes that n's draft has become the version entry. A diverted inode keeps the identity of its file,
// and so its locks. It requires n's mutex.
func (v *volume) recordDraftCommit(n *kernelInode, entry cowstore.FileInfo) {
	n.info.WriteAccess.RemainingBytes = max(0, n.info.WriteAccess.RemainingBytes+n.draft.changes.baseSize-n.draft.size)
	v.committedGrowth.Add(max(0, n.draft.size-n.draft.changes.baseSize))
	if n.draft.writeLog != nil {
		n.info.ExtendedAttributes = addWriteLog(n.info, n.draft.writeLog)
	}
	if n.diversion == nil {
		v.recordSave(n, entry)
	} else {
		n.recordCommit(entry)
		n.diversion.appends = append(n.diversion.appends, n.draft.changes.appends...)
	}
}

// failInode moves n's draft to the local disk. The kernel's pages of n then match no version, so its name gets a new
// inode. It requires n's mutex.
func (p *publisher) failInode(n *kernelInode, cause error) {
	p.recordFailedSave(n, cause)
	p.recordFailedDatabaseFile(n)
	n.failure, n.failedAt = cmp.Or(n.failure, cause), time.Now()
	if n.diversion != nil && n.draft != nil && len(n.draft.changes.appends) > 0 {
		n.failAppenders(n.diversion)
	}
	if d := n.draft; d != nil && d.size > 0 && !n.isUnlinked && !d.spool.isUnused() {
		if errors.Is(cause, cowstore.ErrQuotaExceeded) {
			d.cancelReplacement()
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

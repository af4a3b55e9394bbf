package mount

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filename"
	"github.com/timbrel-animation/cowstore/internal/mount/save"
)

// Fsync implements fuse.RawFileSystem.
func (h *fileHandler) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return h.convertError(h.publisher.syncFile(h.files.getHandle(in.Fh), in.Unique, int(in.Pid)))
}

func (p *publisher) syncFile(handle *fileHandle, requestID uint64, threadID int) error {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := p.watchdog.checkPending(requestID); err != nil {
		return err
	}
	if err := handle.PrepareSync(threadID); err != nil {
		return err
	}
	err := p.runEvent(n, handle.Sync())
	if p.watchdog.checkPending(requestID) != nil {
		// The kernel discards this reply, so the next fsync must report a failed save.
		return err
	}
	return cmp.Or(err, n.takeSaveError())
}

// The remaining functions perform the actions of package save, and require the inode's mutex.

func (r *saveRun) commitDraft() error {
	n := r.inode
	if err := r.commitIndexedFiles(n); err != nil {
		return err
	}
	filePath, diversion := r.inodes.getFilePath(n), n.save.GetDiversion()
	if diversion != nil {
		parent, _ := r.inodes.getLocation(n)
		filePath = r.inodes.getChildPath(parent, diversion.Name)
	}
	sharedMemory := r.copySharedMemory(n)
	reader, err := r.commitUnderLocks(n, filePath)
	if err != nil {
		r.sharedMemory = sharedMemory
		return err
	}
	r.recordDraftCommit(n, reader.Info())
	n.dropDraft()
	n.setReader(reader)
	if diversion != nil {
		r.logDiversion(r.inodes.getPath(n), reader.Info().Path, diversion.Cause)
	}
	return nil
}

// recordDraftCommit notes that n's draft has become the version entry. A diverted inode keeps the identity of its file,
// and so its locks.
func (v *volume) recordDraftCommit(n *kernelInode, entry cowstore.FileInfo) {
	n.info.WriteAccess.RemainingBytes = max(0, n.info.WriteAccess.RemainingBytes+n.draft.changes.baseSize-n.draft.size)
	v.committedGrowth.Add(max(0, n.draft.size-n.draft.changes.baseSize))
	if n.draft.writeLog != nil {
		n.info.ExtendedAttributes = addWriteLog(n.info, n.draft.writeLog)
	}
	if diversion := n.save.GetDiversion(); diversion != nil {
		n.recordCommit(entry)
		diversion.Appends = append(diversion.Appends, n.draft.changes.appends...)
	} else {
		v.recordSave(n, entry)
	}
}

// detectConflict ignores a conflict that a lock can resolve, and does not wait for the catalog.
func (p *publisher) detectConflict(n *kernelInode) error {
	if n.draft.isUnresolved || n.locking.usesLocks {
		return nil
	}
	if diversion := n.save.GetDiversion(); diversion != nil {
		return diversion.Cause
	}
	ctx, cancel := context.WithTimeout(p.ctx, refreshTimeout)
	defer cancel()
	filePath := p.inodes.getFilePath(n)
	entry, err := p.client.Stat(ctx, filePath)
	if entry.Version == n.info.Version || isTransient(err) || errors.Is(err, os.ErrPermission) || ctx.Err() != nil {
		return nil
	}
	if err := p.rebaseAfterConflict(p.ctx, n, filePath, cowstore.ErrConflict); errors.Is(err, cowstore.ErrConflict) {
		return err
	}
	return nil
}

func (p *publisher) divertInode(n *kernelInode, label save.Label, diversion *save.Diversion) {
	p.recordFailedSave(n, diversion.Cause)
	_, name := p.inodes.getLocation(n)
	diversion.Name = filename.FormatDiverted(name, string(label))
	diversion.File, diversion.FilePath = n.info, p.inodes.getFilePath(n)
	n.info.Version, n.draft.isUnresolved = 0, false
	p.inodes.detachInode(n)
}

func (v *volume) logDiversion(intendedPath, actualPath string, cause error) {
	v.logger.Warn("saved under another name", "path", intendedPath, "saved_as", actualPath, "cause", cause)
}

func (r *saveRun) discardDraft(cause error) {
	n := r.inode
	if n.draft != nil && n.save.GetDiversion() == nil {
		r.recordFailedSave(n, cause)
	}
	if r.recordFailedDatabaseFile(n); r.sharedMemory != nil {
		n.failedSharedMemory = r.sharedMemory
	}
	if d := n.draft; d != nil && d.size > 0 && !n.save.IsUnlinked() && !d.spool.IsUnused() {
		if errors.Is(cause, cowstore.ErrQuotaExceeded) {
			d.cancelReplacement()
			r.keepRefusedDraft(n)
		}
		_, name := r.inodes.getLocation(n)
		d.spool.KeepCopy(name, r.IsUnmounting(), r.logger.With("path", r.inodes.getPath(n), "cause", cause))
	}
	n.dropDraft()
	r.inodes.detachInode(n)
}

func (r *saveRun) reopenFile(action save.Action) error {
	n, ctx := r.inode, r.ctx
	if action.IsForAppenders {
		ctx = r.fileCtx
	}
	newest, err := r.openSameFile(ctx, n, action.Path, action.Diversion.Cause)
	if err != nil {
		return err
	}
	r.divertedReader = n.reader
	return r.rebaseInode(n, newest)
}

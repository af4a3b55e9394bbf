package mount

import (
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// operand is the source or the target of a rename.
type operand struct {
	parent     *kernelInode
	name, path string
	// inode is nil if the name is absent.
	inode *kernelInode
	// mustBeAbsent marks the target of RENAME_NOREPLACE.
	mustBeAbsent bool
}

// getInfo returns zero for an absent name. It requires the inode's mutex.
func (o operand) getInfo() cowstore.FileInfo {
	if o.inode == nil {
		return cowstore.FileInfo{}
	}
	return o.inode.info
}

func (o operand) getVersion() cowstore.Version { return o.getInfo().Version }

// renameHandler serves RENAME.
type renameHandler struct {
	*volume
	publisher *publisher
	resolver  *resolver
}

// Rename implements fuse.RawFileSystem.
func (h *renameHandler) Rename(_ <-chan struct{}, in *fuse.RenameIn, oldName, newName string) fuse.Status {
	source := operand{parent: h.inodes.getInode(in.NodeId), name: oldName}
	target := operand{parent: h.inodes.getInode(in.Newdir), name: newName, mustBeAbsent: in.Flags == unix.RENAME_NOREPLACE}
	if in.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	h.completeDraft(h.inodes.getChild(source.parent, oldName), int(in.Pid))
	if in.Flags == unix.RENAME_EXCHANGE {
		h.completeDraft(h.inodes.getChild(target.parent, newName), int(in.Pid))
	}
	return h.convertNameError(h.retryWhileOutdated(func(isRetry bool) error {
		return h.tryRename(source, target, in, isRetry)
	}))
}

func (h *renameHandler) tryRename(source, target operand, in *fuse.RenameIn, isRetry bool) error {
	err := cmp.Or(h.resolveOperand(&source, isRetry), h.resolveOperand(&target, isRetry))
	defer h.inodes.releaseInode(source.inode, 1)
	defer h.inodes.releaseInode(target.inode, 1)
	defer h.propagateUnlink(target.inode)
	if err != nil {
		return err
	}
	if source.inode == nil || in.Flags&unix.RENAME_EXCHANGE != 0 && target.inode == nil {
		if isRetry {
			return syscall.ENOENT
		}
		return errOutdatedOperand
	}
	err = h.checkNewFilePaths(source, target)
	if in.Flags&unix.RENAME_EXCHANGE != 0 {
		err = cmp.Or(err, h.checkNewFilePaths(target, source))
	}
	if err != nil {
		return err
	}
	return h.renameEntry(source, target, in)
}

// checkNewFilePaths applies the limits on paths to the uncommitted files below source, which the catalog does not know.
func (h *renameHandler) checkNewFilePaths(source, target operand) error {
	if !source.inode.isDirectory() {
		return nil
	}
	oldPrefix, newPath := h.inodes.getPath(source.inode)+"/", path.Join(h.inodes.getPath(target.parent), target.name)
	for _, handle := range h.files.listHandles() {
		if !handle.IsWriter() || handle.inode.identity.Load() != 0 {
			continue
		}
		if relativePath, isBelow := strings.CutPrefix(h.inodes.getPath(handle.inode), oldPrefix); isBelow {
			if _, err := limits.SplitPath(path.Join(newPath, relativePath)); err != nil {
				return err
			}
		}
	}
	return nil
}

// resolveOperand sets the operand's path, and its inode with a reference. Unless isRetry, it trusts the kernel's lookup
// in the same system call.
func (h *renameHandler) resolveOperand(o *operand, isRetry bool) (err error) {
	if getChildKind(o.parent, o.name) != kindEntry {
		return syscall.EROFS
	}
	o.path = h.inodes.getChildPath(o.parent, o.name)
	if !isRetry {
		o.inode = h.inodes.acquireChild(o.parent, o.name)
	} else if o.inode, err = h.resolver.lookUpChild(o.parent, o.name); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

func (h *renameHandler) renameEntry(source, target operand, in *fuse.RenameIn) error {
	switch {
	case in.Flags&unix.RENAME_EXCHANGE != 0:
		return h.exchangeEntries(in.Unique, source, target)
	case target.inode != nil && target.mustBeAbsent:
		return syscall.EEXIST
	case target.inode != nil:
		if err := h.resolver.checkRemovable(target.inode, source.inode.isDirectory()); err != nil {
			return err
		}
	}
	if h.hasDisplacedFile(source) {
		return errTemporaryReplaced
	}
	isBackup, err := h.checkBackup(source, target)
	if err != nil {
		return err
	}
	defer lockInodes(source.inode, target.inode)()
	if err := h.watchdog.checkPending(in.Unique); err != nil {
		return err
	}
	if !h.isAttached(source) || !h.isAttached(target) {
		return errOutdatedOperand
	}
	if _, wasOverwritten := source.parent.directory.overwrites.LoadAndDelete(source.getVersion()); wasOverwritten {
		return errTemporaryReplaced
	}
	// The rename frees a locked name, whose next holder must see the result. Appends are complete at any time.
	if source.getVersion() == 0 && !source.inode.hasExclusiveName() && !source.inode.save.HasOnlyAppends() &&
		target.getInfo().Type != cowstore.TypeSymlink {
		err = h.renameNewFile(source, target)
	} else {
		err = h.renameCommittedEntry(source, target, isBackup)
	}
	if err != nil {
		return err
	}
	if target.inode != nil {
		h.inodes.markUnlinked(target.inode)
	}
	h.recordRename(source.inode)
	h.inodes.moveInode(source.inode, target.parent, target.name)
	return nil
}

func (h *renameHandler) isAttached(o operand) bool {
	return h.inodes.getChild(o.parent, o.name) == o.inode
}

// renameNewFile changes no entry of the catalog: the file is still being written, and its commit will replace target.
// Until then the inode stands for target's entry, which must therefore be absent or a regular file.
func (h *renameHandler) renameNewFile(source, target operand) error {
	if h.isSaveConflict(source.inode, target.inode) {
		return h.divertSave(source, target)
	}
	denial := h.checkGrant(path.Join(path.Dir(target.path), rand.Text()),
		&cowstore.WriteAccess{IsDenied: target.getVersion() != 0})
	if isTransient(denial) {
		return denial
	}
	if source.inode.nameLock != nil {
		if err := h.moveNameLock(source.inode, target.parent, target.name, getNameLockMode(target.mustBeAbsent)); err != nil {
			return err
		}
	}
	n := source.inode
	if n.info.Version = target.getVersion(); denial != nil {
		n.provenance.overwritesTarget, n.draft.attributeChanges = true, listAttributeChanges(target.getInfo(), n.info)
	}
	return nil
}

func (h *renameHandler) renameCommittedEntry(source, target operand, isBackup bool) error {
	if err := h.publishBeforeRename(source.inode); err != nil {
		return err
	}
	if h.isSaveConflict(source.inode, target.inode) {
		return h.divertSave(source, target)
	}
	moved, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
		return cmp.Or(protectNewFiles(transaction, source, target), addRename(transaction, source, target, isBackup))
	})
	if target.inode != nil {
		err = replaceError(err, cowstore.ErrLocked, syscall.ENOTEMPTY)
	} else if !target.mustBeAbsent {
		err = replaceError(err, cowstore.ErrLocked, syscall.ENOTDIR)
	}
	if err = replaceError(err, cowstore.ErrLocked, syscall.EEXIST); err != nil {
		return convertConflict(err, target.inode)
	}
	source.inode.recordCommit(moved)
	h.inodes.registerIdentity(source.inode, moved.Identity)
	return nil
}

// protectNewFiles makes a rename fail if another mount's new file would make it fail once committed.
func protectNewFiles(transaction *cowstore.Transaction, source, target operand) error {
	if target.inode == nil && (target.mustBeAbsent || source.inode.isDirectory()) {
		return transaction.RequireUnlockedName(target.parent.identity.Load(), target.name)
	}
	return requireNoNewFiles(transaction, target.inode)
}

// completeDraft precedes a rename of n, which may be nil, by the thread.
func (h *renameHandler) completeDraft(n *kernelInode, threadID int) {
	if n != nil {
		h.writeBackMappings(n)
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.save.DismissKills(threadID)
		n.save.LeaveDatabase()
	}
}

// publishBeforeRename requires n's mutex.
func (h *renameHandler) publishBeforeRename(n *kernelInode) error {
	if err := h.publisher.runEvent(n, n.save.Rename()); err != nil {
		return err
	}
	return n.provenance.checkComplete()
}

// exchangeEntries swaps two entries by three renames in one commit.
func (h *renameHandler) exchangeEntries(requestID uint64, first, second operand) error {
	defer lockInodes(first.inode, second.inode)()
	if err := h.watchdog.checkPending(requestID); err != nil {
		return err
	}
	if err := cmp.Or(h.publishBeforeRename(first.inode), h.publishBeforeRename(second.inode)); err != nil {
		return err
	}
	temporaryPath := path.Join(path.Dir(first.path), rand.Text())
	_, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
		return cmp.Or(
			transaction.Rename(first.path, temporaryPath, cowstore.SourceVersion(first.getVersion())),
			transaction.Rename(second.path, first.path, cowstore.SourceVersion(second.getVersion())),
			transaction.Rename(temporaryPath, second.path))
	})
	if err != nil {
		return convertConflict(err, nil)
	}
	first.inode.provenance.committedAt, second.inode.provenance.committedAt = time.Now(), time.Now()
	h.inodes.moveInode(first.inode, second.parent, second.name)
	h.inodes.moveInode(second.inode, first.parent, first.name)
	return nil
}

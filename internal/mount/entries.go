package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

var errOutdatedOperand = errors.New("another machine has changed the entry since its lookup")

// entryHandler serves the requests that look up, create and remove names.
type entryHandler struct {
	*volume
	opens    *openHandler
	resolver *resolver
}

// Mkdir implements fuse.RawFileSystem.
func (h *entryHandler) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	mode, ownership := h.describeNewEntry(&in.InHeader, in.Mode|syscall.S_IFDIR)
	return h.createEntry(in.NodeId, name, out, func(transaction *cowstore.Transaction, path string) error {
		return transaction.Mkdir(path, cowstore.WithMode(mode), cowstore.WithOwnership(ownership))
	})
}

// Symlink implements fuse.RawFileSystem.
func (h *entryHandler) Symlink(
	_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	if !utf8.ValidString(target) {
		return fuse.EINVAL
	}
	_, ownership := h.describeNewEntry(header, syscall.S_IFLNK)
	return h.createEntry(header.NodeId, name, out, func(transaction *cowstore.Transaction, path string) error {
		return transaction.Symlink(h.symlinks.convertToStored(target), path, cowstore.WithOwnership(ownership))
	})
}

// Readlink implements fuse.RawFileSystem.
func (h *entryHandler) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(h.symlinks.convertToLocal(h.inodes.getInode(header.NodeId).getInfo().SymlinkTarget)), fuse.OK
}

// Link implements fuse.RawFileSystem. EPERM is the error of link(2) on a file system without hard links.
func (h *entryHandler) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

// Mknod implements fuse.RawFileSystem. EPERM is the error of mknod(2) for an unsupported type of node.
func (h *entryHandler) Mknod(_ <-chan struct{}, in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if in.Mode&syscall.S_IFMT != syscall.S_IFREG {
		return fuse.EPERM
	}
	mode, ownership := h.describeNewEntry(&in.InHeader, in.Mode)
	return h.createEntry(in.NodeId, name, out, func(transaction *cowstore.Transaction, path string) error {
		_, err := transaction.Create(h.ctx, path, cowstore.WithMode(mode), cowstore.WithOwnership(ownership))
		return err
	})
}

func (h *entryHandler) createEntry(
	parentID uint64, name string, out *fuse.EntryOut, create func(*cowstore.Transaction, string) error,
) fuse.Status {
	parent := h.inodes.getInode(parentID)
	if getChildKind(parent, name) != kindEntry {
		return fuse.EROFS
	}
	entry, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
		return cmp.Or(transaction.RequireUnlockedName(parent.identity.Load(), name),
			create(transaction, h.inodes.getChildPath(parent, name)))
	})
	if err = replaceError(err, cowstore.ErrLocked, syscall.EEXIST); err != nil {
		return h.convertNameError(replaceError(err, cowstore.ErrConflict, syscall.EEXIST))
	}
	child, err := h.resolver.resolveChild(parent, name, func() (cowstore.FileInfo, error) { return entry, nil })
	if err == nil {
		h.fillEntry(child, out)
	}
	return h.convertError(err)
}

// Unlink implements fuse.RawFileSystem.
func (h *entryHandler) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	if err := h.checkDatabaseLog(h.inodes.getInode(header.NodeId), name); err != nil {
		return h.convertError(err)
	}
	return h.convertNameError(h.removeEntry(header, name, false))
}

// Rmdir implements fuse.RawFileSystem.
func (h *entryHandler) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return h.convertNameError(h.removeEntry(header, name, true))
}

func (h *entryHandler) removeEntry(header *fuse.InHeader, name string, isDirectory bool) error {
	parent := h.inodes.getInode(header.NodeId)
	if getChildKind(parent, name) != kindEntry {
		return syscall.EROFS
	}
	return h.retryWhileOutdated(func(isRetry bool) error {
		n, err := h.resolver.acquireOperand(parent, name, isRetry)
		if err != nil {
			return err
		}
		return h.removeInode(header.Unique, n, parent, name, isDirectory)
	})
}

// retryWhileOutdated repeats change after errOutdatedOperand. The kernel would repeat a call only once.
func (v *volume) retryWhileOutdated(change func(isRetry bool) error) error {
	deadline := time.Now().Add(v.timeout)
	err := change(false)
	for errors.Is(err, errOutdatedOperand) && time.Now().Before(deadline) {
		err = change(true)
	}
	return err
}

// convertConflict converts the error of a commit that removes or replaces n, which may be nil. The kernel must itself
// resolve the name of a directory again, because after a success it marks the one that it has resolved as deleted.
func convertConflict(err error, n *kernelInode) error {
	if errors.Is(err, cowstore.ErrConflict) && !n.isDirectory() {
		return errOutdatedOperand
	}
	return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
}

// acquireOperand is lookUpChild that, unless isRetry, trusts the kernel's lookup in the same system call.
func (r *resolver) acquireOperand(parent *kernelInode, name string, isRetry bool) (*kernelInode, error) {
	if !isRetry {
		if known := r.inodes.acquireChild(parent, name); known != nil {
			return known, nil
		}
	}
	return r.lookUpChild(parent, name)
}

// removeInode releases the caller's reference to n.
func (h *entryHandler) removeInode(requestID uint64, n, parent *kernelInode, name string, isDirectory bool) error {
	defer h.inodes.releaseInode(n, 1)
	defer h.propagateUnlink(n)
	if err := h.resolver.checkRemovable(n, isDirectory); err != nil {
		return err
	}
	if n.getInfo().Version == 0 {
		parent.touchDirectory()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := h.watchdog.checkPending(requestID); err != nil {
		return err
	}
	if version := n.info.Version; version != 0 {
		_, err := h.commitOperations(func(transaction *cowstore.Transaction) error {
			return cmp.Or(requireNoNewFiles(transaction, n),
				transaction.Remove(h.inodes.getChildPath(parent, name), cowstore.IfVersion(version)))
		})
		if err = replaceError(err, cowstore.ErrLocked, syscall.ENOTEMPTY); err != nil {
			return convertConflict(err, n)
		}
	}
	h.inodes.markUnlinked(n)
	h.inodes.detachInode(n)
	return nil
}

// checkRemovable makes the checks that the catalog cannot: it knows neither the system call nor the uncommitted files.
func (r *resolver) checkRemovable(n *kernelInode, isDirectoryExpected bool) error {
	switch {
	case n.isDirectory() && !isDirectoryExpected:
		return syscall.EISDIR
	case !n.isDirectory() && isDirectoryExpected:
		return syscall.ENOTDIR
	case len(r.inodes.listNewFiles(n)) > 0:
		return syscall.ENOTEMPTY
	}
	return nil
}

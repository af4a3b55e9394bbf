package mount

import (
	"syscall"
	"unicode/utf8"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/filemode"
)

// Mkdir implements fuse.RawFileSystem.
func (fs *fileSystem) Mkdir(_ <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.createEntry(in.NodeId, name, out, func(transaction *cowstore.Transaction, path string) error {
		return transaction.Mkdir(path, cowstore.WithMode(filemode.Decode(in.Mode)))
	})
}

// Symlink implements fuse.RawFileSystem.
func (fs *fileSystem) Symlink(
	_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	if !utf8.ValidString(target) {
		return fuse.EINVAL
	}
	return fs.createEntry(header.NodeId, name, out, func(transaction *cowstore.Transaction, path string) error {
		return transaction.Symlink(target, path)
	})
}

// Readlink implements fuse.RawFileSystem.
func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(fs.nodes.getNode(header.NodeId).getInfo().SymlinkTarget), fuse.OK
}

// Link implements fuse.RawFileSystem. EPERM is the error of link(2) on a file system without hard links.
func (fs *fileSystem) Link(<-chan struct{}, *fuse.LinkIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

// Mknod implements fuse.RawFileSystem. EPERM is the error of mknod(2) for an unsupported type of node.
func (fs *fileSystem) Mknod(<-chan struct{}, *fuse.MknodIn, string, *fuse.EntryOut) fuse.Status {
	return fuse.EPERM
}

func (fs *fileSystem) createEntry(
	parentID uint64, name string, out *fuse.EntryOut, create func(*cowstore.Transaction, string) error,
) fuse.Status {
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	parent := fs.nodes.getNode(parentID)
	if getChildKind(parent, name) != kindEntry {
		return fuse.EROFS
	}
	entry, err := fs.commitOperations(func(transaction *cowstore.Transaction) error {
		return create(transaction, fs.nodes.getChildPath(parent, name))
	})
	if err != nil {
		return fs.convertError(replaceError(err, cowstore.ErrConflict, syscall.EEXIST))
	}
	child, err := fs.resolveChild(parent, name, func() (cowstore.FileInfo, error) { return entry, nil })
	if err == nil {
		fs.fillEntry(child, out)
	}
	return fs.convertError(err)
}

// Unlink implements fuse.RawFileSystem.
func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.convertError(fs.removeEntry(fs.nodes.getNode(header.NodeId), name, false))
}

// Rmdir implements fuse.RawFileSystem.
func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.convertError(fs.removeEntry(fs.nodes.getNode(header.NodeId), name, true))
}

func (fs *fileSystem) removeEntry(parent *node, name string, isDirectory bool) error {
	if getChildKind(parent, name) != kindEntry {
		return syscall.EROFS
	}
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	n, err := fs.lookUpChild(parent, name)
	if err != nil {
		return err
	}
	defer fs.nodes.releaseNode(n, 1)
	if err := fs.checkRemovable(n, isDirectory); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if version := n.info.Version; version != 0 {
		_, err := fs.commitOperations(func(transaction *cowstore.Transaction) error {
			return transaction.Remove(fs.nodes.getPath(n), cowstore.IfVersion(version))
		})
		if err != nil {
			return replaceError(err, cowstore.ErrConflict, syscall.ESTALE)
		}
	}
	n.isUnlinked = true
	fs.nodes.detachNode(n)
	return nil
}

// checkRemovable makes the checks that the catalog cannot: it knows neither the system call nor the uncommitted files.
func (fs *fileSystem) checkRemovable(n *node, isDirectoryExpected bool) error {
	switch {
	case n.isDirectory() && !isDirectoryExpected:
		return syscall.EISDIR
	case !n.isDirectory() && isDirectoryExpected:
		return syscall.ENOTDIR
	case len(fs.listNewFiles(n)) > 0:
		return syscall.ENOTEMPTY
	}
	return nil
}

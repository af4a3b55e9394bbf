package mount

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// getPath returns the path at which this mount last saw what n presents, for messages. That of a history or a version
// is the path of its file.
func (t *inodeTable) getPath(n *kernelInode) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var names []string
	for ; n != nil; n = n.link.parent {
		if n.kind == kindEntry || n.kind == kindHistory {
			names = append(names, n.link.name)
		}
	}
	slices.Reverse(names)
	return path.Join(names...)
}

// getEntryName returns the name of what n presents. That of a directory is its own inode.
func (t *inodeTable) getEntryName(n *kernelInode) entryName {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var entry entryName
	for ; n.kind != kindEntry || !n.isDirectory(); n = n.link.parent {
		if n.kind == kindEntry || n.kind == kindHistory {
			entry.name = n.link.name
		}
	}
	entry.directory = n.identity.Load()
	return entry
}

// getChildName accepts a version index for parent.
func (t *inodeTable) getChildName(parent *kernelInode, name string) entryName {
	return entryName{t.getEntryName(parent).directory, name}
}

// getCatalogPath is getPath for requests, which does not depend on the names of the ancestors.
func (t *inodeTable) getCatalogPath(n *kernelInode) string { return t.getEntryName(n).formatPath() }

func (t *inodeTable) getChildPath(parent *kernelInode, name string) string {
	return t.getChildName(parent, name).formatPath()
}

// getFileName is getEntryName that also follows a file which another machine has renamed. It requires n's mutex.
func (t *inodeTable) getFileName(n *kernelInode) entryName {
	if n.info.Inode == 0 || n.isDirectory() {
		return t.getEntryName(n)
	}
	return entryName{directory: n.info.Inode}
}

// getFilePath requires n's mutex.
func (t *inodeTable) getFilePath(n *kernelInode) string { return t.getFileName(n).formatPath() }

func (t *inodeTable) getRoot() *kernelInode { return t.getInode(fuse.FUSE_ROOT_ID) }

// setRootPath follows another machine's rename of the root or of one of its ancestors.
func (t *inodeTable) setRootPath(absolutePath string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[fuse.FUSE_ROOT_ID].link.name = absolutePath
}

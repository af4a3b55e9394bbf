package mount

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// getPath returns the path at which this mount last saw what n presents, for messages. That of a history or a version
// is the path of its file.
func (t *inodeTable) getPath(n *kernelInode) string {
	_, absolutePath := t.splitPath(n, false)
	return absolutePath
}

// getCatalogPath is getPath for requests. It starts at the nearest directory's inode, so it does not depend on the
// names of the ancestors.
func (t *inodeTable) getCatalogPath(n *kernelInode) string {
	return cowstore.JoinInodePath(t.splitPath(n, true))
}

func (t *inodeTable) getChildPath(parent *kernelInode, name string) string {
	return path.Join(t.getCatalogPath(parent), name)
}

// getFilePath is getCatalogPath that also follows a file which another machine has renamed. It requires n's mutex.
func (t *inodeTable) getFilePath(n *kernelInode) string {
	if n.info.Inode == 0 || n.isDirectory() {
		return t.getCatalogPath(n)
	}
	return cowstore.JoinInodePath(n.info.Inode, "")
}

// findCatalogDirectory returns the catalog's inode of the nearest directory at or above n.
func (t *inodeTable) findCatalogDirectory(n *kernelInode) uint64 {
	directory, _ := t.splitPath(n, true)
	return directory
}

func (t *inodeTable) getRoot() *kernelInode { return t.getInode(fuse.FUSE_ROOT_ID) }

// setRootPath follows another machine's rename of the root or of one of its ancestors.
func (t *inodeTable) setRootPath(absolutePath string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byID[fuse.FUSE_ROOT_ID].link.name = absolutePath
}

// splitPath returns the absolute path of n or, if isRelative, its nearest directory and the path below that.
func (t *inodeTable) splitPath(n *kernelInode, isRelative bool) (directory uint64, remainder string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var names []string
	for ; n != nil; n = n.link.parent {
		if isRelative && n.kind == kindEntry && n.isDirectory() {
			directory = n.identity.Load()
			break
		}
		if n.kind == kindEntry || n.kind == kindHistory {
			names = append(names, n.link.name)
		}
	}
	slices.Reverse(names)
	return directory, path.Join(names...)
}

package mount

import (
	"context"
	"path"
	"slices"
	"sync/atomic"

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
	if !t.supportsInodePaths() {
		return t.getPath(n)
	}
	return cowstore.JoinInodePath(t.splitPath(n, true))
}

func (t *inodeTable) getChildPath(parent *kernelInode, name string) string {
	return path.Join(t.getCatalogPath(parent), name)
}

// getFilePath is getCatalogPath that also follows a file which another machine has renamed. It requires n's mutex.
func (t *inodeTable) getFilePath(n *kernelInode) string {
	if n.info.Inode == 0 || !t.supportsInodePaths() {
		return t.getCatalogPath(n)
	}
	return cowstore.JoinInodePath(n.info.Inode, "")
}

// findCatalogDirectory returns the catalog's inode of the nearest directory at or above n.
func (t *inodeTable) findCatalogDirectory(n *kernelInode) uint64 {
	directory, _ := t.splitPath(n, true)
	return directory
}

// findCachedPath returns the path of the deepest directory at or above n whose name the kernel may have taken from its
// cache, or "".
func (t *inodeTable) findCachedPath(n *kernelInode) string {
	for ; n != nil; n, _ = t.getLocation(n) {
		if n.mayHaveCachedName() {
			return t.getPath(n)
		}
	}
	return ""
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

// newInodePathCheck returns a function that reports whether the cluster accepts inode paths. If that is unknown, it
// reports true: a refusal is better than an operation on another directory.
func newInodePathCheck(ctx context.Context, client *cowstore.Client) func() bool {
	var isConfirmed atomic.Bool
	return func() bool {
		if isConfirmed.Load() {
			return true
		}
		isSupported, err := client.SupportsInodePaths(ctx)
		isConfirmed.CompareAndSwap(false, isSupported)
		return isSupported || err != nil
	}
}

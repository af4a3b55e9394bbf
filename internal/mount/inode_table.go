package mount

import (
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// localInodeBase is above the catalog's inode numbers. Nodes that have none, such as new files, are numbered from it.
const localInodeBase = 1 << 62

// link is an inode's position in the namespace. The inodeTable's mutex guards it.
type link struct {
	// A detached inode is no longer among its parent's children, but keeps parent and name.
	parent   *kernelInode
	name     string
	children map[string]*kernelInode
	// removalCount counts the children that were detached or replaced, which outdates earlier listings.
	removalCount uint64
	// referenceCount is the kernel's lookup count, plus one for each handle and each operation that uses the inode.
	referenceCount uint64
}

// inodeTable holds the referenced inodes by ID and by name.
type inodeTable struct {
	mutex  sync.Mutex
	byID   map[uint64]*kernelInode
	lastID uint64
	// writerCounts counts the writing handles by inode number. A new inode avoids those numbers, because the search for
	// holders identifies an inode by its number.
	writerCounts map[uint64]int
}

func newInodeTable(rootInfo cowstore.FileInfo) *inodeTable {
	root := newInode(kindEntry, rootInfo)
	root.id, root.link = fuse.FUSE_ROOT_ID, link{name: rootInfo.Path, referenceCount: 1}
	return &inodeTable{byID: map[uint64]*kernelInode{root.id: root}, lastID: root.id, writerCounts: map[uint64]int{}}
}

func (t *inodeTable) getInode(id uint64) *kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

func (t *inodeTable) getLocation(n *kernelInode) (parent *kernelInode, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.link.parent, n.link.name
}

// getPath returns the path in the store that n presents. That of a history or a version is the path of its file.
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

func (t *inodeTable) getChildPath(parent *kernelInode, name string) string {
	return path.Join(t.getPath(parent), name)
}

// getChild returns the inode that is attached at name, or nil.
func (t *inodeTable) getChild(parent *kernelInode, name string) *kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.link.children[name]
}

// acquireChild is getChild with a reference, which the caller releases.
func (t *inodeTable) acquireChild(parent *kernelInode, name string) *kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	child := parent.link.children[name]
	if child != nil {
		child.link.referenceCount++
	}
	return child
}

func (t *inodeTable) listChildren(parent *kernelInode) map[string]*kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(parent.link.children)
}

func (t *inodeTable) countRemovals(parent *kernelInode) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.link.removalCount
}

// addReference requires that n has a reference already.
func (t *inodeTable) addReference(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.referenceCount++
}

// countHandle records that a handle was opened (delta 1) or released (delta -1).
func (t *inodeTable) countHandle(handle *fileHandle, delta int) {
	if !handle.isWriter {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := handle.inode.inodeNumber
	t.writerCounts[number] += delta
	if t.writerCounts[number] == 0 {
		delete(t.writerCounts, number)
	}
}

// releaseInode drops count references, and with the last one the inode. It accepts a nil inode.
func (t *inodeTable) releaseInode(n *kernelInode, count uint64) {
	if n == nil || n.id == fuse.FUSE_ROOT_ID {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.referenceCount -= count
	if n.link.referenceCount == 0 {
		delete(t.byID, n.id)
		removeLink(n)
	}
}

// insertChild attaches a new inode with one reference, provided that the inode at name is still expected,
// which may be nil.
func (t *inodeTable) insertChild(parent *kernelInode, name string, expected, child *kernelInode) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if parent.link.children[name] != expected {
		return false
	}
	t.lastID++
	child.id, child.link.referenceCount = t.lastID, 1
	if child.inodeNumber == 0 || expected == nil && t.writerCounts[child.inodeNumber] > 0 {
		child.inodeNumber = localInodeBase + child.id
	}
	t.byID[child.id] = child
	addLink(child, parent, name)
	return true
}

// detachInode makes the next lookup of n's name return another inode.
func (t *inodeTable) detachInode(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.parent.link.removalCount++
	removeLink(n)
}

// moveInode attaches n at name, and detaches the inode that was there.
func (t *inodeTable) moveInode(n, parent *kernelInode, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.parent.link.removalCount++
	removeLink(n)
	addLink(n, parent, name)
}

func addLink(n, parent *kernelInode, name string) {
	if parent.link.children == nil {
		parent.link.children = map[string]*kernelInode{}
	}
	if parent.link.children[name] != nil {
		parent.link.removalCount++
	}
	parent.link.children[name], n.link.parent, n.link.name = n, parent, name
}

func removeLink(n *kernelInode) {
	if siblings := n.link.parent.link.children; siblings[n.link.name] == n {
		delete(siblings, n.link.name)
	}
}

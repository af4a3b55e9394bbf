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

// link is a node's position in the namespace. The nodeTable's mutex guards it.
type link struct {
	// A detached node is no longer among its parent's children, but keeps parent and name.
	parent   *node
	name     string
	children map[string]*node
	// removalCount counts the children that were detached or replaced, which outdates earlier listings.
	removalCount uint64
	// referenceCount is the kernel's lookup count, plus one for each handle and each operation that uses the node.
	referenceCount uint64
}

// nodeTable holds the referenced nodes by ID and by name.
type nodeTable struct {
	mutex  sync.Mutex
	byID   map[uint64]*node
	lastID uint64
	// writerCounts counts the writing handles by inode number. A new node avoids those numbers, because the search for
	// holders identifies a node by its number.
	writerCounts map[uint64]int
}

func newNodeTable(rootInfo cowstore.FileInfo) *nodeTable {
	root := newNode(kindEntry, rootInfo)
	root.id, root.link = fuse.FUSE_ROOT_ID, link{name: rootInfo.Path, referenceCount: 1}
	return &nodeTable{byID: map[uint64]*node{root.id: root}, lastID: root.id, writerCounts: map[uint64]int{}}
}

func (t *nodeTable) getNode(id uint64) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

func (t *nodeTable) getLocation(n *node) (parent *node, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.link.parent, n.link.name
}

// getPath returns the path in the store that n presents. That of a history or a version is the path of its file.
func (t *nodeTable) getPath(n *node) string {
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

func (t *nodeTable) getChildPath(parent *node, name string) string {
	return path.Join(t.getPath(parent), name)
}

// getChild returns the node that is attached at name, or nil.
func (t *nodeTable) getChild(parent *node, name string) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.link.children[name]
}

// acquireChild is getChild with a reference, which the caller releases.
func (t *nodeTable) acquireChild(parent *node, name string) *node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	child := parent.link.children[name]
	if child != nil {
		child.link.referenceCount++
	}
	return child
}

func (t *nodeTable) listChildren(parent *node) map[string]*node {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(parent.link.children)
}

func (t *nodeTable) countRemovals(parent *node) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return parent.link.removalCount
}

// addReference requires that n has a reference already.
func (t *nodeTable) addReference(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.referenceCount++
}

// countHandle records that a handle was opened (delta 1) or released (delta -1).
func (t *nodeTable) countHandle(handle *fileHandle, delta int) {
	if !handle.isWriter {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	number := handle.node.inodeNumber
	t.writerCounts[number] += delta
	if t.writerCounts[number] == 0 {
		delete(t.writerCounts, number)
	}
}

// releaseNode drops count references, and with the last one the node. It accepts a nil node.
func (t *nodeTable) releaseNode(n *node, count uint64) {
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

// insertChild attaches a new node with one reference, provided that the node at name is still expected,
// which may be nil.
func (t *nodeTable) insertChild(parent *node, name string, expected, child *node) bool {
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

// detachNode makes the next lookup of n's name return another node.
func (t *nodeTable) detachNode(n *node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.parent.link.removalCount++
	removeLink(n)
}

// moveNode attaches n at name, and detaches the node that was there.
func (t *nodeTable) moveNode(n, parent *node, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.parent.link.removalCount++
	removeLink(n)
	addLink(n, parent, name)
}

func addLink(n, parent *node, name string) {
	if parent.link.children == nil {
		parent.link.children = map[string]*node{}
	}
	if parent.link.children[name] != nil {
		parent.link.removalCount++
	}
	parent.link.children[name], n.link.parent, n.link.name = n, parent, name
}

func removeLink(n *node) {
	if siblings := n.link.parent.link.children; siblings[n.link.name] == n {
		delete(siblings, n.link.name)
	}
}

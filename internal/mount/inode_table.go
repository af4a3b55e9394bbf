package mount

import (
	"maps"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// localInodeBase is above the catalog's inode numbers. Nodes that have none, such as new files, are numbered from it.
const localInodeBase = 1 << 62

// link is an inode's position in the namespace. The inodeTable's mutex guards it.
type link struct {
	// A detached inode is no longer among its parent's children, but keeps parent and name.
	parent   *kernelInode
	name     string
	children map[string]*kernelInode
	// openedNames are those of the children that were opened last, oldest first.
	openedNames []string
	// referenceCount is the kernel's lookup count, plus one for each handle and each operation that uses the inode.
	referenceCount uint64
}

// inodeTable holds the referenced inodes by ID and by name.
type inodeTable struct {
	mutex  sync.Mutex
	byID   map[uint64]*kernelInode
	lastID uint64
	// byIdentity holds the inodes of each committed entry, oldest first.
	byIdentity map[uint64][]*kernelInode
	// records is indexed by identity.
	records *simplelru.LRU[uint64, fileRecord]
	// stranded holds the inodes of markStranded by st_ino.
	stranded        map[uint64]*kernelInode
	recordDeparture func(directory, newParent *kernelInode)
	locks           *lockTable
}

func newInodeTable(root *kernelInode, locks *lockTable) *inodeTable {
	root.id, root.link = fuse.FUSE_ROOT_ID, link{name: root.info.Path, referenceCount: 1}
	t := &inodeTable{
		byID: map[uint64]*kernelInode{root.id: root}, lastID: root.id, byIdentity: map[uint64][]*kernelInode{},
		stranded: map[uint64]*kernelInode{}, locks: locks,
	}
	t.records, _ = simplelru.NewLRU[uint64, fileRecord](maxFileRecordCount, nil) // It fails only for a size of 0.
	t.numberInode(root)
	return t
}

func (t *inodeTable) getInode(id uint64) *kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byID[id]
}

// holdInode keeps an inode of the kernel in the table until release is called, even if the kernel forgets it.
func (t *inodeTable) holdInode(id uint64) (release func()) {
	n := t.getInode(id)
	t.addReference(n)
	return func() { t.releaseInode(n, 1) }
}

func (t *inodeTable) getLocation(n *kernelInode) (parent *kernelInode, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return n.link.parent, n.link.name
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

// addReference requires that n has a reference already.
func (t *inodeTable) addReference(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n.link.referenceCount++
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
		if t.stranded[n.inodeNumber] == n {
			delete(t.stranded, n.inodeNumber)
		}
		t.forgetIdentity(n)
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
	t.registerInode(child)
	addLink(child, parent, name)
	return true
}

// insertDetachedChild adds a new inode with one reference, and leaves name to its present inode.
func (t *inodeTable) insertDetachedChild(parent *kernelInode, name string, child *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.registerInode(child)
	child.link.parent, child.link.name = parent, name
}

// registerInode requires the mutex.
func (t *inodeTable) registerInode(n *kernelInode) {
	t.lastID++
	n.id, n.link.referenceCount = t.lastID, 1
	t.numberInode(n)
	t.byID[n.id] = n
}

// detachInode makes the next lookup of n's name return another inode.
func (t *inodeTable) detachInode(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	removeLink(n)
}

// moveInode attaches n at name, and detaches the inode that was there. It only detaches n if a lookup has applied a
// later move of parent to below n.
func (t *inodeTable) moveInode(n, parent *kernelInode, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if removeLink(n); !containsInode(n, parent) {
		addLink(n, parent, name)
	}
}

// containsInode reports whether n is ancestor or is below it. It requires the table's mutex.
func containsInode(ancestor, n *kernelInode) bool {
	for n != nil && n != ancestor {
		n = n.link.parent
	}
	return n != nil
}

func addLink(n, parent *kernelInode, name string) {
	if parent.link.children == nil {
		parent.link.children = map[string]*kernelInode{}
	}
	if n.directory.mayBeOrigin.Load() || n.directory.hasOriginBelow.Load() {
		markOriginBelow(parent)
	}
	parent.link.children[name], n.link.parent, n.link.name = n, parent, name
}

func removeLink(n *kernelInode) {
	if siblings := n.link.parent.link.children; siblings[n.link.name] == n {
		delete(siblings, n.link.name)
	}
}

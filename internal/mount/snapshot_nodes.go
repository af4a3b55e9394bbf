package mount

import (
	"context"
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// snapshotNodeBase is above the IDs of all kernelInodes.
const snapshotNodeBase = 1 << 63

// snapshotNode is an inode of the kernel that is a snapshotIndex or belongs to a snapshotTree. The kernel may keep
// millions, so it has no attributes: those are in the tree's bounded cache.
type snapshotNode struct {
	id  uint64
	key snapshotNodeKey
	// Either index or tree is set.
	index *snapshotIndex
	tree  *snapshotTree
	// parent is nil for an index and for the root of a tree. inode is the catalog's.
	parent *snapshotNode
	inode  uint64
	// isDirectory is false for an index.
	isDirectory bool
	// lookupCount is guarded by the table's mutex.
	lookupCount uint64

	// mutex guards pages, which has the start of each page of a directory that has been reached, but the first.
	mutex sync.Mutex
	pages []pageStart
}

type snapshotNodeKey struct {
	parentID uint64
	name     string
}

// getDirectory returns the directory n, whose tree has its root at rootPath.
func (n *snapshotNode) getDirectory(rootPath string) cowstore.ViewDirectory {
	directory, names := cowstore.ViewDirectory{Inode: n.inode}, []string{}
	if n.parent != nil {
		directory.ParentInode = n.parent.inode
	}
	for ; n.parent != nil; n = n.parent {
		names = append(names, n.key.name)
	}
	slices.Reverse(names)
	directory.Path = path.Join(rootPath, path.Join(names...))
	return directory
}

// useEntry calls use with the entry name in n or, if name is empty, with that of n, while the snapshot is open.
func (n *snapshotNode) useEntry(ctx context.Context, name string, use func(cowstore.ViewEntry) error) error {
	opened, err := n.tree.acquire(ctx)
	if err != nil {
		return err
	}
	defer n.tree.release()
	if name == "" && n.parent != nil {
		n, name = n.parent, n.key.name
	}
	entry, err := opened.cache.LookUp(ctx, n.getDirectory(opened.root.Path), name)
	if err != nil {
		return err
	}
	return use(entry)
}

// snapshotNodeTable holds the nodes that the kernel references.
type snapshotNodeTable struct {
	mutex  sync.RWMutex
	byID   map[uint64]*snapshotNode
	byKey  map[snapshotNodeKey]*snapshotNode
	lastID uint64
}

// newSnapshotNodeTable makes root, unless it is nil, the root of the mount.
func newSnapshotNodeTable(root *openedSnapshot) *snapshotNodeTable {
	t := &snapshotNodeTable{
		byID: map[uint64]*snapshotNode{}, byKey: map[snapshotNodeKey]*snapshotNode{}, lastID: snapshotNodeBase,
	}
	if root != nil {
		tree := &snapshotTree{snapshotID: root.getID(), opened: root}
		t.byID[fuse.FUSE_ROOT_ID] = &snapshotNode{
			id: fuse.FUSE_ROOT_ID, tree: tree, inode: root.root.Inode, isDirectory: true,
		}
	}
	return t
}

func (t *snapshotNodeTable) getNode(id uint64) *snapshotNode {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byID[id]
}

func (t *snapshotNodeTable) listNodes() []*snapshotNode {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Values(t.byID))
}

func (t *snapshotNodeTable) findNode(key snapshotNodeKey) *snapshotNode {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.byKey[key]
}

// addLookup counts a reference of the kernel to the node at candidate's key, and returns its ID. candidate becomes
// that node unless there is one of the same tree.
func (t *snapshotNodeTable) addLookup(candidate *snapshotNode) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.byKey[candidate.key]
	if n == nil || n.getSnapshotID() != candidate.getSnapshotID() {
		t.lastID++
		n, candidate.id = candidate, t.lastID
		t.byID[n.id], t.byKey[n.key] = n, n
	}
	n.lookupCount++
	return n.id
}

// getSnapshotID returns 0 for an index.
func (n *snapshotNode) getSnapshotID() uint64 {
	if n.tree == nil {
		return 0
	}
	return n.tree.snapshotID
}

func (t *snapshotNodeTable) forgetNode(id, lookupCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	n := t.byID[id]
	if n.lookupCount -= lookupCount; n.lookupCount > 0 || id == fuse.FUSE_ROOT_ID {
		return
	}
	if delete(t.byID, id); t.byKey[n.key] == n {
		delete(t.byKey, n.key)
	}
}

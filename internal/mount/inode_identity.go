package mount

import (
	"cmp"
	"slices"
)

// registerIdentity records the identity that the catalog has given to n's file. An inode keeps the identity under which
// it has locks, so that they can be released. For a file, it requires n's mutex.
func (t *inodeTable) registerIdentity(n *kernelInode, identity uint64) {
	hasLocks := n.locking.usesLocks && (n.save.GetDiversion() != nil || len(t.locks.listHolders(n)) > 0)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if old := n.identity.Load(); old == 0 || old != identity && !hasLocks {
		t.forgetIdentity(n)
		n.identity.Store(identity)
		t.byIdentity[identity] = append(t.byIdentity[identity], n)
	}
}

// numberInode gives a new inode the st_ino and the provenance that its file already has. It requires the mutex.
func (t *inodeTable) numberInode(n *kernelInode) {
	identity := n.identity.Load()
	if n.inodeNumber = t.findInodeNumber(identity); identity == 0 || t.stranded[n.inodeNumber] != nil {
		n.inodeNumber = localInodeBase + n.id
	}
	if identity != 0 {
		t.byIdentity[identity] = append(t.byIdentity[identity], n)
	} else {
		n.provenance.firstInodeID = n.id
	}
	if record, isKnown := t.records.Get(identity); isKnown && record.version == n.info.Version {
		n.provenance = record.provenance
	}
}

// findInodeNumber requires the mutex.
func (t *inodeTable) findInodeNumber(identity uint64) uint64 {
	for _, known := range t.byIdentity[identity] {
		if !known.reopens.showsReplacement.Load() {
			return known.inodeNumber
		}
	}
	record, _ := t.records.Peek(identity)
	return cmp.Or(record.inodeNumber, identity)
}

// getListedNumber returns the st_ino of an entry of directory.
func (t *inodeTable) getListedNumber(directory *kernelInode, entry directoryEntry) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known, identity := directory.link.children[entry.name], entry.identity
	if known != nil && (identity == 0 || known.identity.Load() == 0 || known.identity.Load() == identity) {
		return known.inodeNumber
	}
	return t.findInodeNumber(identity)
}

// markStranded keeps new inodes from getting the st_ino of n, whose writers have lost its name to a new save. The
// search for holders would take them for writers of that save.
func (t *inodeTable) markStranded(n *kernelInode) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stranded[n.inodeNumber] = n
}

// forgetIdentity requires the mutex.
func (t *inodeTable) forgetIdentity(n *kernelInode) {
	identity := n.identity.Load()
	remaining := slices.DeleteFunc(t.byIdentity[identity], func(other *kernelInode) bool { return other == n })
	if t.byIdentity[identity] = remaining; len(remaining) == 0 {
		delete(t.byIdentity, identity)
	}
}

// reattachInode makes a detached file the inode of its name again, if that is name and no other file has taken it.
func (t *inodeTable) reattachInode(n *kernelInode, name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := n.link.parent.link.children[name]
	if name == n.link.name && current != n && (current == nil || current.identity.Load() == n.identity.Load()) {
		addLink(n, n.link.parent, name)
	}
}

// acquireMovedDirectory attaches the inode of a directory that another machine has moved to name, and returns it with a
// reference. Working directories and uncommitted files thus follow the move. It returns nil if there is no such inode,
// if name has one, or if this mount still sees parent below the directory.
func (t *inodeTable) acquireMovedDirectory(identity uint64, parent *kernelInode, name string) *kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.byIdentity[identity]
	if len(known) == 0 || !known[0].isDirectory() || parent.link.children[name] != nil {
		return nil
	}
	moved := known[len(known)-1]
	if containsInode(moved, parent) {
		return nil
	}
	t.recordDeparture(moved, parent)
	removeLink(moved)
	addLink(moved, parent, name)
	moved.link.referenceCount++
	return moved
}

// markUnlinked records that n was removed or replaced through this mount. The kernel never revives such a directory, so
// a restored one gets a new inode. It requires n's mutex.
func (t *inodeTable) markUnlinked(n *kernelInode) {
	n.save.Unlink()
	n.releaseName()
	if n.draft != nil {
		n.draft.spool.Unlink()
	}
	n.provenance.pin.release()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetIdentity(n)
}

// listFileInodes returns the inodes of the file with identity.
func (t *inodeTable) listFileInodes(identity uint64) []*kernelInode {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.byIdentity[identity])
}

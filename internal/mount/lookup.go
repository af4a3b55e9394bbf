package mount

import (
	"errors"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// entryTimeout is how long the kernel may use the name of a directory, or of a file that it has just listed, without a
// LOOKUP. Other names are not cached, and OPEN always asks the catalog.
const entryTimeout = 100 * time.Millisecond

// Lookup implements fuse.RawFileSystem.
func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	fs.pathLock.RLock()
	defer fs.pathLock.RUnlock()
	parent := fs.nodes.getNode(header.NodeId)
	child := fs.acquireReservedNode(header.Pid, parent, name)
	if child == nil {
		var err error
		if child, err = fs.lookUpChild(parent, name); err != nil {
			return fs.convertError(err)
		}
	}
	fs.fillEntry(child, out)
	return fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(id, lookupCount uint64) {
	fs.nodes.releaseNode(fs.nodes.getNode(id), lookupCount)
}

// fillEntry passes one of the caller's references to the kernel.
func (fs *fileSystem) fillEntry(n *node, out *fuse.EntryOut) {
	out.NodeId, out.Attr = n.id, fs.encodeAttributes(n)
	out.SetAttrTimeout(attributeTimeout)
	if n.isDirectory() {
		out.SetEntryTimeout(entryTimeout)
	}
}

// lookUpChild returns the current node at name with a reference. It requires pathLock.
func (fs *fileSystem) lookUpChild(parent *node, name string) (*node, error) {
	return fs.resolveChild(parent, name, func() (cowstore.FileInfo, error) {
		if getChildKind(parent, name) != kindEntry {
			return fs.statVersionEntry(parent, name)
		}
		return fs.client.Stat(fs.ctx, fs.nodes.getChildPath(parent, name))
	})
}

// resolveChild reconciles the node at name with the catalog's entry, which fetchEntry reads. It returns the node with a
// reference. A node whose version another machine has superseded is detached, even if it has writers: they will
// get a conflict.
func (fs *fileSystem) resolveChild(
	parent *node, name string, fetchEntry func() (cowstore.FileInfo, error),
) (*node, error) {
	for {
		known := fs.nodes.acquireChild(parent, name)
		commitCount := known.getCommitCount()
		entry, err := fetchEntry()
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			fs.nodes.releaseNode(known, 1)
			return nil, err
		}
		if known != nil {
			isCurrent, isOutdated := fs.refreshNode(known, parent, name, entry, commitCount)
			if isCurrent {
				return known, nil
			}
			fs.nodes.releaseNode(known, 1)
			if !isOutdated {
				continue
			}
			fs.divertOverwrittenSave(known)
		}
		if err != nil {
			return nil, err
		}
		if child := newNode(getChildKind(parent, name), entry); fs.nodes.insertChild(parent, name, nil, child) {
			return child, nil
		}
	}
}

// refreshNode compares n with an entry that was fetched after n's commitCount-th commit, and detaches n if it is
// outdated. Neither result is true if n has left the name meanwhile, which makes the entry unreliable.
func (fs *fileSystem) refreshNode(
	n, parent *node, name string, entry cowstore.FileInfo, commitCount uint64,
) (isCurrent, isOutdated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case fs.nodes.getChild(parent, name) != n:
		return false, false
	case n.commitCount != commitCount:
		// The node was current at its own commit, which happened during this lookup.
	case !n.matchesEntry(entry):
		fs.nodes.detachNode(n)
		return false, true
	case n.draft == nil:
		n.info, n.isFromListing = entry, false
	}
	return true, false
}

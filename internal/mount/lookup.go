package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// resolver maps names to kernel inodes, and keeps them consistent with the catalog.
type resolver struct {
	*volume
	publisher *publisher
}

// Lookup implements fuse.RawFileSystem.
func (h *entryHandler) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	parent := h.inodes.getInode(header.NodeId)
	child := h.opens.acquireReservedInode(header.Pid, parent, name)
	if child == nil {
		var err error
		if child, err = h.resolver.lookUpChild(parent, name); err != nil {
			return h.convertNameError(err)
		}
	}
	h.opens.getLastLookup(header).Store(child.id)
	h.invalidateCache(child)
	h.fillEntry(child, out)
	return fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (h *entryHandler) Forget(id, lookupCount uint64) {
	h.inodes.releaseInode(h.inodes.getInode(id), lookupCount)
}

// fillEntry passes one of the caller's references to the kernel. The name's timeout stays 0: a request does not show
// whether a cached name led to its inode, so the mount could not tell that it addresses a renamed one.
func (v *volume) fillEntry(n *kernelInode, out *fuse.EntryOut) {
	out.NodeId, out.Attr = n.id, v.encodeAttributes(n)
	out.SetAttrTimeout(n.getAttributeTimeout())
}

// lookUpChild returns the current inode at name with a reference.
func (r *resolver) lookUpChild(parent *kernelInode, name string) (*kernelInode, error) {
	return r.resolveChild(parent, name, func() (cowstore.FileInfo, error) { return r.statChild(parent, name) })
}

func (r *resolver) statChild(parent *kernelInode, name string) (cowstore.FileInfo, error) {
	if getChildKind(parent, name) != kindEntry {
		return r.statVersionEntry(parent, name)
	}
	return r.namespace.lookUpEntry(r.ctx, r.inodes.getChildName(parent, name))
}

// refreshDirectory reads the attributes of a directory that may get no LOOKUP: the root, a working directory or an open
// one. Its error converts to ESTALE if the directory's catalog path no longer leads to it.
func (v *volume) refreshDirectory(ctx context.Context, n *kernelInode) error {
	if n.kind != kindEntry {
		return nil
	}
	commitCount := n.getCommitCount()
	entry, err := v.namespace.lookUpEntry(ctx, v.inodes.getEntryName(n))
	if err != nil {
		return replaceError(err, os.ErrNotExist, syscall.ESTALE)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.matchesEntry(entry) {
		return syscall.ESTALE
	}
	if n.id == fuse.FUSE_ROOT_ID {
		v.inodes.setRootPath(entry.Path)
	}
	if n.commitCount == commitCount {
		n.setEntry(entry)
	}
	return nil
}

// resolveChild reconciles the inode at name with the catalog's entry, which fetchEntry reads. It returns the inode
// with a reference. An inode whose version another machine has superseded is detached, even if it has writers: they
// will get a conflict.
func (r *resolver) resolveChild(
	parent *kernelInode, name string, fetchEntry func() (cowstore.FileInfo, error),
) (*kernelInode, error) {
	for {
		known := r.inodes.acquireChild(parent, name)
		commitCount := known.getCommitCount()
		entry, err := fetchEntry()
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			r.inodes.releaseInode(known, 1)
			return nil, err
		}
		if known != nil {
			isCurrent, isOutdated := r.refreshInode(known, parent, name, entry, commitCount)
			if isCurrent {
				return known, nil
			}
			r.inodes.releaseInode(known, 1)
			if !isOutdated {
				continue
			}
			r.divertOverwrittenSave(known)
		}
		if err != nil {
			return nil, err
		}
		if moved := r.inodes.acquireMovedDirectory(entry.Identity, parent, name); moved != nil {
			moved.mutex.Lock()
			moved.setEntry(entry)
			moved.mutex.Unlock()
			return moved, nil
		}
		if r.attachMovedWriters(entry, parent, name) {
			continue
		}
		if child := r.newInode(getChildKind(parent, name), entry); r.inodes.insertChild(parent, name, nil, child) {
			return child, nil
		}
	}
}

// refreshInode compares n with an entry that was fetched after n's commitCount-th commit, and detaches n if it is
// outdated. Neither result is true if n has left the name meanwhile, which makes the entry unreliable.
func (r *resolver) refreshInode(
	n, parent *kernelInode, name string, entry cowstore.FileInfo, commitCount uint64,
) (isCurrent, isOutdated bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case r.inodes.getChild(parent, name) != n:
		return false, false
	case n.commitCount != commitCount:
		// The inode was current at its own commit, which happened during this lookup.
	case r.publisher.followWriters(n, entry):
	case !n.matchesEntry(entry):
		r.inodes.detachInode(n)
		return false, true
	case n.draft == nil:
		n.setEntry(entry)
	case entry.Version != 0:
		n.mergeEntry(entry)
	}
	return true, false
}

// setEntry adopts the catalog's entry of an inode without a draft. It requires the mutex.
func (n *kernelInode) setEntry(entry cowstore.FileInfo) {
	if !entry.ChangedTime.Equal(n.info.ChangedTime) {
		n.directory.entriesChangedAt = time.Time{}
	}
	entry.WriteAccess = n.selectWriteAccess(entry)
	n.info, n.refreshedAt = entry, time.Now()
}

// selectWriteAccess keeps what the last open has learned if entry is from the cache. It requires the mutex.
func (n *kernelInode) selectWriteAccess(entry cowstore.FileInfo) cowstore.WriteAccess {
	if entry.WriteAccess.IsUnknown {
		return n.info.WriteAccess
	}
	return entry.WriteAccess
}

// mergeEntry adopts those attributes of the catalog's entry that the inode's draft has not changed. It requires the
// mutex.
func (n *kernelInode) mergeEntry(entry cowstore.FileInfo) {
	n.info.WriteAccess = n.selectWriteAccess(entry)
	// A new file inherits no attribute from the entry that it replaces.
	if n.identity.Load() == 0 || n.draft == nil {
		return
	}
	for _, edit := range n.draft.attributeEdits {
		// The edit's checks applied to the attributes at the time of its system call.
		_ = edit(&entry)
	}
	n.info.Mode, n.info.Ownership, n.info.ExtendedAttributes = entry.Mode, entry.Ownership, entry.ExtendedAttributes
}

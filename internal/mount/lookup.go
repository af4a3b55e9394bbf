package mount

import (
	"cmp"
	"errors"
	"os"
	"path"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
)

// entryTimeout is how long the kernel may use the name of a directory, or of a file that it has just listed, without a
// LOOKUP. Other names are not cached, and OPEN always asks the catalog.
const entryTimeout = 100 * time.Millisecond

// resolver maps names to kernel inodes, and keeps them consistent with the catalog.
type resolver struct {
	*volume
	publisher *publisher
}

// Lookup implements fuse.RawFileSystem.
func (h *entryHandler) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	h.pathLock.RLock()
	defer h.pathLock.RUnlock()
	parent := h.inodes.getInode(header.NodeId)
	child := h.opens.acquireReservedInode(header.Pid, parent, name)
	if child == nil {
		child = h.resolver.acquireScannedChild(parent, name)
	}
	if child == nil {
		var err error
		child, err = h.resolver.resolveChild(parent, name, func() (cowstore.FileInfo, error) {
			cachedPath := h.inodes.findCachedPath(parent)
			entry, err := h.resolver.statChild(parent, name)
			return entry, cmp.Or(h.resolver.detectMove(parent, cachedPath, name, entry, err), err)
		})
		if err != nil {
			return h.convertError(err)
		}
	}
	if h.isOwnLookup(header) {
		// A cached name would make the directory's next move fail a mkdir of a process that never used that name.
		h.fillUncachedEntry(child, out)
	} else {
		h.fillEntry(child, out)
	}
	return fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (h *entryHandler) Forget(id, lookupCount uint64) {
	h.inodes.releaseInode(h.inodes.getInode(id), lookupCount)
}

// fillEntry passes one of the caller's references to the kernel.
func (v *volume) fillEntry(n *kernelInode, out *fuse.EntryOut) {
	v.fillUncachedEntry(n, out)
	if n.isDirectory() {
		n.allowNameCaching(out)
	}
}

func (v *volume) fillUncachedEntry(n *kernelInode, out *fuse.EntryOut) {
	out.NodeId, out.Attr = n.id, v.encodeAttributes(n)
	out.SetAttrTimeout(n.getAttributeTimeout())
}

func (n *kernelInode) allowNameCaching(out *fuse.EntryOut) {
	out.SetEntryTimeout(entryTimeout)
	n.nameCachedAt.Store(new(time.Now()))
}

// mayHaveCachedName reports whether the kernel may have reached n without a lookup in the catalog. The second
// entryTimeout covers the kernel's rounding and the request's time in the queue.
func (n *kernelInode) mayHaveCachedName() bool {
	cachedAt := n.nameCachedAt.Load()
	return cachedAt != nil && time.Since(*cachedAt) < 2*entryTimeout
}

// lookUpChild returns the current inode at name with a reference. It requires pathLock.
func (r *resolver) lookUpChild(parent *kernelInode, name string) (*kernelInode, error) {
	return r.resolveChild(parent, name, func() (cowstore.FileInfo, error) { return r.statChild(parent, name) })
}

func (r *resolver) statChild(parent *kernelInode, name string) (cowstore.FileInfo, error) {
	if getChildKind(parent, name) != kindEntry {
		return r.statVersionEntry(parent, name)
	}
	return r.client.Stat(r.ctx, r.inodes.getChildPath(parent, name))
}

// directoryMove records that a directory which the kernel knows at oldPath has left it.
type directoryMove struct {
	oldPath   string
	noticedAt time.Time
}

// detectMove is revalidateDirectory for parent, without a round trip if the result of statChild shows parent's path.
func (r *resolver) detectMove(
	parent *kernelInode, cachedPath, name string, entry cowstore.FileInfo, statError error,
) error {
	switch {
	case parent.id == fuse.FUSE_ROOT_ID || getChildKind(parent, name) != kindEntry:
	case statError == nil:
		return r.checkDirectoryPath(parent, cachedPath, path.Dir(entry.Path))
	case errors.Is(statError, os.ErrNotExist) &&
		!strings.Contains(statError.Error(), strconv.Quote(path.Join(r.inodes.getPath(parent), name))):
		return r.revalidateDirectory(parent, cachedPath)
	}
	return nil
}

// revalidateDirectory returns ESTALE, which makes the kernel resolve its path again, if another machine has deleted the
// directory or has just moved it. The kernel may have reached it by a cached name that now belongs to another one.
func (r *resolver) revalidateDirectory(directory *kernelInode, cachedPath string) error {
	if directory.id == fuse.FUSE_ROOT_ID || directory.kind != kindEntry {
		return nil
	}
	entry, err := r.client.Stat(r.ctx, r.inodes.getCatalogPath(directory))
	if err != nil {
		return err
	}
	return r.checkDirectoryPath(directory, cachedPath, entry.Path)
}

// checkDirectoryPath returns ESTALE, once the cached names have expired, if the directory has just left its path, and
// with it cachedPath. It avoids the error otherwise, because mkdir and symlink do not repeat their last lookup.
func (r *resolver) checkDirectoryPath(directory *kernelInode, cachedPath, newPath string) error {
	oldPath := r.inodes.getPath(directory)
	if newPath == oldPath {
		directory.move.Store(nil)
		return nil
	}
	move := directory.move.Load()
	if move == nil || move.oldPath != oldPath {
		move = &directoryMove{oldPath, time.Now()}
		directory.move.Store(move)
	}
	// The second entryTimeout covers the kernel's rounding, and concurrent lookups that notice the same move.
	remaining := 2*entryTimeout - time.Since(move.noticedAt)
	if remaining > entryTimeout/2 && (cachedPath == oldPath || !strings.HasPrefix(newPath, cachedPath+"/")) {
		time.Sleep(remaining)
		return syscall.ESTALE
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
		if child := newInode(getChildKind(parent, name), entry); r.inodes.insertChild(parent, name, nil, child) {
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
	}
	return true, false
}

// setEntry adopts the catalog's entry of an inode without a draft. It requires the mutex.
func (n *kernelInode) setEntry(entry cowstore.FileInfo) {
	if !entry.ChangedTime.Equal(n.info.ChangedTime) {
		n.entriesChangedAt = time.Time{}
	}
	n.info, n.isFromListing = entry, false
}

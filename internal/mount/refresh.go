package mount

import (
	"errors"
	"io"
	"path"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// unlockedReaderTimeout is how long a lock waits for the other readers of its inode to close it or to request a lock.
const unlockedReaderTimeout = 3 * time.Second

var errUnlockedReader = errcode.Stale.Errorf(
	"the descriptor shares an old version with a reader that takes no lock: open the file again")

// refreshLockedHandle brings the inode of a handle that has just got a lock up to newest, the file's current version.
func (p *publisher) refreshLockedHandle(handle *fileHandle, newest cowstore.FileInfo) (err error) {
	n := handle.inode
	closeBackoff.Retry(p.ctx, sched.System, unlockedReaderTimeout, func() bool {
		err = p.refreshLockedInode(handle, newest)
		return !errors.Is(err, errUnlockedReader)
	})
	p.invalidateCache(n)
	return err
}

func (p *publisher) refreshLockedInode(handle *fileHandle, newest cowstore.FileInfo) error {
	n := handle.inode
	takesName := handle.isWriter && !p.hasDraftOnOtherInode(n)
	defer p.lockPathAndInode(n)()
	newestPath := cowstore.JoinInodePath(newest.Inode, "")
	if n.kind == kindEntry && !p.inodes.supportsInodePaths() {
		// The catalog has no locks yet, so the client has granted this one without a lookup.
		newestPath = p.inodes.getCatalogPath(n)
		entry, err := p.client.Stat(p.ctx, newestPath)
		if entry.Identity == n.identity.Load() {
			newest = entry
		} else if isTransient(err) {
			return err
		}
	}
	switch {
	case n.failure != nil:
		return n.failure
	case n.diversion != nil:
		return n.diversion.cause
	case newest.Version == 0 || n.isUnlinked:
		// Programs check st_nlink to learn whether the previous holder has removed a lock file.
		n.isRemoved = n.kind == kindEntry
		n.cacheGeneration.Add(1)
		return nil
	case newest.Version > n.info.Version:
		// One page cache cannot hold two versions.
		if slices.ContainsFunc(n.handles, (*fileHandle).keepsVersion) {
			return errUnlockedReader
		}
		if err := p.advanceInode(n, newestPath); err != nil {
			return err
		}
	}
	if takesName {
		// Another open on this mount then shares the uncommitted writes.
		p.inodes.reattachInode(n, path.Base(newest.Path))
	}
	return nil
}

// findWriter returns a handle that the process has opened for writing, or nil.
func (n *kernelInode) findWriter(processID int) *fileHandle {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, handle := range n.handles {
		if handle.isWriter && handle.opener.processID == processID {
			return handle
		}
	}
	return nil
}

// keepsVersion reports whether the handle is entitled to an unchanging version. It requires the inode's mutex.
func (h *fileHandle) keepsVersion() bool {
	return !h.isWriter && !h.usesLocks.Load() && !h.sharesWrites
}

// advanceInode moves n to the current version at filePath. It requires pathLock and n's mutex.
func (p *publisher) advanceInode(n *kernelInode, filePath string) error {
	newest, err := p.client.Open(p.ctx, filePath)
	if err != nil {
		return err
	}
	if n.isInterrupted() {
		// The killed writer's work goes to a recovery name, and the other holders of the inode continue.
		p.divertInode(n, recoveryLabel, errWriterKilled)
		if err := p.commitDraft(n); err != nil {
			return errors.Join(err, newest.Close())
		}
		n.diversion, n.failure = nil, nil
	}
	return p.rebaseInode(n, newest)
}

// invalidateCache drops the kernel's pages and attributes of n if they are outdated. The kernel first waits for the
// reads in progress, so the caller must not hold n's mutex.
func (v *volume) invalidateCache(n *kernelInode) {
	generation := n.cacheGeneration.Load()
	if n.invalidatedGeneration.Load() == generation {
		return
	}
	// Read-ahead may be storing pages of an earlier generation.
	n.storeMutex.Lock()
	defer n.storeMutex.Unlock()
	// The kernel takes the offset of an append from its cached size, even an invalid one. Storing a byte extends that.
	var lastByte [1]byte
	if offset, ok := n.readLastByte(lastByte[:]); ok {
		v.server.InodeNotifyStoreCache(n.id, offset, lastByte[:])
	}
	v.server.InodeNotify(n.id, 0, 0)
	n.invalidatedGeneration.Store(generation)
}

// readLastByte reads nothing unless n has a writer.
func (n *kernelInode) readLastByte(buffer []byte) (offset int64, ok bool) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if n.info.Size == 0 || n.failure != nil || !n.hasWriters() {
		return 0, false
	}
	count, _ := n.getContent().ReadAt(buffer, n.info.Size-1)
	return n.info.Size - 1, count == 1
}

// getContent requires the mutex and a handle.
func (n *kernelInode) getContent() io.ReaderAt {
	if n.draft != nil {
		return n.draft
	}
	return n.reader
}

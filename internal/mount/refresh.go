package mount

import (
	"cmp"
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

var (
	errUnlockedReader = errcode.Stale.Errorf(
		"the descriptor shares an old version with a reader that takes no lock: open the file again")
	errUnlockedWriter = errcode.Stale.Errorf(
		"the descriptor shares an old version with the uncommitted writes of a process without a lock: open the file again")
)

// refreshLockedHandle brings the inode of a handle up to newest, the file's current version, after a grant to locker.
func (p *publisher) refreshLockedHandle(locker *lockHolder, handle *fileHandle, newest cowstore.FileInfo) (err error) {
	n := handle.inode
	if n.getInfo().Version != newest.Version {
		p.writeBackMappings(n)
	}
	closeBackoff.Retry(p.ctx, sched.System, unlockedReaderTimeout, func() bool {
		err = p.refreshLockedInode(locker, handle, newest)
		return !errors.Is(err, errUnlockedReader)
	})
	p.invalidateCache(n)
	return err
}

func (p *publisher) refreshLockedInode(locker *lockHolder, handle *fileHandle, newest cowstore.FileInfo) error {
	n := handle.inode
	takesName := handle.isWriter && !p.hasDraftOnOtherInode(n)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if held, _ := locker.ListRanges(); !isPartial(held) {
		n.deferTruncation()
	}
	newestPath := cowstore.JoinInodePath(newest.Inode, "")
	if n.kind == kindEntry && newest.Version == 0 && !n.isUnlinked {
		// The request may have had another holder's outdated inode number.
		newestPath = p.inodes.getFilePath(n)
		entry, err := p.client.Stat(p.ctx, newestPath)
		if entry.Identity == n.identity.Load() {
			newest = entry
		} else if isTransient(err) {
			return err
		}
	}
	if n.draft != nil && n.draft.isInterrupted && !n.draft.mayBeObserved && n.diversion == nil {
		p.revertInterruptedDraft(n)
	}
	if d := n.diversion; d != nil && (handle.diversion == nil || slices.Contains(d.truncators, handle)) {
		if err := p.resumeInode(p.ctx, n, newestPath); err != nil {
			return err
		}
	}
	switch {
	case n.failure != nil:
		return n.failure
	case handle.diversion != nil:
		return handle.diversion.cause
	case newest.Version == 0 || n.isUnlinked:
		// Programs check st_nlink to learn whether the previous holder has removed a lock file.
		n.isRemoved = n.kind == kindEntry
		n.cacheGeneration.Add(1)
		return nil
	case newest.Version != n.info.Version:
		// A restore of the catalog lowers the version.
		if err := p.advanceInode(n, newestPath, locker); err != nil {
			return err
		}
	}
	for _, other := range n.handles {
		other.isOutdated = other.isOutdated && other != handle && !locker.ownsHandle(other)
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

// advanceInode moves n to the current version at filePath, with the uncommitted writes of locker, which may be nil. It
// requires n's mutex.
func (p *publisher) advanceInode(n *kernelInode, filePath string, locker *lockHolder) error {
	if err := n.draft.resolveCommit(); err != nil {
		return err
	}
	newest, err := p.client.Open(p.ctx, filePath)
	switch {
	case err != nil:
		return err
	case len(n.handles) > 0 && n.matchesEntry(newest.Info()):
		return newest.Close()
	case slices.ContainsFunc(n.handles, (*fileHandle).keepsVersion):
		// One page cache cannot hold two versions.
		return errors.Join(errUnlockedReader, newest.Close())
	case !p.locks.guardsEdits(n, func(h *lockHolder) bool { return h == locker || h.hasPartialLock() }):
		if hasMoved, err := hasOnlyMoved(n.reader, newest); !hasMoved {
			return errors.Join(cmp.Or(err, errUnlockedWriter), newest.Close())
		}
	}
	return p.rebaseInode(n, newest)
}

// getContent requires the mutex and a handle.
func (n *kernelInode) getContent() io.ReaderAt {
	if n.draft != nil {
		return n.draft
	}
	return n.reader
}

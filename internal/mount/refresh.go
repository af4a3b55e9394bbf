package mount

import (
	"cmp"
	"errors"
	"io"
	"path"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"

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

// refreshLockedHandle brings n, the inode of handle, up to newest, the file's current version, after a grant to locker.
func (p *publisher) refreshLockedHandle(
	locker *lockHolder, n *kernelInode, handle *save.Handle, newest cowstore.FileInfo,
) (err error) {
	if n.getInfo().Version != newest.Version {
		p.writeBackMappings(n)
	}
	closeBackoff.Retry(p.ctx, sched.System, unlockedReaderTimeout, func() bool {
		err = p.refreshLockedInode(locker, n, handle, newest)
		return !errors.Is(err, errUnlockedReader)
	})
	p.invalidateCache(n)
	return err
}

func (p *publisher) refreshLockedInode(
	locker *lockHolder, n *kernelInode, handle *save.Handle, newest cowstore.FileInfo,
) error {
	takesName := handle.IsWriter() && !p.hasDraftOnOtherInode(n)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if held, _ := locker.ListRanges(); !isPartial(held) {
		n.deferTruncation()
	}
	newestPath := cowstore.JoinInodePath(newest.Inode, "")
	if n.kind == kindEntry && newest.Version == 0 && !n.save.IsUnlinked() {
		// The request may have had another holder's outdated inode number.
		newestPath = p.inodes.getFilePath(n)
		entry, err := p.client.Stat(p.ctx, newestPath)
		if entry.Identity == n.identity.Load() {
			newest = entry
		} else if isTransient(err) {
			return err
		}
	}
	if err := p.runEvent(n, handle.Lock(newestPath)); err != nil {
		return err
	}
	switch {
	case newest.Version == 0 || n.save.IsUnlinked():
		// Programs check st_nlink to learn whether the previous holder has removed a lock file.
		n.locking.isRemoved = n.kind == kindEntry
		n.cache.generation.Add(1)
		return nil
	case newest.Version != n.info.Version:
		// A restore of the catalog lowers the version.
		if err := p.advanceInode(n, newestPath, locker); err != nil {
			return err
		}
	}
	handle.RecordRefresh(locker.describe())
	if takesName {
		// Another open on this mount then shares the uncommitted writes.
		p.inodes.reattachInode(n, path.Base(newest.Path))
	}
	return nil
}

// findWriter returns a handle that the process has opened for writing, or nil.
func (n *kernelInode) findWriter(processID int) *save.Handle {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.save.FindWriter(processID)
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
	case n.save.HasHandles() && n.matchesEntry(newest.Info()):
		return newest.Close()
	case n.save.KeepsVersion():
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

package mount

import (
	"cmp"
	"errors"
	"io"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

const (
	// maxChangedRangeCount bounds the memory of a changeSet at 16 MiB.
	maxChangedRangeCount = 1 << 20
	// maxLockRequestDelay is how soon after its truncation a program locks a file that it is about to replace.
	maxLockRequestDelay = time.Second
)

var errWrittenAfterTruncation = errcode.Conflict.Errorf(
	"another machine has written the file after this mount's uncommitted truncation: truncate it while holding the lock")

// changeSet records which bytes of its base a draft has replaced.
type changeSet struct {
	baseSize int64
	// ranges is incomplete if its length is maxChangedRangeCount.
	ranges []cowstore.Range
	// Unless truncatedAt is zero, the bytes of the base from keptSize on were removed then.
	truncatedAt time.Time
	keptSize    int64
	// isTruncationDeferred means that the truncation is ordered after the writes of a lock's earlier holders.
	isTruncationDeferred bool
}

func (c *changeSet) addWrite(offset, length int64) {
	if len(c.ranges) < maxChangedRangeCount {
		c.ranges = appendRange(c.ranges, cowstore.Range{Offset: offset, Length: length})
	}
}

func (c *changeSet) addTruncation(oldSize, size int64) {
	if (size < oldSize || size == 0) && (!c.isTruncated() || size <= c.keptSize) {
		c.truncatedAt, c.keptSize = time.Now(), size
	}
}

func (c *changeSet) isTruncated() bool { return !c.truncatedAt.IsZero() }

// deferTruncation precedes a request to lock all of n's file.
func (n *kernelInode) deferTruncation() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.draft != nil && time.Since(n.draft.changes.truncatedAt) < maxLockRequestDelay {
		n.draft.changes.isTruncationDeferred = true
	}
}

// rebaseInode makes newest the version of n, and repeats the changes of n's draft on it. It takes ownership of newest.
// A failure changes nothing. It requires n's mutex.
func (p *publisher) rebaseInode(n *kernelInode, newest *cowstore.Reader) (err error) {
	oldInfo, oldReader, oldDraft := n.info, n.reader, n.draft
	n.info, n.reader = newest.Info(), newest
	if oldDraft != nil {
		if n.draft, err = p.replayDraft(n, oldDraft); err != nil {
			n.info, n.reader, n.draft = oldInfo, oldReader, oldDraft
			return errors.Join(err, newest.Close())
		}
		oldDraft.close()
		n.info.Size, n.info.ModifiedTime, n.info.ChangedTime = n.draft.size, time.Now(), time.Now()
	}
	n.reader = oldReader
	n.setReader(newest)
	p.inodes.registerIdentity(n, n.info.Identity)
	n.mergeEntry(newest.Info())
	n.provenance = provenance{openedAt: n.provenance.openedAt}
	n.commitCount++
	n.cacheGeneration.Add(1)
	return nil
}

// replayDraft returns a new draft of n with the changes of old.
func (p *publisher) replayDraft(n *kernelInode, old *draft) (*draft, error) {
	if len(old.changes.ranges) == maxChangedRangeCount {
		return nil, errcode.Conflict.Errorf("%d scattered writes cannot be moved to a newer version", maxChangedRangeCount)
	}
	d, err := p.newDraft(n)
	if err != nil {
		return nil, err
	}
	d.attributeChanges = old.attributeChanges
	var shift int64
	if len(n.listDirtyHandles()) == 0 {
		// The draft consists of appends.
		shift = d.size - old.changes.baseSize
	}
	if old.changes.isTruncated() {
		err = d.replayTruncation(old.changes)
	}
	for _, written := range old.changes.ranges {
		end := min(written.Offset+written.Length, old.size)
		for offset := written.Offset; offset < end && err == nil; offset += maxRequestSize {
			buffer := make([]byte, min(end-offset, maxRequestSize))
			if _, err = io.ReadFull(io.NewSectionReader(old, offset, end), buffer); err == nil {
				err = d.writeAt(buffer, offset+shift)
			}
		}
	}
	if err == nil && old.size+shift > d.size && (old.changes.isTruncated() || old.size > old.changes.baseSize) {
		err = d.truncate(old.size)
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// replayTruncation applies the truncation in changes to the unmodified draft of a newer version. A version does not
// show which of its bytes were written, so the truncation precedes all of those writes or follows them all.
func (d *draft) replayTruncation(changes changeSet) error {
	isWrittenLater := !d.inode.reader.Info().ModifiedTime.Before(changes.truncatedAt)
	switch {
	case d.size <= changes.keptSize, isWrittenLater && changes.baseSize <= changes.keptSize:
		// The truncation removes nothing.
		return nil
	case isWrittenLater && !changes.isTruncationDeferred:
		return errWrittenAfterTruncation
	}
	return d.truncate(changes.keptSize)
}

// rebaseAfterConflict moves n's draft to the version that has won at filePath, if the programs cooperate through locks:
// they hold different ranges, or one has only created or emptied a lock file. It also does if both have created the
// file and one left it empty, as touch does, or if the file has only been moved. It reports whether it did.
func (p *publisher) rebaseAfterConflict(n *kernelInode, filePath string) bool {
	newest, err := p.client.Open(p.ctx, filePath)
	if err != nil {
		return false
	}
	identity := newest.Info().Identity
	canMerge := (n.usesLocks || n.info.Version == 0) && min(n.info.Size, newest.Size()) == 0 || p.locks.hasPartialLock(n)
	if identity != cmp.Or(n.identity.Load(), identity) || !canMerge && !n.hasOnlyMoved(newest) {
		newest.Close()
		return false
	}
	if p.rebaseInode(n, newest) != nil {
		return false
	}
	go p.invalidateCache(n)
	return true
}

// commitUnderLocks commits n's draft at filePath, provided that this mount still holds its locks on the file. If they
// have lapsed, or the file has been removed, the error is a conflict. It requires pathLock and n's mutex.
func (p *publisher) commitUnderLocks(n *kernelInode, filePath string) (reader *cowstore.Reader, err error) {
	if n.draft.requiredLocks = nil; n.diversion != nil {
		return n.draft.commit(filePath)
	}
	for attemptIndex := 0; ; attemptIndex++ {
		hasReleased := p.locks.watchReleases()
		if n.draft.requiredLocks, err = p.locks.listRequiredLocks(n); err == nil {
			if reader, err = n.draft.commit(filePath); errors.Is(err, cowstore.ErrLockLost) && hasReleased() {
				continue
			}
		}
		if errors.Is(err, cowstore.ErrLockLost) || errors.Is(err, cowstore.ErrStale) {
			return nil, errcode.Conflict.Errorf("%s", err.Error())
		}
		if errors.Is(err, cowstore.ErrConflict) && n.hasOnlyAppends() {
			if err := p.rebaseAppends(n, filePath, attemptIndex, err); err != nil {
				return nil, err
			}
		} else if !errors.Is(err, cowstore.ErrConflict) || !p.rebaseAfterConflict(n, filePath) {
			return reader, err
		}
	}
}

package mount

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// maxLockRequestDelay is how soon after its truncation a program locks a file that it is about to replace.
const maxLockRequestDelay = time.Second

var errWrittenAfterTruncation = errcode.Conflict.Errorf(
	"another machine has written the file after this mount's uncommitted truncation: truncate it while holding the lock")

var errBaseVersionLost = errcode.Conflict.Errorf(
	"the uncommitted writes apply to a version that a restore of the catalog has removed")

// deferTruncation precedes a request to lock all of n's file, and follows its grant, at which another waiter may be
// between its open and its request. It reports whether n has a recent truncation. It requires the mutex.
func (n *kernelInode) deferTruncation() bool {
	isRecent := n.draft != nil && time.Since(n.draft.changes.truncatedAt) < maxLockRequestDelay
	if isRecent {
		n.draft.changes.isTruncationDeferred = true
	}
	return isRecent
}

// prepareWholeLock is deferTruncation for a request. It compares the clocks at once, because the leader may change
// during the wait.
func (v *volume) prepareWholeLock(ctx context.Context, n *kernelInode) {
	n.mutex.Lock()
	isRecent := n.deferTruncation()
	n.mutex.Unlock()
	if !isRecent {
		return
	}
	// The request meets the same error, and the rebase compares again.
	clock, err := v.compareClocks(ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil && n.draft != nil {
		n.draft.changes.recordClock(clock)
	}
}

// rebaseInode makes newest the version of n, and repeats the changes of n's draft on it. It takes ownership of newest.
// A failure changes nothing. It requires n's mutex.
func (p *publisher) rebaseInode(n *kernelInode, newest *cowstore.Reader) (err error) {
	oldInfo, oldReader, oldDraft := n.info, n.reader, n.draft
	if oldDraft != nil && !n.save.HasOnlyAppends() && newest.Info().Version < oldInfo.Version {
		return errors.Join(errBaseVersionLost, newest.Close())
	}
	update := &cacheUpdate{oldSize: oldInfo.Size, oldReader: oldReader, newReader: newest}
	n.info, n.reader = newest.Info(), newest
	if oldDraft != nil {
		if n.draft, err = p.replayDraft(n, oldDraft, oldReader); err != nil {
			n.info, n.reader, n.draft = oldInfo, oldReader, oldDraft
			return errors.Join(err, newest.Close())
		}
		oldDraft.close()
		n.save.RecordRebase(nil)
		if start := oldDraft.changes.baseSize; len(oldDraft.changes.appends) > 0 && newest.Size() != start {
			update.written = cowstore.Range{Offset: start, Length: oldInfo.Size - start}
		}
		n.info.Size, n.info.ModifiedTime, n.info.ChangedTime = n.draft.size, time.Now(), time.Now()
	}
	update.generation = n.cache.generation.Add(1)
	n.reader, n.cache.updates = oldReader, append(n.cache.updates, update)
	n.setReader(newest)
	p.inodes.registerIdentity(n, n.info.Identity)
	n.mergeEntry(newest.Info())
	if oldInfo.Version != 0 || oldDraft == nil {
		n.provenance = provenance{openedAt: n.provenance.openedAt}
	}
	n.commitCount++
	go p.invalidateCache(n)
	return nil
}

// replayDraft returns a new draft of n with the changes of old, whose base is oldBase or nil.
func (p *publisher) replayDraft(n *kernelInode, old *draft, oldBase *cowstore.Reader) (*draft, error) {
	if len(old.changes.ranges) == maxChangedRangeCount {
		return nil, errcode.Conflict.Errorf("%d scattered writes cannot be moved to a newer version", maxChangedRangeCount)
	}
	d, err := p.newDraft(n)
	if err != nil {
		return nil, err
	}
	d.attributeChanges, d.attributeEdits = old.attributeChanges, old.attributeEdits
	if old.changes.isTruncated() {
		if err = d.replayTruncation(old.changes, oldBase); errors.Is(err, errWrittenAfterTruncation) {
			n.save.RecordRebase(err)
		}
		d.changes.truncation, d.changes.ranges, d.changes.periods = old.changes.truncation, nil, nil
		if d.size > old.changes.keptSize {
			d.changes.survivingSize = d.size
		}
	}
	if err == nil {
		err = d.replayWrites(old, oldBase)
	}
	if d.changes.hasEditedAppends = old.changes.hasEditedAppends; len(old.changes.appends) == 0 &&
		len(old.changes.ranges) <= maxLoggedRangeCount {
		d.changes.periods = old.changes.periods
	}
	if err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// replayWrites repeats the edits of old at their offsets, and its appends at the end of the draft. oldBase may be nil.
func (d *draft) replayWrites(old *draft, oldBase *cowstore.Reader) error {
	oldEnd, appendedSize := old.changes.getRemainingBaseSize(), int64(0)
	for _, appended := range old.changes.appends {
		appendedSize += appended.Length
	}
	var shift int64
	if appendedSize > 0 {
		if shift = d.size - oldEnd; shift != 0 && oldEnd+appendedSize != old.size {
			return errcode.Conflict.Errorf("appends cannot move behind a newer version: other writes have extended the file")
		}
	}
	var edits io.ReaderAt = old
	if c := old.changes; d.inode.save.HasWriteback() && oldBase != nil && !c.isTruncated() && !c.followsResolvedCommit {
		edits = mergedContent{base: oldBase, edited: old, newest: d}
	}
	for _, written := range byterange.Clip(old.changes.ranges, 0, oldEnd) {
		if err := d.copyRange(edits, written, written.Offset); err != nil {
			return err
		}
	}
	for _, written := range byterange.Clip(old.changes.ranges, oldEnd, old.size) {
		if err := d.copyRange(draftExtension{old}, written, written.Offset+shift); err != nil {
			return err
		}
	}
	for _, appended := range old.changes.appends {
		d.changes.addAppend(appended.Offset+shift, appended.Length)
	}
	if old.size+shift > d.size && (old.changes.isTruncated() && old.changes.survivingSize == 0 || old.size > oldEnd) {
		return d.truncate(old.size)
	}
	return nil
}

// draftExtension reads the bytes that a draft has beyond its base. If they are all appends, the spool has them even
// after GC has freed the base's last block.
type draftExtension struct{ draft *draft }

// ReadAt implements io.ReaderAt.
func (e draftExtension) ReadAt(p []byte, offset int64) (int, error) {
	d := e.draft
	count, err := d.ReadAt(p, offset)
	if errors.Is(err, cowstore.ErrLeaseExpired) && !d.inode.save.HasEdits() && d.spool.GetWrites() != nil {
		return d.spool.GetWrites().ReadAt(p, offset)
	}
	return count, err
}

// mergedContent has the bytes of edited that differ from base, and otherwise those of newest. The ranges of a writeback
// include locked bytes that no process has stored, and that another holder may have changed.
type mergedContent struct{ base, edited, newest io.ReaderAt }

// ReadAt implements io.ReaderAt.
func (c mergedContent) ReadAt(p []byte, offset int64) (int, error) {
	base, baseError := readPadded(c.base, offset, len(p))
	edited, editedError := readPadded(c.edited, offset, len(p))
	newest, newestError := readPadded(c.newest, offset, len(p))
	if err := cmp.Or(baseError, editedError, newestError); err != nil {
		return 0, err
	}
	for index := range p {
		if p[index] = edited[index]; edited[index] == base[index] {
			p[index] = newest[index]
		}
	}
	return len(p), nil
}

// replayTruncation applies the truncation in changes to the unmodified draft of a newer version than oldBase. It
// removes no byte that another machine has written after the truncation.
func (d *draft) replayTruncation(changes changeSet, oldBase *cowstore.Reader) error {
	newest := d.inode.reader
	if d.size <= changes.keptSize {
		return nil
	}
	if !changes.isTruncatedAtOpen && newest.Info().Version <= changes.truncatedVersion {
		return d.truncate(changes.keptSize)
	}
	log, err := readWriteLog(newest, newest.Info())
	switch {
	case err != nil:
		return err
	case changes.isTruncationDeferred && log.Since <= changes.truncatedVersion:
		return d.truncateBeforeWrites(changes, log)
	case !changes.hasRemovedBytes:
		return nil
	}
	if hasMoved, err := hasOnlyMoved(oldBase, newest); !hasMoved || changes.survivingSize > 0 {
		return cmp.Or(err, errWrittenAfterTruncation)
	}
	return d.truncate(changes.keptSize)
}

// openSameFile opens the current version at filePath. It returns conflict if that is no version of n's file.
func (p *publisher) openSameFile(
	ctx context.Context, n *kernelInode, filePath string, conflict error,
) (*cowstore.Reader, error) {
	newest, err := p.client.Open(ctx, filePath)
	switch identity := n.identity.Load(); {
	case isTransient(err):
		return nil, err
	case err != nil:
		return nil, conflict
	case identity != 0 && newest.Info().Identity != identity:
		return nil, errors.Join(conflict, newest.Close())
	case identity == 0 && n.hasExclusiveName():
		// After a lapse, the other file may have been created with O_EXCL too.
		if err := n.nameLock.CheckHeld(ctx); err != nil {
			if !isTransient(err) {
				err = conflict
			}
			return nil, errors.Join(err, newest.Close())
		}
	}
	return newest, nil
}

// rebaseAfterConflict moves n's draft to the version that has won at filePath, if the programs cooperate through locks:
// they hold different ranges, or one has only created or emptied a lock file. It also does if both have created the
// file and one left it empty, as touch does, or if the file has only been moved. Otherwise it returns conflict.
func (p *publisher) rebaseAfterConflict(ctx context.Context, n *kernelInode, filePath string, conflict error) error {
	newest, err := p.openSameFile(ctx, n, filePath, conflict)
	if err != nil {
		return err
	}
	mayMerge := p.locks.hasPartialLock(n) && p.locks.guardsEdits(n, (*lockHolder).hasPartialLock)
	// After a rebase, the draft of an emptied file has the bytes that other machines have written since.
	hasOnlyEmptied := n.draft != nil && n.draft.changes.survivingSize == n.info.Size && len(n.draft.changes.ranges) == 0
	if hasOnlyEmptied || min(n.info.Size, newest.Size()) == 0 {
		mayMerge = n.info.Version == 0 ||
			n.locking.usesLocks && p.locks.guardsEdits(n, func(*lockHolder) bool { return true })
	}
	if !mayMerge && n.locking.usesLocks && n.draft != nil && p.locks.guardsEdits(n, (*lockHolder).hasWholeLock) {
		// A job that was refused the lock has committed its truncation.
		log, err := readWriteLog(newest, newest.Info())
		if isTransient(err) {
			return errors.Join(err, newest.Close())
		}
		mayMerge = newest.Info().Version > n.info.Version && log.hasOnlyTruncations(n.info.Version)
	}
	if !mayMerge {
		if hasMoved, err := hasOnlyMoved(n.reader, newest); !hasMoved {
			return errors.Join(cmp.Or(err, conflict), newest.Close())
		}
	}
	if err := p.rebaseInode(n, newest); err == nil || isTransient(err) {
		return err
	}
	return conflict
}

// commitUnderLocks commits n's draft at filePath, provided that this mount still holds its locks on the file. If they
// have lapsed, or the file has been removed, the error is a conflict. It requires n's mutex.
func (p *publisher) commitUnderLocks(n *kernelInode, filePath string) (reader *cowstore.Reader, err error) {
	if n.draft.requiredLocks = nil; n.save.GetDiversion() != nil {
		return n.draft.commit(filePath)
	}
	if n.save.HasOnlyAppends() {
		defer p.markOutdatedHandles(n, n.reader)
	}
	for attemptIndex := 0; ; attemptIndex++ {
		hasReleased := p.locks.watchReleases()
		if n.draft.requiredLocks, err = p.locks.listRequiredLocks(n); err == nil {
			n.draft.requiredLocks = append(n.draft.requiredLocks, p.listJournalLocks(n)...)
			if reader, err = n.draft.commit(filePath); errors.Is(err, cowstore.ErrLockLost) && hasReleased() {
				continue
			}
		}
		filePath, err = p.findMovedFile(n, filePath, err)
		if errors.Is(err, cowstore.ErrLockLost) || errors.Is(err, cowstore.ErrStale) ||
			errors.Is(err, os.ErrNotExist) && n.isReplacement() {
			return nil, errcode.Conflict.Errorf("%s", err.Error())
		}
		switch {
		case n.hasLostBaseOfAppends(err):
			err = p.rebaseAppends(n, filePath, attemptIndex, err)
		case !errors.Is(err, cowstore.ErrConflict):
			return reader, err
		case n.save.HasOnlyAppends():
			err = p.rebaseAppends(n, filePath, attemptIndex, err)
		default:
			err = p.rebaseAfterConflict(p.fileCtx, n, filePath, err)
		}
		if err != nil {
			return nil, err
		}
		// A new file has become the winner's, and follows its renames.
		filePath = p.inodes.getFilePath(n)
	}
}

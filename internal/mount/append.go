package mount

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// A write with O_APPEND is complete in itself, so it leaves its handle clean. A draft without dirty handles is
// published by a timer, whatever becomes of its writers, and after a conflict it moves behind the newest version.

const (
	appendCommitDelay = 2 * time.Second
	// The random delay after a conflict grows by appendBackoffStep with each attempt, up to maxAppendBackoff.
	appendBackoffStep = 10 * time.Millisecond
	maxAppendBackoff  = 500 * time.Millisecond
	// An append that has lost maxUnqueuedAttemptCount times waits for a turn, in which no other writer commits.
	maxUnqueuedAttemptCount = 4
)

const outdatedHandleText = "another machine has saved the file since its open, and an appender has followed that save"

var (
	errOutdatedReader = errcode.Stale.Errorf("%s: open the file again", outdatedHandleText)
	errOutdatedWriter = errcode.Conflict.Errorf("%s", outdatedHandleText)
)

// hasOnlyAppends requires the mutex. A new file that was renamed onto another one must replace it, so it has not.
func (n *kernelInode) hasOnlyAppends() bool {
	return n.draft != nil && n.diversion == nil && n.draft.baseVersion == n.info.Version && !n.draft.changes.hasEdits &&
		!n.draft.isInterrupted && len(n.listDirtyHandles()) == 0
}

// hasLostBaseOfAppends reports whether err may mean that GC has freed the base of a draft with only appends, which need
// none of its bytes. It requires the mutex.
func (n *kernelInode) hasLostBaseOfAppends(err error) bool {
	return errors.Is(err, cowstore.ErrLeaseExpired) && n.hasOnlyAppends()
}

// isOpenAppender requires the inode's mutex.
func (h *fileHandle) isOpenAppender() bool { return h.opener.isAppending && !h.isClosed }

// appendData calls write with the end of the handle's file, which is beyond the kernel's offset after a rebase. write
// adds length bytes there.
func (p *publisher) appendData(
	handle *fileHandle, requestID uint64, length int64, write func(d *draft, offset int64) error,
) error {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := p.watchdog.checkPending(requestID); err != nil {
		return err
	}
	// A refusal leaves the earlier appends intact.
	err := p.checkQuota(n, n.info.Size+length)
	if err == nil && n.hasOnlyAppends() && n.draft.file != nil {
		if err = n.draft.renewTransaction(); n.hasLostBaseOfAppends(err) {
			base := n.reader
			err = p.rebaseAppends(n, p.inodes.getFilePath(n), 0, err)
			p.markOutdatedHandles(n, base)
		}
	}
	if err != nil && !handle.isDirty {
		return err
	}
	return p.changeDraft(n, func(d *draft) error {
		offset := d.size
		if handle.isClosed = false; n.diversion != nil && !n.diversion.keepsAppends {
			handle.joinDiversion()
		}
		if err := write(d, offset); err != nil {
			handle.isDirty = handle.isDirty || !errors.Is(err, syscall.EFBIG)
			return err
		}
		d.changes.addAppend(offset, length)
		p.scheduleAppendCommit(n)
		return nil
	})
}

// limitAppendBacklog waits for the uploads whenever the appends have doubled. Their commit then has at most twice what
// the link has carried in appendCommitDelay, so that it can upload them again within one turn.
func (n *kernelInode) limitAppendBacklog(threadID int) (hasWaited bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	d := n.draft
	if !n.hasOnlyAppends() || d.file == nil ||
		d.size-d.changes.baseSize < max(2*d.flushedAppendSize, maxRequestSize, int64(d.staged.blockSize)) ||
		n.appendCalls.continuesSmallCall(threadID) {
		return false
	}
	// The file keeps its writes after a transient error, and the commit reports any other.
	_ = d.file.Flush()
	d.flushedAppendSize = d.size - d.changes.baseSize
	return true
}

// prepareAppend precedes a request of the thread that appends length bytes. It does not wait within a system call that
// must arrive in one piece. The caller holds no mutex.
func (n *kernelInode) prepareAppend(threadID, length int) error {
	if n.limitAppendBacklog(threadID) {
		// The kernel would not send the remaining requests of this call.
		if state, _ := inspectThread(threadID); state.hasFatalSignal {
			return syscall.EINTR
		}
	}
	n.appendCalls.recordRequest(threadID, length)
	return nil
}

// scheduleAppendCommit requires n's mutex.
func (p *publisher) scheduleAppendCommit(n *kernelInode) {
	if n.isAppendCommitScheduled {
		return
	}
	n.isAppendCommitScheduled = true
	time.AfterFunc(appendCommitDelay, func() {
		defer n.lockBetweenAppends()()
		n.isAppendCommitScheduled = false
		if !n.hasOnlyAppends() {
			return
		}
		if err := p.commitDraft(n); err != nil {
			p.logger.Error("appends were not published", "path", p.inodes.getPath(n), "error", err)
			p.scheduleAppendCommit(n)
		}
	})
}

// publishAppends commits n's draft now if it has only appends.
func (p *publisher) publishAppends(n *kernelInode) error {
	defer n.lockBetweenAppends()()
	if !n.hasOnlyAppends() {
		return nil
	}
	return p.publishDraft(n)
}

// publishBeforeTruncation commits the appends that would be lost if the truncation were never published. After an error
// they share its fate.
func (p *publisher) publishBeforeTruncation(n *kernelInode) {
	defer n.lockBetweenAppends()()
	if n.hasOnlyAppends() && len(n.draft.changes.appends) > 0 {
		_ = p.commitDraft(n)
	}
}

// rebaseAppends moves n's appends behind the version that has won at filePath, or returns conflict if that is not a
// newer file. It requires n's mutex.
func (p *publisher) rebaseAppends(n *kernelInode, filePath string, attemptIndex int, conflict error) error {
	time.Sleep(rand.N(1 + min(time.Duration(attemptIndex)*appendBackoffStep, maxAppendBackoff)))
	if attemptIndex+1 >= maxUnqueuedAttemptCount {
		defer p.reserveTurn(n, filePath)()
	}
	newest, err := p.openSameFile(p.fileCtx, n, filePath, conflict)
	if err != nil {
		return err
	}
	if newest.Info().Version == n.info.Version {
		return errors.Join(conflict, newest.Close())
	}
	return p.rebaseInode(n, newest)
}

// reserveTurn makes the next transaction of n one that has the turn on filePath, unless release is called first. The
// commit proceeds without a turn after a failure. It requires n's mutex.
func (p *publisher) reserveTurn(n *kernelInode, filePath string) (release func()) {
	if transaction, err := p.client.Begin(p.fileCtx); err == nil {
		n.reservedTransaction, _ = transaction, transaction.WaitForTurn(p.fileCtx, filePath)
	}
	return func() {
		if n.reservedTransaction != nil {
			n.reservedTransaction.Abort()
			n.reservedTransaction = nil
		}
	}
}

// beginTransaction returns the result of reserveTurn, or a new transaction. It requires n's mutex.
func (v *volume) beginTransaction(n *kernelInode) (*cowstore.Transaction, error) {
	if reserved := n.reservedTransaction; reserved != nil {
		n.reservedTransaction = nil
		return reserved, nil
	}
	return v.client.Begin(v.fileCtx)
}

// markOutdatedHandles follows the attempts to commit appends to base, because its reads would make those lose their
// races. It requires that n's mutex has been held since, so that the cache update of a rebase keeps base open.
func (p *publisher) markOutdatedHandles(n *kernelInode, base *cowstore.Reader) {
	if base == nil || base == n.reader {
		return
	}
	holders := p.locks.listHolders(n)
	isExtended := sync.OnceValue(func() bool { return isPrefixOf(base, n.reader) })
	for _, h := range n.handles {
		h.isOutdated = h.isOutdated || !h.opener.isAppending && !h.isOwnedByAny(holders) && !isExtended()
	}
}

// canRead requires the inode's mutex.
func (h *fileHandle) canRead() bool { return !h.isWriter || h.opener.canMap }

// hasOutdatedReader reports whether n's page cache must stay empty. The kernel would serve its pages to the mappings
// and the sendfile calls of an outdated handle without a request. It requires the mutex, at least for reading.
func (n *kernelInode) hasOutdatedReader() bool {
	return slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.isOutdated && h.canRead() && !h.isClosed })
}

// publishBeforeSeparateReader commits the appends that a reader must see although it gets its own inode (joinInode).
func (p *publisher) publishBeforeSeparateReader(n *kernelInode) error {
	n.mutex.RLock()
	isSeparate := n.hasOutdatedReader()
	n.mutex.RUnlock()
	if !isSeparate {
		return nil
	}
	return p.publishAppends(n)
}

// followAppends moves an inode whose writers only append to entry, if that is a newer version of its file, and reports
// whether it did. On two inodes, the appends of one process could change their order. It requires n's mutex.
func (p *publisher) followAppends(n *kernelInode, entry cowstore.FileInfo) bool {
	if entry.Version <= n.info.Version || entry.Identity != cmp.Or(n.identity.Load(), entry.Identity) ||
		n.draft != nil && (!n.hasOnlyAppends() || n.draft.isUnresolved) {
		return false
	}
	hasAppender := false
	for _, handle := range n.handles {
		if handle.keepsVersion() || handle.isWriter && !handle.isClosed && !handle.opener.isAppending {
			return false
		}
		hasAppender = hasAppender || handle.isOpenAppender()
	}
	if !hasAppender {
		return false
	}
	newest, err := p.openSameFile(p.ctx, n, p.inodes.getFilePath(n), cowstore.ErrConflict)
	if err != nil {
		return false
	}
	// A reader must not get parts of two versions.
	if slices.ContainsFunc(n.handles, (*fileHandle).canRead) && n.reader != nil && !isPrefixOf(n.reader, newest) {
		newest.Close()
		return false
	}
	return p.rebaseInode(n, newest) == nil
}

// isPrefixOf reports whether newer is known to begin with the content of older.
func isPrefixOf(older, newer *cowstore.Reader) bool {
	if newer.Size() < older.Size() {
		return false
	}
	differences, err := older.Diff(newer)
	for _, different := range clipRanges(differences, 0, older.Size()) {
		for offset, end := different.Offset, different.Offset+different.Length; offset < end; offset += maxRequestSize {
			length := int(min(end-offset, maxRequestSize))
			expected, olderError := readPadded(older, offset, length)
			actual, newerError := readPadded(newer, offset, length)
			if olderError != nil || newerError != nil || !bytes.Equal(expected, actual) {
				return false
			}
		}
	}
	return err == nil
}

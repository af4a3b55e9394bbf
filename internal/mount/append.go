package mount

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/byterange"
)

// After a conflict, a draft that has only appends moves behind the newest version.

const (
	// The random delay after a conflict grows by appendBackoffStep with each attempt, up to maxAppendBackoff.
	appendBackoffStep = 10 * time.Millisecond
	maxAppendBackoff  = 500 * time.Millisecond
	// An append that has lost maxUnqueuedAttemptCount times waits for a turn, in which no other writer commits.
	maxUnqueuedAttemptCount = 4
)

// hasLostBaseOfAppends reports whether err may mean that GC has freed the base of a draft with only appends, which need
// none of its bytes. It requires the mutex.
func (n *kernelInode) hasLostBaseOfAppends(err error) bool {
	return errors.Is(err, cowstore.ErrLeaseExpired) && n.save.HasOnlyAppends()
}

// appendData calls write with the end of the handle's file, which is beyond the kernel's offset after a rebase. write
// adds length bytes there.
func (p *publisher) appendData(
	handle *fileHandle, header *fuse.InHeader, length int64, write func(d *draft, offset int64) error,
) error {
	n := handle.inode
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := p.watchdog.checkPending(header.Unique); err != nil {
		return err
	}
	// A refusal leaves the earlier appends intact.
	err := p.checkQuota(n, n.info.Size+length)
	if err == nil && n.save.HasOnlyAppends() && n.draft.file != nil {
		if err = n.draft.renewTransaction(); n.hasLostBaseOfAppends(err) {
			base := n.reader
			err = p.rebaseAppends(n, p.inodes.getFilePath(n), 0, err)
			p.markOutdatedHandles(n, base)
		}
	}
	if err != nil && !handle.IsDirty() {
		return err
	}
	return p.runChange(n, handle.Append(int(header.Pid)), func(d *draft) error {
		offset := d.size
		if err := write(d, offset); err != nil {
			return err
		}
		d.changes.addAppend(offset, length)
		return nil
	})
}

// limitAppendBacklog waits for the uploads whenever the appends have doubled. Their commit then has at most twice what
// the link has carried in appendCommitDelay, so that it can upload them again within one turn.
func (v *volume) limitAppendBacklog(n *kernelInode, threadID int) (hasWaited bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	d := n.draft
	if !n.save.HasOnlyAppends() || d.file == nil ||
		d.size-d.changes.baseSize < max(2*d.flushedAppendSize, maxRequestSize, int64(d.staged.blockSize)) ||
		n.requests.appendCalls.continuesSmallCall(v.processes, threadID) {
		return false
	}
	// The file keeps its writes after a transient error, and the commit reports any other.
	_ = d.file.Flush()
	d.flushedAppendSize = d.size - d.changes.baseSize
	return true
}

// prepareAppend precedes a request of the thread that appends length bytes. It does not wait within a system call that
// must arrive in one piece. The caller holds no mutex.
func (v *volume) prepareAppend(n *kernelInode, threadID, length int) error {
	if v.limitAppendBacklog(n, threadID) {
		// The kernel would not send the remaining requests of this call.
		if state, _ := v.processes.InspectThread(threadID); state.HasFatalSignal {
			return syscall.EINTR
		}
	}
	n.requests.appendCalls.recordRequest(v.processes, threadID, length)
	return nil
}

// publishAppends commits n's draft now if it has only appends.
func (p *publisher) publishAppends(n *kernelInode) error {
	defer p.lockBetweenAppends(n)()
	return p.runEvent(n, n.save.PublishAppends())
}

// publishBeforeTruncation ignores an error, after which the appends share the fate of the truncation.
func (p *publisher) publishBeforeTruncation(n *kernelInode) {
	defer p.lockBetweenAppends(n)()
	_ = p.runEvent(n, n.save.Truncate())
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
	n.save.MarkOutdatedHandles(describeHolders(p.locks.listHolders(n)),
		sync.OnceValue(func() bool { return isPrefixOf(base, n.reader) }))
}

// publishBeforeSeparateReader commits the appends that a reader must see although it gets its own inode (joinInode).
func (p *publisher) publishBeforeSeparateReader(n *kernelInode) error {
	n.mutex.RLock()
	isSeparate := n.save.HasOutdatedReader()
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
		!n.save.CanFollowAppends() {
		return false
	}
	newest, err := p.openSameFile(p.ctx, n, p.inodes.getFilePath(n), cowstore.ErrConflict)
	if err != nil {
		return false
	}
	// A reader must not get parts of two versions.
	if n.save.CanRead() && n.reader != nil && !isPrefixOf(n.reader, newest) {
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
	for _, different := range byterange.Clip(differences, 0, older.Size()) {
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

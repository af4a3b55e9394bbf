package mount

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
)

var errUnmounted = errors.New("the file system was unmounted while the file was open")

// Flush implements fuse.RawFileSystem. The kernel sends FLUSH for every close of a descriptor, and RELEASE after the
// last one has returned. Only FLUSH can return an error or delay close(2), so it commits if it is provably the last.
func (h *fileHandler) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	handle := h.files.getHandle(in.Fh)
	if !handle.isWriter {
		return fuse.OK
	}
	n := handle.inode
	closer, mayBeLast := recordFlush(handle, int(in.Pid))
	if !mayBeLast {
		return fuse.OK
	}
	if closer.isProducer {
		if err := h.publisher.publishAppends(n); err != nil {
			return h.convertError(err)
		}
	}
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	isLast := detectLastClose(handle, closer, h.device)
	if isLast {
		waitForExitingSupervisors(n)
	}
	defer n.lockBetweenAppends()()
	hasWritten, err := handle.isDirty || handle.opener.isAppending, n.getPendingError()
	if isLast {
		err = h.publisher.closeDraft(n)
	} else if err == nil && closer.isProducer && handle.hasOtherWriter() {
		err = h.publisher.detectConflict(handle)
	}
	if errors.Is(err, errWriterKilled) && !hasWritten && handle.diversion == nil {
		return fuse.OK
	}
	return h.convertError(handle.selectError(err))
}

// detectConflict serves a close that may be the last one of its handle, although another handle's descriptor remains.
// It returns the conflict that the handle's edits will meet at their commit, if that exists already and no lock can
// resolve it. It requires the inode's mutex.
func (p *publisher) detectConflict(handle *fileHandle) error {
	n := handle.inode
	if n.draft == nil || !handle.hasEdited() || n.draft.isUnresolved || n.isUnlinked || n.usesLocks {
		return nil
	}
	if n.diversion != nil {
		return n.diversion.cause
	}
	ctx, cancel := context.WithTimeout(p.ctx, refreshTimeout)
	defer cancel()
	filePath := p.inodes.getFilePath(n)
	entry, err := p.client.Stat(ctx, filePath)
	if entry.Version == n.info.Version || isTransient(err) || errors.Is(err, os.ErrPermission) || ctx.Err() != nil {
		return nil
	}
	if err := p.rebaseAfterConflict(p.ctx, n, filePath, cowstore.ErrConflict); errors.Is(err, cowstore.ErrConflict) {
		return err
	}
	return nil
}

// closingThread is the sender of a FLUSH.
type closingThread struct {
	threadState
	threadID int
	// isProducer means that its process has opened the handle or written through it.
	isProducer bool
	// hasClosedBefore marks an opener that has duplicated the descriptor, as a shell does for a redirection.
	hasClosedBefore bool
}

// recordFlush notes that a thread closes one of the handle's descriptors.
func recordFlush(handle *fileHandle, threadID int) (closer closingThread, mayBeLast bool) {
	handle.inode.flushCount.Add(1)
	state, err := inspectThread(threadID)
	handle.inode.mutex.Lock()
	defer handle.inode.mutex.Unlock()
	if handle.isDirty && err != nil {
		handle.uninspectedClosers = append(handle.uninspectedClosers, threadID)
	} else if handle.isDirty {
		handle.recordClose(state)
	}
	isOpener := state.processID == handle.opener.processID
	closer = closingThread{
		state, threadID, isOpener || handle.isWrittenBy(state.processID), isOpener && handle.wasFlushedByOpener,
	}
	handle.wasFlushed, handle.wasFlushedByOpener = true, handle.wasFlushedByOpener || isOpener || err != nil
	handle.wasFlushedByOther = handle.wasFlushedByOther || !isOpener
	handle.hasOpenerEnded = handle.hasOpenerEnded || isOpener && state.isExiting
	// Otherwise a child drops an inherited descriptor, usually in execve, where it blocks any search that inspects it.
	return closer, err == nil && (closer.isProducer || state.isExiting)
}

// detectLastClose reports whether flushed and the inode's dirty handles are provably closed, and then marks them so.
func detectLastClose(flushed *fileHandle, closer closingThread, device uint64) bool {
	n := flushed.inode
	search := holderSearch{
		file: fileIdentity{device, n.inodeNumber}, flushCount: &n.flushCount, waitsForExec: closer.isProducer,
		timeout: searchTimeout,
	}
	handles, result := search.addHandles(flushed), searchResult{isHeld: true}
	if handles != nil {
		// The search runs without the inode's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
		search.knownIDs = slices.Compact(append(search.knownIDs, closer.threadID))
		search.includesRecipients = search.includesRecipients && flushed.mayHaveBeenSent(closer)
		result = search.findHolder()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if flushed.setMapper(result); result.isHeld {
		return false
	}
	for _, handle := range handles {
		handle.isClosed = true
		if handle.isDirty {
			handle.detectKills(closer.processID)
		}
	}
	return true
}

// waitForExitingSupervisors lets each FLUSH that can still dismiss a kill of n's producers be recorded.
func waitForExitingSupervisors(n *kernelInode) {
	for start := time.Now(); time.Since(start) < searchTimeout; time.Sleep(rescanInterval) {
		n.mutex.RLock()
		isPending := slices.ContainsFunc(n.handles, (*fileHandle).hasExitingSupervisor)
		n.mutex.RUnlock()
		if !isPending {
			return
		}
	}
}

// addHandles adds and returns the handles that must all be closed for the draft to be complete. It returns none if one
// of them is certainly open, or must wait for its RELEASE.
func (s *holderSearch) addHandles(flushed *fileHandle) []*fileHandle {
	n := flushed.inode
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	handles := n.listDirtyHandles()
	if !flushed.isDirty {
		handles = append(handles, flushed)
	}
	for _, handle := range handles {
		if !handle.wasFlushed || len(handle.uninspectedClosers) > 0 {
			return nil
		}
		s.openers = append(s.openers, handle.opener)
		s.knownIDs = slices.Concat(s.knownIDs, []int{handle.opener.processID}, handle.listWriters())
	}
	if flushed.isDirty && n.draft != nil {
		v := n.draft.volume
		s.probes, s.dropPage = &v.probes, func(offset int64) { v.server.InodeNotify(n.id, offset, 1) }
		s.idleHandles = slices.DeleteFunc(slices.Clone(n.handles),
			func(h *fileHandle) bool { return !h.isWriter || h.isDirty })
	}
	s.includesRecipients = flushed.hasOnlyEmptiedFile()
	if slices.ContainsFunc(n.handles, (*fileHandle).isOpenAppender) &&
		!slices.ContainsFunc(s.openers, func(o opener) bool { return o.isAppending }) {
		s.ignoredFlags = syscall.O_APPEND
	}
	return handles
}

// hasOnlyEmptiedFile reports whether the handle is its inode's only writer, and a commit would replace content with an
// empty file. Its opener may have passed it on to the producer. It requires the inode's mutex.
func (h *fileHandle) hasOnlyEmptiedFile() bool {
	d := h.inode.draft
	return d != nil && d.size == 0 && d.changes.baseSize > 0 && !h.hasOtherWriter()
}

// hasOtherWriter requires the inode's mutex.
func (h *fileHandle) hasOtherWriter() bool {
	isOtherWriter := func(other *fileHandle) bool { return other != h && other.isWriter && !other.isClosed }
	return slices.ContainsFunc(h.inode.handles, isOtherWriter)
}

// mayHaveBeenSent rules out a shell's `: > file`. The search for recipients is slow on a busy machine, and takes any
// queued descriptor for this one.
func (h *fileHandle) mayHaveBeenSent(closer closingThread) bool {
	h.inode.mutex.RLock()
	_, hasChild := h.lastChildren[closer.processID]
	h.inode.mutex.RUnlock()
	return !closer.hasClosedBefore || closer.isExiting || hasChild || mayHaveSocket(closer.threadID)
}

// Release implements fuse.RawFileSystem.
func (h *fileHandler) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	h.publisher.releaseAndLog(h.files.getHandle(in.Fh))
	h.files.removeHandle(in.Fh)
}

// releaseAndLog is releaseHandle for callers that have no process to report an error to.
func (p *publisher) releaseAndLog(handle *fileHandle) {
	if err := p.releaseHandle(handle); err != nil {
		p.logger.Error("writes were not published", "path", p.inodes.getPath(handle.inode), "error", err)
	}
}

// releaseHandle commits the draft if no FLUSH could, for example because a mapping outlived the descriptors.
func (p *publisher) releaseHandle(handle *fileHandle) (err error) {
	n := handle.inode
	// A writer has no read-ahead. That of truncate(2) must not wait for an invalidation, which waits for its reply.
	if !handle.isWriter {
		handle.stopReadAhead()
	}
	defer p.inodes.releaseInode(n, 1)
	defer n.lockBetweenAppends()()
	handle.isClosed = true
	handle.setMapper(searchResult{})
	if handle.isDirty {
		handle.recordRelease()
	}
	if handle.isDirty || handle.isWriter && n.draft != nil && len(n.listDirtyHandles()) == 0 {
		err = p.closeDraft(n)
	}
	handle.isDirty = false
	n.handles = slices.DeleteFunc(n.handles, func(h *fileHandle) bool { return h == handle })
	if len(n.handles) == 0 {
		n.dropDraft()
		n.setReader(nil)
		p.pins.setInodePins(n, 0)
		n.hasAbandonedRequest.Store(false)
		n.usesWriteAheadLog.Store(false)
		p.failedDatabaseFiles.Delete(n)
		n.failedSharedMemory = nil
	}
	return err
}

// closeDraft commits n's draft if every handle that contributed to it is closed. It requires the locks of commitDraft.
func (p *publisher) closeDraft(n *kernelInode) error {
	for _, handle := range n.handles {
		if handle.isClosed {
			handle.finalizeKills()
		}
	}
	// The remaining writers take an interrupted draft over: they share its inode, and may repair it. Appenders cannot.
	mayBeRepaired := n.isInterrupted() && !slices.ContainsFunc(n.handles, (*fileHandle).isOpenAppender)
	isPending := func(h *fileHandle) bool { return !h.isClosed && (h.isDirty || h.isWriter && mayBeRepaired) }
	if slices.ContainsFunc(n.handles, isPending) {
		return n.getPendingError()
	}
	return p.finishDraft(n)
}

// divertInterruptedDraft lets a new save start from the committed version, although other writers keep n open.
func (p *publisher) divertInterruptedDraft(n *kernelInode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, handle := range n.handles {
		if handle.hasOpenerEnded && !slices.ContainsFunc(handle.kills, handle.hasRunningSupervisor) {
			handle.finalizeKills()
		}
	}
	if n.draft != nil && n.draft.isInterrupted && n.draft.size > 0 {
		// The inode keeps the error for its writers.
		_ = p.finishDraft(n)
		p.inodes.markStranded(n)
	}
}

// finishDraft commits n's draft for the last time, under a recovery name if it cannot be published.
func (p *publisher) finishDraft(n *kernelInode) error {
	if n.isInterrupted() {
		p.divertInode(n, recoveryLabel, errWriterKilled)
	}
	err := p.publishDraft(n)
	if n.draft != nil && isTransient(err) {
		// The application is told that the save failed, so the data must not appear under its name later. A database
		// relies on it nevertheless.
		if !n.usesWriteAheadLog.Load() {
			p.divertUnlessAppending(n, err)
		}
		p.recoverInBackground(n)
	}
	return err
}

// divertUnlessAppending gives n's draft a recovery name, unless it has only appends.
func (p *publisher) divertUnlessAppending(n *kernelInode, cause error) {
	if !n.hasOnlyAppends() {
		p.divertInode(n, recoveryLabel, cause)
	}
}

// shutDown saves the drafts of the files that are still open under recovery names, and refuses further writes to them.
func (p *publisher) shutDown() error {
	close(p.stopping)
	var group errgroup.Group
	for _, handle := range p.files.listHandles() {
		group.Go(func() (err error) {
			n := handle.inode
			p.writeBackMappings(n)
			defer n.lockBetweenAppends()()
			if n.draft != nil {
				p.divertUnlessAppending(n, errUnmounted)
				err = p.commitDraft(n)
			}
			p.failInode(n, errUnmounted)
			return err
		})
	}
	return group.Wait()
}

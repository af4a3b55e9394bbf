package mount

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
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
	n.flushCount.Add(1)
	closer, _ := inspectThread(int(in.Pid))
	isProducer := recordFlush(handle, closer)
	if !isProducer && !closer.isExiting {
		// A child drops an inherited descriptor, usually in execve, where it blocks any search that inspects it.
		return fuse.OK
	}
	device, err := h.getDevice()
	if err != nil {
		return h.convertError(err)
	}
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	search := holderSearch{file: fileIdentity{device, n.inodeNumber}, flushCount: &n.flushCount, waitsForExec: isProducer}
	handles, result := search.addHandles(handle), searchResult{isHeld: true}
	if handles != nil {
		// The search runs without the inode's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
		search.knownIDs = slices.Compact(append(search.knownIDs, int(in.Pid)))
		result = search.findHolder()
	}
	return h.convertError(h.finishFlush(handle, handles, result))
}

// recordFlush reports whether the closing process has opened the handle or written through it.
func recordFlush(handle *fileHandle, closer threadState) (isProducer bool) {
	handle.inode.mutex.Lock()
	defer handle.inode.mutex.Unlock()
	handle.wasFlushed = true
	if handle.isDirty && closer.isKilled {
		handle.recordKill(closer.processID)
	}
	return closer.processID == handle.opener.processID || slices.Contains(handle.listWriters(), closer.processID)
}

// addHandles adds and returns the handles that must all be closed for the draft to be complete. It returns none if one
// of them is certainly open.
func (s *holderSearch) addHandles(flushed *fileHandle) []*fileHandle {
	n := flushed.inode
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	handles := n.listDirtyHandles()
	if !flushed.isDirty {
		handles = append(handles, flushed)
	}
	for _, handle := range handles {
		if !handle.wasFlushed {
			return nil
		}
		s.openers = append(s.openers, handle.opener)
		s.knownIDs = slices.Concat(s.knownIDs, []int{handle.opener.processID}, handle.listWriters())
	}
	return handles
}

func (h *fileHandler) finishFlush(flushed *fileHandle, handles []*fileHandle, result searchResult) error {
	n := flushed.inode
	defer h.lockPathAndInode(n)()
	flushed.mapperID = result.mapperID
	if result.isHeld {
		return n.getPendingError()
	}
	for _, handle := range handles {
		handle.isClosed = true
		if handle.isDirty {
			handle.detectKills()
		}
	}
	return h.publisher.closeDraft(n)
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
	defer p.inodes.releaseInode(n, 1)
	defer p.lockPathAndInode(n)()
	handle.isClosed = true
	if handle.isDirty {
		if handle.mapperID != 0 {
			handle.detectMapperKill()
		}
		err = p.closeDraft(n)
	}
	handle.isDirty = false
	n.handles = slices.DeleteFunc(n.handles, func(h *fileHandle) bool { return h == handle })
	if len(n.handles) == 0 {
		n.dropDraft()
		n.setReader(nil)
	}
	return err
}

// closeDraft commits n's draft if every handle that contributed to it is closed. It requires the locks of commitDraft.
func (p *publisher) closeDraft(n *kernelInode) error {
	if n.isInterrupted() {
		// The remaining writers take the draft over: they share its inode and locks, and may repair it.
		for _, handle := range n.handles {
			handle.isDirty = handle.isWriter
		}
	}
	if slices.ContainsFunc(n.listDirtyHandles(), func(h *fileHandle) bool { return !h.isClosed }) {
		return n.getPendingError()
	}
	return p.finishDraft(n)
}

// divertInterruptedDraft lets a new save start from the committed version, although other writers keep n open.
func (p *publisher) divertInterruptedDraft(n *kernelInode) {
	defer p.lockPathAndInode(n)()
	if n.isInterrupted() {
		// The inode keeps the error for its writers.
		_ = p.finishDraft(n)
	}
}

// finishDraft commits n's draft for the last time, under a recovery name if it cannot be published.
func (p *publisher) finishDraft(n *kernelInode) error {
	if n.isInterrupted() {
		p.divertInode(n, recoveryLabel, errWriterKilled)
	}
	err := p.publishDraft(n)
	if n.draft != nil && isTransient(err) {
		// The application is told that the save failed, so the data must not appear under its name later.
		p.divertInode(n, recoveryLabel, err)
		p.recoverInBackground(n)
	}
	return err
}

// shutDown saves the drafts of the files that are still open under recovery names, and refuses further writes to them.
func (p *publisher) shutDown() error {
	close(p.stopping)
	var group errgroup.Group
	for _, handle := range p.files.listHandles() {
		group.Go(func() (err error) {
			n := handle.inode
			defer p.lockPathAndInode(n)()
			if n.draft != nil {
				p.divertInode(n, recoveryLabel, errUnmounted)
				err = p.commitDraft(n)
			}
			p.failInode(n, errUnmounted)
			return err
		})
	}
	return group.Wait()
}

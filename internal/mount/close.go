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
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	handle := fs.files.getHandle(in.Fh)
	if !handle.isWriter {
		return fuse.OK
	}
	n := handle.node
	n.flushCount.Add(1)
	closer, _ := inspectThread(int(in.Pid))
	isProducer := recordFlush(handle, closer)
	if !isProducer && !closer.isExiting {
		// A child drops an inherited descriptor, usually in execve, where it blocks any search that inspects it.
		return fuse.OK
	}
	device, err := fs.getDevice()
	if err != nil {
		return fs.convertError(err)
	}
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	search := holderSearch{file: fileIdentity{device, n.inodeNumber}, flushCount: &n.flushCount, waitsForExec: isProducer}
	handles, result := search.addHandles(handle), searchResult{isHeld: true}
	if handles != nil {
		// The search runs without the node's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
		search.knownIDs = slices.Compact(append(search.knownIDs, int(in.Pid)))
		result = search.findHolder()
	}
	return fs.convertError(fs.finishFlush(handle, handles, result))
}

// recordFlush reports whether the closing process has opened the handle or written through it.
func recordFlush(handle *fileHandle, closer threadState) (isProducer bool) {
	handle.node.mutex.Lock()
	defer handle.node.mutex.Unlock()
	handle.wasFlushed = true
	if handle.isDirty && closer.isKilled {
		handle.recordKill(closer.processID)
	}
	return closer.processID == handle.opener.processID || slices.Contains(handle.listWriters(), closer.processID)
}

// addHandles adds and returns the handles that must all be closed for the draft to be complete. It returns none if one
// of them is certainly open.
func (s *holderSearch) addHandles(flushed *fileHandle) []*fileHandle {
	n := flushed.node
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

func (fs *fileSystem) finishFlush(flushed *fileHandle, handles []*fileHandle, result searchResult) error {
	n := flushed.node
	defer fs.lockPathAndNode(n)()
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
	return fs.closeDraft(n)
}

// Release implements fuse.RawFileSystem.
func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	fs.releaseAndLog(fs.files.getHandle(in.Fh))
	fs.files.removeHandle(in.Fh)
}

// releaseAndLog is releaseHandle for callers that have no process to report an error to.
func (fs *fileSystem) releaseAndLog(handle *fileHandle) {
	if err := fs.releaseHandle(handle); err != nil {
		fs.logger.Error("writes were not published", "path", fs.nodes.getPath(handle.node), "error", err)
	}
}

// releaseHandle commits the draft if no FLUSH could, for example because a mapping outlived the descriptors.
func (fs *fileSystem) releaseHandle(handle *fileHandle) (err error) {
	n := handle.node
	defer fs.nodes.releaseNode(n, 1)
	defer fs.lockPathAndNode(n)()
	handle.isClosed = true
	if handle.isDirty {
		if handle.mapperID != 0 {
			handle.detectMapperKill()
		}
		err = fs.closeDraft(n)
	}
	handle.isDirty = false
	fs.nodes.countHandle(handle, -1)
	n.handles = slices.DeleteFunc(n.handles, func(h *fileHandle) bool { return h == handle })
	if len(n.handles) == 0 {
		n.dropDraft()
		n.setReader(nil)
	}
	return err
}

// closeDraft commits n's draft if every handle that contributed to it is closed. It requires the locks of commitDraft.
func (fs *fileSystem) closeDraft(n *node) error {
	if n.isInterrupted() {
		// The remaining writers take the draft over: they share its inode and locks, and may repair it.
		for _, handle := range n.handles {
			handle.isDirty = handle.isWriter
		}
	}
	if slices.ContainsFunc(n.listDirtyHandles(), func(h *fileHandle) bool { return !h.isClosed }) {
		return n.getPendingError()
	}
	return fs.finishDraft(n)
}

// divertInterruptedDraft lets a new save start from the committed version, although other writers keep n open.
func (fs *fileSystem) divertInterruptedDraft(n *node) {
	defer fs.lockPathAndNode(n)()
	if n.isInterrupted() {
		// The node keeps the error for its writers.
		_ = fs.finishDraft(n)
	}
}

// finishDraft commits n's draft for the last time, under a recovery name if it cannot be published.
func (fs *fileSystem) finishDraft(n *node) error {
	if n.isInterrupted() {
		fs.divertNode(n, recoveryLabel, errWriterKilled)
	}
	err := fs.publishDraft(n)
	if n.draft != nil && isTransient(err) {
		// The application is told that the save failed, so the data must not appear under its name later.
		fs.divertNode(n, recoveryLabel, err)
		fs.recoverInBackground(n)
	}
	return err
}

// shutDown saves the drafts of the files that are still open under recovery names, and refuses further writes to them.
func (fs *fileSystem) shutDown() error {
	close(fs.stopping)
	var group errgroup.Group
	for _, handle := range fs.files.listHandles() {
		group.Go(func() (err error) {
			n := handle.node
			defer fs.lockPathAndNode(n)()
			if n.draft != nil {
				fs.divertNode(n, recoveryLabel, errUnmounted)
				err = fs.commitDraft(n)
			}
			fs.failNode(n, errUnmounted)
			return err
		})
	}
	return group.Wait()
}

package mount

import (
	"errors"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
)

var errUnmounted = errors.New("the file system was unmounted while the file was open")

// Flush implements fuse.RawFileSystem. The kernel sends FLUSH for every close of a descriptor, and RELEASE after the last
// one has returned. Only FLUSH can return an error or delay close(2), so it commits if it is provably the last.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	handle := fs.files.getHandle(in.Fh)
	if !handle.isWriter {
		return fuse.OK
	}
	n := handle.node
	n.closeMutex.Lock()
	defer n.closeMutex.Unlock()
	device, err := fs.getDevice()
	if err != nil {
		return fs.convertError(err)
	}
	closer, _ := inspectThread(int(in.Pid))
	handles, search := beginFlush(handle, closer)
	result := searchResult{isHeld: true}
	if handles != nil {
		// The search runs without the node's mutex: /proc/PID/maps can wait for a page fault, and that for a READ.
		search.file, search.knownIDs = fileIdentity{device, n.inodeNumber}, slices.Compact(append(search.knownIDs, int(in.Pid)))
		result = search.findHolder()
	}
	return fs.convertError(fs.finishFlush(handle, handles, result))
}

// beginFlush returns the handles that must all be closed for the draft to be complete, with the search for their
// holders. It returns no handles if one of them is certainly open.
func beginFlush(flushed *fileHandle, closer threadState) (handles []*fileHandle, search holderSearch) {
	n := flushed.node
	n.mutex.Lock()
	defer n.mutex.Unlock()
	flushed.wasFlushed = true
	if handles = n.listDirtyHandles(); !flushed.isDirty {
		handles = append(handles, flushed)
	} else if closer.isKilled {
		flushed.recordKill(closer.processID)
	}
	for _, handle := range handles {
		if !handle.wasFlushed {
			return nil, search
		}
		search.openers = append(search.openers, handle.opener)
		search.knownIDs = slices.Concat(search.knownIDs, []int{handle.opener.processID}, handle.listWriters())
	}
	return handles, search
}

func (fs *fileSystem) finishFlush(flushed *fileHandle, handles []*fileHandle, result searchResult) error {
	n := flushed.node
	defer fs.lockPathAndNode(n)()
	if flushed.mapperID = result.mapperID; result.isHeld {
		return n.failure
	}
	for _, handle := range handles {
		if handle.isClosed = true; handle.isDirty {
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
	if handle.isClosed = true; handle.isDirty {
		if handle.mapperID != 0 {
			handle.detectMapperKill()
		}
		err = fs.closeDraft(n)
	}
	handle.isDirty = false
	if n.handles = slices.DeleteFunc(n.handles, func(h *fileHandle) bool { return h == handle }); len(n.handles) == 0 {
		n.dropDraft()
		n.setReader(nil)
	}
	return err
}

// closeDraft commits n's draft if every handle that contributed to it is closed. It requires the locks of commitDraft.
func (fs *fileSystem) closeDraft(n *node) error {
	if slices.ContainsFunc(n.listDirtyHandles(), func(h *fileHandle) bool { return !h.isClosed }) {
		return nil
	}
	if n.draft != nil && n.draft.interruption != notInterrupted {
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

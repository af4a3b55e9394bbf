package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/mount/save"
)

// Flush implements fuse.RawFileSystem. It commits if the close is provably the last.
func (h *fileHandler) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	handle := h.files.getHandle(in.Fh)
	if !handle.IsWriter() {
		return fuse.OK
	}
	n := handle.inode
	closer, mayBeLast := h.recordFlush(handle, int(in.Pid))
	if !mayBeLast {
		return fuse.OK
	}
	if closer.IsProducer {
		if err := h.publisher.publishAppends(n); err != nil {
			return h.convertError(err)
		}
	}
	n.requests.closeMutex.Lock()
	defer n.requests.closeMutex.Unlock()
	isLast := h.detectLastClose(handle, closer)
	if isLast {
		waitForExitingSupervisors(n)
	}
	defer h.lockBetweenAppends(n)()
	return h.convertError(h.publisher.runEvent(n, handle.Close(closer, isLast)))
}

func (v *volume) recordFlush(handle *fileHandle, threadID int) (closer save.Closer, mayBeLast bool) {
	n := handle.inode
	n.requests.flushCount.Add(1)
	state, err := v.processes.InspectThread(threadID)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return handle.RecordFlush(threadID, state, err)
}

// detectLastClose searches without the inode's mutex, as process.HolderFinder requires.
func (v *volume) detectLastClose(handle *fileHandle, closer save.Closer) bool {
	n := handle.inode
	n.mutex.RLock()
	search := handle.PlanSearch(closer)
	n.mutex.RUnlock()
	var holder process.Holder
	if search != nil {
		search.File, search.CountFlushes = v.getFileID(n), n.requests.flushCount.Load
		if len(search.OtherHandles) > 0 {
			search.Probe = handleProbe{v, n, search.OtherHandles}
		}
		holder = v.processes.FindHolder(search.HolderSearch)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return handle.RecordSearch(closer, search, holder)
}

func (v *volume) getFileID(n *kernelInode) process.FileID {
	return process.FileID{Device: v.device, InodeNumber: n.inodeNumber}
}

// waitForExitingSupervisors lets each FLUSH that can still dismiss a kill of n's producers be recorded.
func waitForExitingSupervisors(n *kernelInode) {
	for start := time.Now(); time.Since(start) < process.SearchTimeout; time.Sleep(process.RescanInterval) {
		n.mutex.RLock()
		isPending := n.save.HasExitingSupervisor()
		n.mutex.RUnlock()
		if !isPending {
			return
		}
	}
}

// followMappers precedes a writeback. The caller holds no mutex.
func (v *volume) followMappers(n *kernelInode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, handle := range n.save.ListMappedHandles() {
		if search := handle.PlanMapperSearch(); search != nil {
			search.File, search.CountFlushes = v.getFileID(n), n.requests.flushCount.Load
			n.mutex.Unlock()
			holder := v.processes.FollowMapping(search.MappingSearch)
			n.mutex.Lock()
			search.RecordResult(holder)
		}
	}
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

func (p *publisher) releaseHandle(handle *fileHandle) error {
	n := handle.inode
	// A writer has no read-ahead. That of truncate(2) must not wait for an invalidation, which waits for its reply.
	if !handle.IsWriter() {
		handle.stopReadAhead()
	}
	defer p.inodes.releaseInode(n, 1)
	defer p.lockBetweenAppends(n)()
	return p.runEvent(n, handle.Release())
}

// divertInterruptedDraft precedes an open of n with O_TRUNC.
func (p *publisher) divertInterruptedDraft(n *kernelInode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if action, isStranded := n.save.Restart(); isStranded {
		// The event has no error.
		_ = p.runEvent(n, action)
		p.inodes.markStranded(n)
	}
}

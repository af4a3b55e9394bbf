package mount

import (
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// supervisor bounds the duration of the requests that can wait for the cluster (supervisor_requests.go), and keeps one
// that did not complete from publishing a file.
type supervisor struct {
	fuse.RawFileSystem
	volume *volume
	// fileTimeout applies to the requests on open files, and timeout to the others.
	timeout, fileTimeout time.Duration
	watchdog             *watchdog
	breaker              circuitBreaker
}

func newSupervisor(handlers fuse.RawFileSystem, v *volume, options Options) *supervisor {
	s := &supervisor{RawFileSystem: handlers, volume: v, timeout: options.Timeout, fileTimeout: options.FileTimeout}
	s.watchdog = &v.watchdog
	s.watchdog.logger, s.watchdog.processes, s.watchdog.requests = v.logger, v.processes, map[uint64]*watchedRequest{}
	s.breaker.probe = func() {
		for {
			if _, err := v.client.Stat(v.ctx, options.Root); !isTransient(err) {
				return
			}
			time.Sleep(watchdogInterval)
		}
	}
	return s
}

// serveName runs the handler of a request that has no open file. It calls undo, unless that is nil, if the handler
// succeeds after the watchdog has answered.
func (s *supervisor) serveName(header *fuse.InHeader, handle func() fuse.Status, undo func()) fuse.Status {
	if !s.breaker.admitRequest() {
		return fuse.EIO
	}
	// The handler runs on after the watchdog's answer, which lets the kernel forget the inode.
	defer s.volume.inodes.holdInode(header.NodeId)()
	start := time.Now()
	status, isLate := s.watchdog.runHandler(header, s.timeout, handle, func(cause syscall.Errno) syscall.Errno {
		if s.volume.retries.abandonRetry(header.Pid); cause != syscall.ETIMEDOUT {
			return syscall.EINTR
		}
		s.breaker.recordFailure()
		return syscall.EIO
	})
	if isLate && status.Ok() && undo != nil {
		undo()
	} else if !isLate && status == fuse.EIO && isTimeout(start, s.timeout) {
		s.breaker.recordFailure()
	}
	return status
}

// fileRequestKind tells what a request on an open file means for the file's draft.
type fileRequestKind uint8

const (
	// repeatableRequest is a read or an fsync.
	repeatableRequest fileRequestKind = iota
	// If a writeRequest or a closeRequest does not complete, the draft is not published under its name.
	writeRequest
	closeRequest
	// A writebackRequest is a writeRequest that always runs, because the kernel then discards its pages.
	writebackRequest
	// An unlockRequest always runs, because the process does not repeat it after EIO.
	unlockRequest
	// A downgradeRequest commits as an unlockRequest does, and may be repeated.
	downgradeRequest
)

// serveFile runs the handler of a request on the open file handleID.
func (s *supervisor) serveFile(
	header *fuse.InHeader, handleID uint64, kind fileRequestKind, handle func() fuse.Status,
) fuse.Status {
	file := s.volume.files.getHandle(handleID)
	n, start := file.inode, time.Now()
	abandonDraft := func() {
		switch {
		case !file.IsWriter() || n.save.UsesWriteAheadLog():
		case kind == writeRequest || kind == writebackRequest:
			file.Abandon()
		case kind == closeRequest:
			n.save.Abandon()
		}
	}
	if n.isQueuedBehindTimeout(kind) {
		abandonDraft()
		return fuse.EIO
	}
	status, isLate := s.watchdog.runHandler(header, s.fileTimeout, handle, func(cause syscall.Errno) syscall.Errno {
		switch {
		case cause == syscall.ETIMEDOUT:
			n.recordTimeout(kind)
			defer n.cancelAbandonedCommit()
		case kind == unlockRequest || kind == downgradeRequest:
			// The kernel would repeat it after EINTR, and the repetition would not report the failure of this commit.
			return syscall.EIO
		case kind == repeatableRequest || kind == closeRequest && cause == syscall.ESRCH:
			// What the close of a killed process means is for the handler to decide.
			return syscall.EINTR
		}
		abandonDraft()
		return syscall.EIO
	})
	if !isLate && status == fuse.EIO && isTimeout(start, s.fileTimeout) {
		n.recordTimeout(kind)
		abandonDraft()
	}
	return status
}

// waitForLateHandlers waits for the handlers of the earlier requests on header's inode that the watchdog has answered.
// It returns false if cancel is closed first. The kernel must hold no lock for the request: a handler may need that.
func (s *supervisor) waitForLateHandlers(cancel cancellation, header *fuse.InHeader) bool {
	for s.hasLateHandler(header) {
		select {
		case <-cancel:
			return false
		case <-time.After(watchdogInterval):
		}
	}
	return true
}

func (s *supervisor) hasLateHandler(header *fuse.InHeader) bool {
	s.watchdog.mutex.Lock()
	defer s.watchdog.mutex.Unlock()
	for requestID, request := range s.watchdog.requests {
		if request.isAnswered && requestID < header.Unique && request.header.NodeId == header.NodeId {
			return true
		}
	}
	return false
}

// cancelAbandonedCommit keeps a commit that still waits for the catalog from publishing a save that has failed.
func (n *kernelInode) cancelAbandonedCommit() {
	if cancel := n.requests.cancelCommit.Load(); cancel != nil && n.save.IsAbandoned() {
		(*cancel)()
	}
}

// recordTimeout sets timedOutAt, except for a close, behind which the kernel queues no request.
func (n *kernelInode) recordTimeout(kind fileRequestKind) {
	if kind != closeRequest {
		n.requests.timedOutAt.Store(new(time.Now()))
	}
}

// isQueuedBehindTimeout reports whether a request fails with the one before it. The kernel serializes the writes to a
// file, and repeats a failed read. A write fails only after another one has, so it leaves no gap in a published file.
func (n *kernelInode) isQueuedBehindTimeout(kind fileRequestKind) bool {
	last := n.requests.timedOutAt.Load()
	return last != nil && time.Since(*last) < queueDrainTimeout &&
		(kind == repeatableRequest || kind == downgradeRequest || kind == writeRequest && n.save.IsAbandoned())
}

// isTimeout allows for a client that stops retrying when its next delay would pass the deadline.
func isTimeout(start time.Time, timeout time.Duration) bool { return time.Since(start) > timeout/2 }

// undoOpen releases a handle that the kernel has not received. It publishes neither O_CREAT's nor O_TRUNC's effect.
func (s *supervisor) undoOpen(handleID uint64, flags uint32) {
	file := s.volume.files.getHandle(handleID)
	if flags&(syscall.O_CREAT|syscall.O_TRUNC) != 0 {
		file.Abandon()
	}
	s.Release(nil, &fuse.ReleaseIn{InHeader: fuse.InHeader{NodeId: file.inode.id}, Fh: handleID})
}

package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

var errRequestAbandoned = errors.New("a call that changed the file timed out, was interrupted or failed internally")

// supervisor bounds the duration of the requests that can wait for the cluster (supervisor_requests.go), and keeps one
// that did not complete from publishing a file.
type supervisor struct {
	fuse.RawFileSystem
	volume *volume
	// fileTimeout applies to the requests on open files, and timeout to the others.
	timeout, fileTimeout time.Duration
	// device is the descriptor of /dev/fuse.
	device  int
	breaker circuitBreaker
}

func newSupervisor(handlers fuse.RawFileSystem, v *volume, options Options) *supervisor {
	s := &supervisor{RawFileSystem: handlers, volume: v, timeout: options.Timeout, fileTimeout: options.FileTimeout}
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
	start := time.Now()
	status, isLate := s.runWatched(header, s.timeout, handle, func(cause syscall.Errno) syscall.Errno {
		if cause == syscall.EINTR {
			return cause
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
)

// serveFile runs the handler of a request on the open file handleID.
func (s *supervisor) serveFile(
	header *fuse.InHeader, handleID uint64, kind fileRequestKind, handle func() fuse.Status,
) fuse.Status {
	file := s.volume.files.getHandle(handleID)
	// The kernel serializes the writes to a file, and repeats a failed read.
	if last := file.inode.timedOutAt.Load(); kind != closeRequest && last != nil && time.Since(*last) < queueDrainTimeout {
		return fuse.EIO
	}
	if !file.isWriter {
		kind = repeatableRequest
	}
	n, start, hasCompleted := file.inode, time.Now(), false
	// This also runs if the handler panics, which go-fuse logs and answers with EIO.
	defer func() {
		if !hasCompleted && kind != repeatableRequest {
			n.hasAbandonedRequest.Store(true)
		}
	}()
	status, isLate := s.runWatched(header, s.fileTimeout, handle, func(cause syscall.Errno) syscall.Errno {
		if cause == syscall.ETIMEDOUT {
			n.timedOutAt.Store(new(time.Now()))
		}
		if kind != repeatableRequest {
			n.hasAbandonedRequest.Store(true)
		} else if cause == syscall.EINTR {
			return cause
		}
		return syscall.EIO
	})
	if hasCompleted = true; !isLate && status == fuse.EIO && isTimeout(start, s.fileTimeout) {
		n.timedOutAt.Store(new(time.Now()))
	}
	return status
}

// runWatched runs handle under a watchdog. isLate means that the kernel will discard status.
func (s *supervisor) runWatched(
	header *fuse.InHeader, timeout time.Duration, handle func() fuse.Status, abandon func(syscall.Errno) syscall.Errno,
) (status fuse.Status, isLate bool) {
	w := &watchdog{device: s.device, header: *header, abandon: func(cause syscall.Errno) syscall.Errno {
		s.volume.logger.Warn("a call stopped waiting for the cluster", "thread", header.Pid, "cause", cause)
		return abandon(cause)
	}}
	w.start(timeout)
	defer w.stop()
	return handle(), w.stop()
}

// isTimeout allows for a client that stops retrying when its next delay would pass the deadline.
func isTimeout(start time.Time, timeout time.Duration) bool { return time.Since(start) > timeout/2 }

// undoOpen releases a handle that the kernel has not received. It publishes neither O_CREAT's nor O_TRUNC's effect.
func (s *supervisor) undoOpen(handleID uint64, flags uint32) {
	n := s.volume.files.getHandle(handleID).inode
	if flags&(syscall.O_CREAT|syscall.O_TRUNC) != 0 {
		n.hasAbandonedRequest.Store(true)
	}
	s.Release(nil, &fuse.ReleaseIn{InHeader: fuse.InHeader{NodeId: n.id}, Fh: handleID})
}

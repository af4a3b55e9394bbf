package mount

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// handleProbes finds the handle of another process's descriptor, which /proc does not show: a thread of the mount
// closes a duplicate, and the FLUSH names the handle. The zero value is ready for use.
type handleProbes struct {
	// results maps the ID of each probing thread to a *fileHandle, which is nil until the FLUSH.
	results sync.Map
}

// findHandle returns nil unless the descriptor belongs to this mount, and the mount may trace the process.
func (p *handleProbes) findHandle(holderThreadID, descriptor int) *fileHandle {
	pidfd, err := unix.PidfdOpen(inspectProcess(holderThreadID).processID, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(pidfd)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	p.results.Store(threadID, (*fileHandle)(nil))
	if duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0); err == nil {
		_ = unix.Close(duplicate)
	}
	result, _ := p.results.LoadAndDelete(threadID)
	handle, _ := result.(*fileHandle)
	return handle
}

// recordFlush reports whether the thread's FLUSH of handle is a probe, which must have no other effect.
func (p *handleProbes) recordFlush(threadID int, handle *fileHandle) bool {
	return p.results.CompareAndSwap(threadID, (*fileHandle)(nil), handle)
}

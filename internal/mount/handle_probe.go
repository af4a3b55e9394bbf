package mount

import (
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// handleProbes finds the handle of another process's descriptor or mapping, which /proc does not show: a thread of the
// mount causes a request that names it. The result is nil unless the mount may trace the process. The zero value is
// ready for use.
type handleProbes struct {
	// results maps the ID of each probing thread to a *fileHandle, which is nil until the request.
	results sync.Map
}

// findHandle closes a duplicate of descriptor, which sends a FLUSH.
func (p *handleProbes) findHandle(holderThreadID, descriptor int) *fileHandle {
	pidfd, err := unix.PidfdOpen(inspectProcess(holderThreadID).processID, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(pidfd)
	return p.runProbe(func() {
		if duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0); err == nil {
			_ = unix.Close(duplicate)
		}
	})
}

// findMappedHandle drops the first page of mapping and reads a byte of it, whose page fault sends a READ.
func (p *handleProbes) findMappedHandle(processID int, mapping *procfs.ProcMap, dropPage func(int64)) *fileHandle {
	return p.runProbe(func() {
		dropPage(mapping.Offset)
		_, _ = unix.ProcessVMReadv(processID, []unix.Iovec{{Base: new(byte), Len: 1}},
			[]unix.RemoteIovec{{Base: mapping.StartAddr, Len: 1}}, 0)
	})
}

func (p *handleProbes) runProbe(sendRequest func()) *fileHandle {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	p.results.Store(threadID, (*fileHandle)(nil))
	sendRequest()
	result, _ := p.results.LoadAndDelete(threadID)
	handle, _ := result.(*fileHandle)
	return handle
}

// recordRequest reports whether the thread's request on handle is a probe. Such a FLUSH must have no other effect.
func (p *handleProbes) recordRequest(threadID int, handle *fileHandle) bool {
	return p.results.CompareAndSwap(threadID, (*fileHandle)(nil), handle)
}

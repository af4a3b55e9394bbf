package process

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// HandleProbe rules out the descriptors and the mappings of other handles than those of a search. /proc does not show a
// handle, so a thread of the mount causes a request that names it. That needs the permission to trace the process.
type HandleProbe interface {
	// IsOtherHandle calls sendRequest, and reports whether the request which that causes names one of the other handles.
	IsOtherHandle(sendRequest func()) bool
	// DropPage removes the file's page at offset from the page cache.
	DropPage(offset int64)
}

// isOtherDescriptor closes a duplicate of descriptor, which sends a FLUSH.
func (p *Proc) isOtherDescriptor(probe HandleProbe, holderThreadID, descriptor int) bool {
	pidfd, err := unix.PidfdOpen(InspectProcess(p, holderThreadID).ProcessID, 0)
	if err != nil {
		return false
	}
	defer unix.Close(pidfd)
	return probe.IsOtherHandle(func() {
		if duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0); err == nil {
			_ = unix.Close(duplicate)
		}
	})
}

// isOtherMapping drops the first page of mapping and reads a byte of it, whose page fault sends a READ.
func isOtherMapping(probe HandleProbe, processID int, mapping *procfs.ProcMap) bool {
	return probe.IsOtherHandle(func() {
		probe.DropPage(mapping.Offset)
		_, _ = unix.ProcessVMReadv(processID, []unix.Iovec{{Base: new(byte), Len: 1}},
			[]unix.RemoteIovec{{Base: mapping.StartAddr, Len: 1}}, 0)
	})
}

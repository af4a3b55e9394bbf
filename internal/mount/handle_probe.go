package mount

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/mount/save"
)

// probeTable maps the ID of each probing thread to the *save.Handle that its request has named, which is nil until the
// request. The zero value is empty.
type probeTable struct{ results sync.Map }

// recordRequest reports whether the thread's request on handle is a probe. Such a FLUSH must have no other effect.
func (t *probeTable) recordRequest(threadID int, handle *fileHandle) bool {
	return t.results.CompareAndSwap(threadID, (*save.Handle)(nil), handle.Handle)
}

// handleProbe is the process.HandleProbe of a search on inode.
type handleProbe struct {
	*volume
	inode        *kernelInode
	otherHandles []*save.Handle
}

// IsOtherHandle implements process.HandleProbe.
func (p handleProbe) IsOtherHandle(sendRequest func()) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	threadID := unix.Gettid()
	p.probes.results.Store(threadID, (*save.Handle)(nil))
	sendRequest()
	result, _ := p.probes.results.LoadAndDelete(threadID)
	handle, _ := result.(*save.Handle)
	return slices.Contains(p.otherHandles, handle)
}

// DropPage implements process.HandleProbe.
func (p handleProbe) DropPage(offset int64) { p.server.InodeNotify(p.inode.id, offset, 1) }

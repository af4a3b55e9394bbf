package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/save"
)

// fileHandle is one open file description. The mutex of inode guards the state of Handle.
type fileHandle struct {
	*save.Handle
	inode *kernelInode
	// isDirect means that reads and writes bypass the page cache.
	isDirect bool
	// isRedirected means that the kernel has opened an earlier inode of the file (reopen.go).
	isRedirected bool
	// isReopened marks a reader whose program may also open redirected handles (reopen.go).
	isReopened atomic.Bool
	readAhead  readAhead
}

// attachHandle requires n's mutex.
func (v *volume) attachHandle(n *kernelInode, isWriter bool) *fileHandle {
	handle := &fileHandle{Handle: n.save.Open(isWriter), inode: n}
	n.provenance.openedAt = time.Now()
	v.pins.setInodePins(n, max(n.reservedPinCount, getPinCount(isWriter)))
	v.inodes.addReference(n)
	v.inodes.recordOpen(n)
	return handle
}

// handleTable numbers the open handles for the kernel. The zero value is empty.
type handleTable[Handle any] struct {
	mutex   sync.Mutex
	handles map[uint64]*Handle
	lastID  uint64
}

func (t *handleTable[Handle]) addHandle(handle *Handle) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.handles == nil {
		t.handles = map[uint64]*Handle{}
	}
	t.lastID++
	t.handles[t.lastID] = handle
	return t.lastID
}

func (t *handleTable[Handle]) getHandle(id uint64) *Handle {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.handles[id]
}

func (t *handleTable[Handle]) removeHandle(id uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.handles, id)
}

func (t *handleTable[Handle]) listHandles() []*Handle {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.handles))
}

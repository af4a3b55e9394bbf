package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// retryTimeout ends the reservation of a thread that did not repeat its open, for example because it was killed.
const retryTimeout = 5 * time.Second

// retry is an open that was answered with ESTALE. The kernel then looks the path up again and repeats the open, but
// only once. The handle is therefore opened in advance, and the thread's lookup returns its inode even if that has been
// superseded in between.
type retry struct {
	staleInode *kernelInode
	// handle is nil if the name no longer has a regular file.
	handle *fileHandle
	// isAbandoned means that the system call has ended without its repetition. The table's mutex guards it.
	isAbandoned bool
}

// retryTable holds at most one retry for each thread. The zero value is empty.
type retryTable struct {
	mutex    sync.Mutex
	byThread map[uint32]*retry
}

// takeRetry removes and returns the thread's retry, or nil. If expected is not nil, it takes no other.
func (t *retryTable) takeRetry(threadID uint32, expected *retry) *retry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := t.byThread[threadID]
	if expected != nil && pending != expected {
		return nil
	}
	delete(t.byThread, threadID)
	return pending
}

// abandonRetry keeps the thread's next system call from getting the version that has been reserved for its last one.
func (t *retryTable) abandonRetry(threadID uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if pending := t.byThread[threadID]; pending != nil {
		pending.isAbandoned = true
	}
}

// swapRetry returns the retry that it replaces. There can be one, because all threads of other PID
// namespaces have ID 0.
func (t *retryTable) swapRetry(threadID uint32, pending *retry) *retry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byThread == nil {
		t.byThread = map[uint32]*retry{}
	}
	replaced := t.byThread[threadID]
	t.byThread[threadID] = pending
	return replaced
}

// expectRetry takes over pending. No repetition follows a request that the watchdog has answered.
func (h *openHandler) expectRetry(header *fuse.InHeader, pending *retry) {
	if !h.watchdog.reserveReply(header.Unique) {
		h.cancelRetry(pending)
		return
	}
	threadID := header.Pid
	h.cancelRetry(h.retries.swapRetry(threadID, pending))
	time.AfterFunc(retryTimeout, func() { h.cancelRetry(h.retries.takeRetry(threadID, pending)) })
}

// cancelRetry releases the handle of a retry that has left the table. It accepts nil.
func (h *openHandler) cancelRetry(pending *retry) {
	if pending != nil && pending.handle != nil {
		h.publisher.releaseAndLog(pending.handle)
	}
}

// acquireReservedInode returns, with a reference, the inode at name on which the thread has a reserved handle, or nil.
func (h *openHandler) acquireReservedInode(threadID uint32, parent *kernelInode, name string) *kernelInode {
	h.retries.mutex.Lock()
	defer h.retries.mutex.Unlock()
	pending := h.retries.byThread[threadID]
	if pending == nil || pending.handle == nil || pending.isAbandoned {
		return nil
	}
	reserved := pending.handle.inode
	if reservedParent, reservedName := h.inodes.getLocation(reserved); reservedParent != parent || reservedName != name {
		return nil
	}
	h.inodes.addReference(reserved)
	return reserved
}

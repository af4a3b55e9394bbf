package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

const (
	// maxRequestBufferCount is how many buffers of a writev fit in one request. A shorter request ends its system call.
	maxRequestBufferCount = 256
	// appendCallTimeout bounds the wait for a call whose end is not counted, as with io_uring.
	appendCallTimeout = 5 * time.Second
)

// appendCall is a system call that appends. The kernel counts it in writeCount of its thread when it returns.
type appendCall struct {
	threadID   int
	writeCount uint64
	startedAt  time.Time
}

// isRunning accepts nil.
func (c *appendCall) isRunning(processes process.CallInspector) bool {
	if c == nil || time.Since(c.startedAt) > appendCallTimeout {
		return false
	}
	count, err := processes.ReadWriteCount(c.threadID)
	return err == nil && count == c.writeCount
}

// appendCalls keeps a commit, and so another machine's appends, from separating the requests of one system call. The
// kernel runs one such call on an inode at a time. The zero value is ready for use.
type appendCalls struct {
	// startMutex delays the next call.
	startMutex sync.Mutex
	// last is nil if the last request has ended its call.
	last atomic.Pointer[appendCall]
	// lastSize is the number of bytes that last has appended.
	lastSize atomic.Int64
}

// continuesSmallCall reports whether the thread is in a call that has appended fewer than maxRequestSize bytes.
func (c *appendCalls) continuesSmallCall(processes process.CallInspector, threadID int) bool {
	return c.lastSize.Load() < maxRequestSize && c.continuesCall(processes, threadID)
}

func (c *appendCalls) continuesCall(processes process.CallInspector, threadID int) bool {
	last := c.last.Load()
	return last != nil && last.threadID == threadID && last.isRunning(processes)
}

// recordRequest precedes an append of length bytes. The caller holds no mutex.
func (c *appendCalls) recordRequest(processes process.CallInspector, threadID, length int) {
	if c.continuesCall(processes, threadID) {
		c.lastSize.Add(int64(length))
		return
	}
	c.startMutex.Lock()
	defer c.startMutex.Unlock()
	c.last.Store(nil)
	c.lastSize.Store(int64(length))
	if length < maxRequestBufferCount {
		return
	}
	if count, err := processes.ReadWriteCount(threadID); err == nil {
		c.last.Store(&appendCall{threadID, count, time.Now()})
	}
}

// lockBetweenAppends locks n at a time when no system call has appended only a part of its data to n.
func (v *volume) lockBetweenAppends(n *kernelInode) (unlock func()) {
	n.requests.appendCalls.startMutex.Lock()
	defer n.requests.appendCalls.startMutex.Unlock()
	for n.requests.appendCalls.last.Load().isRunning(v.processes) {
		time.Sleep(process.RescanInterval)
	}
	n.mutex.Lock()
	return n.mutex.Unlock
}

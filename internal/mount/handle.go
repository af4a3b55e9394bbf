package mount

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// fileHandle is one open file description, which any number of descriptors, processes and mappings may share.
type fileHandle struct {
	inode    *kernelInode
	isWriter bool
	// isDirect means that reads and writes bypass the page cache.
	isDirect bool
	// isRedirected means that the kernel has opened an earlier inode of the file (reopen.go).
	isRedirected bool
	// isReopened marks a reader whose program may also open redirected handles (reopen.go).
	isReopened atomic.Bool
	// sharesWrites means that a writer had the inode open when the handle was opened.
	sharesWrites bool
	// usesLocks means that a lock has been requested through the handle.
	usesLocks atomic.Bool
	// hasAbandonedRequest is that of the inode, for the writes through this handle.
	hasAbandonedRequest atomic.Bool
	readAhead           readAhead

	// The inode's mutex guards the remaining fields.
	opener opener
	contribution
	// diversion has taken writes of the handle.
	diversion *diversion
	// isOutdated means that an appender has moved the inode to other content than the handle has opened.
	isOutdated bool
	// hasWrittenBack means that the kernel has written pages of a shared mapping to the inode.
	hasWrittenBack bool
	// mapper is nil unless a mapping has outlived the descriptors.
	mapper             *mapper
	nextMapperSearchAt time.Time
	// wasFlushed means that some descriptor has been closed, and isClosed that all of them have.
	wasFlushed, wasFlushedByOpener, isClosed bool
	// wasFlushedByOther means that another process than the opener may have closed a descriptor.
	wasFlushedByOther bool
	// hasOpenerEnded means that the FLUSH of the opener's exit has been served.
	hasOpenerEnded bool
}

// contribution is a handle's part in the inode's current draft.
type contribution struct {
	// isDirty means that the draft is incomplete until the handle is closed.
	isDirty bool
	// writers maps the threads that wrote data to the draft through the handle to their processes.
	writers map[int]int
	// usesWriteAheadLog means that no kill interrupts these writes (database.go).
	usesWriteAheadLog bool
	// hasEmptied means that the handle has truncated the file to size 0.
	hasEmptied bool
	// producerParents maps the processes of writers, and their ancestors below the opener, to their parents.
	producerParents map[int]int
	// lastChildren maps a process to the newest of its children that have closed a descriptor normally.
	lastChildren map[int]int
	// isOutlived marks the producers after whose start or death a sibling has closed a descriptor normally.
	isOutlived map[int]bool
	kills      []killedProcess
	// isDismissed marks the killed processes without which the save has continued or finished.
	isDismissed map[int]bool
	// uninspectedClosers are the threads that closed a descriptor, and of which it is unknown whether they were killed.
	uninspectedClosers []int
}

func (c *contribution) allocateMaps() {
	if c.writers == nil {
		c.writers, c.producerParents, c.lastChildren = map[int]int{}, map[int]int{}, map[int]int{}
		c.isOutlived, c.isDismissed = map[int]bool{}, map[int]bool{}
	}
}

// attachHandle requires n's mutex.
func (v *volume) attachHandle(n *kernelInode, isWriter bool) *fileHandle {
	handle := &fileHandle{inode: n, isWriter: isWriter, sharesWrites: n.hasWriters()}
	n.handles, n.provenance.openedAt = append(n.handles, handle), time.Now()
	v.pins.setInodePins(n, max(n.reservedPinCount, getPinCount(isWriter)))
	v.inodes.addReference(n)
	v.inodes.recordOpen(n)
	return handle
}

// abandonDraft keeps the inode's edits, and the handle's later ones, from being published. It needs no mutex.
func (h *fileHandle) abandonDraft() {
	h.hasAbandonedRequest.Store(true)
	h.inode.hasAbandonedRequest.Store(true)
}

// updateAbandonment precedes an edit of the inode's draft. A timeout before its first edit concerns only the saves
// through the handle that had it. It requires the inode's mutex.
func (h *fileHandle) updateAbandonment() {
	if !h.inode.draft.changes.hasEdits {
		h.inode.hasAbandonedRequest.Store(false)
	}
	if h.hasAbandonedRequest.Load() {
		h.inode.hasAbandonedRequest.Store(true)
	}
}

// listWriters returns the IDs of the processes that wrote through the handle.
func (h *fileHandle) listWriters() []int {
	return slices.Compact(slices.Sorted(maps.Values(h.writers)))
}

// listProducers returns the IDs of the opener, the writers and the ancestors between them.
func (h *fileHandle) listProducers() []int {
	return slices.AppendSeq([]int{h.opener.processID}, maps.Keys(h.producerParents))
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

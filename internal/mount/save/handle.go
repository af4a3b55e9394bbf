package save

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// Handle is one open file description, which any number of descriptors, processes and mappings may share.
type Handle struct {
	file     *File
	isWriter bool
	// sharesWrites means that a writer had the inode open when the handle was opened.
	sharesWrites bool
	// usesLocks means that a lock has been requested through the handle.
	usesLocks atomic.Bool
	// isAbandoned is that of the file, for the writes through this handle.
	isAbandoned atomic.Bool
	// opener is zero for a reader.
	opener process.Opener
	contribution
	// diversion has taken writes of the handle.
	diversion *Diversion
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

// contribution is a handle's part in the current draft. It is zero while there is none.
type contribution struct {
	// isDirty means that the draft is incomplete until the handle is closed.
	isDirty bool
	// writers maps the threads that wrote data to the draft through the handle to their processes.
	writers map[int]int
	// resizerIDs are the processes that have truncated the draft or called fallocate through the handle.
	resizerIDs []int
	// usesWriteAheadLog means that no kill interrupts these writes: SQLite recovers its three files together.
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

// Open adds a handle. A writer gets its opener before its first request.
func (f *File) Open(isWriter bool) *Handle {
	h := &Handle{file: f, isWriter: isWriter, sharesWrites: f.HasWriters()}
	f.handles = append(f.handles, h)
	return h
}

// SetOpener completes the open of a writer.
func (h *Handle) SetOpener(opener process.Opener) { h.opener = opener }

// Create records that the writer has created the file, whose empty draft exists already.
func (h *Handle) Create() Action {
	h.file.draft, h.isDirty, h.sharesWrites = &draft{}, !h.opener.IsAppending, true
	if h.isDirty {
		return reply(nil)
	}
	return h.file.scheduleAppendCommit()
}

// GetOpener returns zero for a reader.
func (h *Handle) GetOpener() process.Opener { return h.opener }

// IsWriter reports whether the handle was opened for writing.
func (h *Handle) IsWriter() bool { return h.isWriter }

// IsDirty reports whether the draft is incomplete until the handle is closed.
func (h *Handle) IsDirty() bool { return h.isDirty }

// SharesWrites reports whether a writer had the inode open when the handle was opened.
func (h *Handle) SharesWrites() bool { return h.sharesWrites }

// Abandon keeps the draft's edits, and the handle's later ones, from being published, because a write has been answered
// with an error.
func (h *Handle) Abandon() {
	h.isAbandoned.Store(true)
	h.file.Abandon()
}

// updateAbandonment precedes an edit. A timeout before the draft's first edit concerns only the saves through the
// handle that had it.
func (h *Handle) updateAbandonment() {
	if !h.file.draft.hasEdits {
		h.file.isAbandoned.Store(false)
	}
	if h.isAbandoned.Load() {
		h.file.Abandon()
	}
}

// listWriters returns the IDs of the processes that wrote through the handle.
func (h *Handle) listWriters() []int {
	return slices.Compact(slices.Sorted(maps.Values(h.writers)))
}

// listProducers returns the IDs of the opener, the writers and the ancestors between them.
func (h *Handle) listProducers() []int {
	return append([]int{h.opener.ProcessID}, slices.Sorted(maps.Keys(h.producerParents))...)
}

// hasEdited reports whether the draft may have an edit of the handle.
func (h *Handle) hasEdited() bool {
	d := h.file.draft
	return h.hasWrittenBack && d.hasWriteback || slices.Contains(d.editors, h)
}

func (h *Handle) isOpenWriter() bool { return h.isWriter && !h.isClosed }

func (h *Handle) isOpenAppender() bool { return h.opener.IsAppending && !h.isClosed }

func (h *Handle) hasOtherWriter() bool {
	return h.file.hasHandle(func(other *Handle) bool { return other != h && other.isOpenWriter() })
}

// HasHandles reports whether the file is open.
func (f *File) HasHandles() bool { return len(f.handles) > 0 }

// HasOpenWriter reports whether a writer may still have a descriptor.
func (f *File) HasOpenWriter() bool { return f.hasHandle((*Handle).isOpenWriter) }

// HasWriters reports whether a new handle would share uncommitted writes, now or later.
func (f *File) HasWriters() bool { return f.draft != nil || f.HasOpenWriter() }

// MayBeMapped reports whether the file can have a writable shared mapping.
func (f *File) MayBeMapped() bool {
	return f.hasHandle(func(h *Handle) bool { return h.opener.CanMap })
}

// FindWriter returns a handle that the process has opened for writing, or nil.
func (f *File) FindWriter(processID int) *Handle {
	for _, h := range f.handles {
		if h.isWriter && h.opener.ProcessID == processID {
			return h
		}
	}
	return nil
}

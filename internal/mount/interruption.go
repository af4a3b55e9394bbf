package mount

import (
	"slices"
	"time"
)

// interruption records that a process was killed while it was producing a draft. A close does not publish such a draft.
// The functions of this file require the inode's mutex.
type interruption uint8

const (
	notInterrupted interruption = iota
	// interruptedBeforeWrite means that a holder of the descriptor was killed when nobody had written data, as in
	// `command > file`. A later write shows that it was not the producer.
	interruptedBeforeWrite
	interruptedInWrite
)

// unmapTimeout bounds the time from the writeback that an unmapping causes to its RELEASE.
const unmapTimeout = 2 * time.Second

func (n *kernelInode) isInterrupted() bool {
	return n.draft != nil && n.draft.interruption != notInterrupted
}

// getPendingError returns the error for a close that is not the last, if the last one is known not to publish.
func (n *kernelInode) getPendingError() error {
	if n.isInterrupted() && n.draft.interruption == interruptedInWrite {
		return errWriterKilled
	}
	return n.failure
}

// recordWriter notes that a thread writes data through the handle.
func (h *fileHandle) recordWriter(threadID int) {
	if d := h.inode.draft; d.interruption == interruptedBeforeWrite {
		d.interruption = notInterrupted
	}
	if _, ok := h.writers[threadID]; ok {
		return
	}
	if h.writers == nil {
		h.writers = map[int]int{}
	}
	h.writers[threadID] = h.opener.processID
	if threadID != h.opener.processID {
		if state, err := inspectThread(threadID); err == nil {
			h.writers[threadID] = state.processID
		}
	}
}

// recordWriteback notes a write of mapped pages. The request names no process and an arbitrary handle, so it counts for
// every handle that can be mapped. A killed process waits for the writeback of its pages, and sends no FLUSH if it has
// closed its descriptor before.
func (n *kernelInode) recordWriteback() {
	for _, handle := range n.handles {
		if !handle.opener.canMap {
			continue
		}
		handle.isDirty, handle.writtenBackAt = true, time.Now()
		if handle.mapperID != 0 && isProcessKilled(handle.mapperID) {
			n.draft.interruption = interruptedInWrite
		}
	}
}

// recordKill notes that a process which held the handle was killed. One that merely inherited the descriptor of another
// writer interrupts nothing.
func (h *fileHandle) recordKill(processID int) {
	switch d := h.inode.draft; {
	case h.isWrittenBy(processID):
		d.interruption = interruptedInWrite
	case len(h.writers) == 0:
		d.interruption = max(d.interruption, interruptedBeforeWrite)
	}
}

// detectKills finds the killed processes whose FLUSH has not been served yet.
func (h *fileHandle) detectKills() {
	for _, processID := range append(h.listWriters(), h.opener.processID) {
		if isProcessKilled(processID) {
			h.recordKill(processID)
		}
	}
}

// detectMapperKill examines the end of a handle that only a mapping kept open. If the process has been reaped, a recent
// writeback has shown how it ended; without one, it may have been killed.
func (h *fileHandle) detectMapperKill() {
	state, err := inspectThread(h.mapperID)
	if state.isKilled || err != nil && time.Since(h.writtenBackAt) > unmapTimeout {
		h.inode.draft.interruption = interruptedInWrite
	}
}

// hasWrittenData reports whether the process of a thread may have written to the draft through the handle.
func (h *fileHandle) hasWrittenData(threadID int) bool {
	state, _ := inspectThread(threadID)
	return h.isWrittenBy(state.processID)
}

func (h *fileHandle) isWrittenBy(processID int) bool {
	return !h.writtenBackAt.IsZero() || slices.Contains(h.listWriters(), processID)
}

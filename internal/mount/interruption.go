package mount

import (
	"cmp"
	"slices"
	"time"
)

// interruption records that a process was killed while it was producing a draft, or may have been. A close does not
// publish such a draft. The functions of this file require the inode's mutex.
type interruption uint8

const (
	notInterrupted interruption = iota
	// interruptedBeforeWrite means that a holder of the descriptor was killed when nobody had written data, as in
	// `command > file`. A later write shows that it was not the producer.
	interruptedBeforeWrite
	// interruptedInChild means that a writer other than the opener was killed. Its supervisor can still finish the save.
	interruptedInChild
	interruptedInWrite
)

const (
	// unmapTimeout bounds the time from the writeback that an unmapping causes to its RELEASE.
	unmapTimeout = 2 * time.Second
	// unknownProcessID stands for a writer that could not be inspected, and so for any process.
	unknownProcessID = -1
)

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
	if threadID == h.opener.processID {
		h.writers[threadID] = threadID
	} else if state, err := inspectThread(threadID); err == nil {
		h.writers[threadID] = state.processID
	} else {
		h.writers[threadID] = unknownProcessID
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
		// The search cannot find the mapping of a non-dumpable process, which is then most likely the opener.
		mapperID := cmp.Or(handle.mapperID, handle.opener.processID)
		isKilled := handle.wasFlushed && !handle.isEndedOpener(mapperID) && inspectProcess(mapperID).isKilled
		// A child, or a reader of /proc, can keep a mapping beyond the reaping of its process. Its end is then unknown.
		if isKilled || handle.mapperID != 0 && isReaped(handle.mapperID) {
			n.draft.interruption = interruptedInWrite
		}
	}
}

// recordClose notes how the thread that closes one of the dirty handle's descriptors ends.
func (h *fileHandle) recordClose(closer threadState) {
	if closer.isKilled {
		h.recordKill(closer)
	} else if d := h.inode.draft; d.interruption != interruptedInWrite && h.isFinishedBy(closer) {
		d.interruption = notInterrupted
	}
}

// isFinishedBy reports whether closer supervises the killed processes and regards the file as complete, as a program
// that has terminated its pool of workers does. A shell that only ends the redirection of `killed > file` does not, and
// neither does timeout(1), which exits with an error.
func (h *fileHandle) isFinishedBy(closer threadState) bool {
	isOpener := closer.processID == h.opener.processID
	isSupervisor := slices.ContainsFunc(h.kills, func(k threadState) bool {
		return isOpener || k.parentID == closer.processID
	})
	return isSupervisor &&
		(closer.hasSucceeded || isOpener && !h.wasFlushedByOpener || slices.Contains(h.listWriters(), closer.processID))
}

// recordKill notes that a process which held the handle was killed. One that merely inherited the descriptor of another
// writer interrupts nothing.
func (h *fileHandle) recordKill(killed threadState) {
	if slices.ContainsFunc(h.kills, func(k threadState) bool { return k.processID == killed.processID }) {
		return
	}
	var level interruption
	switch isWriter := h.isWrittenBy(killed.processID); {
	case isWriter && killed.processID == h.opener.processID:
		level = interruptedInWrite
	case isWriter:
		level = interruptedInChild
	case len(h.writers) == 0:
		level = interruptedBeforeWrite
	default:
		return
	}
	h.kills = append(h.kills, killed)
	h.inode.draft.interruption = max(h.inode.draft.interruption, level)
}

// detectKills finds the killed processes whose FLUSH has not been served yet. inspectedID needs no second inspection.
func (h *fileHandle) detectKills(inspectedID int) {
	for _, processID := range append(h.listWriters(), h.opener.processID) {
		if processID == inspectedID {
			continue
		}
		if state := inspectProcess(processID); state.isKilled && !state.isZombie {
			h.recordKill(state)
		}
	}
}

// recordRelease takes the last opportunity to show that the dirty handle was closed normally. A closer that could not
// be inspected at its FLUSH must still exist. If a process that held only a mapping has been reaped, a recent writeback
// has shown how it ended.
func (h *fileHandle) recordRelease() {
	threadIDs := h.uninspectedClosers
	if h.mapperID != 0 {
		threadIDs = append(threadIDs, h.mapperID)
	}
	for index, threadID := range threadIDs {
		state, err := inspectThread(threadID)
		wasInspected := index == len(h.uninspectedClosers) && time.Since(h.writtenBackAt) < unmapTimeout
		if state.isKilled || err != nil && (!wasInspected || !isReaped(threadID)) {
			h.inode.draft.interruption = interruptedInWrite
		}
	}
}

// canRepair reports whether an fsync by the thread may publish an interrupted draft.
func (h *fileHandle) canRepair(threadID int) bool {
	state, err := inspectThread(threadID)
	return err == nil && (h.isWrittenBy(state.processID) || h.isFinishedBy(state))
}

func (h *fileHandle) isWrittenBy(processID int) bool {
	writers := h.listWriters()
	return !h.writtenBackAt.IsZero() || slices.Contains(writers, processID) || slices.Contains(writers, unknownProcessID)
}

// isEndedOpener reports whether processID is the opener, and the FLUSH of its exit has been served. The kernel writes
// back its mapped pages before that, so its death concerns no later write.
func (h *fileHandle) isEndedOpener(processID int) bool {
	return h.hasOpenerEnded && processID == h.opener.processID
}

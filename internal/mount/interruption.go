package mount

import "slices"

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

// unknownProcessID stands for a writer that could not be inspected, and so for any process.
const unknownProcessID = -1

// killedProcess is a process whose death has interrupted a draft.
type killedProcess struct {
	processID   int
	ancestorIDs []int
	// hasSuccessor means that another process has begun to write since, as the next step of a job does.
	hasSuccessor bool
}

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
	processID := unknownProcessID
	if threadID == h.opener.processID {
		processID = threadID
	} else if state, err := inspectThread(threadID); err == nil {
		processID = state.processID
	}
	if processID != unknownProcessID && !slices.Contains(h.listWriters(), processID) {
		for index := range h.kills {
			h.kills[index].hasSuccessor = true
		}
	}
	h.writers[threadID] = processID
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
// does that has terminated its pool of workers, or a job that has survived a step. A shell that only ends the
// redirection of `killed > file` does not, and neither does a process whose exit status reports the kill.
func (h *fileHandle) isFinishedBy(closer threadState) bool {
	isOpener := closer.processID == h.opener.processID
	isSupervisor := slices.ContainsFunc(h.kills, func(k killedProcess) bool {
		return isOpener || slices.Contains(k.ancestorIDs, closer.processID)
	})
	return isSupervisor && (closer.hasOrdinaryStatus() || isOpener && !h.wasFlushedByOpener ||
		h.kills[len(h.kills)-1].hasSuccessor || slices.Contains(h.listWriters(), closer.processID))
}

// recordKill notes that a process which held the handle was killed. One that merely inherited the descriptor of another
// writer interrupts nothing.
func (h *fileHandle) recordKill(killed threadState) {
	if slices.ContainsFunc(h.kills, func(k killedProcess) bool { return k.processID == killed.processID }) {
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
	h.kills = append(h.kills, killedProcess{processID: killed.processID, ancestorIDs: listAncestors(killed)})
	h.inode.draft.interruption = max(h.inode.draft.interruption, level)
}

// detectKills finds the killed processes whose FLUSH has not been served yet. inspectedID needs no second inspection.
func (h *fileHandle) detectKills(inspectedID int) {
	h.detectKilledMapper()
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
// be inspected at its FLUSH must still exist.
func (h *fileHandle) recordRelease() {
	for _, threadID := range h.uninspectedClosers {
		if state, err := inspectThread(threadID); state.isKilled || err != nil {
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
	return h.hasWrittenBack || slices.Contains(writers, processID) || slices.Contains(writers, unknownProcessID)
}

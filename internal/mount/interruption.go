package mount

import (
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// One rule decides whether a kill keeps a draft from its name: a killed producer interrupts the save, unless a
// supervisor that is no wrapper later closes the handle normally.
//
//   - The producers are the opener, the writers and their ancestors. Until data is written, every holder may be one.
//   - The supervisors of a process are the opener and its ancestors.
//   - A wrapper has only run the killed command and reports its failure, as timeout does, or dash in `command > file`.
//
// The functions of this file require the inode's mutex.

// unknownProcessID stands for a writer that could not be inspected, and so for any process.
const unknownProcessID = -1

var errWriterKilled = errors.New("a process that was writing the file was killed, or its exit could not be inspected")

// killedProcess is a killed producer whose supervisors may still finish the save.
type killedProcess struct {
	// lineage is the ID of the process, followed by those of its ancestors.
	lineage  []int
	isWriter bool
	// isPresumed means that it is a producer only because no data had been written.
	isPresumed bool
	// sharesMappings means that it has not called execve, so it has the mappings of its parent.
	sharesMappings bool
	// wrapper is the pidfd of the last wrapper, or nil. Its exit status may still show that it was none.
	wrapper *os.File
}

// findChildOf returns the child of ancestorID that is the killed process or one of its ancestors, or 0.
func (k killedProcess) findChildOf(ancestorID int) int {
	if index := slices.Index(k.lineage, ancestorID); index > 0 {
		return k.lineage[index-1]
	}
	return 0
}

func (k killedProcess) hasWrapperSucceeded() bool {
	if k.wrapper == nil {
		return false
	}
	status, isKnown := getExitStatus(int(k.wrapper.Fd()))
	return isKnown && status == 0
}

// isInterrupted reports whether a producer of n's draft was killed, and no supervisor has finished the save.
func (n *kernelInode) isInterrupted() bool {
	return n.draft != nil && (n.draft.isInterrupted || slices.ContainsFunc(n.handles, func(h *fileHandle) bool {
		return slices.ContainsFunc(h.kills, func(k killedProcess) bool { return !k.isPresumed }) && !h.isRedundant()
	}))
}

// clearInterruption lets the surviving writers take the draft over.
func (n *kernelInode) clearInterruption() {
	n.draft.isInterrupted, n.draft.mayBeObserved = false, false
	for _, handle := range n.handles {
		handle.kills = nil
	}
}

// dismissKills precedes an fsync, an unlock or a rename, by which a supervisor declares the content complete.
func (n *kernelInode) dismissKills(threadID int) {
	if !n.isInterrupted() {
		return
	}
	if caller, err := inspectThread(threadID); err == nil && !caller.isKilled {
		for _, h := range n.handles {
			h.removeKills(func(k killedProcess) bool { return h.isSupervisor(caller.processID, k) })
		}
	}
}

// getPendingError returns the error for a close that is not the last, if the last one is known not to publish.
func (n *kernelInode) getPendingError() error {
	switch {
	case n.draft == nil:
		return n.failure
	case n.draft.isInterrupted:
		return errWriterKilled
	}
	return n.draft.conflict
}

// recordWriter notes that a thread writes data through the handle, and so continues without the killed non-writers.
func (h *fileHandle) recordWriter(threadID int) {
	h.removeKills(func(k killedProcess) bool { return !k.isWriter })
	if _, ok := h.writers[threadID]; ok {
		return
	}
	h.allocateMaps()
	h.writers[threadID] = unknownProcessID
	if threadID == h.opener.processID {
		h.writers[threadID] = threadID
	} else if state, err := inspectThread(threadID); err == nil {
		h.writers[threadID] = state.processID
		h.producerParents[state.processID] = state.parentID
		for state.parentID != 0 && !h.isProducer(state.parentID) {
			state = inspectProcess(state.parentID)
			h.producerParents[state.processID] = state.parentID
		}
	}
}

// recordClose notes how the thread that closes one of the dirty handle's descriptors ends.
func (h *fileHandle) recordClose(closer threadState) {
	if closer.isKilled {
		h.recordKill(closer)
		return
	}
	h.recordSibling(closer)
	h.dismissDyingChildren(closer)
	h.removeKills(func(k killedProcess) bool {
		if h.isSupervisor(closer.processID, k) {
			return !h.isWrapper(closer, k) || k.hasWrapperSucceeded()
		}
		// A job that has succeeded does not depend on its launcher.
		return !k.isWriter && h.isProducer(closer.processID) && closer.exitStatus == 0
	})
	for index, killed := range h.kills {
		if killed.findChildOf(closer.processID) == 0 || closer.processID == h.opener.processID {
			continue
		}
		if pidfd, err := unix.PidfdOpen(closer.processID, 0); err == nil {
			// The garbage collector closes it.
			h.kills[index].wrapper = os.NewFile(uintptr(pidfd), "pidfd")
		}
	}
}

func (h *fileHandle) removeKills(isDismissed func(killedProcess) bool) {
	h.kills = slices.DeleteFunc(h.kills, func(k killedProcess) bool {
		h.isDismissed[k.lineage[0]] = isDismissed(k)
		return h.isDismissed[k.lineage[0]]
	})
}

// dismissDyingChildren serves a supervisor that has sent its signals, and closes without waiting for their effect.
func (h *fileHandle) dismissDyingChildren(closer threadState) {
	for processID, parentID := range h.producerParents {
		if parentID != closer.processID && closer.processID != h.opener.processID || isReaped(processID) {
			continue
		}
		if state, err := inspectThread(processID); err == nil && (state.isKilled || state.hasTerminatingSignal) &&
			processID != closer.processID && !h.isWrapper(closer, h.describeKill(state)) {
			h.isDismissed[processID] = true
		}
	}
}

// recordSibling notes which children of closer's parent were not its last command, because closer ran after or beside
// them.
func (h *fileHandle) recordSibling(closer threadState) {
	h.allocateMaps()
	if lastID, ok := h.lastChildren[closer.parentID]; !ok || isStartedAfter(closer.processID, lastID) {
		h.lastChildren[closer.parentID] = closer.processID
	}
	wasOutlived := h.isOutlived[closer.processID]
	for _, killed := range h.kills {
		h.isOutlived[killed.findChildOf(closer.parentID)] = true
	}
	if h.isProducer(closer.processID) {
		for processID, parentID := range h.producerParents {
			if parentID == closer.parentID {
				h.isOutlived[processID] = true
			}
		}
	}
	if !wasOutlived {
		delete(h.isOutlived, closer.processID)
	}
}

func (h *fileHandle) isProducer(processID int) bool {
	_, ok := h.producerParents[processID]
	return ok || processID == h.opener.processID
}

func (h *fileHandle) isSupervisor(processID int, killed killedProcess) bool {
	return processID == h.opener.processID || killed.findChildOf(processID) != 0
}

// hasRunningSupervisor reports whether an ancestor of killed, below the opener, may still finish the save.
func (h *fileHandle) hasRunningSupervisor(killed killedProcess) bool {
	return slices.ContainsFunc(killed.lineage[1:], func(ancestorID int) bool {
		_, isOlder := h.opener.olderProcesses[ancestorID]
		return !isOlder && !isReaped(ancestorID) && !inspectProcess(ancestorID).isExiting
	})
}

// hasExitingSupervisor reports whether a supervisor that exits normally may still send a FLUSH, which would dismiss a
// kill. An exiting process shows no descriptors before it has closed them.
func (h *fileHandle) hasExitingSupervisor() bool {
	return slices.ContainsFunc(h.kills, func(killed killedProcess) bool {
		return slices.ContainsFunc(append([]int{h.opener.processID}, killed.lineage[1:]...), func(processID int) bool {
			state := inspectProcess(processID)
			return state.hasOrdinaryStatus() && !state.isZombie
		})
	})
}

// isWrapper reports whether closer has written nothing, has run killed as its last command, and shows no exit status of
// its own. A shell closes the descriptor of a redirection once before it runs the command.
func (h *fileHandle) isWrapper(closer threadState, killed killedProcess) bool {
	childID := killed.findChildOf(closer.processID)
	lastID, hasChild := h.lastChildren[closer.processID]
	isLastCommand := !h.isOutlived[childID] && (!hasChild || childID != 0 && !isStartedAfter(lastID, childID))
	hasWritten := slices.Contains(h.listWriters(), closer.processID) || h.hasWrittenBack && killed.sharesMappings
	isFirstClose := closer.processID == h.opener.processID && !h.wasFlushedByOpener
	return isLastCommand && !hasWritten && !isFirstClose && !closer.hasOrdinaryStatus()
}

// recordKill notes that a process which held the handle was killed.
func (h *fileHandle) recordKill(state threadState) {
	if h.usesWriteAheadLog {
		return
	}
	killed := h.describeKill(state)
	if killed.isPresumed && len(h.writers) > 0 || h.isKilled(state.processID) || h.isDismissed[state.processID] {
		return
	}
	h.allocateMaps()
	if h.kills = append(h.kills, killed); killed.isWriter && state.processID == h.opener.processID {
		h.inode.draft.isInterrupted = true
	}
}

func (h *fileHandle) describeKill(state threadState) killedProcess {
	isWriter := h.isWrittenBy(state.processID)
	return killedProcess{
		lineage:  append([]int{state.processID}, listAncestors(state)...),
		isWriter: isWriter, isPresumed: !isWriter && !h.isProducer(state.processID),
		sharesMappings: state.isExiting && isForkWithoutExec(state.processID),
	}
}

func (h *fileHandle) isKilled(processID int) bool {
	return slices.ContainsFunc(h.kills, func(k killedProcess) bool { return k.lineage[0] == processID })
}

// hasSurvivingWriter reports whether a process that wrote through the handle has not been killed.
func (h *fileHandle) hasSurvivingWriter() bool {
	return slices.ContainsFunc(h.listWriters(), func(processID int) bool { return !h.isKilled(processID) })
}

// finalizeKills interrupts the draft if the handle has kills, which no supervisor can dismiss any more.
func (h *fileHandle) finalizeKills() {
	if len(h.kills) > 0 {
		h.inode.draft.isInterrupted = h.inode.draft.isInterrupted || !h.isRedundant()
		h.kills, h.hasEmptied = nil, false
	}
}

// isRedundant reports whether the handle has changed nothing for another open writer, as that of a killed waiter for a
// lock file: it has at most emptied a file that was empty, or that the other has emptied too.
func (h *fileHandle) isRedundant() bool {
	wasEmpty := h.inode.draft.changes.baseSize == 0
	return !h.hasEdited() && slices.ContainsFunc(h.inode.handles, func(other *fileHandle) bool {
		return other.isWriter && !other.isClosed && len(other.kills) == 0 && (other.hasEmptied || wasEmpty)
	})
}

// detectKills finds the killed processes whose FLUSH has not been served yet. inspectedID needs no second inspection.
func (h *fileHandle) detectKills(inspectedID int) {
	h.detectKilledMapper()
	for _, processID := range h.listProducers() {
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
			h.inode.draft.isInterrupted = true
		}
	}
}

// canRepair reports whether an fsync by the thread may publish an interrupted draft.
func (h *fileHandle) canRepair(threadID int) bool {
	state, err := inspectThread(threadID)
	return err == nil && h.isWrittenBy(state.processID)
}

func (h *fileHandle) isWrittenBy(processID int) bool {
	writers := h.listWriters()
	return h.hasWrittenBack || slices.Contains(writers, processID) || slices.Contains(writers, unknownProcessID)
}

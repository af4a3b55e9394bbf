package save

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// One rule decides whether a kill keeps a draft from its name: a killed producer interrupts the save, unless a
// supervisor that is no wrapper later closes the handle normally.
//
//   - The producers are the opener, the writers and their ancestors. Until data is written, every holder may be one.
//   - The supervisors of a process are the opener and its ancestors.
//   - A wrapper has only run the killed command and reports its failure, as timeout does, or dash in `command > file`.

// unknownProcessID stands for a writer that could not be inspected, and so for any process.
const unknownProcessID = -1

// killedProcess is a killed producer whose supervisors may still finish the save.
type killedProcess struct {
	// lineage is the ID of the process, followed by those of its ancestors.
	lineage  []int
	isWriter bool
	// isPresumed means that it is a producer only because no data had been written.
	isPresumed bool
	// sharesMappings means that it has not called execve, so it has the mappings of its parent.
	sharesMappings bool
	// wrapper watches the last wrapper, or is nil. Its exit status may still show that it was none.
	wrapper process.ExitWatch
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
	status, isKnown := k.wrapper.GetStatus()
	return isKnown && status == 0
}

// IsInterrupted reports whether a producer of the draft was killed, and no supervisor has finished the save.
func (f *File) IsInterrupted() bool {
	return f.draft != nil && (f.draft.isInterrupted || f.hasHandle(func(h *Handle) bool {
		return slices.ContainsFunc(h.kills, func(k killedProcess) bool { return !k.isPresumed }) && !h.isRedundant()
	}))
}

// clearInterruption lets the surviving writers take the draft over.
func (f *File) clearInterruption() {
	f.draft.isInterrupted, f.draft.mayBeObserved = false, false
	for _, h := range f.handles {
		h.kills = nil
	}
}

// DismissKills precedes an fsync, an unlock or a rename, by which a supervisor declares the content complete.
func (f *File) DismissKills(threadID int) {
	if !f.IsInterrupted() {
		return
	}
	if caller, err := f.processes.InspectThread(threadID); err == nil && !caller.IsKilled {
		for _, h := range f.handles {
			h.removeKills(func(k killedProcess) bool { return h.isSupervisor(caller.ProcessID, k) })
		}
	}
}

// recordWriter notes that a thread writes data through the handle, and so continues without the killed non-writers.
func (h *Handle) recordWriter(threadID int) {
	h.removeKills(func(k killedProcess) bool { return !k.isWriter })
	if _, ok := h.writers[threadID]; ok {
		return
	}
	h.allocateMaps()
	h.writers[threadID] = unknownProcessID
	if threadID == h.opener.ProcessID {
		h.writers[threadID] = threadID
	} else if state, err := h.file.processes.InspectThread(threadID); err == nil {
		h.writers[threadID] = state.ProcessID
		h.producerParents[state.ProcessID] = state.ParentID
		for state.ParentID != 0 && !h.isProducer(state.ParentID) {
			state = h.inspectProcess(state.ParentID)
			h.producerParents[state.ProcessID] = state.ParentID
		}
	}
}

// recordResizer notes that a thread changes the draft through the handle without writing data.
func (h *Handle) recordResizer(threadID int) {
	processID := unknownProcessID
	if threadID == h.opener.ProcessID {
		processID = threadID
	} else if state, err := h.file.processes.InspectThread(threadID); err == nil {
		processID = state.ProcessID
	}
	if !slices.Contains(h.resizerIDs, processID) {
		h.resizerIDs = append(h.resizerIDs, processID)
	}
}

// recordClose notes how the thread that closes one of the dirty handle's descriptors ends.
func (h *Handle) recordClose(closer process.State) {
	if closer.IsKilled {
		h.recordKill(closer)
		return
	}
	h.recordSibling(closer)
	h.dismissDyingChildren(closer)
	h.removeKills(func(k killedProcess) bool {
		if h.isSupervisor(closer.ProcessID, k) {
			return !h.isWrapper(closer, k) || k.hasWrapperSucceeded()
		}
		// A job that has succeeded does not depend on its launcher.
		return !k.isWriter && h.isProducer(closer.ProcessID) && closer.ExitStatus == 0
	})
	for index, killed := range h.kills {
		if killed.findChildOf(closer.ProcessID) == 0 || closer.ProcessID == h.opener.ProcessID {
			continue
		}
		if watch := h.file.processes.WatchExit(closer.ProcessID); watch != nil {
			h.kills[index].wrapper = watch
		}
	}
}

func (h *Handle) removeKills(isDismissed func(killedProcess) bool) {
	h.kills = slices.DeleteFunc(h.kills, func(k killedProcess) bool {
		h.isDismissed[k.lineage[0]] = isDismissed(k)
		return h.isDismissed[k.lineage[0]]
	})
}

// dismissDyingChildren serves a supervisor that has sent its signals, and closes without waiting for their effect.
func (h *Handle) dismissDyingChildren(closer process.State) {
	for processID, parentID := range h.producerParents {
		if parentID != closer.ProcessID && closer.ProcessID != h.opener.ProcessID || h.file.processes.IsReaped(processID) {
			continue
		}
		state, err := h.file.processes.InspectThread(processID)
		if err == nil && (state.IsKilled || state.HasTerminatingSignal) &&
			processID != closer.ProcessID && !h.isWrapper(closer, h.describeKill(state)) {
			h.isDismissed[processID] = true
		}
	}
}

// recordSibling notes which children of closer's parent were not its last command, because closer ran after or beside
// them.
func (h *Handle) recordSibling(closer process.State) {
	h.allocateMaps()
	if lastID, ok := h.lastChildren[closer.ParentID]; !ok || h.file.processes.IsStartedAfter(closer.ProcessID, lastID) {
		h.lastChildren[closer.ParentID] = closer.ProcessID
	}
	wasOutlived := h.isOutlived[closer.ProcessID]
	for _, killed := range h.kills {
		h.isOutlived[killed.findChildOf(closer.ParentID)] = true
	}
	if h.isProducer(closer.ProcessID) {
		for processID, parentID := range h.producerParents {
			if parentID == closer.ParentID {
				h.isOutlived[processID] = true
			}
		}
	}
	if !wasOutlived {
		delete(h.isOutlived, closer.ProcessID)
	}
}

func (h *Handle) isProducer(processID int) bool {
	_, ok := h.producerParents[processID]
	return ok || processID == h.opener.ProcessID
}

func (h *Handle) isSupervisor(processID int, killed killedProcess) bool {
	return processID == h.opener.ProcessID || killed.findChildOf(processID) != 0
}

// hasRunningSupervisor reports whether an ancestor of killed, below the opener, may still finish the save.
func (h *Handle) hasRunningSupervisor(killed killedProcess) bool {
	return slices.ContainsFunc(killed.lineage[1:], func(ancestorID int) bool {
		_, isOlder := h.opener.OlderProcesses[ancestorID]
		return !isOlder && !h.file.processes.IsReaped(ancestorID) && !h.inspectProcess(ancestorID).IsExiting
	})
}

// HasExitingSupervisor reports whether the last close should wait for the FLUSH of another process.
func (f *File) HasExitingSupervisor() bool { return f.hasHandle((*Handle).hasExitingSupervisor) }

// hasExitingSupervisor reports whether a supervisor that exits normally may still send a FLUSH, which would dismiss a
// kill. An exiting process shows no descriptors before it has closed them.
func (h *Handle) hasExitingSupervisor() bool {
	return slices.ContainsFunc(h.kills, func(killed killedProcess) bool {
		return slices.ContainsFunc(append([]int{h.opener.ProcessID}, killed.lineage[1:]...), func(processID int) bool {
			state := h.inspectProcess(processID)
			return state.HasOrdinaryStatus() && !state.IsZombie
		})
	})
}

// isWrapper reports whether closer has written nothing, has run killed as its last command, and shows no exit status of
// its own. A shell closes the descriptor of a redirection once before it runs the command.
func (h *Handle) isWrapper(closer process.State, killed killedProcess) bool {
	childID := killed.findChildOf(closer.ProcessID)
	lastID, hasChild := h.lastChildren[closer.ProcessID]
	isLastCommand := !h.isOutlived[childID] &&
		(!hasChild || childID != 0 && !h.file.processes.IsStartedAfter(lastID, childID))
	hasWritten := slices.Contains(h.listWriters(), closer.ProcessID) || h.hasWrittenBack && killed.sharesMappings
	isFirstClose := closer.ProcessID == h.opener.ProcessID && !h.wasFlushedByOpener
	return isLastCommand && !hasWritten && !isFirstClose && !closer.HasOrdinaryStatus()
}

// recordKill notes that a process which held the handle was killed.
func (h *Handle) recordKill(state process.State) {
	if h.usesWriteAheadLog {
		return
	}
	killed := h.describeKill(state)
	if killed.isPresumed && len(h.writers) > 0 || h.isKilled(state.ProcessID) || h.isDismissed[state.ProcessID] {
		return
	}
	h.allocateMaps()
	if h.kills = append(h.kills, killed); killed.isWriter && state.ProcessID == h.opener.ProcessID {
		h.file.draft.isInterrupted = true
	}
}

func (h *Handle) describeKill(state process.State) killedProcess {
	isWriter := h.isWrittenBy(state.ProcessID)
	return killedProcess{
		lineage:  process.ListLineage(h.file.processes, state),
		isWriter: isWriter, isPresumed: !isWriter && !h.isProducer(state.ProcessID),
		sharesMappings: state.IsExiting && h.file.processes.IsForkWithoutExec(state.ProcessID),
	}
}

func (h *Handle) isKilled(processID int) bool {
	return slices.ContainsFunc(h.kills, func(k killedProcess) bool { return k.lineage[0] == processID })
}

// hasSurvivingEditor reports whether a process that changed the draft through the handle has not been killed.
func (h *Handle) hasSurvivingEditor() bool {
	isSurvivor := func(processID int) bool { return !h.isKilled(processID) }
	return slices.ContainsFunc(h.listWriters(), isSurvivor) || slices.ContainsFunc(h.resizerIDs, isSurvivor)
}

// finalizeKills interrupts the draft if the handle has kills, which no supervisor can dismiss any more.
func (h *Handle) finalizeKills() {
	if len(h.kills) > 0 {
		h.file.draft.isInterrupted = h.file.draft.isInterrupted || !h.isRedundant()
		h.kills, h.hasEmptied = nil, false
	}
}

// isRedundant reports whether the handle has changed nothing for another open writer, as that of a killed waiter for a
// lock file: it has at most emptied a file that was empty, or that the other has emptied too.
func (h *Handle) isRedundant() bool {
	wasEmpty := h.file.environment.DescribeContent().BaseSize == 0
	return !h.hasEdited() && h.file.hasHandle(func(other *Handle) bool {
		return other.isOpenWriter() && len(other.kills) == 0 && (other.hasEmptied || wasEmpty)
	})
}

// detectKills finds the killed processes whose FLUSH has not been served yet. inspectedID needs no second inspection.
func (h *Handle) detectKills(inspectedID int) {
	h.detectKilledMapper()
	for _, processID := range h.listProducers() {
		if processID == inspectedID {
			continue
		}
		if state := h.inspectProcess(processID); state.IsKilled && !state.IsZombie {
			h.recordKill(state)
		}
	}
}

// recordRelease takes the last opportunity to show that the dirty handle was closed normally. A closer that could not
// be inspected at its FLUSH must still exist.
func (h *Handle) recordRelease() {
	for _, threadID := range h.uninspectedClosers {
		if state, err := h.file.processes.InspectThread(threadID); state.IsKilled || err != nil {
			h.file.draft.isInterrupted = true
		}
	}
}

// canRepair reports whether an fsync by the thread may publish an interrupted draft.
func (h *Handle) canRepair(threadID int) bool {
	state, err := h.file.processes.InspectThread(threadID)
	return err == nil && h.isWrittenBy(state.ProcessID)
}

func (h *Handle) isWrittenBy(processID int) bool {
	writers := h.listWriters()
	return h.hasWrittenBack || slices.Contains(writers, processID) || slices.Contains(writers, unknownProcessID)
}

func (h *Handle) inspectProcess(processID int) process.State {
	return process.InspectProcess(h.file.processes, processID)
}

package mount

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A process that holds a file by a mapping alone sends no FLUSH when it ends, and no request at all if its pages are
// clean. It may be reaped before the RELEASE is served, so the functions of this file record how it ends.

const (
	// mapperSearchTimeout breaks a deadlock: /proc/PID/maps can wait for a munmap, which waits for its writeback.
	mapperSearchTimeout = 500 * time.Millisecond
	// mapperSearchBackoff is the interval between searches, as a multiple of the duration of the last one.
	mapperSearchBackoff = 9
)

// mapper is the process that still had a file mapped when a handle's last descriptor was closed. The inode's mutex
// guards it.
type mapper struct {
	processID int
	// lineage is processID and its ancestors, one of which adopts its orphans.
	lineage []int
	// pidfd has the exit status after the reaping, from Linux 6.15 on. It is negative if it could not be opened.
	pidfd int
	// isPresumed means that the process could not be scanned, and may have no mapping.
	isPresumed bool
	// hasUnmapped means that the process was seen without its mapping, and had not been killed.
	hasUnmapped bool
	// mayHaveOrphan means that a writeback has followed the reaping, and the search for its origin was inconclusive.
	mayHaveOrphan bool
}

// mayBeKilled reports whether the process was killed before it had unmapped the file, or its end is unknown.
func (m *mapper) mayBeKilled() bool {
	if m.hasUnmapped || m.mayHaveOrphan {
		return m.mayHaveOrphan
	}
	state, err := inspectThread(m.processID)
	if status, isKnown := getExitStatus(m.pidfd); isKnown {
		return isKillStatus(status)
	}
	return err != nil || state.isKilled
}

// setMapper replaces the handle's mapper with the one of result, if any. It requires the inode's mutex.
func (h *fileHandle) setMapper(result searchResult) {
	if h.detectKilledMapper(); h.mapper != nil {
		_ = unix.Close(h.mapper.pidfd)
	}
	if h.mapper = nil; result.mapperID != 0 {
		pidfd, _ := unix.PidfdOpen(result.mapperID, 0)
		h.mapper = &mapper{processID: result.mapperID, pidfd: pidfd, isPresumed: result.isPresumed}
		h.mapper.lineage = append([]int{result.mapperID}, listAncestors(inspectProcess(result.mapperID))...)
	}
}

// detectKilledMapper requires the inode's mutex.
func (h *fileHandle) detectKilledMapper() {
	if m := h.mapper; m != nil && h.isDirty && h.inode.draft != nil && (h.hasWrittenBack || !m.isPresumed) &&
		m.mayBeKilled() {
		h.inode.draft.isInterrupted = true
	}
}

// followMappers precedes a writeback. If a mapper has unmapped the file, it records that, or finds the child that has
// inherited the mapping. The caller holds no mutex.
func (n *kernelInode) followMappers(device uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, handle := range slices.Clone(n.handles) {
		current, start := handle.mapper, time.Now()
		if current == nil || start.Before(handle.nextMapperSearchAt) {
			continue
		}
		search := holderSearch{
			file: fileIdentity{device, n.inodeNumber}, flushCount: &n.flushCount, timeout: mapperSearchTimeout,
			openers: []opener{handle.opener}, knownIDs: []int{current.processID},
			wasDescriptorShared: handle.wasFlushedByOther,
		}
		handle.nextMapperSearchAt = start.Add(mapperSearchTimeout)
		n.mutex.Unlock()
		result := search.findHolder()
		if result.mapperID != current.processID {
			// A child that survives does not complete the writes of one that is killed.
			if dying := search.findDyingChild(current); dying.mapperID != 0 || !result.isHeld {
				result = dying
			}
		}
		n.mutex.Lock()
		handle.nextMapperSearchAt = time.Now().Add(mapperSearchBackoff * time.Since(start))
		switch {
		case handle.mapper != current:
		case !result.isHeld:
			current.hasUnmapped = !current.mayBeKilled()
		case result.mapperID != 0 && result.mapperID != current.processID:
			handle.setMapper(result)
		case result.mapperID == 0 && isReaped(current.processID):
			current.mayHaveOrphan = true
		}
	}
}

// findDyingChild returns a killed child of parent as the mapper. Its mappings vanish before their writeback.
func (s *holderSearch) findDyingChild(parent *mapper) searchResult {
	processIDs, err := s.listNewerProcesses()
	for _, processID := range processIDs {
		state := inspectProcess(processID)
		if state.isKilled && !state.isZombie && (state.parentID == parent.processID || s.mayBeOrphanOf(parent, state)) {
			return searchResult{isHeld: true, mapperID: processID}
		}
	}
	return searchResult{isHeld: err != nil}
}

// mayBeOrphanOf reports whether killed may have inherited a mapping or a descriptor of parent, and has outlived it.
func (s *holderSearch) mayBeOrphanOf(parent *mapper, killed threadState) bool {
	const initProcessID = 1
	if !s.wasDescriptorShared && killed.isExiting && !isForkWithoutExec(killed.processID) {
		return false
	}
	ancestorIDs := listAncestors(killed)
	index := slices.IndexFunc(ancestorIDs, func(id int) bool { return s.openers[0].olderProcesses[id] != 0 })
	if index >= 0 && slices.Contains(parent.lineage, initProcessID) &&
		!slices.Contains(parent.lineage, ancestorIDs[index]) {
		return false
	}
	// An exiting process keeps its children until it is a zombie, so it is inspected last.
	state := inspectProcess(parent.processID)
	return state.isExiting && slices.Contains(ancestorIDs, parent.processID) || state.isZombie ||
		isReaped(parent.processID)
}

// recordWriteback notes a write of mapped pages. The request names no process and an arbitrary handle, so it counts for
// every handle that can be mapped or, if some of those have exclusive locks among holders, for these. An exiting
// process usually waits for it. It requires the mutex.
func (n *kernelInode) recordWriteback(holders []*lockHolder) {
	handles := slices.DeleteFunc(slices.Clone(n.handles), func(h *fileHandle) bool { return !h.opener.canMap })
	holders = slices.DeleteFunc(holders, func(h *lockHolder) bool { return len(h.listExclusiveRanges()) == 0 })
	if slices.ContainsFunc(handles, func(h *fileHandle) bool { return h.isOwnedByAny(holders) }) {
		handles = slices.DeleteFunc(handles, func(h *fileHandle) bool { return !h.isOwnedByAny(holders) })
	}
	n.draft.changes.hasEdits, n.draft.changes.hasWriteback = true, true
	for _, handle := range handles {
		if !handle.isDirty {
			n.draft.volume.detectWriteAheadLog(handle)
		}
		handle.isDirty, handle.hasWrittenBack = true, true
		handle.joinDiversion()
		if !handle.usesWriteAheadLog && handle.inspectMapper() {
			n.draft.isInterrupted = true
		}
	}
}

// inspectMapper reports whether the pages of a writeback may be those of a killed process.
func (h *fileHandle) inspectMapper() (mayBeKilled bool) {
	m := h.mapper
	if m == nil {
		// The kernel writes back the opener's pages before the FLUSH of its exit, so its death concerns no later write.
		if !h.wasFlushed || h.hasOpenerEnded {
			return false
		}
		opener := inspectProcess(h.opener.processID)
		return opener.isKilled && !opener.isZombie
	}
	state := inspectProcess(m.processID)
	m.hasUnmapped = m.hasUnmapped || state.isExiting && !state.isKilled
	return state.isKilled
}

package save

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
)

// A process that holds a file by a mapping alone sends no FLUSH when it ends, and no request at all if its pages are
// clean. It may be reaped before the RELEASE is served, so the functions of this file record how it ends.

// mapperSearchBackoff is the interval between searches, as a multiple of the duration of the last one.
const mapperSearchBackoff = 9

// mapper is the process that still had a file mapped when a handle's last descriptor was closed.
type mapper struct {
	processID int
	// lineage is processID and its ancestors.
	lineage []int
	// exit is nil if the process could not be watched.
	exit process.ExitWatch
	// isPresumed means that the process could not be scanned, and may have no mapping.
	isPresumed bool
	// hasUnmapped means that the process was seen without its mapping, and had not been killed.
	hasUnmapped bool
	// mayHaveOrphan means that a writeback has followed the reaping, and the search for its origin was inconclusive.
	mayHaveOrphan bool
}

// mayBeKilled reports whether the process was killed before it had unmapped the file, or its end is unknown.
func (m *mapper) mayBeKilled(processes process.Table) bool {
	if m.hasUnmapped || m.mayHaveOrphan {
		return m.mayHaveOrphan
	}
	state, err := processes.InspectThread(m.processID)
	if m.exit != nil {
		if status, isKnown := m.exit.GetStatus(); isKnown {
			return process.IsKillStatus(status)
		}
	}
	return err != nil || state.IsKilled
}

// setMapper replaces the handle's mapper with that of holder, if any.
func (h *Handle) setMapper(holder process.Holder) {
	if h.detectKilledMapper(); h.mapper != nil && h.mapper.exit != nil {
		_ = h.mapper.exit.Close()
	}
	if h.mapper = nil; holder.MapperID != 0 {
		processes, processID := h.file.processes, holder.MapperID
		h.mapper = &mapper{processID: processID, exit: processes.WatchExit(processID), isPresumed: holder.IsPresumed}
		ancestorIDs := process.ListLineage(processes, process.InspectProcess(processes, processID))[1:]
		h.mapper.lineage = append([]int{processID}, ancestorIDs...)
	}
}

func (h *Handle) detectKilledMapper() {
	if m, f := h.mapper, h.file; m != nil && h.isDirty && f.draft != nil && (h.hasWrittenBack || !m.isPresumed) &&
		m.mayBeKilled(f.processes) {
		f.draft.isInterrupted = true
	}
}

// MapperSearch is the search for the mapping of a handle. The caller sets File and CountFlushes.
type MapperSearch struct {
	process.MappingSearch
	handle    *Handle
	mapper    *mapper
	startedAt time.Time
}

// ListMappedHandles returns the handles that only a mapping keeps open. Their searches precede a writeback.
func (f *File) ListMappedHandles() []*Handle {
	return f.listHandles(func(h *Handle) bool { return h.mapper != nil })
}

// PlanMapperSearch returns nil unless a search is due.
func (h *Handle) PlanMapperSearch() *MapperSearch {
	now := h.file.environment.Now()
	if h.mapper == nil || now.Before(h.nextMapperSearchAt) {
		return nil
	}
	h.nextMapperSearchAt = now.Add(process.MappingSearchTimeout)
	return &MapperSearch{
		process.MappingSearch{Opener: h.opener, Lineage: h.mapper.lineage, WasDescriptorShared: h.wasFlushedByOther},
		h, h.mapper, now,
	}
}

// RecordResult notes that the mapper has unmapped the file, or that a child has inherited the mapping.
func (s *MapperSearch) RecordResult(holder process.Holder) {
	h, current := s.handle, s.mapper
	processes, now := h.file.processes, h.file.environment.Now()
	h.nextMapperSearchAt = now.Add(mapperSearchBackoff * now.Sub(s.startedAt))
	switch {
	case h.mapper != current:
	case !holder.IsHeld:
		current.hasUnmapped = !current.mayBeKilled(processes)
	case holder.MapperID != 0 && holder.MapperID != current.processID:
		h.setMapper(holder)
	case holder.MapperID == 0 && processes.IsReaped(current.processID):
		current.mayHaveOrphan = true
	}
}

// recordWriteback notes a write of mapped pages. The request names no process and an arbitrary handle, so it counts for
// every handle that can be mapped or, if some of those belong to holders, for these. An exiting process usually waits
// for it.
func (f *File) recordWriteback(holders []LockHolder) {
	handles := f.listHandles(func(h *Handle) bool { return h.opener.CanMap })
	if slices.ContainsFunc(handles, func(h *Handle) bool { return h.isOwnedByAny(holders) }) {
		handles = slices.DeleteFunc(handles, func(h *Handle) bool { return !h.isOwnedByAny(holders) })
	}
	f.draft.hasEdits, f.draft.hasWriteback = true, true
	for _, h := range handles {
		if !h.isDirty {
			h.detectWriteAheadLog()
		}
		h.isDirty, h.hasWrittenBack = true, true
		h.joinDiversion()
		if !h.usesWriteAheadLog && h.inspectMapper() {
			f.draft.isInterrupted = true
		}
	}
}

// inspectMapper reports whether the pages of a writeback may be those of a killed process.
func (h *Handle) inspectMapper() (mayBeKilled bool) {
	m := h.mapper
	if m == nil {
		// The kernel writes back the opener's pages before the FLUSH of its exit, so its death concerns no later write.
		if !h.wasFlushed || h.hasOpenerEnded {
			return false
		}
		opener := h.inspectProcess(h.opener.ProcessID)
		return opener.IsKilled && !opener.IsZombie
	}
	state := h.inspectProcess(m.processID)
	m.hasUnmapped = m.hasUnmapped || state.IsExiting && !state.IsKilled
	return state.IsKilled
}

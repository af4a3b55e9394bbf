package process

import (
	"slices"
	"time"
)

// MappingSearchTimeout breaks a deadlock: /proc/PID/maps can wait for a munmap, which waits for its writeback.
const MappingSearchTimeout = 500 * time.Millisecond

// MappingSearch describes a handle whose descriptors are closed, and of which one process had a mapping.
type MappingSearch struct {
	File   FileID
	Opener Opener
	// Lineage is that process and its ancestors, one of which adopts its orphans.
	Lineage []int
	// CountFlushes is that of HolderSearch.
	CountFlushes func() uint64
	// WasDescriptorShared means that a process may have mapped the file after its execve.
	WasDescriptorShared bool
}

// FollowMapping implements HolderFinder.
func (p *Proc) FollowMapping(search MappingSearch) Holder {
	s := &holderScan{proc: p, timeout: MappingSearchTimeout, HolderSearch: HolderSearch{
		File: search.File, CountFlushes: search.CountFlushes, Openers: []Opener{search.Opener},
		KnownIDs: search.Lineage[:1:1],
	}}
	holder := s.findHolder()
	if holder.MapperID != search.Lineage[0] {
		// A child that survives does not complete the writes of one that is killed.
		if dying := s.findDyingChild(search); dying.MapperID != 0 || !holder.IsHeld {
			return dying
		}
	}
	return holder
}

// findDyingChild returns a killed child of the last mapper as the mapper. Its mappings vanish before their writeback.
func (s *holderScan) findDyingChild(search MappingSearch) Holder {
	processIDs, err := s.listNewerProcesses()
	for _, processID := range processIDs {
		state := InspectProcess(s.proc, processID)
		if state.IsKilled && !state.IsZombie && (state.ParentID == search.Lineage[0] || s.proc.mayBeOrphan(search, state)) {
			return Holder{IsHeld: true, MapperID: processID}
		}
	}
	return Holder{IsHeld: err != nil}
}

// mayBeOrphan reports whether killed may have inherited the file from the last mapper, and has outlived that.
func (p *Proc) mayBeOrphan(search MappingSearch, killed State) bool {
	const initProcessID = 1
	if !search.WasDescriptorShared && killed.IsExiting && !p.IsForkWithoutExec(killed.ProcessID) {
		return false
	}
	mapperID, ancestorIDs := search.Lineage[0], ListLineage(p, killed)[1:]
	index := slices.IndexFunc(ancestorIDs, func(id int) bool { return search.Opener.OlderProcesses[id] != 0 })
	if index >= 0 && slices.Contains(search.Lineage, initProcessID) &&
		!slices.Contains(search.Lineage, ancestorIDs[index]) {
		return false
	}
	// An exiting process keeps its children until it is a zombie, so it is inspected last.
	state := InspectProcess(p, mapperID)
	return state.IsExiting && slices.Contains(ancestorIDs, mapperID) || state.IsZombie || p.IsReaped(mapperID)
}

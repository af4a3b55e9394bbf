package store

import "github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"

// detectUnlinkedSegment reports whether another program has removed or replaced a segment that is in use. Its open file
// would be gone after a restart, so Reclaim then copies its records.
func (t *tables) detectUnlinkedSegment(id segment.ID) bool {
	return t.disk.files.IsAbsent(id) && t.recordUnlinkedSegment(id)
}

// recordUnlinkedSegment hands a segment to Reclaim, which copies its readable records and makes suspects of the others.
// It reports whether the segment is in use.
func (t *tables) recordUnlinkedSegment(id segment.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.segments[id]
	if state == nil || state.IsSealed && state.UsedBytes == 0 {
		return false
	}
	if !state.isQueued {
		t.disk.options.Logger.Warn("a segment file was removed from the store's directory", "segment", id)
	}
	t.enqueueForReclaim(state)
	state.isUnlinked = true
	return true
}

// verifyUnlinkedSegment finds all suspects of a segment that is unlinked. A compaction would stop at the first.
func (r *reclaimer) verifyUnlinkedSegment(state *segmentState) error {
	r.tables.mutex.Lock()
	needsVerification := state.isUnlinked && !state.isVerified
	r.tables.mutex.Unlock()
	if !needsVerification {
		return nil
	}
	_, err := r.reader.verifySegments(map[segment.ID]bool{state.id: true})
	r.tables.flushSuspects()
	r.tables.mutex.Lock()
	defer r.tables.mutex.Unlock()
	state.isVerified = err == nil
	return err
}

package store

import "github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"

// detectUnlinkedSegment reports whether another program has removed or replaced a segment that is in use. Its open file
// would be gone after a restart, so Reclaim then copies its records.
func (t *tables) detectUnlinkedSegment(id segment.ID) bool {
	if !t.disk.files.IsAbsent(id) {
		return false
	}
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
	return true
}

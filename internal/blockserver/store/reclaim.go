package store

import (
	"errors"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

const (
	// A sealed segment is compacted instead of punched if less than 1/sparseDivisor of its length is in use.
	sparseDivisor = 16
	// Padding and the pages that dead records share with live ones cannot be punched. Compaction keeps this waste
	// within 1/wasteDivisor of the used bytes.
	wasteDivisor = 28
)

// Reclaim returns the dead space of one segment to the file system, and reports whether to call it again. It unlinks
// an empty segment, compacts a sparse one and punches holes in any other. It costs little when there is nothing to do.
func (s *Store) Reclaim() (hasMore bool, err error) {
	err = s.runOperation(func() error {
		s.reclaimMutex.Lock()
		defer s.reclaimMutex.Unlock()
		hasMore = true
		if state := s.dequeueForReclaim(); state != nil {
			err := s.reclaimSegment(state)
			if err != nil {
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.enqueueForReclaim(state)
			}
			return err
		}
		if state := s.findWastefulSegment(); state != nil {
			// Without room for the copies, the waste stays until a later sweep frees some.
			if err := s.compactSegment(state); !isCompactionDeferred(err) {
				return err
			}
		}
		hasMore = false
		s.restoreBallast()
		return s.maintainIndex()
	})
	return hasMore && err == nil, err
}

// enqueueForReclaim requires s.mutex.
func (s *Store) enqueueForReclaim(state *segmentState) {
	if !state.isQueued {
		state.isQueued = true
		s.reclaimQueue = append(s.reclaimQueue, state)
	}
}

func (s *Store) dequeueForReclaim() *segmentState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.reclaimQueue) > 0 {
		state := s.reclaimQueue[0]
		s.reclaimQueue, state.isQueued = s.reclaimQueue[1:], false
		if s.segments[state.id] != nil {
			return state
		}
	}
	return nil
}

// cloneSpace returns a segment's Space, and whether its dead extents would also be dead after a crash.
func (s *Store) cloneSpace(state *segmentState) (space segment.Space, isDurable bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return state.Clone(), state.lastFreeingEdit <= s.durableEditCount
}

// cloneDurableSpace returns a Space of the segment whose dead extents may be deallocated.
func (s *Store) cloneDurableSpace(state *segmentState) (segment.Space, error) {
	space, isDurable := s.cloneSpace(state)
	if isDurable {
		return space, nil
	}
	return space, s.flushIndex()
}

func isSparse(space segment.Space) bool {
	return space.UsedBytes == 0 || space.IsSealed && space.UsedBytes < space.Length/sparseDivisor
}

func (s *Store) reclaimSegment(state *segmentState) error {
	if space, _ := s.cloneSpace(state); isSparse(space) {
		if err := s.compactSegment(state); !isCompactionDeferred(err) {
			return err
		}
	}
	return s.punchSegment(state)
}

func (s *Store) punchSegment(state *segmentState) error {
	space, err := s.cloneDurableSpace(state)
	holes := space.ListHolesToPunch()
	if err != nil || len(holes) == 0 {
		return err
	}
	if err := s.checkPunchable(state.id, space); err != nil {
		return err
	}
	err = s.files.PunchHoles(state.id, holes)
	if errors.Is(err, errors.ErrUnsupported) {
		// The dead extents count as waste, which compaction removes.
		return nil
	}
	if err != nil {
		return s.classifyWriteError(err)
	}
	return s.applyEdit(func(e *edit) {
		state.MarkPunched(space)
		s.counters.punchedBytes.Add(state.allocatedBytes - state.CountAllocatedBytes())
		e.changedSegments[state] = struct{}{}
	})
}

// findWastefulSegment returns the segment that frees the most per byte copied, or nil if the total waste is tolerable.
func (s *Store) findWastefulSegment() *segmentState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totals.segmentBytes-s.totals.usedBytes <= s.totals.usedBytes/wasteDivisor+s.limits.slack {
		return nil
	}
	var best *segmentState
	bestRatio := 1.0 / (2 * wasteDivisor)
	for _, state := range s.segments {
		if state.suspectCount.Load() > 0 {
			continue
		}
		// The copy is padded too. Without that page, a small segment would be compacted forever.
		ratio := float64(state.allocatedBytes-state.UsedBytes-segment.PageSize) / float64(state.UsedBytes+1)
		if ratio > bestRatio || ratio == bestRatio && (best == nil || state.id < best.id) {
			best, bestRatio = state, ratio
		}
	}
	return best
}

// removeSegment unlinks a sealed segment that no row references.
func (s *Store) removeSegment(state *segmentState) error {
	space, err := s.cloneDurableSpace(state)
	if err != nil {
		return err
	}
	if space.UsedBytes != 0 || !space.IsSealed {
		return s.failInvariant("removal of segment=%d with used_bytes=%d is_sealed=%t",
			state.id, space.UsedBytes, space.IsSealed)
	}
	if err := s.files.Remove(state.id); err != nil {
		return s.classifyWriteError(err)
	}
	s.counters.removedSegments.Add(1)
	return s.applyEdit(func(e *edit) { e.deleteSegment(state) })
}

// maintainIndex returns the space of deleted rows, and retries a flush that found the file system full.
func (s *Store) maintainIndex() error {
	s.mutex.Lock()
	isDue := s.maintenanceEdit != 0
	isDurable := s.maintenanceEdit <= s.durableEditCount
	rowCount := s.totals.rowCount
	s.maintenanceEdit = 0
	s.mutex.Unlock()
	if !isDue {
		return nil
	}
	if !isDurable {
		if err := s.flushIndex(); err != nil {
			return err
		}
	}
	return s.index.Shrink(rowCount)
}

package store

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

const (
	// A sealed segment is compacted instead of punched if less than 1/sparseDivisor of its length is in use.
	sparseDivisor = 16
	// Padding and the pages that dead records share with live ones cannot be punched. Compaction keeps this waste
	// within 1/wasteDivisor of the used bytes.
	wasteDivisor = 28
	// punchBatchLength is the number of holes in one turn of the disk.
	punchBatchLength = 4
)

// Reclaim returns the dead space of one segment to the file system, and reports whether to call it again. It unlinks
// an empty segment, compacts a sparse one and punches holes in any other. It costs little when there is nothing to do.
func (r *reclaimer) Reclaim() (hasMore bool, err error) {
	err = r.disk.runOperation(func() error {
		hasMore, err = r.runStep()
		return err
	})
	return hasMore && err == nil, err
}

// reclaimer returns dead space to the file system.
type reclaimer struct {
	disk   *disk
	tables *tables
	reader *blockReader
	log    *writeLog

	// mutex serializes the steps.
	mutex    sync.Mutex
	salvager salvager
}

func (r *reclaimer) runStep() (hasMore bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.disk.restoreBallast()
	if err := r.salvager.runStep(); err != nil {
		return false, err
	}
	if state := r.dequeueForReclaim(); state != nil {
		if err = r.reclaimSegment(state); err != nil {
			r.tables.mutex.Lock()
			defer r.tables.mutex.Unlock()
			r.tables.enqueueForReclaim(state)
		}
		return true, err
	}
	if state := r.findWastefulSegment(); state != nil {
		// Without room for the copies, the waste stays until a later sweep frees some.
		if err := r.compactSegment(state); !isCompactionDeferred(err) {
			return true, err
		}
	}
	return false, r.maintainIndex()
}

func (r *reclaimer) dequeueForReclaim() *segmentState {
	r.tables.mutex.Lock()
	defer r.tables.mutex.Unlock()
	for len(r.tables.reclaimQueue) > 0 {
		state := r.tables.reclaimQueue[0]
		r.tables.reclaimQueue, state.isQueued = r.tables.reclaimQueue[1:], false
		if r.tables.segments[state.id] != nil {
			return state
		}
	}
	return nil
}

// cloneDurableSpace returns a Space of the segment whose dead extents may be deallocated.
func (r *reclaimer) cloneDurableSpace(state *segmentState) (segment.Space, error) {
	space, isDurable := r.tables.cloneSpace(state)
	if isDurable {
		return space, nil
	}
	r.disk.ballast.isReleasable.Store(
		space.UsedBytes == 0 || len(space.ListHolesToPunch(r.disk.smallBlockLength.Load())) > 0)
	defer r.disk.ballast.isReleasable.Store(false)
	return space, r.tables.flushIndex()
}

func isSparse(space segment.Space) bool {
	return space.UsedBytes == 0 || space.IsSealed && space.UsedBytes < space.Length/sparseDivisor
}

func (r *reclaimer) reclaimSegment(state *segmentState) error {
	if err := r.verifyUnlinkedSegment(state); err != nil {
		return err
	}
	if space, _ := r.tables.cloneSpace(state); isSparse(space) || r.disk.files.IsAbsent(state.id) {
		if err := r.compactSegment(state); !isCompactionDeferred(err) {
			return err
		}
	}
	return r.punchSegment(state)
}

func (r *reclaimer) punchSegment(state *segmentState) error {
	space, err := r.cloneDurableSpace(state)
	minLength := r.disk.smallBlockLength.Load()
	holes := space.ListHolesToPunch(minLength)
	if err != nil || len(holes) == 0 {
		return err
	}
	if err := r.disk.checkPunchable(state.id, space); err != nil {
		return err
	}
	err = r.punchHoles(state.id, holes)
	if errors.Is(err, errors.ErrUnsupported) {
		// The dead extents count as waste, which compaction removes.
		return nil
	}
	if err != nil {
		return r.disk.classifyWriteError(err)
	}
	return r.tables.applyEdit(func(e *edit) {
		state.MarkPunched(space, minLength)
		r.disk.counters.punchedBytes.Add(state.allocatedBytes - state.CountAllocatedBytes())
		e.changedSegments[state] = struct{}{}
	})
}

func (r *reclaimer) punchHoles(id segment.ID, holes []segment.Extent) error {
	for batch := range slices.Chunk(holes, punchBatchLength) {
		ticket, err := r.disk.queue.Acquire(context.Background(),
			diskqueue.Request{Class: diskqueue.Background, Cost: diskqueue.Cost{Seeks: int64(len(batch))}})
		if err != nil {
			return err
		}
		err = r.disk.files.PunchHoles(id, batch)
		ticket.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// findWastefulSegment returns the segment that frees the most per byte copied, or nil if the total waste is tolerable.
func (r *reclaimer) findWastefulSegment() *segmentState {
	r.tables.mutex.Lock()
	defer r.tables.mutex.Unlock()
	totals := r.tables.totals
	if totals.segmentBytes-totals.usedBytes <= totals.usedBytes/wasteDivisor+r.disk.limits.slack {
		return nil
	}
	var best *segmentState
	bestRatio := 1.0 / (2 * wasteDivisor)
	for _, state := range r.tables.segments {
		quarantinedBytes := r.tables.countQuarantinedBytes(state.id)
		if state.suspectCount.Load() > 0 || quarantinedBytes > 0 && state.UsedBytes == 0 {
			continue
		}
		// The copy is padded too. Without that page, a small segment would be compacted forever.
		ratio := float64(state.allocatedBytes-state.UsedBytes-quarantinedBytes-segment.PageSize) / float64(state.UsedBytes+1)
		if ratio > bestRatio || ratio == bestRatio && (best == nil || state.id < best.id) {
			best, bestRatio = state, ratio
		}
	}
	return best
}

// removeSegment unlinks a sealed segment that no row references.
func (r *reclaimer) removeSegment(state *segmentState) error {
	space, err := r.cloneDurableSpace(state)
	if err != nil {
		return err
	}
	if space.UsedBytes != 0 || !space.IsSealed {
		return r.disk.failInvariant("removal of segment=%d with used_bytes=%d is_sealed=%t",
			state.id, space.UsedBytes, space.IsSealed)
	}
	if err := r.disk.files.Remove(state.id); err != nil {
		return r.disk.classifyWriteError(err)
	}
	r.disk.counters.removedSegments.Add(1)
	return r.tables.applyEdit(func(e *edit) { e.deleteSegment(state) })
}

// maintainIndex returns the space of deleted rows, and retries a flush that found the file system full.
func (r *reclaimer) maintainIndex() error {
	r.tables.mutex.Lock()
	isDue := r.tables.maintenanceEdit != 0
	isDurable := r.tables.maintenanceEdit <= r.tables.durableEditCount
	rowCount := r.tables.totals.rowCount
	r.tables.maintenanceEdit = 0
	r.tables.mutex.Unlock()
	if !isDue {
		return nil
	}
	if !isDurable {
		if err := r.tables.flushIndex(); err != nil {
			return err
		}
	}
	return r.disk.index.Shrink(rowCount)
}

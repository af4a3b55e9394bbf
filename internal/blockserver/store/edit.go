package store

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// segmentState is the store's view of one segment. Store.mutex guards it.
type segmentState struct {
	segment.Space
	id segment.ID
	// allocatedBytes is the segment's share of totals.segmentBytes.
	allocatedBytes int64
	// lastFreeingEdit numbers the edit that must be durable before the dead extents are deallocated.
	lastFreeingEdit uint64
	isQueued        bool
	// suspectCount is also read without the mutex. A segment with suspects is not compacted.
	suspectCount atomic.Int64
}

// sharedSweepState is the one copy of a sweep state that all replicas in that state reference.
type sharedSweepState struct {
	frontier.SweepState
	referenceCount int
}

// edit is one atomic change of the index. Every change goes through an edit, which keeps the rows, the counters of
// their replicas and the space of their segments consistent, in memory and on disk.
type edit struct {
	store           *Store
	batch           *index.Batch
	changedReplicas map[*replica]struct{}
	changedSegments map[*segmentState]struct{}
	// deadExtents are merged into each segment at the end, because doing so one by one takes quadratic time.
	deadExtents map[*segmentState][]segment.Extent
}

// applyEdit calls change with s.mutex held, and commits the edit. The edit is visible on return, and durable after the
// next flush. An error means that the store is offline.
func (s *Store) applyEdit(change func(*edit)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.editCount++
	e := edit{
		store:           s,
		batch:           s.index.NewBatch(),
		changedReplicas: map[*replica]struct{}{},
		changedSegments: map[*segmentState]struct{}{},
		deadExtents:     map[*segmentState][]segment.Extent{},
	}
	change(&e)
	for r := range e.changedReplicas {
		e.batch.SetReplica(r.partition, r.Replica)
	}
	for state := range e.changedSegments {
		state.MarkDead(e.deadExtents[state]...)
		s.updateAllocatedBytes(state)
		e.batch.SetSegment(state.id, state.Space)
	}
	if !s.isRebuilding {
		e.batch.SetHeader(s.header)
	}
	return e.batch.Commit()
}

func (s *Store) updateAllocatedBytes(state *segmentState) {
	allocatedBytes := state.CountAllocatedBytes()
	s.totals.segmentBytes += allocatedBytes - state.allocatedBytes
	state.allocatedBytes = allocatedBytes
}

// replaceRow replaces oldRow, which must be the current row of key, with newRow. Either may be absent.
func (e *edit) replaceRow(key block.Key, oldRow, newRow index.Row) {
	s := e.store
	r := s.replicas[key.Partition]
	e.batch.SetRow(key, newRow)
	r.bounds.includeKey(key)
	s.header.HighestTransaction = max(s.header.HighestTransaction, key.Transaction)
	e.countRow(r, oldRow, -1)
	e.countRow(r, newRow, +1)
	if oldRow.Status == index.Present {
		e.setSuspect(key, oldRow, false)
		e.markDead(s.segments[oldRow.Segment], getExtent(oldRow))
	}
	if oldRow.Status == index.Absent && r.recentFamilies != nil {
		r.recentFamilies[key.Family] = struct{}{}
	}
	if newRow.Status == index.Absent {
		s.maintenanceEdit = s.editCount
	}
	for rows := range s.rowCaches {
		rows.stored[key] = newRow
	}
	if s.scan != nil && s.scan.partition == key.Partition {
		s.scan.recordChange(key, oldRow, newRow)
	}
}

// addMissingRows adds a missing row for each of keys, which have no rows.
func (e *edit) addMissingRows(keys []block.Key) {
	for _, key := range keys {
		e.replaceRow(key, index.Row{}, index.Row{Status: index.Missing})
	}
}

func getExtent(row index.Row) segment.Extent {
	return segment.Extent{Start: row.Offset, End: row.Offset + getLayout(row).Size()}
}

// getLayout returns the fields of the header of row's record that determine its layout.
func getLayout(row index.Row) record.Header {
	return record.Header{Pointer: row.Pointer, Padding: row.Padding, IsChunked: row.IsChunked}
}

// countRow adds a row to the counters if sign is +1, and subtracts it if sign is -1.
func (e *edit) countRow(r *replica, row index.Row, sign int64) {
	s := e.store
	switch row.Status {
	case index.Absent:
		return
	case index.Missing:
		r.MissingCount += sign
	case index.Present:
		r.BlockCount += sign
		r.LiveBytes += sign * int64(row.Pointer.Length)
		usedBytes := sign * getLayout(row).GetUsedSize()
		state := s.segments[row.Segment]
		state.UsedBytes += usedBytes
		s.totals.usedBytes += usedBytes
		e.changedSegments[state] = struct{}{}
	}
	s.totals.rowCount += sign
	e.changedReplicas[r] = struct{}{}
}

func (e *edit) addSegment(id segment.ID) *segmentState {
	state := &segmentState{id: id}
	e.store.segments[id] = state
	e.store.header.LastSegment = max(e.store.header.LastSegment, id)
	e.changedSegments[state] = struct{}{}
	return state
}

// indexRecord accounts for the record of newRow, which lies at or after its segment's Length, and references it.
func (e *edit) indexRecord(key block.Key, oldRow, newRow index.Row) {
	state := e.store.segments[newRow.Segment]
	e.skipTo(state, newRow.Offset)
	state.Length = getExtent(newRow).End
	e.replaceRow(key, oldRow, newRow)
}

// skipTo accounts for the bytes between a segment's Length and offset as dead, unless they are quarantined.
func (e *edit) skipTo(state *segmentState, offset int64) {
	for _, extent := range e.store.quarantined[state.id] {
		if extent.Start >= state.Length && extent.End <= offset {
			e.markDeadUpTo(state, extent.Start)
			state.Length = extent.End
		}
	}
	e.markDeadUpTo(state, offset)
}

func (e *edit) markDeadUpTo(state *segmentState, offset int64) {
	if offset > state.Length {
		e.markDead(state, segment.Extent{Start: state.Length, End: offset})
		state.Length = offset
	}
}

func (e *edit) markDead(state *segmentState, extent segment.Extent) {
	e.deadExtents[state] = append(e.deadExtents[state], extent)
	e.enqueueSegment(state)
}

// sealSegment ends a segment whose file is at most fileLength bytes long.
func (e *edit) sealSegment(state *segmentState, fileLength int64) {
	e.skipTo(state, segment.RoundUp(fileLength))
	state.IsSealed = true
	e.changedSegments[state] = struct{}{}
	if state.UsedBytes == 0 {
		e.enqueueSegment(state)
	}
}

// enqueueSegment hands a segment to Reclaim, which may act on it once this edit is durable.
func (e *edit) enqueueSegment(state *segmentState) {
	state.lastFreeingEdit = e.store.editCount
	e.changedSegments[state] = struct{}{}
	e.store.enqueueForReclaim(state)
}

// deleteSegment forgets a segment that has no used bytes.
func (e *edit) deleteSegment(state *segmentState) {
	delete(e.store.segments, state.id)
	e.store.totals.segmentBytes -= state.allocatedBytes
	e.batch.DeleteSegment(state.id)
}

func (e *edit) addReplica(partition block.PartitionID, state frontier.SweepState) {
	e.setSweepState(e.store.registerReplica(partition), state)
}

// deleteReplica forgets a replica that has no rows.
func (e *edit) deleteReplica(r *replica) {
	e.releaseSweepState(r)
	delete(e.store.replicas, r.partition)
	delete(e.changedReplicas, r)
	e.batch.DeleteReplica(r.partition)
	if len(e.store.replicas) == 0 {
		for _, id := range slices.Sorted(maps.Keys(e.store.quarantined)) {
			e.releaseQuarantine(id)
		}
	}
}

func (e *edit) setSweepState(r *replica, state frontier.SweepState) {
	encoded := state.Encode(e.store.GetLevel())
	digest := block.ComputeDigest(encoded)
	shared := e.store.sweepStates[digest]
	if shared == nil {
		shared = &sharedSweepState{SweepState: state}
		e.store.sweepStates[digest] = shared
		e.batch.SetSweepState(digest, encoded)
	}
	shared.referenceCount++
	e.releaseSweepState(r)
	r.state, r.StateDigest = shared, digest
	e.changedReplicas[r] = struct{}{}
}

func (e *edit) releaseSweepState(r *replica) {
	if r.state == nil {
		return
	}
	r.state.referenceCount--
	if r.state.referenceCount == 0 {
		delete(e.store.sweepStates, r.StateDigest)
		e.batch.DeleteSweepState(r.StateDigest)
	}
}

package store

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// edit is one atomic change of the index. Every change goes through an edit, which keeps the rows, the counters of
// their replicas and the space of their segments consistent, in memory and on disk.
type edit struct {
	tables          *tables
	batch           *index.Batch
	changedReplicas map[*replica]struct{}
	changedSegments map[*segmentState]struct{}
	// deadExtents are merged into each segment at the end, because doing so one by one takes quadratic time.
	deadExtents map[*segmentState][]segment.Extent
}

// applyEdit calls change with tables.mutex held, and commits the edit. The edit is visible on return, and durable
// after the next flush. An error means that the store is offline.
func (t *tables) applyEdit(change func(*edit)) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.editCount++
	e := edit{
		tables:          t,
		batch:           t.disk.index.NewBatch(),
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
		t.updateAllocatedBytes(state)
		e.batch.SetSegment(state.id, state.Space)
	}
	if !t.isRebuilding {
		e.batch.SetHeader(t.header)
	}
	return e.batch.Commit()
}

// replaceRow replaces oldRow, which must be the current row of key, with newRow. Either may be absent.
func (e *edit) replaceRow(key block.Key, oldRow, newRow index.Row) {
	r := e.tables.replicas[key.Partition]
	e.batch.SetRow(key, newRow)
	r.bounds.includeKey(key)
	e.tables.header.HighestTransaction = max(e.tables.header.HighestTransaction, key.Transaction)
	e.countRow(r, oldRow, -1)
	e.countRow(r, newRow, +1)
	if oldRow.Status == index.Present {
		e.setSuspect(key, oldRow, false)
		e.markDead(e.tables.segments[oldRow.Segment], getExtent(oldRow))
	}
	if oldRow.Status == index.Absent && r.recentFamilies != nil {
		r.recentFamilies[key.Family] = struct{}{}
	}
	if newRow.Status == index.Absent {
		e.tables.maintenanceEdit = e.tables.editCount
	}
	for rows := range e.tables.rowCaches {
		rows.stored[key] = newRow
	}
	if e.tables.scan != nil && e.tables.scan.partition == key.Partition {
		e.tables.scan.recordChange(key, oldRow, newRow)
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
	switch row.Status {
	case index.Absent:
		return
	case index.Missing:
		r.MissingCount += sign
	case index.Present:
		r.BlockCount += sign
		r.LiveBytes += sign * int64(row.Pointer.Length)
		usedBytes := sign * getLayout(row).GetUsedSize()
		state := e.tables.segments[row.Segment]
		state.UsedBytes += usedBytes
		e.tables.totals.usedBytes += usedBytes
		e.changedSegments[state] = struct{}{}
	}
	e.tables.totals.rowCount += sign
	e.changedReplicas[r] = struct{}{}
}

func (e *edit) addSegment(id segment.ID) *segmentState {
	state := &segmentState{id: id}
	e.tables.segments[id] = state
	e.tables.header.LastSegment = max(e.tables.header.LastSegment, id)
	e.changedSegments[state] = struct{}{}
	return state
}

// indexRecord accounts for the record of newRow, which lies at or after its segment's Length, and references it.
func (e *edit) indexRecord(key block.Key, oldRow, newRow index.Row) {
	state := e.tables.segments[newRow.Segment]
	e.skipTo(state, newRow.Offset)
	state.Length = getExtent(newRow).End
	e.replaceRow(key, oldRow, newRow)
}

// skipTo accounts for the bytes between a segment's Length and offset as dead, unless they are quarantined.
func (e *edit) skipTo(state *segmentState, offset int64) {
	for _, extent := range e.tables.quarantined[state.id] {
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
	state.lastFreeingEdit = e.tables.editCount
	e.changedSegments[state] = struct{}{}
	e.tables.enqueueForReclaim(state)
}

// deleteSegment forgets a segment that has no used bytes.
func (e *edit) deleteSegment(state *segmentState) {
	delete(e.tables.segments, state.id)
	e.tables.totals.segmentBytes -= state.allocatedBytes
	e.batch.DeleteSegment(state.id)
}

func (e *edit) addReplica(partition block.PartitionID, state frontier.SweepState) {
	e.setSweepState(e.tables.registerReplica(partition), state)
}

// deleteReplica forgets a replica that has no rows.
func (e *edit) deleteReplica(r *replica) {
	e.releaseSweepState(r)
	delete(e.tables.replicas, r.partition)
	delete(e.changedReplicas, r)
	e.batch.DeleteReplica(r.partition)
	if len(e.tables.replicas) == 0 {
		for _, id := range slices.Sorted(maps.Keys(e.tables.quarantined)) {
			e.releaseQuarantine(id)
		}
	}
}

func (e *edit) setSweepState(r *replica, state frontier.SweepState) {
	encoded := state.Encode()
	digest := block.ComputeDigest(encoded)
	shared := e.tables.sweepStates[digest]
	if shared == nil {
		shared = &sharedSweepState{SweepState: state}
		e.tables.sweepStates[digest] = shared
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
		delete(e.tables.sweepStates, r.StateDigest)
		e.batch.DeleteSweepState(r.StateDigest)
	}
}

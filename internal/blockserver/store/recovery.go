package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// replayBatchLength is the number of replayed records that share one edit.
const replayBatchLength = 4096

// recovery is the work of Open, during which nothing else uses the store.
type recovery struct{ store *Store }

// recoverIndex opens the index and brings it up to date with the segments, all of which it seals. A lost or damaged
// index is rebuilt by the same replay, starting from an empty one.
func (c recovery) recoverIndex() error {
	s := c.store
	ids, err := s.files.List()
	if err != nil {
		return err
	}
	metadata, err := c.openIndex()
	if err == nil && metadata.Header == nil && len(ids)+len(metadata.Segments) > 0 {
		err = errcode.Corrupt.Errorf("the index is lost or incomplete")
	}
	if err == nil {
		err = checkSegmentsAreIndexed(metadata, ids)
	}
	if errors.Is(err, errcode.Corrupt) {
		s.options.Logger.Warn("rebuilding the index from the segments", "segment_count", len(ids), "cause", err)
		metadata, err = c.replaceIndex()
	}
	if err != nil {
		return err
	}
	c.loadMetadata(metadata)
	if err := errors.Join(c.loadSuspects(), c.loadQuarantine()); err != nil {
		return err
	}
	if err := c.replaySegments(ids); err != nil {
		return err
	}
	if err := c.markLostSegments(ids); err != nil {
		return err
	}
	if err := s.applyEdit(func(*edit) { s.isRebuilding, s.maintenanceEdit = false, s.editCount }); err != nil {
		return err
	}
	// A store on a full file system still serves reads. What this flush would have stored is replayed again.
	if err := s.flushIndex(); !errors.Is(err, errcode.NoSpace) {
		return err
	}
	return nil
}

// checkSegmentsAreIndexed returns errcode.Corrupt if the index has passed over one of ids. A segment leaves the index
// only once its removal is durable, so that file was put back and may have the last copy of a block.
func checkSegmentsAreIndexed(metadata index.Metadata, ids []segment.ID) error {
	for _, id := range ids {
		if _, isIndexed := metadata.Segments[id]; !isIndexed && id <= metadata.Header.LastSegment {
			return errcode.Corrupt.Errorf("the index lacks segment=%d", id)
		}
	}
	return nil
}

func (c recovery) openIndex() (_ index.Metadata, err error) {
	s := c.store
	heapSize := GetHeapCacheSize(s.options.CacheSize)
	s.index, err = index.Open(index.Options{
		FS:           s.options.FS,
		Directory:    s.options.getPath(indexDirectoryName),
		Logger:       s.options.Logger,
		CacheSize:    heapSize - heapSize/nodeCacheDivisor,
		ResidentSize: s.options.CacheSize - heapSize,
		ReleaseSpace: s.ballast.releasePart,
	})
	if err != nil {
		return index.Metadata{}, err
	}
	return s.index.LoadMetadata()
}

// replaceIndex deletes the index and opens an empty one.
func (c recovery) replaceIndex() (index.Metadata, error) {
	s := c.store
	if s.index != nil {
		s.index.Close()
		s.index = nil
	}
	if err := s.options.FS.RemoveAll(s.options.getPath(indexDirectoryName)); err != nil {
		return index.Metadata{}, err
	}
	return c.openIndex()
}

func (c recovery) loadMetadata(metadata index.Metadata) {
	s := c.store
	s.isRebuilding = metadata.Header == nil
	if !s.isRebuilding {
		s.header = *metadata.Header
		s.durableEra.Store(block.GetEra(s.header.Revision))
	}
	for digest, state := range metadata.SweepStates {
		s.sweepStates[digest] = &sharedSweepState{SweepState: state}
	}
	for _, partition := range slices.Sorted(maps.Keys(metadata.Replicas)) {
		r := s.registerReplica(partition)
		r.Replica, r.bounds.initial = metadata.Replicas[partition], s.header.HighestTransaction
		r.state = s.sweepStates[r.StateDigest]
		r.state.referenceCount++
		s.totals.rowCount += r.BlockCount + r.MissingCount
	}
	for _, id := range slices.Sorted(maps.Keys(metadata.Segments)) {
		state := &segmentState{id: id, Space: metadata.Segments[id]}
		s.segments[id] = state
		s.totals.usedBytes += state.UsedBytes
		s.updateAllocatedBytes(state)
		if isSparse(state.Space) || len(state.ListHolesToPunch(0)) > 0 {
			s.enqueueForReclaim(state)
		}
	}
}

func (c recovery) replaySegments(ids []segment.ID) error {
	s := c.store
	for _, id := range ids {
		if state := s.segments[id]; state != nil && state.IsSealed && !c.hasUnindexedTail(state) {
			continue
		}
		if err := c.replaySegment(id); err != nil {
			return fmt.Errorf("recover segment %d: %w", id, err)
		}
	}
	return nil
}

// replaySegment indexes the records beyond the part of a segment that the index accounts for, and seals the segment.
func (c recovery) replaySegment(id segment.ID) error {
	s := c.store
	// After the crash of only the process, records that were never synced can still be read from the page cache.
	fileLength, err := s.files.Sync(id)
	if err != nil {
		return err
	}
	if s.segments[id] == nil {
		if err := s.applyEdit(func(e *edit) { e.addSegment(id) }); err != nil {
			return err
		}
	}
	state := s.segments[id]
	tail, err := c.scanTail(state, fileLength)
	if err != nil {
		return err
	}
	if tail.hasLostRecord {
		s.options.Logger.Warn("a durable record is damaged and had no durable row; resetting the sweep states", "segment", id)
		if err := s.applyEdit((*edit).resetSweepStates); err != nil {
			return err
		}
	}
	if s.isRebuilding || len(s.replicas) > 0 {
		if err := s.applyEdit(func(e *edit) { e.quarantineExtents(state, tail.gaps) }); err != nil {
			return err
		}
	}
	for batch := range slices.Chunk(tail.records, replayBatchLength) {
		if err := c.replayBatch(id, batch); err != nil {
			return err
		}
	}
	return s.applyEdit(func(e *edit) { e.sealSegment(state, fileLength) })
}

func (c recovery) replayBatch(id segment.ID, records []record.Record) error {
	var keys []block.Key
	for _, found := range records {
		keys = append(keys, block.Key{Family: found.Family, ID: found.Pointer.ID})
	}
	rows, err := c.store.watchRows(keys)
	if err != nil {
		return err
	}
	defer rows.stopWatching()
	return c.store.applyEdit(func(e *edit) { e.replayRecords(rows, id, records) })
}

func (e *edit) replayRecords(rows *rowCache, id segment.ID, records []record.Record) {
	request := &writeRequest{kind: writeReplay}
	for _, found := range records {
		if partition := found.Pointer.ID.Partition; e.tables.replicas[partition] == nil {
			if !e.tables.isRebuilding {
				// The replica was dropped while this record was being written.
				continue
			}
			e.addReplica(partition, frontier.SweepState{})
		}
		replayed := Block{Family: found.Family, Pointer: found.Pointer}
		if found.IsDamaged && rows.getRow(replayed.Key()).Status == index.Present {
			continue
		}
		location := index.Location{Segment: id, Offset: found.Offset, Padding: found.Padding, IsChunked: found.IsChunked}
		// A record that is refused now was never acknowledged.
		if isIndexed, _ := e.indexBlock(rows, request, replayed, location); isIndexed && found.IsDamaged {
			e.setSuspect(replayed.Key(), rows.staged[replayed.Key()], true)
		}
	}
}

// resetSweepStates returns every replica to cycle 0, in which a lost row does not count as dead (R11).
func (e *edit) resetSweepStates() {
	for _, r := range e.tables.replicas {
		e.setSweepState(r, frontier.SweepState{})
	}
}

// markLostSegments finds the suspects in the segments whose files are too short, or not among the sorted ids.
func (c recovery) markLostSegments(ids []segment.ID) error {
	s := c.store
	lost := map[segment.ID]bool{}
	for id, state := range s.segments {
		if _, exists := slices.BinarySearch(ids, id); !exists || c.isShortened(state) {
			lost[id] = state.UsedBytes > 0
		}
	}
	err := s.applyEdit(func(e *edit) {
		for _, id := range slices.Sorted(maps.Keys(lost)) {
			e.sealSegment(s.segments[id], 0)
		}
	})
	maps.DeleteFunc(lost, func(_ segment.ID, hasRows bool) bool { return !hasRows })
	if err == nil {
		_, err = s.verifySegments(lost)
	}
	return err
}

// isShortened reports whether a segment's file ends before its last live record does.
func (c recovery) isShortened(state *segmentState) bool {
	extents := state.ListLiveExtents()
	fileLength, err := c.store.files.GetLength(state.id)
	return err == nil && len(extents) > 0 && fileLength < extents[len(extents)-1].End
}

// hasUnindexedTail reports whether a segment's file is longer than the index knows, because it was sealed while absent.
func (c recovery) hasUnindexedTail(state *segmentState) bool {
	fileLength, err := c.store.files.GetLength(state.id)
	return err == nil && fileLength > state.Length
}

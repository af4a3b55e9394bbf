package store

import (
	"bytes"
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// moveBatchSize bounds a compaction's memory, and the delay that it adds to puts.
const moveBatchSize = 2 << 20

var errHasSuspects = errors.New("the segment has unreadable records")

// isCompactionDeferred reports whether compactSegment must wait for free space or for the repair of a suspect.
func isCompactionDeferred(err error) bool {
	return errors.Is(err, errcode.NoSpace) || errors.Is(err, errHasSuspects)
}

// compactSegment appends a segment's live records to the log, and unlinks the segment once their new rows are durable.
// Each batch is an ordinary write, so after an error or a crash every row references one intact copy or the other.
// A segment with quarantined extents is reduced to those instead of unlinked.
func (r *reclaimer) compactSegment(state *segmentState) error {
	if state.suspectCount.Load() > 0 {
		return errHasSuspects
	}
	mover := blockMover{reclaimer: r, source: state.id}
	if space, _ := r.tables.cloneSpace(state); !space.IsSealed {
		if err := mover.moveBlocks(nil); err != nil {
			return err
		}
	}
	for _, findBlocks := range []func(segment.Space) error{mover.addScannedBlocks, mover.addIndexedBlocks} {
		space, _ := r.tables.cloneSpace(state)
		if space.UsedBytes == 0 {
			break
		}
		if err := findBlocks(space); err != nil {
			return err
		}
		if err := mover.writeBatch(); err != nil {
			return err
		}
	}
	r.tables.mutex.Lock()
	isQuarantined := r.tables.countQuarantinedBytes(state.id) > 0
	r.tables.mutex.Unlock()
	if isQuarantined {
		return r.punchSegment(state)
	}
	return r.removeSegment(state)
}

// blockMover copies blocks out of one segment in batches.
type blockMover struct {
	*reclaimer
	source    segment.ID
	batch     []Block
	batchSize int
}

// addBlock adds a copy of b to the batch, and writes the batch if it is full.
func (m *blockMover) addBlock(b Block) (err error) {
	if b.trailers, err = record.ComputeTrailers(b.Pointer, b.Data); err != nil {
		return err
	}
	b.Data = bytes.Clone(b.Data)
	m.batch = append(m.batch, b)
	m.batchSize += record.HeaderSize + len(b.Data)
	if m.batchSize < moveBatchSize {
		return nil
	}
	return m.writeBatch()
}

// writeBatch writes the small blocks and the others as two requests, which separates them.
func (m *blockMover) writeBatch() error {
	bySize := map[bool][]Block{}
	for _, b := range m.batch {
		isSmall := int64(len(b.Data)) < m.disk.smallBlockLength.Load()
		bySize[isSmall] = append(bySize[isSmall], b)
	}
	m.batch, m.batchSize = nil, 0
	for _, blocks := range [][]Block{bySize[true], bySize[false]} {
		if len(blocks) == 0 {
			continue
		}
		if err := m.moveBlocks(blocks); err != nil {
			return err
		}
	}
	return nil
}

// moveBlocks first seals the source segment.
func (m *blockMover) moveBlocks(blocks []Block) error {
	return m.log.submitWrite(context.Background(), &writeRequest{kind: writeMove, blocks: blocks, source: m.source})
}

// addScannedBlocks adds the intact records of the live extents. It leaves what it cannot read to addIndexedBlocks.
func (m *blockMover) addScannedBlocks(space segment.Space) error {
	for found := range m.disk.scanRecords(context.Background(), m.source, space.ListLiveExtents()) {
		if err := m.addBlock(Block{Family: found.Family, Pointer: found.Pointer, Data: found.Data}); err != nil {
			return err
		}
	}
	return nil
}

// addIndexedBlocks reads each block that still references the segment. It stops at an unreadable one.
func (m *blockMover) addIndexedBlocks(segment.Space) error {
	keys, err := m.tables.findKeysInSegments(map[segment.ID]bool{m.source: true})
	if err != nil {
		return err
	}
	for _, key := range keys {
		pointer, content, err := m.reader.readBlock(context.Background(), key, newInternalRead(diskqueue.Background))
		if errors.Is(err, errcode.Corrupt) {
			return errHasSuspects
		}
		if m.reader.isBlockAbsent(err) {
			continue
		}
		if err == nil {
			err = m.addBlock(Block{Family: key.Family, Pointer: pointer, Data: content.Bytes})
			content.Release()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

package store

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskqueue"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// ScrubResult describes one step of a scrub.
type ScrubResult struct {
	// Last is the key after which the next step continues, if HasMore.
	Last    block.Key
	HasMore bool
	// CheckedCount and CheckedBytes include the CorruptCount damaged blocks.
	CheckedCount, CheckedBytes, CorruptCount int64
}

// Scrub verifies the blocks of a replica with keys above after, and turns the unreadable ones into suspects. It stops
// at the first block that brings their total length to byteLimit.
func (r *blockReader) Scrub(partition block.PartitionID, after block.Key, byteLimit int64) (ScrubResult, error) {
	result := ScrubResult{Last: after}
	err := r.disk.runOperation(func() error {
		var keys []block.Key
		err := r.tables.readSnapshot(partition, func(_ Replica, cursor *index.Cursor) {
			for cursor.SeekAfter(after); cursor.IsValid && result.CheckedBytes < max(byteLimit, 1); cursor.Next() {
				result.Last = cursor.Key
				if cursor.Row.Status == index.Present {
					keys = append(keys, cursor.Key)
					result.CheckedBytes += int64(cursor.Row.Pointer.Length)
				}
			}
			result.HasMore, result.CheckedCount = cursor.IsValid, int64(len(keys))
		})
		if err != nil {
			return err
		}
		result.CorruptCount, err = r.verifyBlocks(keys)
		r.tables.flushSuspects()
		return err
	})
	return result, err
}

// VerifyBlock is Scrub for one block, which the store need not hold.
func (r *blockReader) VerifyBlock(key block.Key) (result ScrubResult, err error) {
	err = r.disk.runOperation(func() error {
		row, err := r.disk.index.GetRow(key)
		if row.Status == index.Present {
			result.CheckedCount, result.CheckedBytes = 1, int64(row.Pointer.Length)
			result.CorruptCount, err = r.verifyBlocks([]block.Key{key})
			r.tables.flushSuspects()
		}
		return err
	})
	return result, err
}

// verifySegments is verifyBlocks for the rows that reference one of segments.
func (r *blockReader) verifySegments(segments map[segment.ID]bool) (corruptCount int64, err error) {
	if len(segments) == 0 {
		return 0, nil
	}
	keys, err := r.tables.findKeysInSegments(segments)
	if err != nil {
		return 0, err
	}
	return r.verifyBlocks(keys)
}

// verifyBlocks reads the blocks with keys that the store still holds, and counts those that are unreadable.
func (r *blockReader) verifyBlocks(keys []block.Key) (corruptCount int64, err error) {
	for _, key := range keys {
		if row, _ := r.disk.index.GetRow(key); row.Status == index.Present {
			// A cached page would hide damage on the disk.
			r.disk.files.EvictCached(row.Segment, getExtent(row))
			r.tables.detectUnlinkedSegment(row.Segment)
		}
		_, content, err := r.readBlock(context.Background(), key, newInternalRead(diskqueue.Background))
		content.Release()
		if err != nil && !r.isBlockAbsent(err) {
			return corruptCount, err
		}
		if errors.Is(err, errcode.Corrupt) {
			corruptCount++
		}
	}
	return corruptCount, nil
}

// findKeysInSegments scans the whole index for the rows that reference one of segments. It is needed only after damage,
// when the segments themselves cannot tell.
func (t *tables) findKeysInSegments(segments map[segment.ID]bool) ([]block.Key, error) {
	var keys []block.Key
	for _, replica := range t.ListReplicas() {
		cursor, err := t.disk.index.NewCursor(replica.Partition)
		if err != nil {
			return nil, err
		}
		for cursor.Seek(block.Key{}); cursor.IsValid; cursor.Next() {
			if segments[cursor.Row.Segment] {
				keys = append(keys, cursor.Key)
			}
		}
		if err := cursor.Close(); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

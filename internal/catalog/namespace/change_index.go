package namespace

import (
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The index finds the records of one subtree without reading those of others. The leader builds it in the background,
// one range of the log at a time, so that commits write no row for it. A reader scans the records that follow it.

const (
	// indexBucketCount is part of the stored format. A range costs that many rows, and a reader scans that fraction of
	// the index for each of its keys.
	indexBucketCount = 128

	indexInterval = 2 * time.Second

	// maxSearchedIndexRowCount and maxSearchedPositionCount bound the search for one page.
	maxSearchedIndexRowCount = 4096
	maxSearchedPositionCount = 4096
)

// rangeBounds sizes the ranges of the index. A range ends once it has maxPostingCount postings, and otherwise needs
// minChangeCount changes.
type rangeBounds struct{ minChangeCount, maxPostingCount int }

// defaultRangeBounds leaves a reader under a millisecond of scanning, and keeps a log entry near 500 KiB.
var defaultRangeBounds = rangeBounds{minChangeCount: 256, maxPostingCount: 1 << 16}

// runIndexer extends the index until ctx ends.
func (s *Service) runIndexer(ctx context.Context) {
	for sched.Sleep(ctx, s.options.Scheduler, indexInterval) == nil {
		s.logFailure(ctx, "index the change log", s.indexChanges(ctx, defaultRangeBounds))
	}
}

// indexChanges proposes ranges until one is not full.
func (s *Service) indexChanges(ctx context.Context, bounds rangeBounds) error {
	for {
		var command *catalogpb.IndexChanges
		var isFull bool
		err := s.readLocal(func(reader state.Reader) { command, isFull = buildIndexRange(reader, bounds) })
		if command == nil {
			return err
		}
		if _, err := indexChangesCommand.Propose(ctx, s.options.Database, command); err != nil || !isFull {
			return err
		}
	}
}

// buildIndexRange returns nil if the range would be too short.
func buildIndexRange(reader state.Reader, bounds rangeBounds) (command *catalogpb.IndexChanges, isFull bool) {
	command = &catalogpb.IndexChanges{IndexedPosition: indexedChangePosition.Get(reader)}
	after := max(command.IndexedPosition, changeLogStart.Get(reader, nil).GetPosition())
	rootKey := protocol.ListFeedKeys("/")[0]
	positionsByKey, charges := map[uint32][]uint64{}, historyCharges{}
	var changeCount, postingCount int
	for key, record := range changeRecords.Scan(reader, newRecordKey(after+1), nil) {
		position := decodePosition(key)
		charges.addRecord(record)
		for _, change := range record.Changes {
			for changeKey := range protocol.ScanChangeKeys(change) {
				positions := positionsByKey[changeKey]
				if changeKey != rootKey && (len(positions) == 0 || positions[len(positions)-1] != position) {
					positionsByKey[changeKey] = append(positions, position)
					postingCount++
				}
			}
		}
		command.EndPosition, changeCount = position, changeCount+len(record.Changes)
		if isFull = postingCount >= bounds.maxPostingCount; isFull {
			break
		}
	}
	if !isFull && changeCount < bounds.minChangeCount {
		return nil, false
	}
	command.Rows, command.Charges = encodeIndexRows(after, positionsByKey), charges.encode()
	return command, isFull
}

func encodeIndexRows(after uint64, positionsByKey map[uint32][]uint64) (rows []*catalogpb.ChangeIndexRow) {
	var rowsByBucket [indexBucketCount]*catalogpb.ChangeIndexRow
	for _, key := range slices.Sorted(maps.Keys(positionsByKey)) {
		row := rowsByBucket[key%indexBucketCount]
		if row == nil {
			row = &catalogpb.ChangeIndexRow{Bucket: key % indexBucketCount, AfterPosition: after}
			rowsByBucket[row.Bucket], rows = row, append(rows, row)
		}
		previous := after
		for _, position := range positionsByKey[key] {
			row.Postings, previous = binary.AppendUvarint(row.Postings, position-previous), position
		}
		row.Keys, row.PostingEnds = append(row.Keys, key), append(row.PostingEnds, uint32(len(row.Postings)))
	}
	return rows
}

func applyIndexChanges(tx *state.Tx, command *catalogpb.IndexChanges) (*protocol.Empty, error) {
	if command.IndexedPosition != indexedChangePosition.Get(tx) {
		return &protocol.Empty{}, nil
	}
	indexedChangePosition.Set(tx, command.EndPosition)
	taskKey := state.NewKey(command.EndPosition)
	for _, row := range command.Rows {
		changeIndex.Put(tx, state.NewKey(uint64(row.Bucket), command.EndPosition), row)
		taskKey = append(taskKey, byte(row.Bucket))
	}
	applyHistoryCharges(tx, command.Charges)
	// purgeQueue waits for the records of the same epoch, so no record outlasts its postings.
	purgeQueue.push(tx, GetEpoch(tx), lastID.Increment(tx),
		&catalogpb.Task{Kind: catalogpb.Task_DELETE_CHANGE_INDEX, Key: taskKey, Charges: command.Charges})
	return &protocol.Empty{}, nil
}

// deleteIndexRange takes the range's end position, followed by one byte for each of its buckets.
func deleteIndexRange(tx *state.Tx, taskKey state.Key) (rowCount int) {
	buckets := []byte(taskKey.Text(1))
	for _, bucket := range buckets {
		changeIndex.Delete(tx, state.NewKey(uint64(bucket), taskKey.Uint64(0)))
	}
	return len(buckets)
}

// searchIndex returns the sorted positions in (after, searchedEnd] of the records that have one of keys. searchedEnd is
// above after, and at most end, which the index must cover.
func searchIndex(reader state.Reader, keys []uint32, after, end uint64) (positions []uint64, searchedEnd uint64) {
	for _, key := range keys {
		bucket, rowCount := uint64(key%indexBucketCount), 0
		for rowKey, row := range changeIndex.Scan(reader, state.NewKey(bucket, after+1), state.NewKey(bucket+1)) {
			for position := range scanPostings(row, key) {
				if position > after {
					positions = append(positions, position)
				}
			}
			if rowCount++; rowCount == maxSearchedIndexRowCount || len(positions) >= maxSearchedPositionCount {
				end = min(end, rowKey.Uint64(1))
			}
			if rowKey.Uint64(1) >= end {
				break
			}
		}
	}
	slices.Sort(positions)
	count, _ := slices.BinarySearch(positions, end+1)
	return slices.Compact(positions[:count]), end
}

func scanPostings(row *catalogpb.ChangeIndexRow, key uint32) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		index, isFound := slices.BinarySearch(row.Keys, key)
		if !isFound {
			return
		}
		postings := row.Postings[:row.PostingEnds[index]]
		if index > 0 {
			postings = postings[row.PostingEnds[index-1]:]
		}
		for position := row.AfterPosition; len(postings) > 0; {
			difference, size := binary.Uvarint(postings)
			if position, postings = position+difference, postings[size:]; !yield(position) {
				return
			}
		}
	}
}

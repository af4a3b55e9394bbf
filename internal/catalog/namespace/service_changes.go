package namespace

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxExaminedChangeCount bounds the time for one page, of which a filter may leave nothing.
const maxExaminedChangeCount = 4 * pageEntryCount

// ListChanges returns one page of the change log of a path, which need not exist.
func (s *Service) ListChanges(ctx context.Context, request *protocol.ListChangesRequest) (*protocol.ChangePage, error) {
	root, err := limits.CleanPath(request.Path)
	if err != nil {
		return nil, err
	}
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.ChangePage, error) {
		filter, err := newChangeFilter(newInodePaths(reader), access.LoadPermissions(reader, rpc.GetPeer(ctx)), root)
		if err := cmp.Or(requireChangeLog(reader), err); err != nil {
			return nil, err
		}
		after, err := findStartPosition(reader, request)
		if err != nil {
			return nil, err
		}
		end := protocol.GetRevisionEnd(reader.Revision())
		return readChangePage(reader, filter, after, min(end, cmp.Or(request.EndPosition, end))), nil
	})
}

func requireChangeLog(reader state.Reader) error {
	return state.GetLevel(reader).Require(feature.Level3, "the change log")
}

// findStartPosition returns the position that the first change of request follows.
func findStartPosition(reader state.Reader, request *protocol.ListChangesRequest) (uint64, error) {
	switch {
	case request.AfterPosition != nil:
		return *request.AfterPosition, checkPosition(reader, *request.AfterPosition)
	case request.SinceTime == nil:
		// Retired records may be purged before the next page is read.
		firstEpoch := retiredBefore.Get(reader)
		return searchRecords(reader, func(record *catalogpb.ChangeRecordTasks) bool {
			return record.Epoch >= firstEpoch
		}), nil
	}
	if start := findLogStart(reader); start != nil && *request.SinceTime <= start.Time {
		return 0, errcode.Conflict.Errorf("time %s is too old: %s", formatTime(*request.SinceTime), describeLogStart(start))
	}
	return searchRecords(reader, func(record *catalogpb.ChangeRecordTasks) bool {
		return record.Time >= *request.SinceTime
	}), nil
}

// checkPosition requires that the log has every change after position, and had every change before it.
func checkPosition(reader state.Reader, position uint64) error {
	revision, start := protocol.GetChangeRevision(position), changeLogStart.Get(reader, nil)
	switch era := block.GetEra(revision); {
	case revision > reader.Revision():
		return errcode.InvalidArgument.Errorf("the cursor is ahead of the change log, so this cluster has not issued it")
	case position < start.GetPosition():
		return errcode.Conflict.Errorf("the cursor is too old: %s", describeLogStart(start))
	case era < block.GetEra(reader.Revision()) && revision != protocol.GetChangeRevision(start.GetPosition()):
		next, _ := findNextRecord(reader, protocol.NewChangePosition(revision, 0))
		if next == 0 || block.GetEra(protocol.GetChangeRevision(next)) != era {
			return errcode.Conflict.Errorf("the cursor is newer than the backup from which the catalog was restored, " +
				"so changes before it may have been undone")
		}
	}
	return nil
}

func describeLogStart(start *catalogpb.ChangeLogStart) string {
	if start.Position == 0 {
		return "the changes up to " + formatTime(start.Time) + " precede `upgrade finalize`, and so the log"
	}
	return "the changes up to " + formatTime(start.Time) + " have passed the retention period and left the log"
}

func formatTime(unixNanoseconds int64) string {
	return time.Unix(0, unixNanoseconds).UTC().Format(time.RFC3339Nano)
}

// findNextRecord returns the first record from position on, or 0 and nil.
func findNextRecord(reader state.Reader, position uint64) (uint64, *catalogpb.ChangeRecordTasks) {
	for key, record := range changeTasks.Scan(reader, newRecordKey(position), nil) {
		return decodePosition(key), record
	}
	return 0, nil
}

// searchRecords returns the position before the first whole commit that satisfies isReached, or the end of the log.
// Every later record must satisfy it too.
func searchRecords(reader state.Reader, isReached func(*catalogpb.ChangeRecordTasks) bool) uint64 {
	low, high := protocol.GetChangeRevision(changeLogStart.Get(reader, nil).GetPosition()), reader.Revision()
	for low < high {
		middle := low + (high-low)/2
		if position, record := findNextRecord(reader, protocol.GetRevisionEnd(middle)); record == nil || isReached(record) {
			high = middle
		} else {
			low = protocol.GetChangeRevision(position)
		}
	}
	return protocol.GetRevisionEnd(low)
}

// readChangePage returns the first changes in (after, end] that pass filter.
func readChangePage(reader state.Reader, filter *changeFilter, after, end uint64) *protocol.ChangePage {
	page := &protocol.ChangePage{Position: max(after, end), EndPosition: end}
	records := scanRecords(reader, after, end)
	if indexEnd := min(indexedChangePosition.Get(reader), end); after < indexEnd && filter.root != "/" {
		var positions []uint64
		positions, page.Position = searchIndex(reader, protocol.ListFeedKeys(filter.root), after, indexEnd)
		records = scanRecordsAt(reader, positions)
	}
	var examinedCount, textSize int
	for position, changes := range records {
		firstIndex := len(page.Changes)
		for index, change := range changes {
			page.Changes = filter.appendVisible(page.Changes, change, isFirstOfCommit(position, index))
		}
		examinedCount, textSize = examinedCount+max(len(changes), 1), textSize+measureText(page.Changes[firstIndex:])
		if len(page.Changes) >= pageEntryCount || textSize >= pageTextSize || examinedCount >= maxExaminedChangeCount {
			page.Position = position
			break
		}
	}
	return page
}

func isFirstOfCommit(position uint64, changeIndex int) bool {
	return changeIndex == 0 && position == protocol.NewChangePosition(protocol.GetChangeRevision(position), 0)
}

func measureText(changes []*protocol.Change) (size int) {
	for _, change := range changes {
		size += len(change.Path) + len(change.OldPath)
	}
	return size
}

// scanRecords yields the position and the changes of each record in (after, end].
func scanRecords(reader state.Reader, after, end uint64) iter.Seq2[uint64, []*protocol.Change] {
	return func(yield func(uint64, []*protocol.Change) bool) {
		for key, record := range changeRecords.Scan(reader, newRecordKey(after+1), newRecordKey(end+1)) {
			if position := decodePosition(key); !yield(position, completeChanges(position, record)) {
				return
			}
		}
	}
}

// scanRecordsAt is scanRecords for the records at positions, and for those in short gaps between them. It uses no Get,
// after which the replica would keep every new record in its row cache.
func scanRecordsAt(reader state.Reader, positions []uint64) iter.Seq2[uint64, []*protocol.Change] {
	// A seek costs as much as reading about this many records.
	const maxRevisionGap = 5
	return func(yield func(uint64, []*protocol.Change) bool) {
		for first, last := 0, 0; first < len(positions); first = last + 1 {
			last = first
			for last+1 < len(positions) && protocol.GetChangeRevision(positions[last+1]-positions[last]) <= maxRevisionGap {
				last++
			}
			for position, changes := range scanRecords(reader, positions[first]-1, positions[last]) {
				if !yield(position, changes) {
					return
				}
			}
		}
	}
}

// completeChanges returns the changes of record, with the fields that they share.
func completeChanges(position uint64, record *catalogpb.ChangeRecord) []*protocol.Change {
	for _, change := range record.Changes {
		change.User, change.Time = cmp.Or(change.User, record.User), cmp.Or(record.ClockTime, record.Time)
		change.Revision = protocol.GetChangeRevision(position)
	}
	return record.Changes
}

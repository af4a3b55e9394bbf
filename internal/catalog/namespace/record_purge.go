package namespace

import (
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// scanDueRecords yields the records that may be purged (R4), oldest first.
func scanDueRecords(reader state.Reader) iter.Seq2[state.Key, *catalogpb.ChangeRecordTasks] {
	return func(yield func(state.Key, *catalogpb.ChangeRecordTasks) bool) {
		limit, first := purgeBefore.Get(reader), changeLogStart.Get(reader, nil).GetPosition()+1
		for key, record := range changeTasks.Scan(reader, newRecordKey(first), nil) {
			if record.Epoch >= limit || !yield(key, record) {
				return
			}
		}
	}
}

// measurePurgeCost returns the share of RunTasks.RowLimit that record uses. That of a usual commit is 1, so that
// runDueTasks outpaces the writers.
func measurePurgeCost(record *catalogpb.ChangeRecordTasks) int {
	const pastRowsPerUnit = 4
	pastRowCount := len(record.EndedEntries) + len(record.EndedLocations)/2
	return max(1, len(record.SupersededVersions)+len(record.DeletedEntries)+pastRowCount/pastRowsPerUnit)
}

// purgeChangeRecords purges the due records and the rows that they list. It reports whether none remains.
func (b *taskBatch) purgeChangeRecords() (isFinished bool) {
	var start catalogpb.ChangeLogStart
	isFinished = true
	for key, record := range scanDueRecords(b.tx) {
		if b.isFull() {
			isFinished = false
			break
		}
		b.rowCount += measurePurgeCost(record)
		b.purgeChangeRecord(key, record)
		start.Position, start.Time = decodePosition(key), record.Time
	}
	if start.Position != 0 {
		changeLogStart.Put(b.tx, nil, &start)
	}
	return isFinished
}

func (b *taskBatch) purgeChangeRecord(key state.Key, record *catalogpb.ChangeRecordTasks) {
	tx, revision := b.tx, key.Uint64(0)
	keepAuditNotes(tx, key, record)
	changeRecords.Delete(tx, key)
	for index, entryKey := range record.EndedEntries {
		pastKey := newPastEntryKey(entryKey, revision)
		if len(record.EntryStarts) > 0 && b.holdEntry(pastKey, record.EntryStarts[index], revision) {
			b.markChangedDirectories(pastKey.Uint64(0), revision)
		} else {
			pastEntries.Delete(tx, pastKey)
		}
	}
	for pairs := record.EndedLocations; len(pairs) > 0; pairs = pairs[2:] {
		b.expirePastLocation(newPastLocationKey(pairs[0], pairs[1]))
	}
	for _, version := range record.SupersededVersions {
		b.expireVersion(version)
	}
	for _, trashKey := range record.DeletedEntries {
		b.purgeTrashEntry(record.Epoch, trashKey)
	}
	for _, charge := range record.Turnover {
		refundTurnover(tx, charge, revision)
	}
	if record.MetadataBytes > 0 {
		refundMetadataBytes(tx, record.User, record.MetadataBytes)
	}
}

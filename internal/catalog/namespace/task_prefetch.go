package namespace

import (
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// prefetchedBatchCount batches of tasks are loaded ahead. One goroutine cannot overtake the applier within a batch.
const prefetchedBatchCount = 4

// taskPrefetcher loads the rows of each change record's purge once.
type taskPrefetcher struct {
	mutex sync.Mutex
	// loaded are the records that have been prefetched and not purged, oldest first.
	loaded []loadedRecord
}

type loadedRecord struct {
	position uint64
	cost     int
}

func (p *taskPrefetcher) prefetchTasks(reader state.Reader, command *catalogpb.RunTasks) {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	if hasDueRecords := p.prefetchRecords(reader, prefetchedBatchCount*int(command.RowLimit)); !hasDueRecords {
		prefetchPurgeQueue(reader, 2*int(command.RowLimit))
	}
}

// prefetchRecords includes the records that the next epoch makes due. It reports whether the due ones may fill a batch.
func (p *taskPrefetcher) prefetchRecords(reader state.Reader, maxCost int) (hasDueRecords bool) {
	lastPosition := changeLogStart.Get(reader, nil).GetPosition()
	p.loaded = slices.DeleteFunc(p.loaded, func(record loadedRecord) bool { return record.position <= lastPosition })
	loadedCost := 0
	for _, record := range p.loaded {
		lastPosition, loadedCost = record.position, loadedCost+record.cost
	}
	limit, hasSnapshots := purgeBefore.Get(reader), snapshotSummary.Has(reader, nil)
	for key, record := range changeTasks.Scan(reader, newRecordKey(lastPosition+1), nil) {
		if loadedCost >= maxCost || record.Epoch > limit {
			return record.Epoch < limit
		}
		for _, version := range record.SupersededVersions {
			if row := prefetchPurge(reader, version); hasSnapshots && row != nil {
				heldVersions.Has(reader, state.NewKey(row.Inode))
			}
		}
		for _, key := range record.DeletedEntries {
			prefetchPurge(reader, trash.Get(reader, key).GetFile().GetVersion())
		}
		loaded := loadedRecord{decodePosition(key), measurePurgeCost(record)}
		p.loaded, loadedCost = append(p.loaded, loaded), loadedCost+loaded.cost
	}
	return false
}

func prefetchPurgeQueue(reader state.Reader, remainingCount int) {
	for key, task := range purgeQueue.scanDue(reader, purgeBefore.Get(reader)) {
		switch task.Kind {
		case catalogpb.Task_PURGE_TRASH_ENTRY:
			prefetchPurge(reader, trash.Get(reader, task.Key).GetFile().GetVersion())
		case catalogpb.Task_PURGE_DIRECTORY:
			for _, file := range entries.Scan(reader, task.Key, state.NewKey(state.Key(task.Key).Uint64(0)+1)) {
				if prefetchPurge(reader, file.Version); remainingCount <= 0 {
					break
				}
				remainingCount--
			}
		default:
			prefetchPurge(reader, key.Uint64(1))
		}
		if remainingCount--; remainingCount <= 0 {
			return
		}
	}
}

func prefetchPurge(reader state.Reader, version uint64) *catalogpb.Version {
	row := versions.Get(reader, state.NewKey(version))
	if row != nil && markingRevision.Get(reader) != 0 {
		versionRoots.Has(reader, state.NewKey(row.Family, version))
	}
	return row
}

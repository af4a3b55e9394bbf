package namespace

import (
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// Each RunTasks command loads the rows of claimedBatchCount batches, and so gets ahead of the applier, by at most
// maxLoadedBatchCount. The commands of one round load theirs in parallel.
const (
	claimedBatchCount   = 2
	maxLoadedBatchCount = 128
)

// taskPrefetcher loads the rows of each change record's purge once.
type taskPrefetcher struct {
	mutex sync.Mutex
	// claims cover the records that have been prefetched and not purged, oldest first.
	claims []recordClaim
}

type recordClaim struct {
	lastPosition uint64
	cost         int
}

func (p *taskPrefetcher) prefetchTasks(reader state.Reader, command *catalogpb.RunTasks) {
	records, hasDueRecords := p.claimRecords(reader, int(command.RowLimit))
	hasSnapshots := snapshotSummary.Has(reader, nil)
	for _, record := range records {
		for _, version := range record.SupersededVersions {
			if row := prefetchPurge(reader, version); hasSnapshots && row != nil {
				heldVersions.Has(reader, state.NewKey(row.Inode))
			}
		}
		for _, key := range record.DeletedEntries {
			prefetchPurge(reader, trash.Get(reader, key).GetFile().GetVersion())
		}
	}
	if !hasDueRecords {
		prefetchPurgeQueue(reader, 2*int(command.RowLimit))
	}
}

// claimRecords includes the records that the next epoch makes due. It reports whether the due ones may fill a batch.
func (p *taskPrefetcher) claimRecords(
	reader state.Reader, rowLimit int,
) (records []*catalogpb.ChangeRecordTasks, hasDueRecords bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	purgedPosition := changeLogStart.Get(reader, nil).GetPosition()
	p.claims = slices.DeleteFunc(p.claims, func(other recordClaim) bool { return other.lastPosition <= purgedPosition })
	claim, loadedCost := recordClaim{lastPosition: purgedPosition}, 0
	for _, other := range p.claims {
		claim.lastPosition, loadedCost = other.lastPosition, loadedCost+other.cost
	}
	limit, maxCost := purgeBefore.Get(reader), min(claimedBatchCount*rowLimit, maxLoadedBatchCount*rowLimit-loadedCost)
	for key, record := range changeTasks.Scan(reader, newRecordKey(claim.lastPosition+1), nil) {
		if claim.cost >= maxCost || record.Epoch > limit {
			hasDueRecords = record.Epoch < limit
			break
		}
		records = append(records, record)
		claim = recordClaim{decodePosition(key), claim.cost + measurePurgeCost(record)}
	}
	if len(records) > 0 {
		p.claims = append(p.claims, claim)
	}
	return records, hasDueRecords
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

package namespace

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// These bound the rows that one log entry of background work changes, and so the time for which it delays commits.
const (
	// batchRowCount applies to the end of an epoch and to a directory clone. It is part of the stored format, because
	// every release must apply a log entry in the same way.
	batchRowCount = 1024
	// The leader puts taskBatchRowCount in RunTasks. Its batches are consecutive, so if commits take a fraction u of the
	// state machine's time, each waits for up to 1/(1-u) times the duration of a batch.
	taskBatchRowCount = 256
)

// limitedQueue is a queue and the position below which its tasks are due. No limit ever falls.
type limitedQueue struct {
	queue
	limit uint64
}

// listShortQueues omits purgeQueue and the change log, which steady load can keep from emptying.
func listShortQueues(reader state.Reader) []limitedQueue {
	return []limitedQueue{
		{leaseQueue, GetEpoch(reader)},
		{dirtyQueue, dirtyTrimmedBefore.Get(reader)},
		{rootQueue, cmp.Or(markingRevision.Get(reader), reader.Revision())},
		{expiryQueue, GetEpoch(reader)},
		{releaseQueue, minimumObservedEpoch.Get(reader)},
	}
}

func hasDueTasks(reader state.Reader) bool {
	_, isPurgeDue := findOldestDuePurge(reader)
	return isPurgeDue || slices.ContainsFunc(listShortQueues(reader), func(q limitedQueue) bool {
		_, ok := q.findOldestDue(reader, q.limit)
		return ok
	})
}

// findOldestDuePurge returns the lowest epoch of the due change records and purge tasks.
func findOldestDuePurge(reader state.Reader) (epoch uint64, ok bool) {
	limit := purgeBefore.Get(reader)
	if epoch, ok = purgeQueue.findOldestDue(reader, limit); !ok {
		epoch = limit
	}
	for _, record := range scanDueRecords(reader) {
		return min(epoch, record.Epoch), true
	}
	return epoch, ok
}

func applyRunTasks(tx *state.Tx, command *catalogpb.RunTasks) (*catalogpb.RunTasksResponse, error) {
	batch := &taskBatch{tx: tx, rowLimit: int(command.RowLimit), holders: newHolderSearch(tx)}
	for _, q := range listShortQueues(tx) {
		q.drain(tx, q.limit, batch.runTask)
	}
	// A record pushes tasks with its epoch, so the cursor of purgeQueue must not pass that of a remaining record.
	if isFinished := batch.purgeChangeRecords(); isFinished {
		purgeQueue.drain(tx, purgeBefore.Get(tx), batch.runTask)
	}
	batch.heldBytes.storeSums(tx)
	return &catalogpb.RunTasksResponse{RowCount: uint64(batch.rowCount)}, nil
}

// taskBatch is the work of one RunTasks command.
type taskBatch struct {
	tx       *state.Tx
	rowCount int
	rowLimit int
	// holders is nil if there is no snapshot.
	holders   *holderSearch
	heldBytes heldByteChanges
}

func (b *taskBatch) isFull() bool { return b.rowCount >= b.rowLimit }

// runTask reports whether it finished the task.
func (b *taskBatch) runTask(position, subject uint64, task *catalogpb.Task) bool {
	if b.isFull() {
		return false
	}
	b.rowCount++
	switch task.Kind {
	case catalogpb.Task_NONE:
	case catalogpb.Task_PURGE_VERSION:
		b.expireVersion(subject)
	case catalogpb.Task_PURGE_RETIRED_VERSION:
		// A version that was already waiting for its last pin may be gone.
		if row := versions.Get(b.tx, state.NewKey(subject)); row != nil {
			b.releaseVersion(subject, row)
		}
	case catalogpb.Task_DELETE_LOCATION:
		locations.Delete(b.tx, task.Key)
	case catalogpb.Task_PURGE_TRASH_ENTRY:
		b.purgeTrashEntry(position, task.Key)
	case catalogpb.Task_PURGE_DIRECTORY:
		return b.purgeDirectory(position, task)
	case catalogpb.Task_DELETE_PURGE_TOTALS:
		purgeTotals.Delete(b.tx, task.Key)
	case catalogpb.Task_END_TURNOVER_RESET:
		endTurnoverReset(b.tx, task.Key)
	case catalogpb.Task_EXPIRE_SNAPSHOT:
		removeSnapshot(b.tx, subject)
	case catalogpb.Task_RELEASE_SNAPSHOT:
		return b.releaseSnapshot(subject, task)
	case catalogpb.Task_SEARCH_HOLDER:
		b.resumeSearch(task.HeldRow)
		updateSnapshotSummary(b.tx, func(summary *catalogpb.SnapshotSummary) { summary.Count-- })
	case catalogpb.Task_RELEASE_PINS:
		heldPins := pins.Get(b.tx, state.NewKey(subject)).GetVersions()
		releasedCount := min(len(heldPins), b.rowLimit-b.rowCount)
		replacePins(b.tx, block.LeaseID(subject), heldPins[releasedCount:])
		b.rowCount += releasedCount
		return releasedCount == len(heldPins)
	case catalogpb.Task_DELETE_LEASE:
		refundEndedLease(b.tx, subject, task)
		endedLeases.Delete(b.tx, state.NewKey(subject))
		_, end := block.LeaseID(subject).Transactions()
		return deleteRange(b, results, task, state.NewKey(uint64(end)), func(state.Key, *catalogpb.Result) {})
	case catalogpb.Task_DELETE_VERSION_ROOT:
		versionRoots.Delete(b.tx, task.Key)
	case catalogpb.Task_DELETE_CHANGE_INDEX:
		b.rowCount += deleteIndexRange(b.tx, task.Key) + len(task.Charges)
		for _, charge := range task.Charges {
			refundMetadataBytes(b.tx, charge.User, charge.Bytes)
		}
	}
	return true
}

// deleteRange deletes the rows from task.Key to end and passes each to onDelete. If the batch fills first, it advances
// task.Key and returns false.
func deleteRange[Row any](
	batch *taskBatch, table state.Table[Row], task *catalogpb.Task, end state.Key, onDelete func(state.Key, *Row),
) bool {
	for key, row := range table.Scan(batch.tx, task.Key, end) {
		if batch.isFull() {
			task.Key = slices.Clone(key)
			return false
		}
		batch.rowCount++
		table.Delete(batch.tx, key)
		onDelete(key, row)
	}
	return true
}

// deletion describes the removal of an entry, or of its nearest deleted ancestor.
type deletion struct {
	epoch uint64
	// revision is 0 if no snapshot can contain the entry. Otherwise the entry was in directory then, at path.
	revision, directory uint64
	path                string
}

// purgeTrashEntry does nothing if the entry has been restored.
func (b *taskBatch) purgeTrashEntry(deletedEpoch uint64, key state.Key) {
	if row := deleteTrashRow(b.tx, key); row != nil {
		deleted := deletion{epoch: deletedEpoch}
		if b.holders != nil {
			deleted.revision, deleted.directory, deleted.path = row.DeletedRevision, key.Uint64(0), row.Path
		}
		b.purgeInode(row.File, deleted)
	}
}

// purgeDirectory purges the entries of a deleted directory, and reports whether none remains.
func (b *taskBatch) purgeDirectory(deletedEpoch uint64, task *catalogpb.Task) bool {
	end := state.NewKey(state.Key(task.Key).Uint64(0) + 1)
	return deleteRange(b, entries, task, end, func(key state.Key, file *protocol.FileInfo) {
		deleted := deletion{epoch: deletedEpoch}
		if task.DeletedRevision != 0 && b.holders != nil {
			deleted = deletion{deletedEpoch, task.DeletedRevision, key.Uint64(0), task.DeletedPath + "/" + key.Text(1)}
			if pastKey := newPastEntryKey(key, deleted.revision); b.holdEntry(pastKey, file.StartRevision, deleted.revision) {
				pastEntries.Put(b.tx, pastKey, file)
			}
		}
		b.purgeInode(file, deleted)
	})
}

// purgeInode purges an inode whose entry is gone. Its superseded versions and its children in the trash have tasks of
// their own.
func (b *taskBatch) purgeInode(file *protocol.FileInfo, deleted deletion) {
	var version *catalogpb.Version
	if file.Type == fileType {
		version = versions.Get(b.tx, state.NewKey(file.Version))
	}
	if b.holders != nil {
		b.keepDeletedLocation(file, version, deleted)
	}
	locations.Delete(b.tx, state.NewKey(file.Inode))
	refundMetadata(b.tx, file)
	switch {
	case version != nil:
		if state.GetLevel(b.tx) >= feature.Level3 {
			version.Identity = file.Identity
		}
		if deleted.revision != 0 {
			version.EndRevision, version.Path = deleted.revision, deleted.path
			describeLastEntry(version, deleted.directory, file)
		}
		b.releaseVersion(file.Version, version)
	case file.Type == directoryType:
		directoryUsage.Delete(b.tx, state.NewKey(file.Inode))
		queueDirectoryPurge(b.tx, file.Inode, deleted)
	}
}

func queueDirectoryPurge(tx *state.Tx, inode uint64, deleted deletion) {
	// A new ID sorts after every task of that epoch, and so after the queue's cursor.
	purgeQueue.push(tx, deleted.epoch, lastID.Increment(tx), &catalogpb.Task{
		Kind: catalogpb.Task_PURGE_DIRECTORY, Key: state.NewKey(inode),
		DeletedRevision: deleted.revision, DeletedPath: deleted.path,
	})
}

// expireVersion releases a superseded version whose retention has passed, unless the purge command has taken it over.
func (b *taskBatch) expireVersion(version uint64) {
	if row := versions.Get(b.tx, state.NewKey(version)); row != nil && !row.IsRetiredEarly {
		b.releaseVersion(version, row)
	}
}

// purgeVersion purges a version whose retirement every live lease has observed, unless one pins it (R4).
func purgeVersion(tx *state.Tx, version uint64, row *catalogpb.Version) {
	key := state.NewKey(version)
	if isPinned(tx, version, row) {
		row.PurgeDeferred = true
		versions.Put(tx, key, row)
		return
	}
	versions.Delete(tx, key)
	cause := HasPurgedVersions
	if row.IsRetiredEarly {
		cause = RequiresWholeMark
	}
	putDirtyRow(tx, block.FamilyID(row.Family), cause)
	rootKey := state.NewKey(row.Family, version)
	if markingRevision.Get(tx) == 0 {
		versionRoots.Delete(tx, rootKey)
		return
	}
	// The marking cycle must still find the roots of its revision (R8).
	root := versionRoots.Get(tx, rootKey)
	root.PurgedRevision = tx.Revision()
	versionRoots.Put(tx, rootKey, root)
	rootQueue.push(tx, root.PurgedRevision, version, &catalogpb.Task{
		Kind: catalogpb.Task_DELETE_VERSION_ROOT, Key: rootKey,
	})
}

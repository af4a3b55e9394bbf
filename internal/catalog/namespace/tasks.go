package namespace

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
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
	batch := &taskBatch{tx: tx, rowLimit: int(command.RowLimit)}
	for _, q := range listShortQueues(tx) {
		q.drain(tx, q.limit, batch.runTask)
	}
	// A record pushes tasks with its epoch, so the cursor of purgeQueue must not pass that of a remaining record.
	if isFinished := batch.purgeChangeRecords(); isFinished {
		purgeQueue.drain(tx, purgeBefore.Get(tx), batch.runTask)
	}
	return &catalogpb.RunTasksResponse{RowCount: uint64(batch.rowCount)}, nil
}

// taskBatch is the work of one RunTasks command.
type taskBatch struct {
	tx       *state.Tx
	rowCount int
	rowLimit int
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
		expireVersion(b.tx, subject)
	case catalogpb.Task_PURGE_RETIRED_VERSION:
		// A version that was already waiting for its last pin may be gone.
		if row := versions.Get(b.tx, state.NewKey(subject)); row != nil {
			purgeVersion(b.tx, subject, row)
		}
	case catalogpb.Task_DELETE_LOCATION:
		locations.Delete(b.tx, task.Key)
	case catalogpb.Task_PURGE_TRASH_ENTRY:
		purgeTrashEntry(b.tx, position, task.Key)
	case catalogpb.Task_PURGE_DIRECTORY:
		end := state.NewKey(state.Key(task.Key).Uint64(0) + 1)
		return deleteRange(b, entries, task, end, func(file *protocol.FileInfo) { purgeInode(b.tx, position, file) })
	case catalogpb.Task_RELEASE_PINS:
		heldPins := pins.Get(b.tx, state.NewKey(subject)).GetVersions()
		releasedCount := min(len(heldPins), b.rowLimit-b.rowCount)
		replacePins(b.tx, block.LeaseID(subject), heldPins[releasedCount:])
		b.rowCount += releasedCount
		return releasedCount == len(heldPins)
	case catalogpb.Task_DELETE_LEASE:
		endedLeases.Delete(b.tx, state.NewKey(subject))
		_, end := block.LeaseID(subject).Transactions()
		return deleteRange(b, results, task, state.NewKey(uint64(end)), func(*catalogpb.Result) {})
	case catalogpb.Task_DELETE_VERSION_ROOT:
		versionRoots.Delete(b.tx, task.Key)
	case catalogpb.Task_DELETE_CHANGE_INDEX:
		b.rowCount += deleteIndexRange(b.tx, task.Key)
	}
	return true
}

// deleteRange deletes the rows from task.Key to end and passes each to onDelete. If the batch fills first, it advances
// task.Key and returns false.
func deleteRange[Row any](
	batch *taskBatch, table state.Table[Row], task *catalogpb.Task, end state.Key, onDelete func(*Row),
) bool {
	for key, row := range table.Scan(batch.tx, task.Key, end) {
		if batch.isFull() {
			task.Key = slices.Clone(key)
			return false
		}
		batch.rowCount++
		table.Delete(batch.tx, key)
		onDelete(row)
	}
	return true
}

// purgeTrashEntry does nothing if the entry has been restored.
func purgeTrashEntry(tx *state.Tx, deletedEpoch uint64, key state.Key) {
	if row := deleteTrashRow(tx, key); row != nil {
		purgeInode(tx, deletedEpoch, row.File)
	}
}

// purgeInode purges an inode that was deleted in deletedEpoch and whose entry is gone. Its superseded versions and
// its children in the trash have tasks of their own.
func purgeInode(tx *state.Tx, deletedEpoch uint64, file *protocol.FileInfo) {
	locations.Delete(tx, state.NewKey(file.Inode))
	refundMetadata(tx, file)
	switch file.Type {
	case fileType:
		expireVersion(tx, file.Version)
	case directoryType:
		directoryUsage.Delete(tx, state.NewKey(file.Inode))
		queueDirectoryPurge(tx, deletedEpoch, file.Inode)
	}
}

func queueDirectoryPurge(tx *state.Tx, deletedEpoch, inode uint64) {
	// A new ID sorts after every task of deletedEpoch, and so after the queue's cursor.
	purgeQueue.push(tx, deletedEpoch, lastID.Increment(tx), &catalogpb.Task{
		Kind: catalogpb.Task_PURGE_DIRECTORY, Key: state.NewKey(inode),
	})
}

// expireVersion purges a version whose retention has passed, unless the purge command has taken it over.
func expireVersion(tx *state.Tx, version uint64) {
	if row := versions.Get(tx, state.NewKey(version)); row != nil && !row.IsRetiredEarly {
		purgeVersion(tx, version, row)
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
	MarkDirty(tx, block.FamilyID(row.Family))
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

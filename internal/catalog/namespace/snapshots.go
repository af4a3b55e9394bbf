package namespace

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A snapshot is a directory's inode and a revision. It copies nothing, and holds the rows that it contains once their
// retention ends: see holder_search.go. It moves one way:
//
//	named -> removed -> released
//
// A removed snapshot is released when no lease pins it and every lease has observed a later epoch (R4).

// maxReaderSnapshotLifetime applies to a user who may not write the whole directory.
const maxReaderSnapshotLifetime = 7 * 24 * time.Hour

var (
	createSnapshotCommand = state.NewCommand[catalogpb.CreateSnapshot, protocol.CommitResult](202, "CreateSnapshot")
	removeSnapshotCommand = state.NewCommand[catalogpb.RemoveSnapshot, protocol.CommitResult](203, "RemoveSnapshot")
)

func registerSnapshotCommands(machine *state.Machine) {
	createSnapshotCommand.Register(machine, applyCreateSnapshot)
	removeSnapshotCommand.Register(machine, applyRemoveSnapshot)
	scheduleCommand.Register(machine, applyScheduleSnapshots)
	runSchedulesCommand.Register(machine, applyRunSchedules)
}

// decideSnapshotAttempt is decideAttempt for a change of snapshots, which returns one file or a refusal.
func decideSnapshotAttempt(
	tx *state.Tx, caller *catalogpb.Caller, attempt *protocol.Attempt, action, name string,
	change func() (*protocol.FileInfo, error),
) (*protocol.CommitResult, error) {
	return decideAttempt(tx, caller.User, attempt, nil, func() *protocol.CommitResult {
		var file *protocol.FileInfo
		if err := tx.Try(func() (err error) {
			file, err = change()
			return err
		}); err != nil {
			return newRefusal(err)
		}
		auditSnapshotChange(tx, caller, action, name, file)
		return &protocol.CommitResult{Files: []*protocol.FileInfo{file}}
	})
}

func auditSnapshotChange(tx *state.Tx, caller *catalogpb.Caller, action, name string, file *protocol.FileInfo) {
	audit.AppendRecord(tx, &protocol.AuditRecord{
		Time: caller.Time, User: caller.User, Action: action, Path: file.Path, Version: file.Version, Detail: name,
	})
}

func applyCreateSnapshot(tx *state.Tx, command *catalogpb.CreateSnapshot) (*protocol.CommitResult, error) {
	request := command.Request
	return decideSnapshotAttempt(tx, command.Caller, request.Attempt, "create_snapshot", request.Name,
		func() (*protocol.FileInfo, error) {
			row := &catalogpb.SnapshotRow{Name: request.Name}
			return createSnapshot(tx, command.Caller, request.Path, time.Duration(request.Lifetime), row)
		})
}

// createSnapshot completes and stores row, which has a name. A lifetime of 0 is unlimited.
func createSnapshot(
	tx *state.Tx, caller *catalogpb.Caller, path string, lifetime time.Duration, row *catalogpb.SnapshotRow,
) (*protocol.FileInfo, error) {
	permissions := loadCallerPermissions(tx, caller)
	directory, err := resolveDirectory(tx, permissions, path)
	if err != nil {
		return nil, err
	}
	row.Directory, row.Path, row.Revision = directory.file.Inode, directory.String(), tx.Revision()
	row.User, row.CreatedTime = caller.User, caller.Time
	if row.IsByReader = permissions.CheckTree(writeLevel, row.Path) != nil; row.IsByReader {
		if err := authorizeReaderSnapshot(tx, permissions, row, lifetime); err != nil {
			return nil, err
		}
	}
	if findNamedSnapshot(tx, resolveSnapshotPath(tx, directory.names)[len(directory.names)], row.Name) != 0 {
		return nil, errcode.Conflict.Errorf("%q already has a snapshot %q", row.Path, row.Name)
	}
	id := lastID.Increment(tx)
	if lifetime != 0 {
		row.ExpiryTime, row.ExpiryEpoch = caller.Time+int64(lifetime), GetEpoch(tx)+GetSettings(tx).CountEpochs(lifetime)
		expiryQueue.push(tx, row.ExpiryEpoch, id, &catalogpb.Task{Kind: catalogpb.Task_EXPIRE_SNAPSHOT})
	}
	return describeSnapshotChange(id, row.Path, row), storeSnapshot(tx, id, row, directory.file)
}

func authorizeReaderSnapshot(
	reader state.Reader, permissions access.Permissions, row *catalogpb.SnapshotRow, lifetime time.Duration,
) error {
	if err := permissions.CheckPath(readLevel, row.Path); err != nil {
		return err
	}
	if lifetime == 0 || lifetime > maxReaderSnapshotLifetime {
		return errcode.PermissionDenied.Errorf("user %q has no write grant for all of %q, so the snapshot must expire "+
			"within %s", row.User, row.Path, units.FormatDuration(maxReaderSnapshotLifetime))
	}
	heldBytes, limit := getUserUsage(reader, row.User).SnapshotBytes, GetSettings(reader).ReaderSnapshotLimit
	if heldBytes > limit {
		return errcode.QuotaExceeded.Errorf("the snapshots that user %q took without a write grant hold %s, more than "+
			"reader_snapshot_limit=%s: remove some", row.User, units.FormatSize(int64(heldBytes)),
			units.FormatSize(int64(limit)))
	}
	return nil
}

// storeSnapshot writes a new snapshot's rows, and then checks the limits. root is its directory's entry.
func storeSnapshot(tx *state.Tx, id uint64, row *catalogpb.SnapshotRow, root *protocol.FileInfo) error {
	snapshots.Put(tx, state.NewKey(id), row)
	snapshotRoots.Put(tx, state.NewKey(id), root)
	snapshotNames.Put(tx, newEntryKey(row.Directory, row.Name), &catalogpb.SnapshotReference{Id: id})
	var snapshotCount int
	updateSnapshotDirectory(tx, row.Directory, func(directory *catalogpb.SnapshotDirectory) {
		list := selectSnapshotList(directory, row.IsByReader)
		list.Ids, list.Revisions = append(list.Ids, id), append(list.Revisions, row.Revision)
		snapshotCount = len(list.Ids)
	})
	updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) {
		summary.LastRevision = row.Revision
		if summary.Count++; row.IsByReader {
			summary.ReaderCount++
		}
	})
	usage := updateUserUsage(tx, row.User, func(usage *catalogpb.UserUsage) {
		usage.MetadataBytes += measureMetadata(root)
	})
	return cmp.Or(limits.Check("number of snapshots of one directory", snapshotCount, limits.MaxSnapshotsPerDirectory),
		checkUserMetadata(tx, row.User, usage.MetadataBytes))
}

func updateSnapshotSummary(tx *state.Tx, update func(*catalogpb.SnapshotSummary)) {
	summary := cmp.Or(snapshotSummary.Get(tx, nil), &catalogpb.SnapshotSummary{})
	if update(summary); summary.Count > 0 {
		snapshotSummary.Put(tx, nil, summary)
	} else {
		snapshotSummary.Delete(tx, nil)
	}
}

// describeSnapshotChange returns the file of a CommitResult.
func describeSnapshotChange(id uint64, path string, row *catalogpb.SnapshotRow) *protocol.FileInfo {
	return &protocol.FileInfo{
		Path: path, Type: directoryType, Inode: row.Directory, Version: id, Author: row.User, CommitTime: row.CreatedTime,
	}
}

func applyRemoveSnapshot(tx *state.Tx, command *catalogpb.RemoveSnapshot) (*protocol.CommitResult, error) {
	request, caller := command.Request, command.Caller
	return decideSnapshotAttempt(tx, caller, request.Attempt, "remove_snapshot", request.Name,
		func() (*protocol.FileInfo, error) {
			permissions := loadCallerPermissions(tx, caller)
			path, names, err := expandVisiblePath(tx, permissions, request.Path)
			if err != nil {
				return nil, err
			}
			id := findNamedSnapshot(tx, resolveSnapshotPath(tx, names)[len(names)], request.Name)
			row := snapshots.Get(tx, state.NewKey(id))
			switch {
			case row == nil || !isSnapshotVisible(permissions, row, path):
				return nil, errcode.NotFound.Errorf("%q has no snapshot %q", path, request.Name)
			case row.User != caller.User && !permissions.IsAdmin():
				return nil, errcode.PermissionDenied.Errorf(
					"snapshot %q of %q belongs to user %q, and only that user or an administrator may remove it",
					row.Name, path, row.User)
			}
			removeSnapshot(tx, id)
			return describeSnapshotChange(id, path, row), nil
		})
}

// removeSnapshot frees the name of a snapshot that has one, and queues its release.
func removeSnapshot(tx *state.Tx, id uint64) {
	row := snapshots.Get(tx, state.NewKey(id))
	row.IsRemoved = true
	snapshotNames.Delete(tx, newEntryKey(row.Directory, row.Name))
	if row.ExpiryEpoch != 0 {
		expiryQueue.tasks.Delete(tx, state.NewKey(row.ExpiryEpoch, id))
	}
	queueSnapshotRelease(tx, id, row)
}

func queueSnapshotRelease(tx *state.Tx, id uint64, row *catalogpb.SnapshotRow) {
	snapshots.Put(tx, state.NewKey(id), row)
	// The snapshot counts as removed from the start of the next epoch (R4).
	releaseQueue.push(tx, GetEpoch(tx)+1, id,
		&catalogpb.Task{Kind: catalogpb.Task_RELEASE_SNAPSHOT, Key: state.NewKey(id)})
}

// resumeSnapshotRelease follows the end of a snapshot's last pin.
func resumeSnapshotRelease(tx *state.Tx, id uint64) {
	if row := snapshots.Get(tx, state.NewKey(id)); row.IsReleaseDeferred {
		row.IsReleaseDeferred = false
		queueSnapshotRelease(tx, id, row)
	}
}

// releaseSnapshot passes each row that a removed snapshot holds to another one, or purges it. It reports whether the
// task is finished.
func (b *taskBatch) releaseSnapshot(id uint64, task *catalogpb.Task) bool {
	tx, key := b.tx, state.NewKey(id)
	if row := snapshots.Get(tx, key); row != nil {
		if pinCounts.Get(tx, id) > 0 {
			row.IsReleaseDeferred = true
			snapshots.Put(tx, key, row)
			return true
		}
		b.deleteSnapshot(id, row)
	}
	if !deleteRange(b, heldRows, task, state.NewKey(id+1), func(_ state.Key, row *catalogpb.HeldRow) {
		b.resumeSearch(row)
	}) {
		return false
	}
	updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) { summary.Count-- })
	return true
}

// deleteSnapshot leaves the snapshot in the summary's count, because its rows are still held.
func (b *taskBatch) deleteSnapshot(id uint64, row *catalogpb.SnapshotRow) {
	tx, key := b.tx, state.NewKey(id)
	refundMetadataBytes(tx, row.User, measureMetadata(snapshotRoots.Get(tx, key)))
	snapshots.Delete(tx, key)
	snapshotRoots.Delete(tx, key)
	updateSnapshotDirectory(tx, row.Directory, func(directory *catalogpb.SnapshotDirectory) {
		list := selectSnapshotList(directory, row.IsByReader)
		index, _ := slices.BinarySearch(list.Ids, id)
		list.Ids, list.Revisions = slices.Delete(list.Ids, index, index+1), slices.Delete(list.Revisions, index, index+1)
	})
	if row.IsByReader {
		updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) { summary.ReaderCount-- })
	}
	b.holders.forgetInode(row.Directory)
}

package namespace

import (
	"cmp"
	"path"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// A snapshot whose revision the destination never shows is taken of a copy in the staging directory. It is then named
// as if that copy had been deleted at the snapshot's path.

func (e *editor) changeMirroredSnapshots(update *protocol.MirrorUpdate) error {
	for _, id := range update.RemovedSnapshots {
		if row, snapshotPath := findMirroredSnapshot(e.tx, update.Path, id); row != nil {
			removeSnapshot(e.tx, id)
			auditSnapshotChange(e.tx, e.caller, "remove_snapshot", row.Name, describeSnapshotChange(id, snapshotPath, row))
		}
	}
	for _, moved := range update.MovedSnapshots {
		row, snapshotPath := findMirroredSnapshot(e.tx, update.Path, moved.Id)
		if row == nil {
			continue
		}
		if canRelocate(e.tx, row.Directory, snapshotPath, moved.Path, update.MovedSnapshots) {
			relocateSnapshotDirectory(e.tx, row.Directory, moved.Path)
		} else {
			removeSnapshot(e.tx, moved.Id) // The mirror copies it again.
		}
	}
	for _, created := range update.CreatedSnapshots {
		if err := e.createMirroredSnapshot(created); err != nil {
			return err
		}
	}
	return nil
}

// canRelocate reports whether directory is deleted, and moves sends each of its named snapshots to newPath. They can be
// copies from several directories of the source, which had one path at different times.
func canRelocate(
	reader state.Reader, directory uint64, oldPath, newPath string, moves []*protocol.MirrorSnapshot,
) bool {
	if current, err := resolvePath(reader, oldPath); err == nil && current.file.GetInode() == directory {
		return false
	}
	for _, named := range snapshotNames.ScanPrefix(reader, state.NewKey(directory)) {
		isItsMove := func(move *protocol.MirrorSnapshot) bool { return move.Id == named.Id && move.Path == newPath }
		if !slices.ContainsFunc(moves, isItsMove) {
			return false
		}
	}
	return true
}

// findMirroredSnapshot returns nil unless id is a named snapshot at or below root that a mirror has created.
func findMirroredSnapshot(reader state.Reader, root string, id uint64) (*catalogpb.SnapshotRow, string) {
	if row := snapshots.Get(reader, state.NewKey(id)); row.GetSourceId() != 0 && !row.IsRemoved {
		if snapshotPath := findSnapshotPath(reader, row.Directory); limits.ContainsPath(root, snapshotPath) {
			return row, snapshotPath
		}
	}
	return nil, ""
}

func (e *editor) createMirroredSnapshot(snapshot *protocol.MirrorSnapshot) error {
	directory, err := resolveDirectory(e.tx, e.permissions, cmp.Or(snapshot.StagedPath, snapshot.Path))
	if err != nil {
		return err
	}
	if snapshotNames.Has(e.tx, newEntryKey(directory.file.Inode, snapshot.Name)) {
		return errcode.Conflict.Errorf("%q already has a snapshot %q", snapshot.Path, snapshot.Name)
	}
	id, row := lastID.Increment(e.tx), &catalogpb.SnapshotRow{
		Directory: directory.file.Inode, Revision: e.tx.Revision(), Name: snapshot.Name, User: e.caller.User,
		Path: snapshot.Path, CreatedTime: snapshot.CreatedTime, SourceId: snapshot.SourceId,
	}
	if err := storeSnapshot(e.tx, id, row, directory.file); err != nil {
		return err
	}
	if snapshot.StagedPath != "" {
		relocateSnapshotDirectory(e.tx, row.Directory, snapshot.Path)
	}
	auditSnapshotChange(e.tx, e.caller, "create_snapshot", row.Name, describeSnapshotChange(id, row.Path, row))
	return nil
}

// relocateSnapshotDirectory names the snapshots of directory by newPath, below the live directories of that path and
// below rows without an inode for the missing ones. directory is not live at its present path.
func relocateSnapshotDirectory(tx *state.Tx, directory uint64, newPath string) {
	updateSnapshotSummary(tx, func(summary *catalogpb.SnapshotSummary) { summary.HasRelocatedDirectories = true })
	names, _ := limits.SplitPath(path.Dir(newPath))
	parent := uint64(rootInode)
	for ; len(names) > 0; names = names[1:] {
		file := entries.Get(tx, newEntryKey(parent, names[0]))
		if file.GetType() != directoryType {
			break
		}
		parent = file.Inode
	}
	for _, name := range names {
		placeholder := lastID.Increment(tx)
		snapshotDirectories.Put(tx, state.NewKey(placeholder), &catalogpb.SnapshotDirectory{Parent: parent, Name: name})
		updateSnapshotDirectory(tx, parent, setSnapshotPath(tx, newSnapshotPathKey(parent, name, placeholder), true))
		parent = placeholder
	}
	writer := entryWriter{tx: tx, hasMovedSnapshots: true}
	writer.moveSnapshotDirectory(directory, &catalogpb.Location{Parent: parent, Name: path.Base(newPath)})
}

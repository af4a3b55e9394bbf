package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// snapshotDirectories and snapshotPaths are a tree of the directories that have snapshots at or below them, at their
// current or last locations. So a snapshot follows its directory's renames, and stays at the last path after a deletion
// or a rollback. One path may then have several directories.

func newSnapshotPathKey(parent uint64, name string, directory uint64) state.Key {
	return binary.BigEndian.AppendUint64(newTrashPrefix(parent, name), directory)
}

var (
	sharedSnapshotSummary     = state.SharedRows[catalogpb.SnapshotSummary]{Table: snapshotSummary}
	sharedSnapshotDirectories = state.SharedRows[catalogpb.SnapshotDirectory]{Table: snapshotDirectories}
)

// hasSnapshotSince is false if no snapshot can contain a row that has started at revision.
func (w *entryWriter) hasSnapshotSince(revision uint64) bool {
	return w.hasSnapshots && sharedSnapshotSummary.Get(w.tx, nil).LastRevision >= revision
}

// selectSnapshotList returns one of row's lists, which it creates if that is absent.
func selectSnapshotList(row *catalogpb.SnapshotDirectory, isByReader bool) *catalogpb.SnapshotList {
	list := &row.ByWriters
	if isByReader {
		list = &row.ByReaders
	}
	if *list == nil {
		*list = &catalogpb.SnapshotList{}
	}
	return *list
}

// updateSnapshotDirectory changes directory's row. It adds and removes rows up to the root, so that exactly those
// exist which have a snapshot or a child. A directory without a row must have a location.
func updateSnapshotDirectory(tx *state.Tx, directory uint64, update func(*catalogpb.SnapshotDirectory)) {
	for {
		key := state.NewKey(directory)
		row := snapshotDirectories.Get(tx, key)
		existed := row != nil
		if !existed {
			location := locations.Get(tx, key)
			row = &catalogpb.SnapshotDirectory{Parent: location.GetParent(), Name: location.GetName()}
		}
		update(row)
		exists := row.ChildCount > 0 || len(row.ByWriters.GetIds())+len(row.ByReaders.GetIds()) > 0
		if exists {
			snapshotDirectories.Put(tx, key, row)
		} else {
			snapshotDirectories.Delete(tx, key)
		}
		if exists == existed || directory == rootInode {
			return
		}
		update = setSnapshotPath(tx, newSnapshotPathKey(row.Parent, row.Name, directory), exists)
		directory = row.Parent
	}
}

// setSnapshotPath adds or deletes a row of snapshotPaths, and returns the update that the parent needs.
func setSnapshotPath(tx *state.Tx, key state.Key, exists bool) func(*catalogpb.SnapshotDirectory) {
	if exists {
		snapshotPaths.Put(tx, key, &protocol.Empty{})
		return func(parent *catalogpb.SnapshotDirectory) { parent.ChildCount++ }
	}
	snapshotPaths.Delete(tx, key)
	return func(parent *catalogpb.SnapshotDirectory) { parent.ChildCount-- }
}

// moveSnapshotDirectory follows the link of a directory at location.
func (w *entryWriter) moveSnapshotDirectory(directory uint64, location *catalogpb.Location) {
	// A directory that this command has created has no row, unless the command has also moved snapshots into it.
	if directory >= w.firstNewID && !w.hasMovedSnapshots {
		return
	}
	tx := w.tx
	row := snapshotDirectories.Get(tx, state.NewKey(directory))
	if row == nil || row.Parent == location.Parent && row.Name == location.Name {
		return
	}
	oldParent, oldKey := row.Parent, newSnapshotPathKey(row.Parent, row.Name, directory)
	row.Parent, row.Name, w.hasMovedSnapshots = location.Parent, location.Name, true
	snapshotDirectories.Put(tx, state.NewKey(directory), row)
	updateSnapshotDirectory(tx, row.Parent, setSnapshotPath(tx, newSnapshotPathKey(row.Parent, row.Name, directory), true))
	updateSnapshotDirectory(tx, oldParent, setSnapshotPath(tx, oldKey, false))
}

// findSnapshotPath returns the current or last path of a directory that has a row.
func findSnapshotPath(reader state.Reader, directory uint64) string {
	var names []string
	for directory != rootInode {
		row := snapshotDirectories.Get(reader, state.NewKey(directory))
		names, directory = append(names, row.Name), row.Parent
	}
	slices.Reverse(names)
	return limits.JoinPath(names)
}

// listSnapshotChildren returns the directories that are or last were at name in any of parents.
func listSnapshotChildren(reader state.Reader, parents []uint64, name string) (children []uint64) {
	for _, parent := range parents {
		for key := range snapshotPaths.ScanPrefix(reader, newTrashPrefix(parent, name)) {
			children = append(children, key[len(key)-8:].Uint64(0))
		}
	}
	return children
}

// findNextSnapshotChild returns the lowest name from firstName on in any of parents, or "".
func findNextSnapshotChild(reader state.Reader, parents []uint64, firstName string) (next string) {
	for _, parent := range parents {
		for key := range snapshotPaths.Scan(reader, newEntryKey(parent, firstName), state.NewKey(parent+1)) {
			if name := decodeLocation(key).Name; next == "" || name < next {
				next = name
			}
			break
		}
	}
	return next
}

// resolveSnapshotPath returns the directories of "/" and of each longer prefix of names.
func resolveSnapshotPath(reader state.Reader, names []string) [][]uint64 {
	directories := [][]uint64{{rootInode}}
	for depth, name := range names {
		directories = append(directories, listSnapshotChildren(reader, directories[depth], name))
	}
	return directories
}

// findNamedSnapshot returns the ID of the snapshot name of any of directories, or 0. A rename can bring two of one name
// to a path, and the newer one then hides the older.
func findNamedSnapshot(reader state.Reader, directories []uint64, name string) (id uint64) {
	for _, directory := range directories {
		id = max(id, snapshotNames.Get(reader, newEntryKey(directory, name)).GetId())
	}
	return id
}

// listSnapshotIDs returns those of directories, including the removed ones, oldest first.
func listSnapshotIDs(reader state.Reader, directories []uint64) (ids []uint64) {
	for _, directory := range directories {
		row := snapshotDirectories.Get(reader, state.NewKey(directory))
		ids = append(append(ids, row.GetByWriters().GetIds()...), row.GetByReaders().GetIds()...)
	}
	slices.Sort(ids)
	return ids
}

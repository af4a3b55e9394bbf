package namespace

import (
	"math"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// newTrashPrefix ends in NUL, which no name contains, so that it matches one name only.
func newTrashPrefix(parent uint64, name string) state.Key { return newEntryKey(parent, name+"\x00") }

// newTrashKey orders the deletions of one name from newest to oldest.
func newTrashKey(location *catalogpb.Location, deletion uint64) state.Key {
	return append(newTrashPrefix(location.Parent, location.Name), state.NewKey(^deletion)...)
}

func decodeDeletion(key state.Key) uint64 { return ^key[len(key)-8:].Uint64(0) }

// decodeLocation returns the directory and the name in a key of entries or trash.
func decodeLocation(key state.Key) *catalogpb.Location {
	name, _, _ := strings.Cut(key.Text(1), "\x00")
	return &catalogpb.Location{Parent: key.Uint64(0), Name: name}
}

func isRetained(reader state.Reader, row *catalogpb.TrashEntry) bool {
	return row != nil && row.DeletedEpoch >= retiredBefore.Get(reader)
}

// moveToTrash deletes the entry at target, and with it everything below it, in constant time.
// successor is the inode of the file that it is renamed over, or 0.
func (e *editor) moveToTrash(target *resolvedPath, remove *protocol.Remove, successor uint64) {
	tx := e.tx
	e.touchParent(target)
	row := &catalogpb.TrashEntry{File: target.file, DeletedEpoch: GetEpoch(tx)}
	if e.level >= feature.Level2 {
		row.Path = target.String()
		if remove != nil {
			row.Lease, row.RemovedTime = uint64(block.TransactionID(e.transactions[0]).Lease()), e.caller.Time
		}
		row.KeptBytes = e.computeKeptBytes(target.file, remove)
		updateKeptBytes(tx, row.File.Author, 0, row.KeptBytes)
	}
	if e.level >= feature.Level3 {
		row.ClientTime = remove.GetClientTime()
	}
	e.trashEntry(target.getLocation(), row, successor)
}

// computeKeptBytes returns 0 for another user's file, because kept bytes count against their author's uploads.
func (e *editor) computeKeptBytes(file *protocol.FileInfo, remove *protocol.Remove) uint64 {
	if file.Author != e.caller.User {
		return 0
	}
	return min(remove.GetKeptBytes(), file.Root.GetSize())
}

// deleteTrashRow returns the row, or nil if there is none.
func deleteTrashRow(tx *state.Tx, key state.Key) *catalogpb.TrashEntry {
	row := trash.Get(tx, key)
	if row != nil {
		trash.Delete(tx, key)
		updateKeptBytes(tx, row.File.Author, row.KeptBytes, 0)
	}
	return row
}

// notDeleted is the deletion of a current entry. It is newer than any other.
const notDeleted = math.MaxUint64

// storedEntry is an inode and the row that holds it.
type storedEntry struct {
	file *protocol.FileInfo
	key  state.Key
	// trashRow is nil if the row is in entries, as it also is for an entry inside a deleted directory.
	trashRow *catalogpb.TrashEntry
	// parent is nil for the directory at which a search has started.
	parent *storedEntry
	// deletion is the ID of the deletion of this entry, or else of its nearest deleted ancestor.
	deletion uint64
	// undeletedName is a name that this directory is known to have no trash row of, or empty.
	undeletedName string
}

// findChild returns the newest retained entry of name in this directory, or nil.
func (e *storedEntry) findChild(reader state.Reader, name string) *storedEntry {
	key := newEntryKey(e.file.Inode, name)
	if file := entries.Get(reader, key); file != nil {
		return &storedEntry{file: file, key: key, parent: e, deletion: e.deletion}
	}
	return e.findDeletedChild(reader, key)
}

// findDeletedChild returns the next older retained entry of the name in newerKey, or nil.
func (e *storedEntry) findDeletedChild(reader state.Reader, newerKey state.Key) *storedEntry {
	name := decodeLocation(newerKey).Name
	if name == e.undeletedName {
		return nil
	}
	end := newEntryKey(e.file.Inode, name+"\x01")
	for key, row := range trash.Scan(reader, newerKey.AppendText("\x00"), end) {
		if !isRetained(reader, row) {
			break
		}
		return &storedEntry{file: row.File, key: key, trashRow: row, parent: e, deletion: decodeDeletion(key)}
	}
	return nil
}

// listAncestors returns the directories whose usage includes the entry: those up to the start of the search, or to the
// nearest one in the trash.
func (e *storedEntry) listAncestors() (ancestors []uint64) {
	for entry := e; entry.trashRow == nil && entry.parent != nil; entry = entry.parent {
		ancestors = append(ancestors, entry.parent.file.Inode)
	}
	return ancestors
}

// findDeletion returns the trash row of the entry or of its nearest deleted ancestor, and the entry's path at that
// time. The path is empty if the entry is current, or if v0.1.0 has deleted it.
func (e *storedEntry) findDeletion() (row *catalogpb.TrashEntry, deletedPath string) {
	var names []string
	entry := e
	for ; entry.trashRow == nil && entry.parent != nil; entry = entry.parent {
		names = append(names, entry.key.Text(1))
	}
	if entry.trashRow.GetPath() == "" {
		return entry.trashRow, ""
	}
	names = append(names, entry.trashRow.Path)
	slices.Reverse(names)
	return entry.trashRow, strings.Join(names, "/")
}

// moveTo links the entry at location and removes its old row. A purge task for that row then finds nothing.
// The caller adds the usage at location.
func (e *storedEntry) moveTo(writer *entryWriter, location *catalogpb.Location) {
	tx := writer.tx
	if e.trashRow != nil {
		writer.untrashEntry(e.key)
	} else {
		writer.deleteEntry(e.key)
	}
	updateUsage(tx, e.listAncestors(), getUsage(tx, e.file), usage{})
	writer.linkEntry(location, e.file)
}

package namespace

import (
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// newTrashPrefix ends in NUL, which no name contains, so that it matches one name only.
func newTrashPrefix(parent uint64, name string) state.Key { return newEntryKey(parent, name+"\x00") }

// newTrashKey orders the deletions of one name from newest to oldest.
func newTrashKey(location *catalogpb.Location, deletion uint64) state.Key {
	return append(newTrashPrefix(location.Parent, location.Name), state.NewKey(^deletion)...)
}

// moveToTrash deletes the entry at target, and with it everything below it, in constant time.
func (e *editor) moveToTrash(target *resolvedPath, remove *protocol.Remove) {
	tx := e.tx
	deletion, epoch := lastID.Increment(tx), GetEpoch(tx)
	key := newTrashKey(target.getLocation(), deletion)
	entries.Delete(tx, target.getEntryKey())
	e.touchParent(target)
	row := &catalogpb.TrashEntry{File: target.file, DeletedEpoch: epoch}
	if e.level >= feature.Level2 {
		row.KeptBytes = min(remove.GetKeptBytes(), target.file.Root.GetSize())
		updateKeptBytes(tx, row.File.Author, 0, row.KeptBytes)
	}
	trash.Put(tx, key, row)
	purgeQueue.push(tx, epoch, deletion, &catalogpb.Task{Kind: catalogpb.Task_PURGE_TRASH_ENTRY, Key: key})
}

// deleteTrashRow returns the entry that the row held, or nil if there is no row.
func deleteTrashRow(tx *state.Tx, key state.Key) *protocol.FileInfo {
	row := trash.Get(tx, key)
	if row != nil {
		trash.Delete(tx, key)
		updateKeptBytes(tx, row.File.Author, row.KeptBytes, 0)
	}
	return row.GetFile()
}

// storedEntry is an inode and the row that holds it.
type storedEntry struct {
	file *protocol.FileInfo
	key  state.Key
	// inTrash selects key's table. It is false for an entry inside a deleted directory.
	inTrash bool
	// ancestors are the directories whose usage includes the entry: those up to the root or to the nearest
	// one in the trash.
	ancestors []uint64
}

// getChildAncestors returns the ancestors of the entries in this directory.
func (e storedEntry) getChildAncestors() []uint64 {
	return append(slices.Clip(e.ancestors), e.file.Inode)
}

// moveTo links the entry at location and removes its old row. A purge task for that row then finds nothing.
// The caller adds the usage at location.
func (e storedEntry) moveTo(tx *state.Tx, location *catalogpb.Location) {
	if e.inTrash {
		deleteTrashRow(tx, e.key)
	} else {
		entries.Delete(tx, e.key)
	}
	updateUsage(tx, e.ancestors, getLogicalSize(tx, e.file), 0)
	linkEntry(tx, location, e.file)
}

// scanPathInodes yields the inode that is at a path, then those that were at it when they or an ancestor were deleted
// and are still retained, newest first.
func scanPathInodes(reader state.Reader, names []string) iter.Seq[storedEntry] {
	if len(names) == 0 {
		return scanNameInodes(reader, 0, "")
	}
	last := len(names) - 1
	return func(yield func(storedEntry) bool) {
		for parent := range scanPathInodes(reader, names[:last]) {
			for entry := range scanNameInodes(reader, parent.file.Inode, names[last]) {
				if !entry.inTrash {
					entry.ancestors = parent.getChildAncestors()
				}
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// scanNameInodes is scanPathInodes for one name in one directory.
func scanNameInodes(reader state.Reader, parent uint64, name string) iter.Seq[storedEntry] {
	return func(yield func(storedEntry) bool) {
		key := newEntryKey(parent, name)
		if file := entries.Get(reader, key); file != nil && !yield(storedEntry{file: file, key: key}) {
			return
		}
		for key, row := range trash.ScanPrefix(reader, newTrashPrefix(parent, name)) {
			if row.DeletedEpoch < retiredBefore.Get(reader) || !yield(storedEntry{file: row.File, key: key, inTrash: true}) {
				return
			}
		}
	}
}

package namespace

import (
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// entryWriter makes every write of one command to entries, locations and trash, except for purges.
//
// From feature level 3 on, an entry or a location is current in the revisions [start, end). An absent start is 0. A row
// that ends is copied to pastEntries or pastLocations, unless it has started in the same command, and is listed in the
// command's ChangeRecord, which purges it after the retention period. Both are keyed by the revision, so
// such a command must not share its log entry with another.
type entryWriter struct {
	tx    *state.Tx
	level feature.Level
	// caller is nil for a command that changes nothing visible.
	caller *catalogpb.Caller
	// firstNewID is the lowest ID that the command can allocate.
	firstNewID uint64
	// record has the changes and tasks that are not stored yet, or is nil. It follows storedRecordCount others.
	record            *recordBuilder
	storedRecordCount uint64
	// historyBytes is the sum of the records' MetadataBytes.
	historyBytes uint64
	// hasOtherThanRemovals is true once a change has a kind other than Change_REMOVED.
	hasOtherThanRemovals bool
	// hasSnapshots makes ended rows carry what their purge needs to exclude a snapshot without reading other rows.
	hasSnapshots, hasMovedSnapshots bool
	// mirror is nil unless the command is a mirror's commit.
	mirror *protocol.MirrorUpdate
	// clonedVersion is the source of the last clone, for its change.
	clonedVersion uint64
	// deferred is nil outside the body of a staged commit.
	deferred *deferredWrites
}

func newEntryWriter(tx *state.Tx, caller *catalogpb.Caller) entryWriter {
	return entryWriter{
		tx: tx, level: state.GetLevel(tx), caller: caller, firstNewID: lastID.Get(tx) + 1,
		hasSnapshots: snapshotSummary.Has(tx, nil),
	}
}

func (w *entryWriter) keepsHistory() bool { return w.level >= feature.Level3 }

// newPastEntryKey orders the past rows of one name by their end, so one seek finds the row of any revision. It is
// inlined, so that a key of the usual length stays on the stack.
func newPastEntryKey(entryKey state.Key, endRevision uint64) state.Key {
	const usualLength = 64
	return binary.BigEndian.AppendUint64(append(append(make(state.Key, 0, usualLength), entryKey...), 0), endRevision)
}

// newPastLocationKey orders an inode's past locations from newest to oldest, so one seek finds the last one that has
// started by any revision, even if it has ended.
func newPastLocationKey(inode, startRevision uint64) state.Key {
	return state.NewKey(inode, ^startRevision)
}

// putEntry stores file at key, which may hold an earlier row.
func (w *entryWriter) putEntry(key state.Key, file *protocol.FileInfo) {
	w.endEntry(key)
	w.insertEntry(key, file)
}

// insertEntry stores file at a key that is absent.
func (w *entryWriter) insertEntry(key state.Key, file *protocol.FileInfo) {
	if w.keepsHistory() {
		file.StartRevision = w.tx.Revision()
	}
	entries.Put(w.tx, key, file)
}

// overwriteTimes is putEntry for a directory whose times have advanced by under a second, and nothing else. It keeps no
// past row, so a read of the past may show those later times.
func (w *entryWriter) overwriteTimes(key state.Key, directory *protocol.FileInfo) {
	entries.Put(w.tx, key, directory)
}

func (w *entryWriter) deleteEntry(key state.Key) {
	w.endEntry(key)
	entries.Delete(w.tx, key)
}

// linkEntry stores file at a location that is absent, and new for its inode.
func (w *entryWriter) linkEntry(location *catalogpb.Location, file *protocol.FileInfo) {
	w.insertEntry(newEntryKey(location.Parent, location.Name), file)
	w.putLocation(file, location)
}

func (w *entryWriter) endEntry(key state.Key) {
	if !w.keepsHistory() {
		return
	}
	encoded, exists := entries.GetEncoded(w.tx, key)
	start := catalogpb.DecodeStartRevision(encoded)
	if !exists || start == w.tx.Revision() {
		return
	}
	pastEntries.PutEncoded(w.tx, newPastEntryKey(key, w.tx.Revision()), encoded)
	w.prepareRecord(len(encoded))
	w.record.EndedEntries = append(w.record.EndedEntries, w.record.copyKey(key))
	if w.hasSnapshots {
		w.record.EntryStarts = append(w.record.EntryStarts, start)
	}
}

// putLocation ends the earlier location of file, if it has one, and stores location.
func (w *entryWriter) putLocation(file *protocol.FileInfo, location *catalogpb.Location) {
	if w.keepsHistory() {
		// An inode that this command has created has no earlier location, and reading an absent row is slow.
		if file.Inode < w.firstNewID {
			w.keepPastLocation(file.Inode, locations.Get(w.tx, state.NewKey(file.Inode)), w.tx.Revision())
		}
		if file.Type == directoryType && w.hasSnapshots {
			w.moveSnapshotDirectory(file.Inode, location)
		}
		location.StartRevision = w.tx.Revision()
	}
	locations.Put(w.tx, state.NewKey(file.Inode), location)
}

// keepPastLocation ends row, unless it is nil or has ended already.
func (w *entryWriter) keepPastLocation(inode uint64, row *catalogpb.Location, endRevision uint64) {
	if row == nil || row.EndRevision != 0 {
		return
	}
	if row.EndRevision = endRevision; row.StartRevision < row.EndRevision {
		pastLocations.Put(w.tx, newPastLocationKey(inode, row.StartRevision), row)
		w.prepareRecord(0)
		w.record.EndedLocations = append(w.record.EndedLocations, inode, row.StartRevision)
	}
}

// markRenamed follows a rename whose result is file.
func (w *entryWriter) markRenamed(file *protocol.FileInfo) {
	if w.keepsHistory() && file.Type == fileType {
		location := locations.Get(w.tx, state.NewKey(file.Inode))
		location.RenamedRevision = w.tx.Revision()
		locations.Put(w.tx, state.NewKey(file.Inode), location)
	}
}

// trashEntry moves the entry at location to the trash. successor is the inode that it is renamed over, or 0.
func (w *entryWriter) trashEntry(location *catalogpb.Location, row *catalogpb.TrashEntry, successor uint64) {
	deletion, locationKey := lastID.Increment(w.tx), state.NewKey(row.File.Inode)
	trashKey := newTrashKey(location, deletion)
	w.deleteEntry(newEntryKey(location.Parent, location.Name))
	if w.keepsHistory() {
		row.DeletedRevision = w.tx.Revision()
		w.prepareRecord(0)
		w.record.DeletedEntries = append(w.record.DeletedEntries, trashKey)
	} else {
		purgeQueue.push(w.tx, row.DeletedEpoch, deletion,
			&catalogpb.Task{Kind: catalogpb.Task_PURGE_TRASH_ENTRY, Key: trashKey})
	}
	trash.Put(w.tx, trashKey, row)
	// The successor lets the file's inode paths and locks follow it.
	switch {
	case w.keepsHistory() && (row.File.Type == directoryType || successor != 0):
		location = locations.Get(w.tx, locationKey)
		if row.File.Type == directoryType {
			// A walk up from any other inode starts before its deletion, and so does not need the end.
			w.keepPastLocation(row.File.Inode, location, row.DeletedRevision)
		}
		location.Successor = successor
		locations.Put(w.tx, locationKey, location)
	case successor != 0 && w.level >= feature.Level2:
		location.Successor = successor
		locations.Put(w.tx, locationKey, location)
	}
}

// untrashEntry deletes the trash row at key, before its entry is linked again.
func (w *entryWriter) untrashEntry(key state.Key) {
	row := deleteTrashRow(w.tx, key)
	if row.DeletedRevision != 0 && w.keepsHistory() {
		locationKey := state.NewKey(row.File.Inode)
		location := locations.Get(w.tx, locationKey)
		w.keepPastLocation(row.File.Inode, location, row.DeletedRevision)
		locations.Put(w.tx, locationKey, location)
	}
}

// supersedeVersion starts the retention of the version of target's file, which was last current at path.
func (w *entryWriter) supersedeVersion(target *resolvedPath, path string, sharedBytes uint64) {
	file := target.file
	key := state.NewKey(file.Version)
	row := versions.Get(w.tx, key)
	row.SupersededEpoch = GetEpoch(w.tx)
	row.Author = file.Author
	row.ModifiedTime = file.ModifiedTime
	if w.level >= feature.Level2 {
		row.CommitTime, row.Path = file.CommitTime, path
	}
	if w.keepsHistory() {
		row.EndRevision, row.SharedBytes, row.Identity = w.tx.Revision(), sharedBytes, file.Identity
		if w.hasSnapshots {
			describeLastEntry(row, target.getParentInode(), file)
		}
		w.prepareRecord(0)
		w.record.SupersededVersions = append(w.record.SupersededVersions, file.Version)
	} else {
		purgeQueue.push(w.tx, row.SupersededEpoch, file.Version, &catalogpb.Task{Kind: catalogpb.Task_PURGE_VERSION})
	}
	versions.Put(w.tx, key, row)
}

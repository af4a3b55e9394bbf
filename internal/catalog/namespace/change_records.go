package namespace

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// These are part of the stored format.
const (
	// maxRecordItemCount bounds the changes and tasks of one record, and so the work of reading or purging it.
	maxRecordItemCount = 128
	// freeHistoryBytes of a past entry, or of a change's path, are not charged to the user's metadata.
	freeHistoryBytes = 512
	// maxClockAdjustment bounds how far a change's time is advanced to keep the times in order.
	maxClockAdjustment = time.Minute
)

// newRecordKey omits an index of 0. Consecutive keys then differ in their last byte, which the write buffer's
// hash table keeps in one cache line.
func newRecordKey(position uint64) state.Key {
	key := state.NewKey(protocol.GetChangeRevision(position))
	if index := uint16(position); index != 0 {
		key = binary.BigEndian.AppendUint16(key, index)
	}
	return key
}

func decodePosition(key state.Key) uint64 {
	var index uint16
	if suffix := key[len(state.NewKey(0)):]; len(suffix) > 0 {
		index = binary.BigEndian.Uint16(suffix)
	}
	return protocol.NewChangePosition(key.Uint64(0), uint64(index))
}

// describeEntry sets the fields of change that every kind has.
func describeEntry(
	change *protocol.Change, kind protocol.Change_Kind, path string, parent uint64, file *protocol.FileInfo,
) {
	change.Kind, change.Path, change.Parent = kind, path, parent
	change.Type, change.Inode, change.Version, change.Size = file.Type, file.Inode, file.Version, file.Root.GetSize()
}

// recordBuilder is a record with reusable memory for its changes and keys.
type recordBuilder struct {
	catalogpb.ChangeRecord
	itemCount int
	changes   [maxRecordItemCount]protocol.Change
	notes     [maxRecordItemCount]catalogpb.AuditNote
	keys      []byte
}

var recordBuilders = sync.Pool{New: func() any { return new(recordBuilder) }}

func (b *recordBuilder) copyKey(key state.Key) []byte {
	b.keys = append(b.keys, key...)
	return b.keys[len(b.keys)-len(key):]
}

func (b *recordBuilder) release() {
	clear(b.changes[:len(b.Changes)])
	clear(b.notes[:len(b.AuditNotes)])
	b.ChangeRecord = catalogpb.ChangeRecord{
		EndedEntries: b.EndedEntries[:0], EndedLocations: b.EndedLocations[:0], DeletedEntries: b.DeletedEntries[:0],
		SupersededVersions: b.SupersededVersions[:0], Changes: b.Changes[:0], EntryStarts: b.EntryStarts[:0],
		AuditNotes: b.AuditNotes[:0],
	}
	b.itemCount, b.keys = 0, b.keys[:0]
	recordBuilders.Put(b)
}

// appendChange adds a change of file to the change log. The caller may set its other fields until the next write.
func (w *entryWriter) appendChange(
	kind protocol.Change_Kind, path string, parent uint64, file *protocol.FileInfo,
) *protocol.Change {
	if !w.keepsHistory() {
		return &protocol.Change{}
	}
	w.prepareRecord(len(path))
	change := &w.record.changes[len(w.record.Changes)]
	describeEntry(change, kind, path, parent, file)
	w.record.Changes = append(w.record.Changes, change)
	w.hasOtherThanRemovals = w.hasOtherThanRemovals || kind != protocol.Change_REMOVED
	return change
}

// logChange is appendChange for the entry at target.
func (w *entryWriter) logChange(kind protocol.Change_Kind, target *resolvedPath) *protocol.Change {
	return w.appendChange(kind, target.String(), target.getParentInode(), target.file)
}

// prepareRecord makes room in w.record for one item, which keeps itemSize bytes until the record is purged.
func (w *entryWriter) prepareRecord(itemSize int) {
	if w.record == nil || w.record.itemCount == maxRecordItemCount {
		w.storeRecord()
		w.record = recordBuilders.Get().(*recordBuilder)
	}
	w.record.itemCount++
	if itemSize > freeHistoryBytes {
		w.record.MetadataBytes += uint64(itemSize - freeHistoryBytes)
	}
}

// storeRecord stores w.record, unless it is nil.
func (w *entryWriter) storeRecord() {
	if w.record == nil {
		return
	}
	if w.deferred != nil {
		w.deferred.addRecord(w.record)
		w.record = nil
		return
	}
	w.storeRecordAfter(audit.GetLastSequence(w.tx))
}

// storeRecordAfter stores w.record, which follows the audit record lastAuditSequence.
func (w *entryWriter) storeRecordAfter(lastAuditSequence uint64) {
	record, clockTime := &w.record.ChangeRecord, w.caller.GetTime()
	record.Epoch, record.User, record.Time = GetEpoch(w.tx), w.caller.GetUser(), int64(lastChangeTime.Get(w.tx))
	if record.Time == 0 && firstChangeRevision.Get(w.tx) == 0 {
		if start := findLogStart(w.tx); start != nil {
			changeLogStart.Put(w.tx, nil, start)
		}
		firstChangeRevision.Set(w.tx, w.tx.Revision())
	}
	if clockTime > record.Time {
		record.Time = clockTime
		lastChangeTime.Set(w.tx, uint64(clockTime))
	} else if record.Time-clockTime > int64(maxClockAdjustment) {
		record.ClockTime = clockTime
	}
	record.LastAuditSequence = lastAuditSequence
	w.flagForeignChanges(record.Changes)
	changeRecords.Put(w.tx, newRecordKey(protocol.NewChangePosition(w.tx.Revision(), w.storedRecordCount)), record)
	w.storedRecordCount++
	w.historyBytes += record.MetadataBytes
	w.record.release()
	w.record = nil
}

// findLogStart describes the last commit that is not in the log, or returns nil if there is none. One that precedes
// feature level 3 has the position 0.
func findLogStart(reader state.Reader) *catalogpb.ChangeLogStart {
	if firstChangeRevision.Get(reader) != 0 {
		return changeLogStart.Get(reader, nil)
	}
	if lastTime := audit.FindLastCommitTime(reader); lastTime != 0 {
		return &catalogpb.ChangeLogStart{Time: lastTime}
	}
	return nil
}

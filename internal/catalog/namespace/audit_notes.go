package namespace

import (
	"cmp"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// An operation's audit record would repeat its change. So the change record has only a note with the rest, and the
// audit record gets a row only if it has no such change, or if the change record is purged before it is archived.

// auditOperation follows an operation that has succeeded with file as its result.
func (w *entryWriter) auditOperation(operation *protocol.Operation, file *protocol.FileInfo) {
	action, sourcePath := describeOperation(operation)
	change := w.record.findUnauditedChange()
	if change.GetPath() != file.Path || change.Version != file.Version || len(sourcePath) > freeHistoryBytes {
		w.appendAuditRecord(newAuditRecord(w.caller, action, sourcePath, file))
		return
	}
	record := w.record
	note := &record.notes[len(record.AuditNotes)]
	note.Sequence, note.ChangeIndex = w.allocateAuditSequence(), uint32(len(record.Changes)-1)
	if note.Action = action; sourcePath != change.OldPath {
		note.SourcePath = sourcePath
	}
	record.AuditNotes = append(record.AuditNotes, note)
}

// findUnauditedChange returns the last change unless it has a note, or else nil. It accepts a nil builder.
func (b *recordBuilder) findUnauditedChange() *protocol.Change {
	if b == nil || len(b.Changes) == 0 {
		return nil
	}
	if notes := b.AuditNotes; len(notes) > 0 && int(notes[len(notes)-1].ChangeIndex) == len(b.Changes)-1 {
		return nil
	}
	return b.Changes[len(b.Changes)-1]
}

func expandAuditNote(record *catalogpb.ChangeRecord, note *catalogpb.AuditNote) *protocol.AuditRecord {
	change := record.Changes[note.ChangeIndex]
	return &protocol.AuditRecord{
		Sequence: note.Sequence, Time: cmp.Or(record.ClockTime, record.Time), User: record.User, Action: note.Action,
		Path: change.Path, Version: change.Version, Detail: cmp.Or(note.SourcePath, change.OldPath),
	}
}

// ScanAuditNotes implements audit.ScanFunc.
func ScanAuditNotes(reader state.Reader, first, end uint64) iter.Seq[*protocol.AuditRecord] {
	return func(yield func(*protocol.AuditRecord) bool) {
		after := searchRecords(reader,
			func(record *catalogpb.ChangeRecordTasks) bool { return record.LastAuditSequence >= first })
		// The search looks at the first record of each commit, and so may have passed the later ones that have first.
		start := protocol.NewChangePosition(protocol.GetChangeRevision(after), 0)
		for _, record := range changeRecords.Scan(reader, newRecordKey(start), nil) {
			for _, note := range record.AuditNotes {
				if note.Sequence >= first && note.Sequence < end && !yield(expandAuditNote(record, note)) {
					return
				}
			}
			if record.LastAuditSequence+1 >= end {
				return
			}
		}
	}
}

// keepAuditNotes precedes the deletion of the change record at key.
func keepAuditNotes(tx *state.Tx, key state.Key, tasks *catalogpb.ChangeRecordTasks) {
	if audit.IsArchived(tx, tasks.LastAuditSequence) {
		return
	}
	record := changeRecords.Get(tx, key)
	for _, note := range record.AuditNotes {
		audit.KeepRecord(tx, expandAuditNote(record, note))
	}
}

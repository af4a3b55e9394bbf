package namespace

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/protocodec"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxDeferredDirectoryCount bounds the link's work on usage rows, and on times. It is part of the stored format.
const maxDeferredDirectoryCount = 256

// deferredWrites is what the body of a staged commit leaves to its link, because it depends on rows that most other
// commits write: the log's time, the audit sequence, and the times of existing directories.
// usageBuffer has their usage.
type deferredWrites struct {
	// The audit sequences in records and auditRecords count from the commit's start, up to auditCount.
	records      []*recordBuilder
	auditRecords []*protocol.AuditRecord
	auditCount   uint64
	// touchedKeys has the entries of the directories whose times must still advance.
	touchedKeys map[string]bool
	// isRestoring is true during a restore, which reads directories other than its target.
	isRestoring bool
}

// untimedDirectories encodes what an operation reads in a directory that it touches.
var untimedDirectories = &state.Projection[protocol.FileInfo, string]{
	Table: entries,
	Project: func(encoded []byte) string {
		row := decodeVerifiedEntry(encoded)
		part, _ := protocodec.AppendMessage(nil, // It has just been decoded.
			&protocol.FileInfo{Inode: row.Inode, Ownership: row.Ownership, ExtendedAttributes: row.ExtendedAttributes})
		return string(part)
	},
}

func decodeVerifiedEntry(encoded []byte) *protocol.FileInfo {
	row := &protocol.FileInfo{}
	_ = protocodec.DecodeMessage(encoded, row) // The state has verified its checksum.
	return row
}

func (e *editor) beginDeferral() {
	e.deferred = &deferredWrites{touchedKeys: map[string]bool{}}
	e.usage.deferred, e.quotas.defersMeasurement = map[uint64]*bufferedUsage{}, true
}

// limitDeferral ends the body. It stores the usage of the directories that other commits are least likely to change.
func (e *editor) limitDeferral() {
	e.usage.flushDeepRows(e.tx, maxDeferredDirectoryCount, e.firstNewID)
}

// endDeferral continues in the link's tx. finishCommand follows it.
func (e *editor) endDeferral(tx *state.Tx, copyWrites func()) {
	for _, affected := range e.quotas.quotas {
		affected.initialUsage = measureQuotaUsage(tx, affected.quota)
	}
	copyWrites()
	e.tx = tx
	e.flushTouches()
	deferred, lastRecord := e.deferred, e.record
	e.deferred, e.quotas.defersMeasurement = nil, false
	sequenceOffset := audit.AllocateSequences(tx, deferred.auditCount)
	for _, record := range deferred.auditRecords {
		record.Sequence += sequenceOffset
		audit.KeepRecord(tx, record)
	}
	for _, record := range deferred.records {
		record.shiftAuditNotes(sequenceOffset)
		e.record = record
		e.storeRecordAfter(record.LastAuditSequence + sequenceOffset)
	}
	if e.record = lastRecord; lastRecord != nil {
		lastRecord.shiftAuditNotes(sequenceOffset)
	}
}

func (d *deferredWrites) addRecord(record *recordBuilder) {
	record.LastAuditSequence = d.auditCount
	d.records = append(d.records, record)
}

func (b *recordBuilder) shiftAuditNotes(sequenceOffset uint64) {
	for _, note := range b.AuditNotes {
		note.Sequence += sequenceOffset
	}
}

func (w *entryWriter) allocateAuditSequence() uint64 {
	if w.deferred == nil {
		return audit.AllocateSequence(w.tx)
	}
	w.deferred.auditCount++
	return w.deferred.auditCount
}

func (w *entryWriter) appendAuditRecord(record *protocol.AuditRecord) {
	if w.deferred == nil {
		audit.AppendRecord(w.tx, record)
		return
	}
	record.Sequence = w.allocateAuditSequence()
	w.deferred.auditRecords = append(w.deferred.auditRecords, record)
}

// deferTouch returns the inode, ownership and attributes of the directory at key, or nil if its times must advance now.
func (e *editor) deferTouch(key state.Key) *protocol.FileInfo {
	d := e.deferred
	if d == nil || d.isRestoring || len(d.touchedKeys) >= maxDeferredDirectoryCount && !d.touchedKeys[string(key)] {
		return nil
	}
	directory := decodeVerifiedEntry([]byte(untimedDirectories.Get(e.tx, key)))
	if directory.Inode >= e.firstNewID {
		return nil
	}
	d.touchedKeys[string(key)] = true
	return directory
}

func (e *editor) flushTouches() {
	for _, key := range slices.Sorted(maps.Keys(e.deferred.touchedKeys)) {
		e.advanceTimes(state.Key(key), entries.Get(e.tx, state.Key(key)))
	}
	clear(e.deferred.touchedKeys)
}

// beginOperation stores all that is buffered for directories before a restore.
func (e *editor) beginOperation(operation *protocol.Operation) {
	isRestore := operation.GetRestore() != nil
	if isRestore {
		e.usage.flushRows(e.tx)
	}
	if e.deferred != nil {
		if e.deferred.isRestoring = isRestore; isRestore {
			e.flushTouches()
		}
	}
}

// flushDirectory stores what is buffered for the entry at path, if that is a directory, and updates path.file.
func (e *editor) flushDirectory(path *resolvedPath) {
	if path.file.GetType() != directoryType {
		return
	}
	e.usage.flushRow(e.tx, path.file.Inode)
	if key := path.getEntryKey(); e.deferred != nil && e.deferred.touchedKeys[string(key)] {
		delete(e.deferred.touchedKeys, string(key))
		e.advanceTimes(key, path.file)
	}
}

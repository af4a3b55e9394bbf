package audit

import (
	"strings"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// maxSearchedRecordCount is part of the stored format.
const maxSearchedRecordCount = 1024

// FindLastCommitTime returns the time of the newest record of a changed path, or 0 if there is none. If that record is
// not among the newest, it returns the time of a later one.
func FindLastCommitTime(reader state.Reader) (unixNanoseconds int64) {
	newest := lastSequence.Get(reader)
	for sequence := newest; sequence > 0; sequence-- {
		if newest-sequence == maxSearchedRecordCount {
			return unixNanoseconds
		}
		record := userRecords.Get(reader, state.NewKey(sequence))
		if record == nil {
			record = administrativeRecords.Get(reader, state.NewKey(sequence))
		}
		if record == nil {
			record = records.Get(reader, newRecordKey(sequence))
		}
		// Creating, removing and scheduling snapshots names a path, and changes no entry.
		if record.GetPath() != "" && !strings.Contains(record.Action, "_snapshot") {
			return record.Time
		}
		if record != nil {
			unixNanoseconds = record.Time
		}
	}
	return 0
}

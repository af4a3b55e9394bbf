// Package audit records who changed what. The log is part of the catalog's replicated state: a record is
// written by the log entry that it describes, so it needs no I/O of its own and survives a change of leader.
// Administrative calls go to a table that is never trimmed.
package audit

import (
	"cmp"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// capacity is the number of records kept: three hours at 3,000 commits a second. It is part of the stored format.
	capacity = 1 << 25
	// pageRecordCount keeps a page of records with the longest paths below the message size limit.
	pageRecordCount = 1024
)

var (
	records               = state.NewTable[protocol.AuditRecord](155) // sequence modulo capacity; feature level 1
	userRecords           = state.NewTable[protocol.AuditRecord](154) // sequence; feature level 2
	lastSequence          = state.NewCounter(156)
	administrativeRecords = state.NewTable[protocol.AuditRecord](157) // sequence

	appendCommand = state.NewCommand[protocol.AuditRecord, protocol.Empty](155, "AppendAuditRecord")
	trimCommand   = state.NewCommand[protocol.AuditSequenceList, protocol.Empty](154, "TrimAuditLog")
)

// RegisterCommands adds the package's commands to machine.
func RegisterCommands(machine *state.Machine) {
	appendCommand.Register(machine, func(tx *state.Tx, record *protocol.AuditRecord) (*protocol.Empty, error) {
		AppendRecord(tx, record)
		// Any user may renew a certificate, and must not be able to grow the catalog without bound.
		if record.Action != protocol.RenewCertificate.Name {
			userRecords.Delete(tx, state.NewKey(record.Sequence))
			administrativeRecords.Put(tx, state.NewKey(record.Sequence), record)
		}
		return &protocol.Empty{}, nil
	})
	trimCommand.Register(machine, applyTrim)
}

// AppendRecord gives record the next sequence number and stores it.
func AppendRecord(tx *state.Tx, record *protocol.AuditRecord) {
	record.Sequence = lastSequence.Increment(tx)
	if state.GetLevel(tx) < feature.Level2 {
		records.Put(tx, newRecordKey(record.Sequence), record)
	} else {
		userRecords.Put(tx, state.NewKey(record.Sequence), record)
	}
}

// SkipToEra skips the sequences that earlier eras may have issued. It requires feature level 2, because the ring buffer
// of level 1 cannot have a gap.
func SkipToEra(tx *state.Tx, era uint64) {
	lastSequence.Set(tx, max(lastSequence.Get(tx), era*block.RevisionStride))
}

func newRecordKey(sequence uint64) state.Key { return state.NewKey(sequence % capacity) }

func readPage(reader state.Reader, request *protocol.ListAuditRecordsRequest) *protocol.AuditPage {
	newest := lastSequence.Get(reader)
	first, ringEnd := min(newest, request.GetAfterSequence())+1, findRingEnd(reader)
	if request.AfterSequence == nil {
		first = findFirstOfNewest(reader, request.NewestCount, ringEnd)
	}
	firstInRing := ringEnd - min(capacity, ringEnd-1)
	page := scanPage(reader, administrativeRecords, first, firstInRing)
	for sequence := max(first, firstInRing); sequence < ringEnd && len(page) < pageRecordCount; sequence++ {
		page = append(page, records.Get(reader, newRecordKey(sequence)))
	}
	first = max(first, ringEnd)
	page = slices.Concat(page,
		scanPage(reader, administrativeRecords, first, newest+1), scanPage(reader, userRecords, first, newest+1))
	slices.SortFunc(page, func(a, b *protocol.AuditRecord) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return &protocol.AuditPage{NewestSequence: newest, Records: page[:min(len(page), pageRecordCount)]}
}

// findFirstOfNewest returns the first of the count newest sequences, without those that SkipToEra skipped.
func findFirstOfNewest(reader state.Reader, count, ringEnd uint64) uint64 {
	last := lastSequence.Get(reader)
	for last >= block.RevisionStride && count > last%block.RevisionStride {
		count -= last % block.RevisionStride
		eraStart := last - last%block.RevisionStride
		last = uint64(sort.Search(int(eraStart), func(sequence int) bool {
			next := uint64(sequence) + 1
			return next >= ringEnd && scanPage(reader, userRecords, next, eraStart) == nil &&
				scanPage(reader, administrativeRecords, next, eraStart) == nil
		}))
	}
	return last - min(count, last) + 1
}

// scanPage returns up to a page of table's records with sequences in [first, end).
func scanPage(
	reader state.Reader, table state.Table[protocol.AuditRecord], first, end uint64,
) (page []*protocol.AuditRecord) {
	for _, record := range table.Scan(reader, state.NewKey(min(first, end)), state.NewKey(end)) {
		if page = append(page, record); len(page) == pageRecordCount {
			break
		}
	}
	return page
}

// findRingEnd returns the sequence after the last one in the ring buffer.
func findRingEnd(reader state.Reader) uint64 {
	newest := lastSequence.Get(reader)
	if state.GetLevel(reader) < feature.Level2 {
		return newest + 1
	}
	return 1 + uint64(sort.Search(int(newest), func(index int) bool {
		return records.Get(reader, newRecordKey(uint64(index+1))).GetSequence() <= uint64(index)
	}))
}

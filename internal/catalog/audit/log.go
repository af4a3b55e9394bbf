// Package audit records who changed what. A record is written to the catalog's replicated state by the log entry that
// it describes, so it needs no I/O of its own and survives a change of leader. Administrative calls go to a table that
// is never trimmed. From feature level 3 on, the others move to an archive in each replica's files.
package audit

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// capacity bounds the rows of records that are not archived. It is part of the stored format.
	capacity = 1 << 25
	// pageRecordCount keeps a page of records with the longest paths below the message size limit.
	pageRecordCount = 1024
)

var (
	records               = state.NewTable[protocol.AuditRecord](155) // sequence modulo capacity; feature level 1
	userRecords           = state.NewTable[protocol.AuditRecord](154) // sequence; feature level 2
	lastSequence          = state.NewCounter(156)
	administrativeRecords = state.NewTable[protocol.AuditRecord](157) // sequence
	// archivedEnd is a sequence below which the state need not have the users' records.
	archivedEnd = state.NewCounter(249)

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
	record.Sequence = AllocateSequence(tx)
	if state.GetLevel(tx) < feature.Level2 {
		records.Put(tx, newRecordKey(record.Sequence), record)
	} else {
		userRecords.Put(tx, state.NewKey(record.Sequence), record)
	}
}

// ScanFunc yields, in order, the records in [first, end) that the state has outside this package's tables.
type ScanFunc func(reader state.Reader, first, end uint64) iter.Seq[*protocol.AuditRecord]

// AllocateSequence returns the sequence of a record that ScanFunc will yield.
func AllocateSequence(tx *state.Tx) uint64 { return lastSequence.Increment(tx) }

// AllocateSequences is count calls of AllocateSequence. It returns the sequence before them.
func AllocateSequences(tx *state.Tx, count uint64) uint64 { return lastSequence.Add(tx, count) - count }

// GetLastSequence returns the sequence of the newest record.
func GetLastSequence(reader state.Reader) uint64 { return lastSequence.Get(reader) }

// IsArchived reports whether the state may drop the users' records up to sequence.
func IsArchived(reader state.Reader, sequence uint64) bool { return sequence < archivedEnd.Get(reader) }

// KeepRecord takes over a record that ScanFunc will no longer yield.
func KeepRecord(tx *state.Tx, record *protocol.AuditRecord) {
	if !IsArchived(tx, record.Sequence) {
		userRecords.Put(tx, state.NewKey(record.Sequence), record)
	}
}

// SkipToEra skips the sequences that earlier eras may have issued. It requires feature level 2, because the ring buffer
// of level 1 cannot have a gap.
func SkipToEra(tx *state.Tx, era uint64) {
	lastSequence.Set(tx, max(lastSequence.Get(tx), era*block.RevisionStride))
}

func newRecordKey(sequence uint64) state.Key { return state.NewKey(sequence % capacity) }

// readPage returns a page of the records in the state. If that may lack archived ones, firstArchived is the sequence
// from which it does, and otherwise 0.
func (s *Service) readPage(
	reader state.Reader, request *protocol.ListAuditRecordsRequest,
) (_ *protocol.AuditPage, firstArchived uint64) {
	newest := lastSequence.Get(reader)
	first, ringEnd := min(newest, request.GetAfterSequence())+1, findRingEnd(reader)
	if request.AfterSequence == nil {
		first = s.findFirstOfNewest(reader, request.NewestCount, ringEnd)
	}
	firstInRing := ringEnd - min(capacity, ringEnd-1)
	page := scanPage(reader, administrativeRecords, first, firstInRing)
	for sequence := max(first, firstInRing); sequence < ringEnd && len(page) < pageRecordCount; sequence++ {
		page = append(page, records.Get(reader, newRecordKey(sequence)))
	}
	first = max(first, ringEnd)
	page = mergePages(page,
		scanPage(reader, administrativeRecords, first, newest+1), s.scanUserPage(reader, first, newest+1))
	if IsArchived(reader, first) {
		firstArchived = first
	}
	return &protocol.AuditPage{NewestSequence: newest, Records: page}, firstArchived
}

// scanUserPage returns up to a page of the users' records in the state with sequences in [first, end).
func (s *Service) scanUserPage(reader state.Reader, first, end uint64) []*protocol.AuditRecord {
	rows := scanPage(reader, userRecords, first, end)
	if len(rows) == pageRecordCount {
		end = rows[len(rows)-1].Sequence
	}
	var others []*protocol.AuditRecord
	for record := range s.scanOtherRecords(reader, first, end) {
		if others = append(others, record); len(others) == pageRecordCount {
			break
		}
	}
	return mergePages(rows, others)
}

// mergePages returns a page of the oldest distinct records.
func mergePages(pages ...[]*protocol.AuditRecord) []*protocol.AuditRecord {
	page := slices.Concat(pages...)
	slices.SortFunc(page, func(a, b *protocol.AuditRecord) int { return cmp.Compare(a.Sequence, b.Sequence) })
	page = slices.CompactFunc(page, func(a, b *protocol.AuditRecord) bool { return a.Sequence == b.Sequence })
	return page[:min(len(page), pageRecordCount)]
}

// trimPage removes the records from the sequence end on.
func trimPage(page []*protocol.AuditRecord, end uint64) []*protocol.AuditRecord {
	return slices.DeleteFunc(page, func(record *protocol.AuditRecord) bool { return record.Sequence >= end })
}

// findFirstOfNewest returns the first of the count newest sequences, without those that SkipToEra skipped.
func (s *Service) findFirstOfNewest(reader state.Reader, count, ringEnd uint64) uint64 {
	last := lastSequence.Get(reader)
	for last >= block.RevisionStride && count > last%block.RevisionStride {
		count -= last % block.RevisionStride
		eraStart := last - last%block.RevisionStride
		last = uint64(sort.Search(int(eraStart), func(sequence int) bool {
			next := uint64(sequence) + 1
			return next >= ringEnd && len(s.scanUserPage(reader, next, eraStart)) == 0 &&
				scanPage(reader, administrativeRecords, next, eraStart) == nil
		}))
		if s.archiver != nil && s.archiver.loadArchive() == nil {
			last = max(last, s.archiver.archive.findLastSequence(eraStart))
		}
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

// Package audit records who changed what. The log is a ring buffer in the catalog's replicated state: a record is
// written by the log entry that it describes, so it needs no I/O of its own and survives a change of leader.
// Administrative calls also go to a table that is never trimmed.
package audit

import (
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// capacity is the size of the ring buffer: three hours at 3,000 commits a second. It is part of the stored format.
	capacity = 1 << 25
	// pageRecordCount keeps a page of records with the longest paths below the message size limit.
	pageRecordCount = 1024
)

var (
	records               = state.NewTable[protocol.AuditRecord](155) // sequence modulo capacity
	lastSequence          = state.NewCounter(156)
	administrativeRecords = state.NewTable[protocol.AuditRecord](157) // sequence

	appendCommand = state.NewCommand[protocol.AuditRecord, protocol.Empty](155, "AppendAuditRecord")
)

// RegisterCommands adds the package's command to machine.
func RegisterCommands(machine *state.Machine) {
	appendCommand.Register(machine, func(tx *state.Tx, record *protocol.AuditRecord) (*protocol.Empty, error) {
		AppendRecord(tx, record)
		// Any user may renew a certificate, and must not be able to grow the catalog without bound.
		if record.Action != protocol.RenewCertificate.Name {
			administrativeRecords.Put(tx, state.NewKey(record.Sequence), record)
		}
		return &protocol.Empty{}, nil
	})
}

// AppendRecord gives record the next sequence number and stores it. In a full log it replaces the oldest record.
func AppendRecord(tx *state.Tx, record *protocol.AuditRecord) {
	record.Sequence = lastSequence.Increment(tx)
	records.Put(tx, newRecordKey(record.Sequence), record)
}

func newRecordKey(sequence uint64) state.Key { return state.NewKey(sequence % capacity) }

func readPage(reader state.Reader, request *protocol.ListAuditRecordsRequest) *protocol.AuditPage {
	newest := lastSequence.Get(reader)
	remainingCount := request.NewestCount
	if request.AfterSequence != nil {
		remainingCount = newest - min(newest, *request.AfterSequence)
	}
	first, firstInRing := newest-min(remainingCount, newest)+1, newest-min(capacity, newest)+1
	page := &protocol.AuditPage{NewestSequence: newest}
	for _, record := range administrativeRecords.Scan(reader, state.NewKey(first), state.NewKey(firstInRing)) {
		page.Records = append(page.Records, record)
		if len(page.Records) == pageRecordCount {
			break
		}
	}
	for sequence := max(first, firstInRing); sequence <= newest && len(page.Records) < pageRecordCount; sequence++ {
		page.Records = append(page.Records, records.Get(reader, newRecordKey(sequence)))
	}
	return page
}

package audit

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

func TestFullLogReplacesItsOldestRecords(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	var page *protocol.AuditPage
	appendCommand.Register(machine, func(tx *state.Tx, record *protocol.AuditRecord) (*protocol.Empty, error) {
		for range pageRecordCount + 1 {
			AppendRecord(tx, record)
		}
		lastSequence.Set(tx, capacity)
		AppendRecord(tx, record)
		require.EqualValues(t, capacity+1, records.Get(tx, newRecordKey(1)).Sequence)
		page = readPage(tx, &protocol.ListAuditRecordsRequest{AfterSequence: new(uint64)})
		return &protocol.Empty{}, nil
	})
	_, err = appendCommand.Propose(t.Context(), state.NewDatabase(machine, state.NewLocalLog(machine)), &protocol.AuditRecord{})
	require.NoError(t, err)
	require.Len(t, page.Records, pageRecordCount)
	for index, record := range page.Records {
		require.EqualValues(t, index+2, record.Sequence)
	}
}

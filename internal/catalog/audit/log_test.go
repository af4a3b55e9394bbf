package audit

import (
	"fmt"
	"iter"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func scanNoRecords(state.Reader, uint64, uint64) iter.Seq[*protocol.AuditRecord] {
	return func(func(*protocol.AuditRecord) bool) {}
}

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
		page, _ = NewService(nil, nil, scanNoRecords).readPage(tx,
			&protocol.ListAuditRecordsRequest{AfterSequence: new(uint64)})
		return &protocol.Empty{}, nil
	})
	_, err = appendCommand.Propose(t.Context(), state.NewDatabase(machine, state.NewLocalLog(machine)),
		&protocol.AuditRecord{})
	require.NoError(t, err)
	require.Len(t, page.Records, pageRecordCount)
	for index, record := range page.Records {
		require.EqualValues(t, index+2, record.Sequence)
	}
}

func TestAdministrativeRecordsOutlastTheRingBuffer(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	RegisterCommands(machine)
	database := state.NewDatabase(machine, state.NewLocalLog(machine))
	for _, action := range []string{protocol.SetGrant.Name, protocol.RenewCertificate.Name} {
		_, err = appendCommand.Propose(t.Context(), database, &protocol.AuditRecord{Action: action})
		require.NoError(t, err)
	}
	machine.Rewrite(3, func(tx *state.Tx) {
		for range pageRecordCount {
			AppendRecord(tx, &protocol.AuditRecord{Action: "write"})
		}
		lastSequence.Set(tx, capacity)
		AppendRecord(tx, &protocol.AuditRecord{Action: "write"})
		AppendRecord(tx, &protocol.AuditRecord{Action: "write"})
		page, _ := NewService(nil, nil, scanNoRecords).readPage(tx,
			&protocol.ListAuditRecordsRequest{AfterSequence: new(uint64)})
		require.Len(t, page.Records, pageRecordCount)
		require.Equal(t, protocol.SetGrant.Name, page.Records[0].Action)
		require.EqualValues(t, 3, page.Records[1].Sequence)
	})
}

func TestTrimDeletesOnlyTheRecordsOfTheBusiestUsers(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	RegisterCommands(machine)
	service := NewService(sched.System, state.NewDatabase(machine, state.NewLocalLog(machine)), scanNoRecords)
	appendRecords := func(user, action string, count int) {
		for range count {
			_, err := appendCommand.Propose(t.Context(), service.database, &protocol.AuditRecord{User: user, Action: action})
			require.NoError(t, err)
		}
	}
	appendRecords("early", protocol.RenewCertificate.Name, 1)
	appendRecords("admin", protocol.SetGrant.Name, 1)
	require.NoError(t, service.database.RaiseLevel(t.Context(), feature.Level2))
	appendRecords("quiet", protocol.RenewCertificate.Name, 2)
	appendRecords("admin", protocol.SetGrant.Name, 1)
	appendRecords("busy", protocol.RenewCertificate.Name, 2995)

	require.NoError(t, service.database.ReadLocal(func(reader state.Reader) error {
		return service.trimLog(t.Context(), reader, 5)
	}))
	page, err := service.listRecords(t.Context(), &protocol.ListAuditRecordsRequest{AfterSequence: new(uint64)})
	require.NoError(t, err)
	var kept []string
	for _, record := range page.Records {
		kept = append(kept, fmt.Sprint(record.Sequence, " ", record.User))
	}
	require.Equal(t,
		[]string{"1 early", "2 admin", "3 quiet", "4 quiet", "5 admin", "2998 busy", "2999 busy", "3000 busy"}, kept)
}

func TestNewEraSkipsSequencesAndListsEarlierRecords(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	machine.ApplyAndRewrite(nil, 1, nil, func(tx *state.Tx) {
		AppendRecord(tx, &protocol.AuditRecord{})
		tx.RaiseLevel(feature.Level2)
	})
	machine.ApplyAndRewrite(nil, 2, nil, func(tx *state.Tx) {
		for _, era := range []uint64{0, 1, 1, 3} {
			SkipToEra(tx, era)
			AppendRecord(tx, &protocol.AuditRecord{})
		}
		SkipToEra(tx, 4)
	})
	service := NewService(sched.System, state.NewDatabase(machine, state.NewLocalLog(machine)), scanNoRecords)
	expected := []uint64{1, 2, 1<<40 + 1, 1<<40 + 2, 3<<40 + 1}
	for count := 1; count <= len(expected)+1; count++ {
		page, err := service.listRecords(t.Context(), &protocol.ListAuditRecordsRequest{NewestCount: uint64(count)})
		require.NoError(t, err)
		var sequences []uint64
		for _, record := range page.Records {
			sequences = append(sequences, record.Sequence)
		}
		require.Equal(t, expected[max(0, len(expected)-count):], sequences)
	}
}

package audit

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// replicaGroup has three archives beside one state.
type replicaGroup struct {
	t        *testing.T
	machine  *state.Machine
	database *state.Database
	network  *rpctest.Network
	replicas [3]*Service
}

func newReplicaGroup(t *testing.T, level feature.Level) *replicaGroup {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	RegisterCommands(machine)
	g := &replicaGroup{
		t: t, machine: machine, database: state.NewDatabase(machine, state.NewLocalLog(machine)),
		network: rpctest.NewNetwork(),
	}
	require.NoError(t, g.database.RaiseLevel(t.Context(), level))
	for index := range g.replicas {
		g.startReplica(index, t.TempDir())
	}
	return g
}

func (g *replicaGroup) startReplica(index int, directory string) {
	service, mux := NewService(sched.System, g.database, scanNoRecords), &rpc.Mux{}
	service.NewArchiver(ArchiverOptions{
		Name: fmt.Sprint("catalog-", index), Directory: directory,
		Caller: g.network.NewCaller(rpc.Peer{Name: "catalog", Role: rpc.RoleServer}),
		ListOtherVoters: func() (voters []*protocol.CatalogReplica) {
			for _, other := range []int{(index + 1) % 3, (index + 2) % 3} {
				voters = append(voters, &protocol.CatalogReplica{Name: fmt.Sprint("catalog-", other), Address: fmt.Sprint(other)})
			}
			return voters
		},
		GetRetention: func(state.Reader) time.Duration { return 0 },
	})
	rpc.Handle(mux, protocol.RemoveCatalogReplica,
		func(context.Context, *protocol.CatalogReplicaRequest) (*protocol.Empty, error) { return nil, nil })
	service.RegisterHandlers(mux)
	g.network.Attach(fmt.Sprint(index), mux)
	g.replicas[index] = service
}

// appendRecords adds count records of a user, and then an administrative one.
func (g *replicaGroup) appendRecords(count int) {
	index, _ := g.machine.GetApplied()
	g.machine.Rewrite(index+1, func(tx *state.Tx) {
		for range count {
			AppendRecord(tx, &protocol.AuditRecord{User: "artist", Action: "write"})
		}
	})
	_, err := g.replicas[0].appendRecord(g.t.Context(), &protocol.AuditRecord{Action: protocol.SetGrant.Name})
	require.NoError(g.t, err)
}

// archiveRecords archives all complete segments on the given replicas, and returns the number of remaining rows.
func (g *replicaGroup) archiveRecords(indexes ...int) (rowCount int) {
	for _, index := range indexes {
		for hasAdvanced, err := true, error(nil); hasAdvanced; require.NoError(g.t, err) {
			hasAdvanced, err = g.replicas[index].archiver.archiveSegment(g.t.Context())
		}
	}
	require.NoError(g.t, g.replicas[0].archiver.releaseRecords(g.t.Context()))
	require.NoError(g.t, g.database.ReadLocal(func(reader state.Reader) error {
		for range userRecords.Scan(reader, nil, nil) {
			rowCount++
		}
		return nil
	}))
	return rowCount
}

func (g *replicaGroup) requireSequences(index int, first, last uint64) {
	for after := first - 1; after < last; {
		page, err := g.replicas[index].listRecords(g.t.Context(), &protocol.ListAuditRecordsRequest{AfterSequence: &after})
		require.NoError(g.t, err)
		require.NotEmpty(g.t, page.Records)
		for _, record := range page.Records {
			if after++; record.Sequence != after {
				require.Equal(g.t, after, record.Sequence)
			}
		}
	}
}

func TestRecordsLeaveTheStateOnceAMajorityHasArchivedThem(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(100)
	g.appendRecords(2 * segmentLength)
	const lastSequence = 2*segmentLength + 102
	require.Equal(t, lastSequence-2, g.archiveRecords(1))
	require.Equal(t, 102, g.archiveRecords(2))
	g.requireSequences(0, 1, lastSequence)

	// Replica 0 copies the others' records, and keeps them through a restart.
	g.archiveRecords(0)
	g.startReplica(0, g.replicas[0].archiver.Directory)
	g.startReplica(1, t.TempDir())
	g.startReplica(2, t.TempDir())
	g.requireSequences(0, 1, lastSequence)
}

func TestArchiveThatLacksManyRecordsRaisesAnAlert(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	index, _ := g.machine.GetApplied()
	g.machine.Rewrite(index+1, func(tx *state.Tx) { lastSequence.Set(tx, maxArchiveLag) })
	g.appendRecords(segmentLength)
	listAlerts := func(archivingIndexes ...int) []*protocol.Alert {
		var status protocol.ClusterStatus
		g.archiveRecords(archivingIndexes...)
		g.replicas[0].ReportStatus(&status)
		return status.Alerts
	}
	require.Equal(t, "the audit archive lacks over 1048576 records on catalog-0", listAlerts(1, 2)[0].Message)
	require.Empty(t, listAlerts(0))
}

func TestNothingIsArchivedBelowLevel3(t *testing.T) {
	g := newReplicaGroup(t, feature.Level2)
	g.appendRecords(segmentLength)
	require.Equal(t, segmentLength, g.archiveRecords(0, 1, 2))
	require.Empty(t, g.replicas[0].archiver.archive.listSegments())
}

func TestDamagedSegmentIsReadFromAnotherReplica(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	damageSegment := func(index int) {
		damaged := &g.replicas[index].archiver.archive
		stored := damaged.listSegments()[0]
		require.NoError(t, os.Truncate(damaged.formatPath(stored), stored.size-1))
	}
	damageSegment(0)
	g.requireSequences(0, 1, segmentLength+1)
	damageSegment(1)
	_, err := g.replicas[0].listRecords(t.Context(), &protocol.ListAuditRecordsRequest{AfterSequence: new(uint64)})
	require.ErrorIs(t, err, errcode.Unavailable)
}

func TestArchivingContinuesAfterEveryArchiveIsLost(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	for index := range g.replicas {
		g.startReplica(index, t.TempDir())
	}
	g.appendRecords(segmentLength)
	require.Equal(t, 2, g.archiveRecords(0, 1))
	g.requireSequences(2, segmentLength, 2*segmentLength+2)
}

func TestFullArchiveDropsAFloodBeforeOlderRecords(t *testing.T) {
	stored := archive{directory: t.TempDir()}
	for index, users := range [][]string{{"a", "b"}, {"c", "flood", "flood"}, {"flood"}, {"flood"}, {"flood"}} {
		var records []*protocol.AuditRecord
		for offset, user := range users {
			records = append(records, &protocol.AuditRecord{
				Sequence: uint64(index*segmentLength + offset + 1), User: user, Time: int64(index+1) * int64(time.Hour),
			})
		}
		require.NoError(t, stored.appendSegment(records))
	}
	shrinkArchive := func(keptHour int64) (users []string) {
		_, err := stored.limitSize(0, time.Unix(keptHour*3600, 0))
		require.NoError(t, err)
		require.NoError(t, stored.loadSegments())
		for _, remaining := range stored.listSegments() {
			records, err := stored.readSegment(remaining, 0, segmentLength)
			require.NoError(t, err)
			for _, record := range records {
				users = append(users, record.User)
			}
		}
		return users
	}
	require.Len(t, shrinkArchive(1), 8, "the flood is within the retention")
	require.Equal(t, slices.Concat([]string{"a", "b", "c"}, slices.Repeat([]string{"flood"}, 3)), shrinkArchive(9))
	for range 6 {
		shrinkArchive(9)
	}
	require.EqualValues(t, 5*segmentLength, stored.getEnd(), "the newest segment stays")
}

func TestNewestRecordsReachIntoAnArchivedEra(t *testing.T) {
	g := newReplicaGroup(t, feature.Level3)
	index, _ := g.machine.GetApplied()
	g.machine.Rewrite(index+1, func(tx *state.Tx) {
		for range 100 {
			AppendRecord(tx, &protocol.AuditRecord{User: "artist", Action: "write"})
		}
		SkipToEra(tx, 1)
	})
	g.appendRecords(segmentLength)
	g.archiveRecords(0, 1)
	request := &protocol.ListAuditRecordsRequest{NewestCount: segmentLength + 1 + 10}
	page, err := g.replicas[0].listRecords(t.Context(), request)
	require.NoError(t, err)
	require.EqualValues(t, 91, page.Records[0].Sequence)
}

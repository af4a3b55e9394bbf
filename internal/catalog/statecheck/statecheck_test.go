package statecheck

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const testRowCount = 100

var (
	testTable  = state.NewTable[protocol.Revision](1)
	putCommand = state.NewCommand[protocol.Revision, protocol.Empty](1, "Put")
)

// testGroup is three replicas, of which the first leads. It is their state.Log.
type testGroup struct {
	network  *rpctest.Network
	machines []*state.Machine
	services []*Service
	leader   *Service
	// gcDigests are the replicas' answers to HashGCInput.
	gcDigests [3]byte
}

func newTestGroup(t *testing.T) *testGroup {
	g := &testGroup{network: rpctest.NewNetwork()}
	for index := range 3 {
		machine := openMachine(t, vfs.NewMem(), "state")
		machine.Rewrite(1, func(tx *state.Tx) {
			for key := range uint64(testRowCount) {
				testTable.Put(tx, state.NewKey(key), &protocol.Revision{})
			}
		})
		service := NewService(Options{
			Scheduler:      sched.System,
			Logger:         slog.New(slog.DiscardHandler),
			Machine:        machine,
			Database:       state.NewDatabase(machine, g),
			Caller:         g.network.NewCaller(rpc.Peer{Role: rpc.RoleServer}),
			Name:           fmt.Sprint(index),
			ReportReplicas: reportReplicas,
			RangeSize:      400,
		})
		var mux rpc.Mux
		service.RegisterHandlers(&mux)
		rpc.Handle(&mux, protocol.HashGCInput, func(context.Context, *protocol.GCInput) (*protocol.StateHash, error) {
			return &protocol.StateHash{Digest: []byte{g.gcDigests[index]}, IsUnconfirmedCopy: machine.GetCopyIndex() != 0}, nil
		})
		g.network.Attach(fmt.Sprint(index), &mux)
		g.services = append(g.services, service)
		g.machines, g.leader = append(g.machines, machine), cmp.Or(g.leader, service)
	}
	return g
}

func openMachine(t testing.TB, fileSystem vfs.FS, directory string) *state.Machine {
	machine, err := state.Open(state.Options{FS: fileSystem, Directory: directory})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	RegisterCommands(machine)
	putCommand.Register(machine, func(tx *state.Tx, _ *protocol.Revision) (*protocol.Empty, error) {
		testTable.Put(tx, state.NewKey(0), &protocol.Revision{Revision: tx.Revision()})
		return nil, nil
	})
	return machine
}

func reportReplicas(status *protocol.ClusterStatus) {
	for _, name := range []string{"0", "1", "2"} {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{Name: name, Address: name, Role: "catalog", Up: true})
	}
}

// Propose logs command between two writes. Each replica divides the three entries into batches differently.
func (g *testGroup) Propose(_ context.Context, command []byte) (any, error) {
	put, err := putCommand.Encode(&protocol.Revision{})
	var results []any
	for index, machine := range g.machines {
		for batch := range slices.Chunk([][]byte{put, command, put}, index+1) {
			applied, _ := machine.GetApplied()
			results = append(results, machine.Apply(applied+1, batch, nil)...)
		}
	}
	return results[1], err
}

func (g *testGroup) ReadBarrier(context.Context) error { return nil }

// compareRanges runs comparisonCount comparisons from the first key, and returns each replica's result.
func (g *testGroup) compareRanges(comparisonCount int) []string {
	var key []byte
	for range comparisonCount {
		key, _, _ = g.leader.compareRange(context.Background(), key)
	}
	return []string{g.leader.getResult("0"), g.leader.getResult("1"), g.leader.getResult("2")}
}

func (g *testGroup) setRow(replicaIndex int, value uint64) {
	machine := g.machines[replicaIndex]
	applied, _ := machine.GetApplied()
	machine.Rewrite(applied, func(tx *state.Tx) {
		testTable.Put(tx, state.NewKey(testRowCount/2), &protocol.Revision{Revision: value})
	})
}

func (g *testGroup) confirmInput() error {
	return g.leader.ConfirmGCInput(context.Background(), &protocol.GCInput{}, &protocol.StateHash{Digest: []byte{0}})
}

func TestEqualStatesMatchWhateverTheBatches(t *testing.T) {
	g := newTestGroup(t)
	require.Equal(t, []string{Unknown, Unknown, Unknown}, g.compareRanges(0))
	require.Equal(t, []string{Match, Match, Match}, g.compareRanges(10))
	require.EqualValues(t, 2, g.leader.Statistics().PassCount)
}

func TestDivergenceIsReportedUntilItIsRepaired(t *testing.T) {
	g := newTestGroup(t)
	g.setRow(0, 1)
	require.Equal(t, []string{Divergent, Match, Match}, g.compareRanges(10))
	require.Zero(t, g.leader.Statistics().PassCount)
	require.ErrorIs(t, g.confirmInput(), errcode.Corrupt)

	g.setRow(1, 2)
	require.Equal(t, []string{Disputed, Disputed, Disputed}, g.compareRanges(10))

	g.setRow(0, 0)
	g.setRow(1, 0)
	require.Equal(t, []string{Match, Match, Match}, g.compareRanges(10))
	require.NoError(t, g.confirmInput())
}

func TestComparisonWithoutAMajorityIsUnknown(t *testing.T) {
	g := newTestGroup(t)
	require.Equal(t, []string{Match, Match, Match}, g.compareRanges(1))
	g.network.Detach("1")
	g.network.Detach("2")
	require.Equal(t, []string{Unknown, Unknown, Unknown}, g.compareRanges(1))
}

// This covers damage that the comparisons have not reached yet.
func TestGCInputNeedsAnotherReplica(t *testing.T) {
	g := newTestGroup(t)
	g.gcDigests[1] = 1
	require.NoError(t, g.confirmInput())
	g.gcDigests[2] = 1
	require.ErrorIs(t, g.confirmInput(), errcode.Corrupt)
	g.network.Detach("1")
	g.network.Detach("2")
	require.ErrorIs(t, g.confirmInput(), errcode.Unavailable)
}

func TestOnlyAReplicaThatAMajorityContradictsStops(t *testing.T) {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for values, expected := range map[[3]uint64][3]error{
		{1, 0, 0}: {0: ErrDivergent}, {0, 0, 1}: {2: ErrDivergent}, {0, 1, 2}: {},
	} {
		g := newTestGroup(t)
		for index, value := range values {
			g.setRow(index, value)
		}
		g.compareRanges(10)
		for index, service := range g.services {
			_, err := service.handleDivergence(t.Context(), &protocol.StateRange{Index: 1})
			require.ErrorIs(t, err, errcode.Conflict)
			require.Equal(t, expected[index], service.WaitForDivergence(ended), "values=%v", values)
		}
	}
}

// BenchmarkComparison measures both parts of a comparison on 2 million rows of 75 bytes, the size of a version's root.
func BenchmarkComparison(b *testing.B) {
	machine := openMachine(b, vfs.Default, b.TempDir())
	table := state.NewTable[protocol.StateHash](2)
	for batch := range uint64(200) {
		machine.Rewrite(1, func(tx *state.Tx) {
			for offset := range uint64(10_000) {
				key := state.NewKey(batch, offset)
				digest := sha256.Sum256(key)
				table.Put(tx, key, &protocol.StateHash{Digest: digest[:], NextKey: make([]byte, 22)})
			}
		})
	}
	require.NoError(b, machine.Sync())
	database, service := state.NewDatabase(machine, state.NewLocalLog(machine)), NewService(Options{Machine: machine})
	saveCheckpoint := func() *protocol.StateRange {
		compared, err := checkpointCommand.Propose(b.Context(), database, &protocol.StateRange{})
		require.NoError(b, err)
		return compared
	}
	b.Run("Apply", func(b *testing.B) {
		for b.Loop() {
			saveCheckpoint()
		}
	})
	b.Run("Hash", func(b *testing.B) {
		b.SetBytes(defaultRangeSize)
		for b.Loop() {
			_, err := service.hashState(b.Context(), saveCheckpoint())
			require.NoError(b, err)
		}
	})
}

package consensus_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func (g *testGroup) commitValues(count, size int) map[uint64][]byte {
	values := map[uint64][]byte{}
	for number := range count {
		value := bytes.Repeat([]byte{byte(number)}, size)
		values[g.commitValue(value)] = value
	}
	return values
}

func (r *testReplica) findAlert(name string) *protocol.Alert {
	status := &protocol.ClusterStatus{}
	r.ReportStatus(status)
	index := slices.IndexFunc(status.Alerts, func(alert *protocol.Alert) bool { return alert.Name == name })
	if index >= 0 {
		return status.Alerts[index]
	}
	return nil
}

func TestConcurrentProposalsGetTheirOwnResultsOverTCP(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil, 3, 0)
	leader, expected := g.waitForLeader(), map[uint64][]byte{}
	var mutex sync.Mutex
	var proposers sync.WaitGroup
	for number := range 500 {
		proposers.Go(func() {
			value := fmt.Append(nil, number)
			if index, err := leader.proposeValue(t.Context(), value); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				expected[*index] = value
			}
		})
	}
	proposers.Wait()
	require.NotEmpty(t, expected)
	g.requireValues(expected)
	g.requireValues(g.commitValues(1, 9<<20))
	_, err := leader.Propose(t.Context(), make([]byte, 17<<20))
	require.ErrorIs(t, err, errcode.LimitExceeded)
}

func TestFollowerNamesTheLeader(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	g.waitUntil("a follower redirects", func() bool {
		leader := g.waitForLeader()
		follower := g.replicas[(slices.Index(g.replicas, leader)+1)%3]
		_, err := follower.proposeValue(t.Context(), []byte("x"))
		return errcode.Classify(err) == errcode.NotLeader && errcode.Convert(err).LeaderAddress == leader.options.Address
	})
}

func TestLeaderWithoutQuorumRefusesAndEndsItsTerm(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	leader := g.waitForLeader()
	term, err := leader.WaitForLeadership(t.Context())
	require.NoError(t, err)
	for _, r := range g.replicas {
		if r != leader {
			r.stop()
		}
	}
	g.waitUntil("the term ends", func() bool { return term.Err() != nil })
	_, err = leader.proposeValue(t.Context(), []byte("x"))
	require.ErrorIs(t, err, errcode.NotLeader)
	require.NotNil(t, leader.findAlert("catalog_no_leader"))

	leader.stop()
	require.ErrorIs(t, leader.ReadBarrier(t.Context()), errcode.NotLeader)
	_, err = leader.WaitForLeadership(t.Context())
	require.ErrorIs(t, err, errcode.NotLeader)
}

func TestMajorityRestartsWithoutTheThirdReplica(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	expected := g.commitValues(5, 10)
	for _, r := range g.replicas {
		r.stop()
	}
	g.startReplica(g.replicas[0])
	g.startReplica(g.replicas[1])
	g.requireValues(expected)
}

func TestSingleReplicaStartsAfterReboot(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 1, 1<<20)
	g.startWitness()
	expected, only := g.commitValues(5, 10), g.replicas[0]
	only.stop()
	require.NoError(t, os.RemoveAll(only.options.MarkerDirectory))
	g.startReplica(only)
	g.requireValues(expected)
}

func TestSnapshotOfSeveralChunksRestoresReplica(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 256<<10)
	g.startWitness()
	for _, isErased := range []bool{false, true} {
		lagging := g.replicas[2]
		lagging.stop()
		if isErased {
			require.NoError(t, os.RemoveAll(lagging.dataDirectory))
		}
		expected := g.commitValues(12, 200<<10)
		g.waitUntil("both logs are truncated", func() bool {
			g.commitValues(1, 10<<10)
			return !slices.ContainsFunc(g.replicas[:2], func(r *testReplica) bool {
				statistics := r.Statistics()
				return statistics.DurableIndex-statistics.LogEntryCount < lagging.Statistics().DurableIndex+12
			})
		})
		g.startReplica(lagging)
		g.requireValues(expected)
		require.Positive(t, lagging.Statistics().SnapshotCount)
	}
}

func TestScenario15LeaderWithBlockedFilesAndLoggingIsReplaced(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	stalled := g.waitForLeader()
	stalled.diskLock.Lock()
	unblock := sync.OnceFunc(stalled.diskLock.Unlock)
	defer unblock()
	expected := g.commitValues(3, 10)
	require.NotSame(t, stalled, g.waitForLeader())
	unblock()
	g.requireValues(expected)
}

func TestOperatorReplacesTheLeaderWithANewReplica(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	expected, added := g.commitValues(3, 10), g.createReplica()
	g.startReplica(added)
	require.NotNil(t, added.findAlert("catalog_not_member"))
	client := catalogclient.New(sched.System, g.newCaller("operator"), g.addresses, testTimeout)
	addReplica := func(name, address string) error {
		_, err := catalogclient.Call(t.Context(), client, protocol.AddCatalogReplica, &protocol.CatalogReplicaRequest{
			Name: name, Address: address,
		})
		return err
	}
	require.ErrorIs(t, addReplica("catalog-1", "other:1"), errcode.Conflict)
	require.ErrorIs(t, addReplica("other", "no-port"), errcode.InvalidArgument)
	require.ErrorIs(t, addReplica("a\nb", "other:1"), errcode.InvalidArgument)
	require.ErrorContains(t, addReplica("mistyped", added.options.Address), "is configured with name=")
	require.NoError(t, addReplica(added.options.Name, added.options.Address))
	hasCurrentReplicas := func(count int) bool {
		list, err := protocol.ListCatalogReplicas.Call(t.Context(), g.newCaller("operator"),
			g.waitForLeader().options.Address, &protocol.Empty{})
		return err == nil && len(list.Replicas) == count &&
			!slices.ContainsFunc(list.Replicas, func(replica *protocol.CatalogReplica) bool { return !replica.Current })
	}
	g.waitUntil("the new replica votes", func() bool { return hasCurrentReplicas(4) })

	removed := g.waitForLeader()
	_, err := catalogclient.Call(t.Context(), client, protocol.RemoveCatalogReplica, &protocol.CatalogReplicaRequest{
		Name: removed.options.Name,
	})
	require.NoError(t, err)
	removed.stop()
	g.waitUntil("three replicas remain", func() bool { return hasCurrentReplicas(3) })
	g.requireValues(expected)
	g.requireValues(g.commitValues(3, 10))
}

func TestOperatorVouchesForDisksAfterRebootWithoutOneReplica(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 3, 1<<20)
	g.startWitness()
	expected := g.commitValues(3, 10)
	for _, r := range g.replicas {
		r.stop()
		require.NoError(t, os.RemoveAll(r.options.MarkerDirectory))
	}
	g.startReplica(g.replicas[0])
	g.startReplica(g.replicas[1])
	r := g.replicas[0]
	g.waitUntil("the status names the silent replica", func() bool {
		return strings.HasSuffix(r.findAlert("catalog_disk_unverified").GetMessage(), "from catalog-3")
	})
	require.Contains(t, r.findAlert("catalog_disk_unverified").Remedy, "cowstore catalog trust-disk catalog-1")
	_, err := protocol.TrustCatalogDisk.Call(t.Context(), g.newCaller("operator"), r.options.Address,
		&protocol.CatalogReplicaRequest{Name: r.options.Name})
	require.NoError(t, err)
	g.requireValues(expected)
}

func TestOpenAndBootstrapRefuseAnotherReplicasDirectory(t *testing.T) {
	t.Parallel()
	g := startGroup(t, rpctest.NewNetwork(), 1, 1<<20)
	r := g.replicas[0]
	_, err := consensus.Open(r.options)
	require.ErrorContains(t, err, "another process")

	r.stop()
	g.openMachine(r)
	defer r.machine.Close()
	self := consensus.Member{Name: r.options.Name, Address: r.options.Address}
	require.ErrorIs(t, consensus.Bootstrap(r.options, []consensus.Member{self}, nil), errcode.Conflict)
	require.ErrorIs(t, consensus.Bootstrap(r.options, []consensus.Member{self, self}, nil), errcode.InvalidArgument)
	require.ErrorIs(t, consensus.Bootstrap(r.options, nil, nil), errcode.InvalidArgument)
	r.options.ClusterID = "other"
	_, err = consensus.Open(r.options)
	require.ErrorContains(t, err, "another cluster")
}

func TestCancelledProposalHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	leader := startGroup(t, rpctest.NewNetwork(), 1, 1<<20).waitForLeader()
	leader.diskLock.Lock()
	defer leader.diskLock.Unlock()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := leader.proposeValue(ctx, []byte("x"))
	require.Equal(t, errcode.OutcomeUnknown, errcode.Classify(err))
}

func TestBootstrappedStateSurvivesACrash(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	machine, err := state.Open(state.Options{FS: fileSystem, Directory: "/state"})
	require.NoError(t, err)
	defer machine.Close()
	options := consensus.Options{
		FS: fileSystem, Directory: "/raft", Name: "a", Address: "a", Machine: machine, MaxLogSize: 1 << 20,
		Cluster: backup.Cluster{Machine: machine},
	}
	require.NoError(t, consensus.Bootstrap(options, []consensus.Member{{Name: "a", Address: "a"}}, nil))
	restarted, err := state.Open(state.Options{FS: fileSystem.CrashClone(vfs.CrashCloneCfg{}), Directory: "/state"})
	require.NoError(t, err)
	defer restarted.Close()
	index, _ := restarted.GetApplied()
	require.EqualValues(t, 1, index)
}

func TestPaddedRecordsLeaveTheDiskAndStayInMemory(t *testing.T) {
	const valueCount, maxLogSize = 200, 256 << 10
	g := startGroup(t, rpctest.NewNetwork(), 1, maxLogSize)
	r, values := g.replicas[0], map[uint64][]byte{}
	for index := range valueCount {
		values[g.commitValue([]byte{byte(index)})] = []byte{byte(index)}
	}
	g.waitUntil("the oldest segments are recycled", func() bool {
		paths, _ := filepath.Glob(filepath.Join(r.options.Directory, "*.log"))
		return len(paths) <= 16 && !strings.HasSuffix(paths[0], "0003.log")
	})
	require.GreaterOrEqual(t, r.Statistics().LogEntryCount, uint64(valueCount))
	r.stop()
	g.startReplica(r)
	g.requireValues(values)
}

func TestBackupOmitsEntriesThatALaterLeaderOverwrote(t *testing.T) {
	g := startGroup(t, rpctest.NewNetwork(), 3, 0)
	committedIndex := g.commitValue([]byte("committed"))
	leader := g.waitForLeader()
	g.waitUntil("an empty command is committed", func() bool {
		leader = g.waitForLeader()
		_, err := leader.Propose(t.Context(), nil)
		return err == nil
	})
	for _, r := range g.replicas {
		if r != leader {
			r.stop()
		}
	}
	var commands [][]byte
	g.waitUntil("the replica has no leader", func() bool {
		var err error
		commands, err = leader.ListBackupCommands(committedIndex - 1)
		return err == nil
	})
	require.Contains(t, commands, state.EncodeNoOp())

	// Its witness learns that the next term began with the entry at committedIndex.
	term, mux := leader.Statistics().Term, &rpc.Mux{}
	rpc.Handle(mux, protocol.SyncWitness, func(
		context.Context, *protocol.SyncWitnessRequest,
	) (*protocol.WitnessState, error) {
		starts := []*protocol.TermStart{{Term: term + 1, Index: committedIndex, PreviousTerm: term}}
		return &protocol.WitnessState{TermStarts: starts}, nil
	})
	g.network.Attach("block-server", mux)
	g.waitUntil("the entry is omitted", func() bool {
		commands, err := leader.ListBackupCommands(committedIndex - 1)
		return err == nil && len(commands) == 0
	})
}

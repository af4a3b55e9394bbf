package operations_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/statecheck"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// versionRootsPrefix is that of the catalog table from which garbage collection takes its roots.
const versionRootsPrefix = 5

// deleteRoots damages the state of a stopped replica in a way that no checksum detects.
func deleteRoots(t *testing.T, replica devcluster.Node, deletedCount int) {
	machine, err := state.Open(state.Options{FS: vfs.Default, Directory: filepath.Join(replica.DataDirectory, "state")})
	require.NoError(t, err)
	defer machine.Close()
	index, _ := machine.GetApplied()
	roots, rootCount := state.NewTable[protocol.Empty](versionRootsPrefix), 0
	machine.Rewrite(index, func(tx *state.Tx) {
		for key := range roots.Scan(tx, nil, nil) {
			if rootCount++; rootCount <= deletedCount {
				roots.Delete(tx, key)
			}
		}
	})
	require.GreaterOrEqual(t, rootCount, deletedCount)
	require.NoError(t, machine.Sync())
}

func (f *fixture) waitForStateChecks(expected ...string) *protocol.ClusterStatus {
	return f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool {
		return slices.EqualFunc(status.Nodes[:len(expected)], expected, func(
			replica *protocol.NodeStatus, result string,
		) bool {
			return replica.StateCheck == result
		})
	})
}

// waitUntilApplied waits for the followers, which apply a commit after it is acknowledged. A copy taken from one before
// then has that commit in its log, but not in its state.
func (f *fixture) waitUntilApplied() {
	admin, err := f.OpenConnection()
	require.NoError(f.t, err)
	defer admin.Close()
	// Only a replica's own index is current in its response. A stopped replica does not answer.
	listAppliedIndexes := func() (indexes []uint64) {
		for _, node := range f.listNodes(catalogRole) {
			list, _ := protocol.ListCatalogReplicas.Call(f.t.Context(), admin.Caller, node.Address, &protocol.Empty{})
			for _, replica := range list.GetReplicas() {
				if replica.Name == node.Name {
					indexes = append(indexes, replica.AppliedIndex)
				}
			}
		}
		return indexes
	}
	leaderIndex := slices.Max(listAppliedIndexes())
	waitUntil(f.t, "every running replica has applied the acknowledged commits", func() bool {
		return slices.Min(listAppliedIndexes()) >= leaderIndex
	})
}

func (f *fixture) waitUntilLeaderless() {
	admin, err := f.OpenConnection()
	require.NoError(f.t, err)
	defer admin.Close()
	waitUntil(f.t, "no replica is the leader", func() bool {
		return !slices.ContainsFunc(f.listNodes(catalogRole), func(node devcluster.Node) bool {
			list, _ := protocol.ListCatalogReplicas.Call(f.t.Context(), admin.Caller, node.Address, &protocol.Empty{})
			return list.GetIsFromLeader()
		})
	})
}

// replaceDisk restarts the replica with an empty data directory, into which it durably copies the state.
func (f *fixture) replaceDisk(replica devcluster.Node) {
	f.waitUntilApplied()
	f.killNodes(replica)
	require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	f.startNodes(replica)
	f.waitForStateChecks(statecheck.Match, statecheck.Match, statecheck.Match)
	f.WaitUntilHealthy(f.t)
}

func TestDivergentReplicaReplacesItsState(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 20)
	replicas := f.listNodes(catalogRole)
	f.killNodes(replicas[0])
	f.waitForStateChecks(statecheck.Unknown, statecheck.Match, statecheck.Match)

	// After the last round, every replica has a state that it copied by itself.
	for _, damaged := range replicas {
		f.replaceDisk(damaged)
		f.killNodes(damaged)
		deleteRoots(t, damaged, 1)
		f.startNodes(damaged)
		f.MustRun(t, "gc", "run", "--full", "--wait")
		f.WaitUntil(t, hasAlert("catalog_state_replaced"))
		f.waitForStateChecks(statecheck.Match, statecheck.Match, statecheck.Match)
		f.WaitUntilHealthy(t)

		quarantine := filepath.Join(damaged.DataDirectory, "divergent")
		require.DirExists(t, filepath.Join(quarantine, "state"))
		require.NoError(t, os.RemoveAll(quarantine))
		f.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return !hasAlert("catalog_state_replaced")(status) })
	}
	f.MustRun(t, "gc", "run", "--full", "--wait")
	f.requireContent("/file")
}

func TestDivergentLeaderSuppliesNoRootsAndReplacesItsState(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 20)
	replicas := f.listNodes(catalogRole)
	damaged := replicas[0]
	f.replaceDisk(damaged)

	// The second replica misses an entry, so that only the damaged one can win the election.
	f.killNodes(replicas[1])
	f.openLease()
	f.killNodes(replicas[2], damaged)
	deleteRoots(t, damaged, 1)
	f.startNodes(damaged, replicas[1])
	status := f.waitForStateChecks(statecheck.Disputed, statecheck.Disputed, statecheck.Unknown)
	require.Equal(t, damaged.Name, status.Leader)
	require.True(t, hasAlert("catalog_state_mismatch")(status))
	require.False(t, status.Healthy)
	f.MustRun(t, "gc", "run", "--full")
	waitUntil(t, "marking is refused", func() bool {
		return strings.Contains(f.MustRun(t, "gc", "status"), "differs from another replica")
	})

	f.startNodes(replicas[2])
	f.WaitUntil(t, hasAlert("catalog_state_replaced"))
	f.waitForStateChecks(statecheck.Match, statecheck.Match, statecheck.Match)
	require.DirExists(t, filepath.Join(damaged.DataDirectory, "divergent"))
	f.MustRun(t, "gc", "run", "--full", "--wait")
	f.requireContent("/file")
}

func TestEmptyingTheFollowersSettlesADisputeOfAllReplicas(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/first", 20)
	f.putFile("/second", 20)
	leaderName := f.WaitUntilHealthy(t).Leader
	followers := slices.DeleteFunc(f.listNodes(catalogRole), func(replica devcluster.Node) bool {
		return replica.Name == leaderName
	})
	for _, follower := range followers {
		f.replaceDisk(follower)
	}
	f.killNodes(followers...)
	// A comparison that is still running could have one follower's hash from before the damage.
	f.waitUntilLeaderless()
	for index, follower := range followers {
		deleteRoots(t, follower, index+1)
	}
	f.startNodes(followers...)
	status := f.waitForStateChecks(statecheck.Disputed, statecheck.Disputed, statecheck.Disputed)
	for attemptCount := 0; status.Leader != leaderName; attemptCount++ {
		require.Less(t, attemptCount, 5)
		if followers[0].Name == status.Leader {
			slices.Reverse(followers)
		}
		// The first follower misses an entry, so that only the intact replica can win the election.
		f.killNodes(followers[0])
		f.openLease()
		f.killNodes(followers[1])
		f.startNodes(followers[0])
		f.openLease()
		f.startNodes(followers[1])
		status = f.waitForStateChecks(statecheck.Disputed, statecheck.Disputed, statecheck.Disputed)
	}

	// The leader and its copy do not outvote the other follower.
	f.killNodes(followers[0])
	require.NoError(t, os.RemoveAll(followers[0].DataDirectory))
	f.startNodes(followers[0])
	waitUntil(t, "the follower has copied the state", func() bool {
		_, err := os.Stat(filepath.Join(followers[0].DataDirectory, "state", "UNCONFIRMED"))
		return err == nil
	})
	f.openLease()
	f.replaceDisk(followers[1])
	f.MustRun(t, "gc", "run", "--full", "--wait")
	f.requireContent("/first")
	f.requireContent("/second")
}

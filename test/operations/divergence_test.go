package operations_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/devcluster"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
	"github.com/timbrel-animation/cowstore/internal/statecheck"
)

// versionRootsPrefix is that of the catalog table from which garbage collection takes its roots.
const versionRootsPrefix = 5

// deleteRoots damages the state of a stopped replica in a way that no checksum detects.
func deleteRoots(t *testing.T, replica devcluster.Node) {
	machine, err := state.Open(state.Options{FS: vfs.Default, Directory: filepath.Join(replica.DataDirectory, "state")})
	require.NoError(t, err)
	defer machine.Close()
	index, _ := machine.GetApplied()
	roots, rootCount := state.NewTable[protocol.Empty](versionRootsPrefix), 0
	machine.Rewrite(index, func(tx *state.Tx) {
		for key := range roots.Scan(tx, nil, nil) {
			roots.Delete(tx, key)
			rootCount++
		}
	})
	require.Positive(t, rootCount)
	require.NoError(t, machine.Sync())
}

func (f *fixture) waitForStateChecks(expected ...string) *protocol.ClusterStatus {
	return f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool {
		return slices.EqualFunc(status.Nodes[:len(expected)], expected, func(replica *protocol.NodeStatus, result string) bool {
			return replica.StateCheck == result
		})
	})
}

// replaceDisk restarts the replica with an empty data directory, into which it durably copies the state.
func (f *fixture) replaceDisk(replica devcluster.Node) {
	f.killNodes(replica)
	require.NoError(f.t, os.RemoveAll(replica.DataDirectory))
	f.startNodes(replica)
	f.waitForStateChecks(statecheck.Match, statecheck.Match, statecheck.Match)
	f.WaitUntilHealthy(f.t)
}

func TestDivergentReplicaIsReportedAndSuppliesNoRoots(t *testing.T) {
	f := startFixture(t, 3)
	f.putFile("/file", 20)
	damaged := f.listNodes(catalogRole)[0]
	f.killNodes(damaged)
	f.waitForStateChecks(statecheck.Unknown, statecheck.Match, statecheck.Match)
	f.replaceDisk(damaged)

	f.killNodes(damaged)
	deleteRoots(t, damaged)
	f.startNodes(damaged)
	for {
		status := f.waitForStateChecks(statecheck.Divergent, statecheck.Match, statecheck.Match)
		require.False(t, status.Healthy)
		if status.Leader == damaged.Name {
			break
		}
		// The follower misses an entry, so that only the damaged replica can win the election.
		others := f.listNodes(catalogRole)[1:]
		if others[0].Name == status.Leader {
			slices.Reverse(others)
		}
		f.killNodes(others[0])
		f.openLease()
		f.killNodes(others[1])
		f.startNodes(others[0])
		f.openLease()
		f.startNodes(others[1])
	}
	require.Contains(t, f.MustRun(t, "status"), "stop "+damaged.Name)

	f.MustRun(t, "gc", "run", "--full")
	waitUntil(t, "marking is refused", func() bool { return strings.Contains(f.MustRun(t, "gc", "status"), "differs from another replica") })
	f.replaceDisk(damaged)
	f.MustRun(t, "gc", "run", "--full", "--wait")
	f.requireContent("/file")
}

package cli_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func startSmallCluster(t *testing.T, serverCount int, capacity int64) *clustertest.Cluster {
	options := clustertest.NewOptions("repair_delay=1h")
	options.CatalogCount, options.BlockServerCount, options.Capacity = 1, serverCount, capacity
	return clustertest.Start(t, options)
}

func matchAlert(name string) func(*protocol.ClusterStatus) bool {
	return func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Alerts, func(alert *protocol.Alert) bool { return alert.Name == name })
	}
}

func getFirstServerState(t *testing.T, cluster *clustertest.Cluster) string {
	return runJSON[[]struct{ State string }](t, cluster, "server", "ls")[0].State
}

func TestDrainThatCannotFitIsRefused(t *testing.T) {
	t.Parallel()
	const capacity, fileSize = 64 << 20, 68 << 20
	cluster := startSmallCluster(t, 4, capacity)
	putContent(t, cluster, "/data", clustertest.GenerateContent(fileSize))
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes >= 3*fileSize })
	for _, verb := range []string{"drain", "remove"} {
		require.Contains(t, cluster.MustFail(t, exitConflict, "server", verb, "block-server-1"), "do not fit")
	}
	require.Equal(t, "active", getFirstServerState(t, cluster))

	// A forced removal stops at the space that uploads need.
	require.Contains(t, cluster.MustFail(t, exitFailure, "server", "remove", "block-server-1", "--force"), "do not fit")
	cluster.WaitUntil(t, matchAlert("drain_without_space"))
	putContent(t, cluster, "/after", clustertest.GenerateContent(1<<20))
}

func TestClusterIsFullWhileItRefusesUploads(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, 4, 32<<20)
	cluster.MustRun(t, "gc", "pause")
	// The client sends several blocks in each put, so the stores refuse it while they still have space for one.
	source := writeLocalFile(t, clustertest.GenerateContent(50<<20))
	require.Contains(t, cluster.MustFail(t, exitRefused, "put", source, "/large"), "space")
	require.False(t, cluster.WaitUntil(t, matchAlert("cluster_full")).Healthy)

	cluster.MustRun(t, "gc", "resume")
	cluster.WaitUntilHealthy(t)
	putContent(t, cluster, "/small", clustertest.GenerateContent(1<<20))
}

func TestRemovalGivesUpLastCopiesOnlyIfForced(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, 6, 0)
	putContent(t, cluster, "/data", clustertest.GenerateContent(8<<20))
	for number := 1; number <= 5; number++ {
		require.NoError(t, cluster.KillNode(t.Context(), fmt.Sprint("block-server-", number)))
	}
	require.Contains(t, cluster.MustFail(t, exitConflict, "server", "remove", "block-server-1"), "--force")
	require.Equal(t, "active", getFirstServerState(t, cluster))
	cluster.MustRun(t, "server", "remove", "block-server-1", "--force")
	require.NotContains(t, cluster.MustRun(t, "server", "ls"), "block-server-1")
}

func TestStoppedServerWithoutLastCopiesIsRemoved(t *testing.T) {
	t.Parallel()
	cluster := startSmallCluster(t, 4, 0)
	putContent(t, cluster, "/data", clustertest.GenerateContent(8<<20))
	require.NoError(t, cluster.KillNode(t.Context(), "block-server-1"))
	cluster.MustRun(t, "server", "remove", "block-server-1")
	cluster.WaitUntilHealthy(t)
}

func TestInitRequiresARackOnceAServerHasOne(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "studio")
	runWithoutConfig(t, 0, "init", "--dir", directory, "--catalog", "c1=127.0.0.1:7400")
	initServer := func(exitCode int, name, address string, flags ...string) string {
		return runWithoutConfig(t, exitCode, append([]string{
			"init", "block-server", name, "--dir", directory, "--address", address, "--store", "data",
		}, flags...)...).Stderr
	}
	initServer(0, "b1", "127.0.1.1:7410", "--rack", "rack1")
	require.Contains(t, initServer(exitUsage, "b2", "127.0.1.2:7410"), "--rack is required")
	initServer(0, "b2", "127.0.1.2:7410", "--rack", "rack2")
}

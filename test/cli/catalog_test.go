package cli_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// One replica is lost for good and another loses its disk. The operator restores service with the commands that
// `status` names, and then adds a replacement.
func TestOperatorRebuildsTheCatalogFromOneReplica(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.BlockServerCount = 3
	cluster := clustertest.Start(t, options)
	cluster.WaitUntilHealthy(t)
	eraseReplica := func(name string) (address string) {
		node, err := cluster.GetNode(name)
		require.NoError(t, err)
		require.NoError(t, cluster.KillNode(t.Context(), name))
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		return node.Address
	}
	lostAddress := eraseReplica("catalog-1")
	cluster.MustRun(t, "mkdir", "/show")
	eraseReplica("catalog-2")
	require.NoError(t, cluster.StartNode(t.Context(), "catalog-2"))
	require.Eventually(t, func() bool {
		return strings.Contains(cluster.Run(t, "status").Stdout, "cowstore catalog trust-disk catalog-2")
	}, clustertest.Timeout, 100*time.Millisecond)
	require.Regexp(t, `catalog-2 .* recovering`, cluster.MustRun(t, "catalog", "ls"))

	cluster.MustFail(t, exitNotFound, "catalog", "trust-disk", "catalog-9")
	cluster.MustRun(t, "catalog", "trust-disk", "catalog-2")
	cluster.MustRun(t, "catalog", "remove", "catalog-1")
	cluster.MustFail(t, exitConflict, "catalog", "trust-disk", "catalog-2")
	require.NotContains(t, cluster.MustRun(t, "catalog", "ls"), "catalog-1")

	require.NoError(t, cluster.StartNode(t.Context(), "catalog-1"))
	cluster.MustRun(t, "catalog", "add", "catalog-1", lostAddress)
	cluster.WaitUntilHealthy(t)
	var replicas []struct{ Name string }
	cluster.RunJSON(t, &replicas, "catalog", "ls")
	require.Len(t, replicas, 3)
	cluster.MustRun(t, "stat", "/show")
}

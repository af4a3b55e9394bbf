package cli_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// startOneStoreCluster returns a cluster with one store on each server, and those stores.
func startOneStoreCluster(t *testing.T, serverCount int) (*clustertest.Cluster, []storeInfo) {
	t.Parallel()
	options := clustertest.NewOptions("repair_delay=1h")
	options.CatalogCount, options.BlockServerCount, options.Capacity = 1, serverCount, 64<<20
	cluster := clustertest.Start(t, options)
	return cluster, listStores(t, cluster)
}

func eraseStores(t *testing.T, cluster *clustertest.Cluster, stores []storeInfo) {
	for _, store := range stores {
		require.NoError(t, cluster.KillNode(t.Context(), store.Server))
		require.NoError(t, os.RemoveAll(store.Directory))
	}
}

func TestOriginalThatAnImageHasDisplacedSuppliesItsLastCopies(t *testing.T) {
	cluster, stores := startOneStoreCluster(t, 3)
	original, image := stores[0], t.TempDir()+"/image"
	require.NoError(t, cluster.StopNode(t.Context(), original.Server))
	require.NoError(t, os.CopyFS(image, os.DirFS(original.Directory)))
	require.NoError(t, cluster.StartNode(t.Context(), original.Server))
	cluster.WaitUntilHealthy(t)
	content := clustertest.GenerateContent(1 << 20)
	putContent(t, cluster, "/file", content)
	require.NoError(t, cluster.KillNode(t.Context(), original.Server))
	// The image now looks as if it was taken in this boot, before the put.
	history, err := os.ReadFile(original.Directory + "/HISTORY")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(image+"/HISTORY", history, 0o600))

	eraseStores(t, cluster, stores[1:])
	require.NoError(t, os.Rename(image, stores[1].Directory))
	for _, store := range stores[1:] {
		require.NoError(t, cluster.StartNode(t.Context(), store.Server))
	}
	waitForStores(t, cluster, func(listed []storeInfo) bool { return listed[0].ID == original.ID }, stores[1].Server)
	require.NoError(t, cluster.StartNode(t.Context(), original.Server))
	cluster.WaitUntilHealthy(t)
	requireContent(t, cluster, content, "/file")
	require.Empty(t, listStores(t, cluster, "--failed"))
}

func TestLossIsReportedBesideAServerThatHasBeenDownSinceBeforeTheElection(t *testing.T) {
	cluster, stores := startOneStoreCluster(t, 4)
	cluster.MustRun(t, "server", "drain", stores[3].Server)
	putContent(t, cluster, "/file", clustertest.GenerateContent(1<<20))
	require.NoError(t, cluster.KillNode(t.Context(), stores[3].Server))
	restartNode(t, cluster, "catalog-1")
	cluster.MustRun(t, "mkdir", "/after-election")
	eraseStores(t, cluster, stores[:3])
	for _, store := range stores[:3] {
		require.NoError(t, cluster.StartNode(t.Context(), store.Server))
	}
	waitForCondition(t, func() bool {
		return strings.Contains(cluster.Run(t, "get", "/file", "-", "--timeout", "2s").Stderr, "serves an intact copy")
	})
}

package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const firstServer = "block-server-1"

type storeInfo struct {
	ID, Server, Directory, State string
	ServerUp                     bool  `json:"server_up"`
	ReplicaCount                 int   `json:"replica_count"`
	UsedBytes                    int64 `json:"used_bytes"`
	CapacityBytes                int64 `json:"capacity_bytes"`
}

// startStoreCluster returns a cluster with two stores on each server, and the content of its file /data.
func startStoreCluster(t *testing.T, serverCount int) (*clustertest.Cluster, []byte) {
	return startStoreClusterWithCatalogs(t, 1, serverCount)
}

func startStoreClusterWithCatalogs(t *testing.T, catalogCount, serverCount int) (*clustertest.Cluster, []byte) {
	t.Parallel()
	options := clustertest.NewOptions("repair_delay=1h")
	options.CatalogCount, options.BlockServerCount = catalogCount, serverCount
	options.StoreCount, options.Capacity = 2, 256<<20
	cluster, content := clustertest.Start(t, options), clustertest.GenerateContent(8<<20)
	putContent(t, cluster, "/data", content)
	return cluster, content
}

func listStores(t *testing.T, cluster *clustertest.Cluster, arguments ...string) []storeInfo {
	return runJSON[[]storeInfo](t, cluster, append([]string{"store", "ls"}, arguments...)...)
}

func waitForStores(t *testing.T, cluster *clustertest.Cluster, condition func([]storeInfo) bool, arguments ...string) {
	t.Helper()
	waitForCondition(t, func() bool { return condition(listStores(t, cluster, arguments...)) })
}

func restartNode(t *testing.T, cluster *clustertest.Cluster, name string) {
	require.NoError(t, cluster.KillNode(t.Context(), name))
	require.NoError(t, cluster.StartNode(t.Context(), name))
}

// hasOpenFiles reports whether the first server's process has a file below directory open or mapped.
func hasOpenFiles(t *testing.T, cluster *clustertest.Cluster, directory string) bool {
	node, err := cluster.GetNode(firstServer)
	require.NoError(t, err)
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID))
	require.NoError(t, err)
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID))
	require.NoError(t, err)
	return bytes.Contains(mappings, []byte(directory)) || slices.ContainsFunc(descriptors, func(descriptor string) bool {
		target, _ := os.Readlink(descriptor) // It may have been closed since.
		return strings.HasPrefix(target, directory)
	})
}

// breakStore makes every later write to the store in directory fail.
func breakStore(t *testing.T, directory string) {
	segments := filepath.Join(directory, "segments")
	require.NoError(t, os.Rename(segments, segments+".broken"))
	require.NoError(t, os.WriteFile(segments, nil, 0o600))
}

func startStudio(t *testing.T, cluster *clustertest.Cluster) (finish func()) {
	return cluster.StartStudio(t, "40", "2MiB")
}

func TestFailedDiskIsReplacedUnderLoad(t *testing.T) {
	cluster, content := startStoreCluster(t, 4)
	finishStudio := startStudio(t, cluster)
	broken := listStores(t, cluster, firstServer)[0]
	require.True(t, hasOpenFiles(t, cluster, broken.Directory))
	breakStore(t, broken.Directory)
	waitForStores(t, cluster, func(stores []storeInfo) bool { return len(stores) == 1 }, "--failed")
	require.Equal(t, broken.ID, listStores(t, cluster, "--failed")[0].ID)
	waitForCondition(t, func() bool { return !hasOpenFiles(t, cluster, broken.Directory) })
	require.True(t, matchAlert("store_failed")(cluster.WaitUntilHealthy(t)))

	cluster.MustRun(t, "store", "remove", broken.ID)
	require.NoError(t, os.RemoveAll(broken.Directory))
	added := runJSON[storeInfo](t, cluster, "store", "add", firstServer, broken.Directory, "--capacity", "256MiB")
	require.NotEqual(t, broken.ID, added.ID)
	waitForStores(t, cluster, func(stores []storeInfo) bool { return stores[0].ReplicaCount > 0 }, firstServer)
	require.False(t, matchAlert("store_failed")(cluster.WaitUntilHealthy(t)))
	finishStudio()
	requireContent(t, cluster, content, "/data")
}

func TestServerWithAFailedStoreRestartsToAHealthyCluster(t *testing.T) {
	cluster, _ := startStoreCluster(t, 4)
	broken := listStores(t, cluster, firstServer)[1]
	require.NoError(t, os.WriteFile(filepath.Join(broken.Directory, "STORE"), []byte("damaged"), 0o600))
	restartNode(t, cluster, firstServer)
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return status.Healthy && matchAlert("store_failed")(status)
	})
	require.Equal(t, broken.ID, listStores(t, cluster, "--failed")[0].ID)
}

func TestAddedAndRemovedStoresOutlastARestart(t *testing.T) {
	cluster, content := startStoreCluster(t, 3)
	original := listStores(t, cluster, firstServer)
	added := runJSON[storeInfo](t, cluster, "store", "add", firstServer, filepath.Join(t.TempDir(), "new"))
	require.Equal(t, added.ID, runJSON[storeInfo](t, cluster, "store", "add", firstServer, added.Directory+"/").ID)

	cluster.MustRun(t, "store", "drain", original[0].ID)
	index := slices.IndexFunc(listStores(t, cluster), func(store storeInfo) bool {
		return store.ID == original[0].ID && store.State == "draining" && store.ReplicaCount == 0
	})
	require.GreaterOrEqual(t, index, 0)
	for _, removed := range original {
		cluster.MustRun(t, "store", "remove", removed.ID)
		require.False(t, hasOpenFiles(t, cluster, removed.Directory))
	}
	require.Contains(t, cluster.MustFail(t, exitConflict, "store", "remove", added.ID), "last one")
	require.Contains(t, cluster.MustFail(t, exitConflict, "store", "drain", added.ID), "2 machines")
	waitForCondition(t, func() bool {
		_, err := os.Stat(filepath.Join(added.Directory, "WITNESS"))
		return err == nil
	})

	restartNode(t, cluster, firstServer)
	require.NoError(t, cluster.Up(t.Context()))
	stores := listStores(t, cluster, firstServer)
	require.Len(t, stores, 1)
	require.Equal(t, added.ID, stores[0].ID)
	requireContent(t, cluster, content, "/data")
}

func TestStoreIsRemovedWhileItsServerIsDown(t *testing.T) {
	cluster, content := startStoreClusterWithCatalogs(t, 3, 4)
	stores, leader := listStores(t, cluster, firstServer), cluster.WaitUntilHealthy(t).Leader
	for number := 1; number <= 4; number++ {
		require.NoError(t, cluster.KillNode(t.Context(), fmt.Sprint("block-server-", number)))
	}
	// The next leader has no heartbeat. A catalog that restarts as a whole would wait for its witnesses.
	require.NoError(t, cluster.KillNode(t.Context(), leader))
	require.Contains(t, cluster.MustFail(t, exitConflict, "store", "remove", stores[0].ID), "--force")
	require.Equal(t, stores[0].Directory, listStores(t, cluster, firstServer)[0].Directory)

	require.NoError(t, cluster.StartNode(t.Context(), leader))
	for number := 2; number <= 4; number++ {
		require.NoError(t, cluster.StartNode(t.Context(), fmt.Sprint("block-server-", number)))
	}
	waitForStores(t, cluster, func(stores []storeInfo) bool {
		return !slices.ContainsFunc(stores[2:], func(store storeInfo) bool { return !store.ServerUp })
	})
	waitForCondition(t, func() bool {
		return cluster.Run(t, "store", "remove", stores[0].ID).ExitCode == 0
	})
	require.Len(t, listStores(t, cluster, firstServer), 1)

	require.NoError(t, cluster.StartNode(t.Context(), firstServer))
	waitForStores(t, cluster, func(stores []storeInfo) bool { return len(stores) == 1 && stores[0].ServerUp }, firstServer)
	require.False(t, hasOpenFiles(t, cluster, stores[0].Directory))
	cluster.WaitUntilHealthy(t)
	requireContent(t, cluster, content, "/data")
}

func TestFailedStoreThatMayHaveLastCopiesIsRemovedOnlyIfForced(t *testing.T) {
	cluster, _ := startStoreCluster(t, 3)
	stores := listStores(t, cluster)
	for index := 0; index < len(stores); index += 2 {
		require.NoError(t, cluster.KillNode(t.Context(), stores[index].Server))
		require.NoError(t, os.WriteFile(filepath.Join(stores[index].Directory, "STORE"), []byte("damaged"), 0o600))
	}
	for index := 0; index < len(stores); index += 2 {
		require.NoError(t, cluster.StartNode(t.Context(), stores[index].Server))
	}
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return matchAlert("partitions_lost")(status) || matchAlert("blocks_unavailable")(status)
	})
	require.Contains(t, cluster.MustFail(t, exitConflict, "store", "remove", stores[0].ID), "--force")
	cluster.MustRun(t, "store", "remove", stores[0].ID, "--force")
	require.Len(t, listStores(t, cluster, firstServer), 1)
}

func TestStoreCommandsRefuseMistakes(t *testing.T) {
	cluster, _ := startStoreCluster(t, 3)
	stores, parent := listStores(t, cluster), t.TempDir()
	require.NoError(t, os.Symlink(stores[0].Directory, filepath.Join(parent, "link")))
	for directory, expected := range map[string]string{
		filepath.Join(parent, "absent", "store"):    "no such file",
		filepath.Join(parent, "link"):               "second path",
		filepath.Join(parent, "link", "inner"):      "inside",
		filepath.Join(stores[0].Directory, "inner"): "inside",
		stores[2].Directory:                         "in use",
		parent:                                      "not empty",
	} {
		require.Contains(t, cluster.MustFail(t, exitConflict, "store", "add", firstServer, directory), expected)
	}
	cluster.MustFail(t, exitUsage, "store", "add", firstServer, "relative")
	cluster.MustFail(t, exitUsage, "store", "add", firstServer, t.TempDir(), "--capacity", "18")
	cluster.MustFail(t, exitUsage, "store", "drain", firstServer)
	cluster.MustFail(t, exitNotFound, "store", "add", "absent", t.TempDir())
	cluster.MustFail(t, exitNotFound, "store", "ls", "absent")
	cluster.MustFail(t, exitNotFound, "store", "remove", "1234")
	require.Len(t, listStores(t, cluster), len(stores))
}

func waitForCondition(t *testing.T, condition func() bool) {
	t.Helper()
	testwait.Until(t, clustertest.Timeout, 100*time.Millisecond, condition, nil)
}

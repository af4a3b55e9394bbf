package cli_test

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type maintenanceInfo struct{ Nodes []string }

type repairInfo struct {
	RemainingBytes      int64 `json:"remaining_bytes"`
	PostponedBytes      int64 `json:"postponed_bytes"`
	LimitBytesPerSecond int64 `json:"limit_bytes_per_s"`
	Paused              bool
	Drain               struct {
		RemainingBytes int64 `json:"remaining_bytes"`
	}
}

// startRackCluster returns a cluster of three racks, and the content of its file /data. Each rack has a catalog
// replica, a proxy, and two block servers with two stores each.
func startRackCluster(t *testing.T) (*clustertest.Cluster, []byte) {
	t.Parallel()
	options := clustertest.NewOptions("repair_delay=1h")
	options.RackCount, options.ProxyCount, options.StoreCount, options.Capacity = 3, 3, 2, 256<<20
	cluster, content := clustertest.Start(t, options), clustertest.GenerateContent(8<<20)
	putContent(t, cluster, "/data", content)
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *protocol.NodeStatus) bool { return node.Rack == "" })
	})
	return cluster, content
}

func beginMaintenance(t *testing.T, cluster *clustertest.Cluster, rack string) []string {
	return runJSON[maintenanceInfo](t, cluster, "server", "maintenance", "--rack", rack, "--for", "1h",
		"--wait", "--timeout", clustertest.Timeout.String()).Nodes
}

// requestEndpoint reports whether the node answers a GET of path with 200, and decodes the body unless value is nil.
func requestEndpoint(t *testing.T, cluster *clustertest.Cluster, name, path string, value any) bool {
	node, err := cluster.GetNode(name)
	require.NoError(t, err)
	response, err := http.Get("http://" + node.MetricsAddress + path)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && (value == nil || json.NewDecoder(response.Body).Decode(value) == nil)
}

func TestRackIsServicedUnderLoad(t *testing.T) {
	cluster, content := startRackCluster(t)
	finishStudio := startStudio(t, cluster)
	before := cluster.WaitUntilHealthy(t)
	rack := before.Nodes[slices.IndexFunc(before.Nodes, func(node *protocol.NodeStatus) bool {
		return node.Name == before.Leader
	})].Rack
	names := beginMaintenance(t, cluster, rack)
	require.Len(t, names, 4)
	require.Contains(t, names, before.Leader)
	require.NotEqual(t, before.Leader, cluster.WaitUntil(t, matchAlert("maintenance")).Leader)

	otherRack := map[bool]string{true: "rack-2", false: "rack-1"}[rack == "rack-1"]
	require.Contains(t, cluster.MustFail(t, exitConflict, "server", "maintenance", "--rack", otherRack, "--for", "1h"),
		"no majority")
	for _, name := range names {
		require.NoError(t, cluster.KillNode(t.Context(), name))
	}
	waitForCondition(t, func() bool { return runJSON[repairInfo](t, cluster, "repair", "status").PostponedBytes > 0 })
	status := cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return status.Leader != "" &&
			!slices.ContainsFunc(status.Nodes, func(node *protocol.NodeStatus) bool { return node.Up && node.Rack == rack })
	})
	for _, alert := range status.Alerts {
		for _, name := range names {
			require.NotContains(t, alert.Remedy, "remove "+name)
		}
	}
	putContent(t, cluster, "/during", content)
	requireContent(t, cluster, content, "/data")

	for _, name := range names {
		require.NoError(t, cluster.StartNode(t.Context(), name))
	}
	cluster.MustRun(t, "server", "maintenance", "--rack", rack, "--end")
	require.False(t, matchAlert("maintenance")(cluster.WaitUntilHealthy(t)))
	finishStudio()
	requireContent(t, cluster, content, "/during")
}

// The steps are those of docs/operations/deployment.md, which TestDeploymentGuide runs without a load or a failure.
func TestRacksAreRestartedPastAFailedDiskUnderLoad(t *testing.T) {
	cluster, content := startRackCluster(t)
	finishStudio := startStudio(t, cluster)
	broken := listStores(t, cluster, firstServer)[0]
	breakStore(t, broken.Directory)
	waitForStores(t, cluster, func(stores []storeInfo) bool { return len(stores) == 1 }, "--failed")
	for _, rack := range []string{"rack-1", "rack-2", "rack-3"} {
		names := beginMaintenance(t, cluster, rack)
		for _, name := range names {
			require.NoError(t, cluster.StopNode(t.Context(), name))
			require.NoError(t, cluster.StartNode(t.Context(), name))
		}
		for _, name := range names {
			waitForCondition(t, func() bool { return requestEndpoint(t, cluster, name, "/readyz", nil) })
		}
		cluster.MustRun(t, "server", "maintenance", "--rack", rack, "--end")
	}
	require.True(t, matchAlert("store_failed")(cluster.WaitUntilHealthy(t)))
	finishStudio()
	requireContent(t, cluster, content, "/data")
}

func TestMaintenanceRefusesMistakes(t *testing.T) {
	cluster, _ := startStoreCluster(t, 4)
	for _, arguments := range [][]string{
		{}, {firstServer}, {"--for", "1h"}, {firstServer, "--rack", "r", "--end"}, {firstServer, "--for", "1h", "--end"},
		{firstServer, "--for", "0"}, {firstServer, "--for", "1M"}, {firstServer, "--for", "90d"},
	} {
		cluster.MustFail(t, exitUsage, append([]string{"server", "maintenance"}, arguments...)...)
	}
	cluster.MustFail(t, exitNotFound, "server", "maintenance", "absent", "--for", "1h")
	cluster.MustFail(t, exitNotFound, "server", "maintenance", "--rack", "absent", "--end")
	cluster.MustFail(t, exitConflict, "server", "maintenance", "catalog-1", "--for", "1h")
	cluster.MustRun(t, "server", "maintenance", firstServer, "--for", "1h", "--wait")
	require.Contains(t, cluster.MustFail(t, exitConflict, "server", "maintenance", "block-server-2", "--for", "1h"),
		"uploads would be refused")
	require.Contains(t, cluster.MustRun(t, "server", "ls"), "in maintenance")

	// A repeated request replaces the duration.
	cluster.MustRun(t, "server", "maintenance", firstServer, "--for", "100ms", "--wait")
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return !matchAlert("maintenance")(status) })
}

func TestDrainIsPausedLimitedAndResumed(t *testing.T) {
	cluster, content := startStoreCluster(t, 4)
	getStatus := func() repairInfo { return runJSON[repairInfo](t, cluster, "repair", "status") }
	for _, rate := range []string{"fast", "100", "-1MB", "1,5MB", "10Gb/s"} {
		cluster.MustFail(t, exitUsage, "repair", "limit", "--", rate)
	}
	cluster.MustRun(t, "repair", "pause")
	cluster.MustRun(t, "repair", "limit", "20 MB/s")
	cluster.MustRun(t, "server", "drain", firstServer, "--no-wait")
	restartNode(t, cluster, "catalog-1")
	waitForCondition(t, func() bool { return getStatus().Drain.RemainingBytes > 0 })
	status := getStatus()
	require.True(t, status.Paused)
	require.EqualValues(t, 20_000_000, status.LimitBytesPerSecond)
	require.Contains(t, cluster.MustRun(t, "status"), "cowstore repair resume")

	cluster.MustRun(t, "repair", "resume")
	cluster.MustRun(t, "server", "drain", firstServer)
	waitForCondition(t, func() bool { return getStatus().RemainingBytes == 0 })
	requireContent(t, cluster, content, "/data")
}

func TestEveryCatalogReplicaListsThePrometheusTargets(t *testing.T) {
	cluster, _ := startRackCluster(t)
	nodes, err := cluster.ListNodes()
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode(t.Context(), firstServer))
	var groups []struct {
		Targets []string
		Labels  map[string]string
	}
	for _, replica := range []string{"catalog-1", "catalog-2", "catalog-3"} {
		waitForCondition(t, func() bool {
			matchCount := 0
			requestEndpoint(t, cluster, replica, "/targets", &groups)
			for _, node := range nodes {
				for _, group := range groups {
					if group.Labels["node"] == node.Name && group.Labels["node_role"] == node.Role &&
						group.Labels["rack"] != "" && (node.Name == firstServer || group.Targets[0] == node.MetricsAddress) {
						matchCount++
					}
				}
			}
			return matchCount == len(nodes)
		})
	}
}

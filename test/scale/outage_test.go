package scale_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	outageServerCount, pausedServerCount = 40, 2
	outageStoreCapacity                  = 96 << 20
	// The files fill the stores to about 70%.
	outageFileCount, outageFileSize = 200, 4 << 20
	fillDuration, outageDuration    = 20 * time.Second, 30 * time.Second
	// Copying counts as finished after quietDuration without any. It spans several GC cycles.
	quietDuration = 12 * time.Second
)

// BenchmarkOutage fills 40 small servers quickly, pauses 5% of them for longer than repair_delay, and deletes half of
// the data meanwhile. It reports the bytes that servers copy in each phase, and the GC cycles that end
// during the outage.
func BenchmarkOutage(b *testing.B) {
	options := clustertest.NewOptions("epoch_interval=500ms", "lease_ttl=5s", "cycle_interval=3s", "repair_delay=15s")
	options.CatalogCount, options.BlockServerCount, options.Capacity = 1, outageServerCount, outageStoreCapacity
	cluster := clustertest.Start(b, options)
	cluster.WaitUntilHealthy(b)
	servers := listBlockServers(b, cluster)
	paused := servers[:pausedServerCount]

	writeFiles(b, cluster.Dial(b))
	fillBytes := waitForCopies(b, servers)
	reportMetric(b, fillBytes/1e6, "fill-copied-MB")
	reportMetric(b, sumCounters(b, paused, "cowstore_store_live_bytes")/2/1e6, "outage-needed-MB")

	countCycles := func() uint64 {
		var status struct {
			CompletedCycles uint64 `json:"completed_cycles"`
		}
		cluster.RunJSON(b, &status, "gc", "status")
		return status.CompletedCycles
	}
	signalNodes(b, cluster, paused, syscall.SIGSTOP)
	firstCycleCount := countCycles()
	cluster.MustRun(b, "rm", "-r", "/half-0")
	time.Sleep(outageDuration)
	reportMetric(b, float64(countCycles()-firstCycleCount), "outage-cycles")
	signalNodes(b, cluster, paused, syscall.SIGCONT)
	reportMetric(b, (waitForCopies(b, servers)-fillBytes)/1e6, "outage-copied-MB")

	cluster.WaitUntilHealthy(b)
	cluster.MustRun(b, "verify", "--data")
	var fills []float64
	for _, server := range servers {
		fills = append(fills, 100*readCounter(b, server, "cowstore_store_live_bytes")/outageStoreCapacity)
	}
	reportMetric(b, slices.Min(fills), "min-fill-%")
	reportMetric(b, slices.Max(fills), "max-fill-%")
}

func listBlockServers(b *testing.B, cluster *clustertest.Cluster) []devcluster.Node {
	nodes, err := cluster.ListNodes()
	require.NoError(b, err)
	return slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return node.Role != devcluster.RoleBlockServer })
}

func writeFiles(b *testing.B, client *cowstore.Client) {
	content, ticks := clustertest.GenerateContent(outageFileSize), time.Tick(fillDuration/outageFileCount)
	for index := range outageFileCount {
		<-ticks
		_, err := client.Update(b.Context(), func(transaction *cowstore.Transaction) error {
			file, err := transaction.Create(b.Context(), fmt.Sprintf("/half-%d/%d", index%2, index))
			if err == nil {
				_, err = file.WriteAt(content, 0)
			}
			return err
		})
		require.NoError(b, err)
	}
}

func signalNodes(b *testing.B, cluster *clustertest.Cluster, nodes []devcluster.Node, signal syscall.Signal) {
	for _, node := range nodes {
		require.NoError(b, cluster.SignalNode(node.Name, signal))
	}
}

func sumCounters(b *testing.B, nodes []devcluster.Node, name string) (sum float64) {
	for _, node := range nodes {
		sum += readCounter(b, node, name)
	}
	return sum
}

// waitForCopies returns the bytes that servers have copied since their start,
// once that has not changed for quietDuration.
func waitForCopies(b *testing.B, servers []devcluster.Node) float64 {
	for previous := -1.0; ; time.Sleep(quietDuration) {
		copied := sumCounters(b, servers, "cowstore_repair_copied_bytes_total")
		if copied == previous {
			return copied
		}
		previous = copied
	}
}

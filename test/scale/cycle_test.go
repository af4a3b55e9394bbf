package scale_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	targetCloneCount = 1_000_000
	clonesPerCommit  = 1000
)

// BenchmarkCycles builds families of up to a million clones on a cluster of 6 block servers. It then changes one family
// at a time, and reports the CPU time of all nodes from the request of the next cycle to the end of its sweep.
func BenchmarkCycles(b *testing.B) {
	options := clustertest.NewOptions("cycle_interval=2h", "retention=1h", "epoch_interval=250ms", "grace_period=250ms")
	options.CatalogCount = 1
	cluster := clustertest.Start(b, options)
	cluster.WaitUntilHealthy(b)
	client := cluster.Dial(b)
	cloneCounts := []int{1, scaleCount(targetCloneCount / 10), scaleCount(targetCloneCount)}
	for family, cloneCount := range cloneCounts {
		createFamily(b, client, fmt.Sprint("/family-", family), cloneCount)
	}
	runCycle(b, cluster)
	for family, cloneCount := range cloneCounts {
		_, err := client.Update(b.Context(), func(transaction *cowstore.Transaction) error {
			return appendByte(transaction.Edit(b.Context(), fmt.Sprint("/family-", family)))
		})
		require.NoError(b, err)
		cpuSeconds, workerCount := runCycle(b, cluster)
		reportMetric(b, cpuSeconds, fmt.Sprint(cloneCount, "-clones-cpu-s"))
		reportMetric(b, float64(workerCount), fmt.Sprint(cloneCount, "-clones-workers"))
	}
}

func appendByte(file *cowstore.File, err error) error {
	if err == nil {
		_, err = file.WriteAt([]byte{1}, file.Size())
	}
	return err
}

func createFamily(b *testing.B, client *cowstore.Client, path string, cloneCount int) {
	_, err := client.Update(b.Context(), func(transaction *cowstore.Transaction) error {
		return appendByte(transaction.Create(b.Context(), path))
	})
	require.NoError(b, err)
	for first := 0; first < cloneCount; first += clonesPerCommit {
		transaction, err := client.Begin(b.Context())
		require.NoError(b, err)
		for index := first; index < min(first+clonesPerCommit, cloneCount); index++ {
			require.NoError(b, transaction.Copy(path, fmt.Sprint(path, "-clones/", index)))
		}
		_, err = transaction.Commit(b.Context())
		require.NoError(b, err)
	}
}

// runCycle returns the CPU time of all nodes during one cycle, and the number of servers that marked a shard.
func runCycle(b *testing.B, cluster *clustertest.Cluster) (cpuSeconds float64, workerCount int) {
	before := sampleNodes(b, cluster)
	cluster.MustRun(b, "gc", "run", "--wait")
	for index, after := range sampleNodes(b, cluster) {
		cpuSeconds += after.cpuSeconds - before[index].cpuSeconds
		if after.markedShardCount > before[index].markedShardCount {
			workerCount++
		}
	}
	return cpuSeconds, workerCount
}

type nodeSample struct{ cpuSeconds, markedShardCount float64 }

func sampleNodes(b *testing.B, cluster *clustertest.Cluster) []nodeSample {
	nodes, err := cluster.ListNodes()
	require.NoError(b, err)
	samples := make([]nodeSample, len(nodes))
	for index, node := range nodes {
		process, err := procfs.NewProc(node.PID)
		require.NoError(b, err)
		statistics, err := process.Stat()
		require.NoError(b, err)
		samples[index].cpuSeconds = statistics.CPUTime()
		if node.Role == devcluster.RoleBlockServer {
			samples[index].markedShardCount = readCounter(b, node, "cowstore_gc_marked_shards_total")
		}
	}
	return samples
}

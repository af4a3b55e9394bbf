package scale_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// BenchmarkUniformCatalogLoad reports the rate and the leader's CPU time of requests that miss every cache.
func BenchmarkUniformCatalogLoad(b *testing.B) {
	large := startCatalog(b, namespace{uint64(scaleCount(targetFilesPerDirectory))})
	pickUniform := func(worker *load.Worker, count int) int { return worker.Random.IntN(count) }
	large.measureCost("warm-up", large.newCommitLoad(pickUniform))
	large.measureCost("commits", large.newCommitLoad(pickUniform))
	large.measureCost("creations", large.newCreationLoad(pickUniform))
	large.measureCost("lookups", large.newLookupLoad(pickUniform))
	reportPeakMemory(b, "leader", large.getNode(leaderName).PID)
	large.measureRestart()
}

// newCreationLoad clones files to new names, which are spread among the existing ones.
func (c *generatedCatalog) newCreationLoad(pickRank rankPicker) load.Workload {
	return load.Workload{Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
		path := fmt.Sprintf("%s.%x", c.pickFile(worker, pickRank), worker.Random.Uint64())
		_, err := c.clients[worker.Index%clientCount].Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Copy(c.files.formatPath(0), path)
		})
		return 0, err
	}}
}

func (c *generatedCatalog) measureCost(name string, workload load.Workload) {
	leader := c.getNode(leaderName)
	startSeconds := readCounter(c.b, leader, "process_cpu_seconds_total")
	report := load.Run(c.b.Context(), workload,
		load.Options{Duration: *loadDuration, Concurrency: workerCount, Seed: rand.Uint64()})
	cpuSeconds := readCounter(c.b, leader, "process_cpu_seconds_total") - startSeconds
	require.Empty(c.b, report.ErrorSamples)
	rate := report.PublishesPerSecond + report.ReadsPerSecond
	reportMetric(c.b, rate, name+"/s")
	reportMetric(c.b, 1e6*cpuSeconds/rate/loadDuration.Seconds(), name+"-leader-cpu-µs")
}

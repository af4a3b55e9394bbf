package scale_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/cputime"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

var workloadNames = flag.String("workloads", "warm-up,commits,creations,lookups", "of BenchmarkUniformCatalogLoad")

// BenchmarkUniformCatalogLoad reports the rate and the leader's CPU time of requests that miss every cache.
func BenchmarkUniformCatalogLoad(b *testing.B) {
	large := startCatalog(b, namespace{uint64(scaleCount(targetFilesPerDirectory))})
	pickUniform := func(worker *load.Worker, count int) int { return worker.Random.IntN(count) }
	workloads := map[string]load.Workload{
		"warm-up": large.newCommitLoad(pickUniform), "commits": large.newCommitLoad(pickUniform),
		"creations": large.newCreationLoad(pickUniform), "lookups": large.newLookupLoad(pickUniform),
	}
	for name := range strings.SplitSeq(*workloadNames, ",") {
		require.Contains(b, workloads, name)
		large.measureCost(name, workloads[name])
	}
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

// measureCost reports the rate of workload, and what each operation costs the leader, its applier and the clients.
func (c *generatedCatalog) measureCost(name string, workload load.Workload) {
	leader := c.getNode(leaderName)
	readSeconds := func() map[string]float64 {
		return map[string]float64{
			"leader-cpu": readCounter(c.b, leader, "process_cpu_seconds_total"),
			"applier":    readCounter(c.b, leader, "cowstore_raft_apply_seconds_total"),
			"client-cpu": cputime.Read().Seconds(),
		}
	}
	stopProfiles := startProfiles(c.b, leader, name)
	startSeconds := readSeconds()
	report := load.Run(c.b.Context(), workload,
		load.Options{Duration: *loadDuration, Concurrency: *workerCount, Seed: rand.Uint64()})
	endSeconds := readSeconds()
	stopProfiles()
	require.Empty(c.b, report.ErrorSamples)
	rate := report.PublishesPerSecond + report.ReadsPerSecond
	reportMetric(c.b, rate, name+"/s")
	for _, part := range slices.Sorted(maps.Keys(endSeconds)) {
		reportMetric(c.b, 1e6*(endSeconds[part]-startSeconds[part])/rate/loadDuration.Seconds(), name+"-"+part+"-µs")
	}
}

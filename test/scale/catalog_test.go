package scale_test

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	targetFilesPerDirectory = 1_000_000
	writerCount             = 64

	leaderName   = "catalog-1"
	followerName = "catalog-2"
)

var (
	loadDuration = flag.Duration("load-duration", 5*time.Second, "duration of each measurement of the commit rate")
	commitRate   = flag.Float64("commit-rate", 6000, "commits per second that are offered while their latency is measured")
)

// BenchmarkCatalog runs a catalog process with 10 million names and 100 million versions beside one with 10,000 names.
func BenchmarkCatalog(b *testing.B) {
	small := startCatalog(b, namespace{filesPerDirectory: 1000})
	var large *generatedCatalog
	measureStep(b, "generate", func() { large = startCatalog(b, namespace{uint64(scaleCount(targetFilesPerDirectory))}) })
	large.measureUnderLoad("warm-up", func() { time.Sleep(*loadDuration) })
	// The control shows how much of the latency has another cause, such as other work on the machine.
	large.measureUnderLoad("control", func() { time.Sleep(*loadDuration) })
	large.measurePurge(2 * *loadDuration)
	large.measureLargestCommit()
	compareCommitRates(b, "zipf", small, large, (*load.Worker).PickPopular)
	compareCommitRates(b, "uniform", small, large, func(worker *load.Worker, count int) int {
		return worker.Random.IntN(count)
	})
	reportPeakMemory(b, "leader", large.getNode(leaderName).PID)
	large.measureRestart()
	large.measureCatchUp()
}

// generatedCatalog is a cluster with one catalog replica, and a stopped one that can join.
type generatedCatalog struct {
	*clustertest.Cluster
	b      *testing.B
	files  namespace
	client *cowstore.Client
}

func startCatalog(b *testing.B, files namespace) *generatedCatalog {
	// No garbage collection cycle begins within the default cycle_interval, so nothing reads the absent blocks.
	options := devcluster.Options{
		CatalogCount: 2, BlockServerCount: 3, Settings: []string{"epoch_interval=500ms", "lease_ttl=10s", "retention=0"},
	}
	c := &generatedCatalog{Cluster: clustertest.Start(b, options), b: b, files: files}
	c.WaitUntilHealthy(b)
	c.MustRun(b, "catalog", "remove", followerName)
	require.NoError(b, c.KillNode(b.Context(), followerName))
	require.NoError(b, os.RemoveAll(c.getNode(followerName).DataDirectory))

	require.NoError(b, c.StopNode(b.Context(), leaderName))
	machine, err := state.Open(state.Options{
		FS: vfs.Default, Directory: filepath.Join(c.getNode(leaderName).DataDirectory, "state"),
	})
	require.NoError(b, err)
	files.importFiles(b, machine)
	require.NoError(b, machine.Close())
	require.NoError(b, c.StartNode(b.Context(), leaderName))

	c.client = c.Dial(b)
	versionCount := 0
	for _, err := range c.client.History(b.Context(), files.formatPath(files.countFiles()-1)) {
		require.NoError(b, err)
		versionCount++
	}
	require.Equal(b, versionsPerFile, versionCount)
	return c
}

func (c *generatedCatalog) getNode(name string) devcluster.Node {
	node, err := c.GetNode(name)
	require.NoError(c.b, err)
	return node
}

// rankPicker draws a number below count.
type rankPicker func(worker *load.Worker, count int) int

// runLoad replaces files with clones of others. It leaves out the last directory, which measurePurge deletes.
func (c *generatedCatalog) runLoad(ctx context.Context, pickRank rankPicker, options load.Options) load.Report {
	const prime = 15485863
	fileCount := c.files.countFiles() - c.files.filesPerDirectory
	pickPath := func(worker *load.Worker) string {
		return c.files.formatPath(uint64(pickRank(worker, int(fileCount))) * prime % fileCount)
	}
	options.Seed = uint64(time.Now().UnixNano())
	return load.Run(ctx, load.Workload{Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
		// The end of ctx stops the load without failing the commits in flight.
		_, err := c.client.Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Copy(pickPath(worker), pickPath(worker), cowstore.Force())
		})
		return 0, err
	}}, options)
}

// compareCommitRates alternates between the catalogs, so that other work on the machine affects both.
func compareCommitRates(b *testing.B, name string, small, large *generatedCatalog, pickRank rankPicker) {
	const roundCount = 3
	var rates [2]float64
	for range roundCount {
		for index, c := range []*generatedCatalog{small, large} {
			report := c.runLoad(b.Context(), pickRank, load.Options{Duration: *loadDuration, Concurrency: writerCount})
			require.Empty(b, report.ErrorSamples)
			b.Logf("%s: name_count=%d commits/s=%.0f", name, c.files.countFiles(), report.PublishesPerSecond)
			rates[index] += report.PublishesPerSecond / roundCount
		}
	}
	reportMetric(b, rates[1], name+"-commits/s")
	reportMetric(b, 100*rates[1]/rates[0], name+"-%-of-small")
}

// measureUnderLoad reports the duration of step, and the latency of commits at commitRate meanwhile.
func (c *generatedCatalog) measureUnderLoad(name string, step func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	defer cancel()
	reports := make(chan load.Report, 1)
	go func() {
		reports <- c.runLoad(ctx, (*load.Worker).PickPopular, load.Options{Duration: stepTimeout, Rate: *commitRate})
	}()
	startTime := time.Now()
	step()
	reportMetric(c.b, time.Since(startTime).Seconds(), name+"-s")
	cancel()
	report := <-reports
	reportMetric(c.b, report.PublishP99Milliseconds, name+"-commit-p99-ms")
	reportMetric(c.b, report.PublishMaxMilliseconds, name+"-commit-max-ms")
	reportMetric(c.b, float64(report.ErrorCount), name+"-errors")
}

func (c *generatedCatalog) measureRestart() {
	require.NoError(c.b, c.KillNode(c.b.Context(), leaderName))
	startTime := time.Now()
	require.NoError(c.b, c.StartNode(c.b.Context(), leaderName))
	c.MustRun(c.b, "mkdir", "/after-restart")
	reportMetric(c.b, time.Since(startTime).Seconds(), "restart-s")
}

// measurePurge deletes the last directory and waits until it is purged. The load has run for earlierLoad before.
func (c *generatedCatalog) measurePurge(earlierLoad time.Duration) {
	// The versions that the load has superseded until a second after the deletion may be purged before the directory.
	rowCount := float64(c.files.filesPerDirectory) + *commitRate*(earlierLoad+time.Second).Seconds()
	c.measureUnderLoad("purge", func() {
		c.MustRun(c.b, "rm", "-r", "/"+formatDirectoryName(directoryCount-1))
		waitUntil(c.b, func() bool {
			return readCounter(c.b, c.getNode(leaderName), "cowstore_catalog_task_rows_total") >= rowCount
		})
	})
}

// measureLargestCommit clones as many files as one commit allows to new names.
func (c *generatedCatalog) measureLargestCommit() {
	c.measureUnderLoad("largest", func() {
		_, err := c.client.Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			for file := range uint64(limits.MaxOperationsPerCommit) {
				err := transaction.Copy(c.files.formatPath(file%c.files.filesPerDirectory), "/largest/"+formatFileName(file))
				if err != nil {
					return err
				}
			}
			return nil
		})
		require.NoError(c.b, err)
	})
}

func (c *generatedCatalog) measureCatchUp() {
	require.NoError(c.b, c.StartNode(c.b.Context(), followerName))
	c.measureUnderLoad("catch-up", func() {
		c.MustRun(c.b, "catalog", "add", followerName, c.getNode(followerName).Address)
		waitUntil(c.b, func() bool {
			var replicas []struct{ Current bool }
			c.RunJSON(c.b, &replicas, "catalog", "ls")
			return len(replicas) == 2 && replicas[0].Current && replicas[1].Current
		})
	})
	reportPeakMemory(c.b, "catch-up-leader", c.getNode(leaderName).PID)
	reportPeakMemory(c.b, "catch-up-follower", c.getNode(followerName).PID)
}

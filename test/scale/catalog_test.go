package scale_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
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
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	targetFilesPerDirectory = 1_000_000
	clientCount             = 16

	leaderName   = "catalog-1"
	followerName = "catalog-2"
)

var (
	loadDuration = flag.Duration("load-duration", 5*time.Second, "duration of each measurement of the commit rate")
	workerCount  = flag.Int("workers", 1024, "operations in flight while a rate is measured")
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
	large.measureLargestCommit()
	if !testing.Short() {
		large.measurePurge()
	}
	pickUniform := func(worker *load.Worker, count int) int { return worker.Random.IntN(count) }
	for name, pickRank := range map[string]rankPicker{"zipf": (*load.Worker).PickPopular, "uniform": pickUniform} {
		compareRates(b, name+"-commits", small.newCommitLoad(pickRank), large.newCommitLoad(pickRank))
		compareRates(b, name+"-lookups", small.newLookupLoad(pickRank), large.newLookupLoad(pickRank))
	}
	reportPeakMemory(b, "leader", large.getNode(leaderName).PID)
	large.measureRestart()
	if !testing.Short() {
		large.measureCatchUp()
	}
}

// generatedCatalog is a cluster with one catalog replica, and a stopped one that can join.
type generatedCatalog struct {
	*clustertest.Cluster
	b       *testing.B
	files   namespace
	clients []*cowstore.Client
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
	c.importFiles(leaderName, cmp.Or(*cacheDirectory, b.TempDir()))
	require.NoError(b, c.StartNode(b.Context(), leaderName))

	b.Logf("leader-pid=%d", c.getNode(leaderName).PID)
	for range clientCount {
		c.clients = append(c.clients, c.Dial(b))
	}
	versionCount := 0
	for _, err := range c.clients[0].History(b.Context(), files.formatPath(files.countFiles()-1)) {
		require.NoError(b, err)
		versionCount++
	}
	require.EqualValues(b, *versionsPerFile, versionCount)
	return c
}

// importFiles changes the state of a stopped replica, and enables its profiles.
func (c *generatedCatalog) importFiles(name, tableDirectory string) {
	node := c.getNode(name)
	machine, err := state.Open(state.Options{FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "state")})
	require.NoError(c.b, err)
	c.files.importFiles(c.b, machine, tableDirectory)
	require.NoError(c.b, machine.Close())

	path := provision.GetNodeConfigPath(filepath.Dir(c.AdminConfigPath()), name)
	configuration, err := config.LoadCatalog(path)
	require.NoError(c.b, err)
	configuration.ProfileAddress = getProfileAddress(node)
	require.NoError(c.b, config.Save(path, configuration))
}

func (c *generatedCatalog) getNode(name string) devcluster.Node {
	node, err := c.GetNode(name)
	require.NoError(c.b, err)
	return node
}

// rankPicker draws a number below count.
type rankPicker func(worker *load.Worker, count int) int

// pickFile leaves out the last directory, which measurePurge deletes.
func (c *generatedCatalog) pickFile(worker *load.Worker, pickRank rankPicker) (path string) {
	const prime = 15485863
	fileCount := c.files.countFiles() - c.files.filesPerDirectory
	return c.files.formatPath(uint64(pickRank(worker, int(fileCount))) * prime % fileCount)
}

// newCommitLoad replaces files with clones of others.
func (c *generatedCatalog) newCommitLoad(pickRank rankPicker) load.Workload {
	return load.Workload{Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
		// The end of the load must not fail the commits in flight.
		_, err := c.clients[worker.Index%clientCount].Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Copy(c.pickFile(worker, pickRank), c.pickFile(worker, pickRank), cowstore.Force())
		})
		return 0, err
	}}
}

func (c *generatedCatalog) newLookupLoad(pickRank rankPicker) load.Workload {
	return load.Workload{Read: func(ctx context.Context, worker *load.Worker) (int64, error) {
		file, err := c.clients[worker.Index%clientCount].Stat(ctx, c.pickFile(worker, pickRank))
		if err == nil && file.Size != fileSize {
			err = fmt.Errorf("%q has size=%d, expected %d", file.Path, file.Size, fileSize)
		}
		return 0, err
	}}
}

// compareRates alternates between the catalogs, so that other work on the machine affects both.
func compareRates(b *testing.B, name string, small, large load.Workload) {
	const roundCount = 3
	var rates [2]float64
	for range roundCount {
		for index, workload := range []load.Workload{small, large} {
			options := load.Options{Duration: *loadDuration, Concurrency: *workerCount, Seed: rand.Uint64()}
			report := load.Run(b.Context(), workload, options)
			require.Empty(b, report.ErrorSamples)
			rates[index] += (report.PublishesPerSecond + report.ReadsPerSecond) / roundCount
		}
	}
	reportMetric(b, rates[1], name+"/s")
	reportMetric(b, 100*rates[1]/rates[0], name+"-%-of-small")
}

// measureUnderLoad reports the duration of step, and the latency of commits at commitRate meanwhile.
func (c *generatedCatalog) measureUnderLoad(name string, step func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	defer cancel()
	reports := make(chan load.Report, 1)
	go func() {
		reports <- load.Run(ctx, c.newCommitLoad((*load.Worker).PickPopular),
			load.Options{Duration: stepTimeout, Rate: *commitRate, Seed: rand.Uint64()})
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

// measurePurge deletes the last directory and waits until it is purged.
func (c *generatedCatalog) measurePurge() {
	countRows := func() float64 { return readCounter(c.b, c.getNode(leaderName), "cowstore_catalog_task_rows_total") }
	// The versions that the load supersedes until a second after the deletion may be purged before the directory.
	rowCount := countRows() + float64(c.files.filesPerDirectory) + *commitRate
	c.measureUnderLoad("purge", func() {
		c.MustRun(c.b, "rm", "-r", "/"+formatDirectoryName(directoryCount-1))
		waitUntil(c.b, func() bool { return countRows() >= rowCount })
	})
}

// measureLargestCommit clones as many files as one commit allows to new names.
func (c *generatedCatalog) measureLargestCommit() {
	c.measureUnderLoad("largest", func() {
		_, err := c.clients[0].Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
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

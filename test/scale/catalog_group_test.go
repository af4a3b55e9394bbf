package scale_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

// The last purgedDirectoryCount directories get no load.
const purgedDirectoryCount = 3

var (
	commitRate = flag.Float64("commit-rate", 6000, "commits per second that are offered while their latency is measured")
	stepNames  = flag.String("steps", "warm-up,control,largest,backup,join,state-check,purge,cold-cache",
		"what BenchmarkCatalogGroup runs beside the commits, in order")
	maxPurgeDuration = flag.Duration("max-purge-duration", stepTimeout, "ends the purge step before the purge has ended")
	remoteDirectory  = flag.String("remote-directory", "",
		"a directory on another disk than that of the replicas, for the backup and the joining replica")
)

// BenchmarkCatalogGroup reports the latency of commits to three replicas while they do other work.
func BenchmarkCatalogGroup(b *testing.B) {
	c := startCatalog(b, 3)
	c.pickedFileCount -= purgedDirectoryCount * c.files.filesPerDirectory
	wait := func() { time.Sleep(*loadDuration) }
	steps := map[string]func(){
		"warm-up": wait, "control": wait, "largest": c.commitMostOperations, "join": c.addReplica,
		"backup": func() { c.waitForBackup(c.makeRemoteDirectory()) }, "purge": c.purgeDirectories,
		// After a join, the replicas compare their states at 12 times the usual rate.
		"state-check": wait,
		"cold-cache": func() {
			c.dropPageCache()
			wait()
		},
	}
	for name := range strings.SplitSeq(*stepNames, ",") {
		require.Contains(b, steps, name)
		c.measureUnderLoad(name, steps[name])
	}
	for index := range c.replicaCount {
		reportPeakMemory(b, formatReplicaName(index), c.getNode(formatReplicaName(index)).PID)
	}
}

// measureUnderLoad reports the duration of step, and the latency of commits at commitRate meanwhile.
func (c *generatedCatalog) measureUnderLoad(name string, step func()) {
	ctx, cancel := context.WithCancel(c.b.Context())
	defer cancel()
	reports := make(chan load.Report, 1)
	go func() {
		reports <- load.Run(ctx, c.newCommitLoad(),
			load.Options{Duration: stepTimeout, Rate: *commitRate, Seed: rand.Uint64()})
	}()
	startTime := time.Now()
	step()
	reportMetric(c.b, time.Since(startTime).Seconds(), name+"-s")
	cancel()
	report := <-reports
	reportMetric(c.b, report.PublishP50Milliseconds, name+"-p50-ms")
	reportMetric(c.b, report.PublishP99Milliseconds, name+"-p99-ms")
	reportMetric(c.b, report.PublishMaxMilliseconds, name+"-max-ms")
	reportMetric(c.b, float64(report.ErrorCount), name+"-errors")
}

func (c *generatedCatalog) makeRemoteDirectory() string {
	directory, err := os.MkdirTemp(cmp.Or(*remoteDirectory, c.b.TempDir()), "cowstore-")
	require.NoError(c.b, err)
	c.b.Cleanup(func() { require.NoError(c.b, os.RemoveAll(directory)) })
	return directory
}

// dropPageCache evicts the replicas' tables from the kernel's cache.
func (c *generatedCatalog) dropPageCache() {
	for index := range c.replicaCount {
		paths, err := filepath.Glob(filepath.Join(c.getNode(formatReplicaName(index)).DataDirectory, "state", "*.sst"))
		require.NoError(c.b, err)
		for _, path := range paths {
			// A compaction may have deleted the file.
			if file, err := os.Open(path); err == nil {
				require.NoError(c.b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
			}
		}
	}
}

// purgeDirectories deletes the directories without load, and waits until they are purged.
func (c *generatedCatalog) purgeDirectories() {
	countRows := func() (rowCount float64) {
		for index := range c.replicaCount {
			rowCount += readCounter(c.b, c.getNode(formatReplicaName(index)), "cowstore_catalog_task_rows_total")
		}
		return rowCount
	}
	startTime, startRowCount := time.Now(), countRows()
	for index := range uint64(purgedDirectoryCount) {
		c.MustRun(c.b, "rm", "-r", "/"+formatDirectoryName(directoryCount-1-index))
	}
	var fileCount float64
	waitUntil(c.b, func() bool {
		// Each commit of the load causes the purge of one row, up to maxLag later.
		const maxLag = 3 * time.Second
		elapsed := time.Since(startTime)
		fileCount = countRows() - startRowCount - *commitRate*(elapsed-maxLag).Seconds()
		return fileCount >= float64(purgedDirectoryCount*c.files.filesPerDirectory) || elapsed >= *maxPurgeDuration
	})
	reportMetric(c.b, fileCount, "purge-files")
}

// commitMostOperations clones as many files as one commit allows to new names.
func (c *generatedCatalog) commitMostOperations() {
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
}

// addReplica returns once the new replica is current.
func (c *generatedCatalog) addReplica() {
	node := c.getNode(formatReplicaName(c.replicaCount))
	require.NoError(c.b, os.Symlink(c.makeRemoteDirectory(), node.DataDirectory))
	require.NoError(c.b, c.StartNode(c.b.Context(), node.Name))
	c.b.Cleanup(func() { require.NoError(c.b, c.KillNode(context.Background(), node.Name)) })
	c.MustRun(c.b, "catalog", "add", node.Name, node.Address)
	c.replicaCount++
	waitUntil(c.b, func() bool {
		type replica struct{ Current bool }
		var replicas []replica
		c.RunJSON(c.b, &replicas, "catalog", "ls")
		return len(replicas) == c.replicaCount && !slices.Contains(replicas, replica{Current: false})
	})
}

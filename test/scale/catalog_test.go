package scale_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	targetFilesPerDirectory = 1_000_000
	clientCount             = 16
)

var (
	loadDuration = flag.Duration("load-duration", 5*time.Second, "duration of each measurement of the commit rate")
	workerCount  = flag.Int("workers", 2048, "operations in flight while a rate is measured")
)

// generatedCatalog is a cluster whose catalog has generated files. One more replica is stopped, and can join.
type generatedCatalog struct {
	*clustertest.Cluster
	b            *testing.B
	files        namespace
	replicaCount int
	// pickedFileCount files, from the first one on, get the load.
	pickedFileCount uint64
	clients         []*cowstore.Client
}

func formatReplicaName(index int) string { return fmt.Sprint("catalog-", index+1) }

func startCatalog(b *testing.B, replicaCount int) *generatedCatalog {
	// No garbage collection cycle begins within the default cycle_interval, so nothing reads the absent blocks.
	options := devcluster.Options{
		CatalogCount: replicaCount + 1, BlockServerCount: 3,
		Settings: []string{"epoch_interval=500ms", "lease_ttl=10s", "retention=0"},
	}
	files := namespace{uint64(scaleCount(targetFilesPerDirectory))}
	c := &generatedCatalog{
		Cluster: clustertest.Start(b, options), b: b, files: files, replicaCount: replicaCount,
		pickedFileCount: files.countFiles(),
	}
	c.WaitUntilHealthy(b)
	c.MustRun(b, "catalog", "remove", formatReplicaName(replicaCount))
	require.NoError(b, c.KillNode(b.Context(), formatReplicaName(replicaCount)))
	require.NoError(b, os.RemoveAll(c.getNode(formatReplicaName(replicaCount)).DataDirectory))
	// A default backup would begin with the load.
	c.waitForBackup(b.TempDir())

	tableDirectory := cmp.Or(*cacheDirectory, b.TempDir())
	for index := range replicaCount {
		require.NoError(b, c.StopNode(b.Context(), formatReplicaName(index)))
	}
	for index := range replicaCount {
		c.importFiles(formatReplicaName(index), tableDirectory)
	}
	for index := range replicaCount {
		require.NoError(b, c.StartNode(b.Context(), formatReplicaName(index)))
	}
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

// waitForBackup schedules backups to the empty directory, and waits for the first one.
func (c *generatedCatalog) waitForBackup(directory string) {
	c.MustRun(c.b, "catalog", "backup-schedule", "--directory", directory, "--interval", "24h")
	prefix := filepath.Clean(directory) + "/"
	waitUntil(c.b, func() bool { return strings.Contains(c.MustRun(c.b, "catalog", "backup-schedule"), prefix) })
}

func (c *generatedCatalog) getConfigPath(name string) string {
	return provision.GetNodeConfigPath(filepath.Dir(c.AdminConfigPath()), name)
}

// importFiles changes the state of a stopped replica, and enables its profiles.
func (c *generatedCatalog) importFiles(name, tableDirectory string) {
	node := c.getNode(name)
	machine, err := state.Open(state.Options{FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "state")})
	require.NoError(c.b, err)
	c.files.importFiles(c.b, machine, tableDirectory)
	require.NoError(c.b, machine.Close())

	path := c.getConfigPath(name)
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

func (c *generatedCatalog) pickFile(worker *load.Worker) (path string) {
	return c.files.formatPath(worker.Random.Uint64N(c.pickedFileCount))
}

// newCommitLoad replaces files with clones of others.
func (c *generatedCatalog) newCommitLoad() load.Workload {
	return load.Workload{Publish: func(_ context.Context, worker *load.Worker) (int64, error) {
		// The end of the load must not fail the commits in flight.
		_, err := c.clients[worker.Index%clientCount].Update(c.b.Context(), func(transaction *cowstore.Transaction) error {
			return transaction.Copy(c.pickFile(worker), c.pickFile(worker), cowstore.Force())
		})
		return 0, err
	}}
}

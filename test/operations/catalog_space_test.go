package operations_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// moveToSmallDisk restarts replica with its data directory on a file system of its own.
func (f *fixture) moveToSmallDisk(replica devcluster.Node) {
	f.killNodes(replica)
	require.NoError(f.t, unix.Mount("tmpfs", replica.DataDirectory, "tmpfs", 0, "size=64m"))
	f.t.Cleanup(func() { require.NoError(f.t, unix.Unmount(replica.DataDirectory, unix.MNT_DETACH)) })
	f.startNodes(replica)
	waitUntil(f.t, "the replica has copied the catalog", func() bool {
		spares, _ := filepath.Glob(filepath.Join(replica.DataDirectory, "raft", "*.spare"))
		return len(spares) > 0
	})
	f.WaitUntilHealthy(f.t)
}

func TestCatalogReplicaWaitsForSpace(t *testing.T) {
	f := startFixture(t, 3)
	replica := f.listNodes(catalogRole)[0]
	f.moveToSmallDisk(replica)
	fillerPath := filepath.Join(replica.DataDirectory, "filler")
	fillDisk := func() {
		filler, err := os.OpenFile(fillerPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		require.NoError(t, err)
		defer filler.Close()
		_, err = filler.Write(make([]byte, 64<<20))
		require.ErrorIs(t, err, unix.ENOSPC)
	}
	f.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		fillDisk() // The replica's probe may have held some space.
		return hasAlert("catalog_disk_full")(status) && status.Leader != replica.Name
	})
	f.putFile("/file", 1)

	countWaits := func() int {
		return strings.Count(readText(t, filepath.Join(replica.DataDirectory, "../node.log")), "waiting for free disk space")
	}
	f.killNodes(replica)
	f.WaitUntil(t, hasAlert("catalog_replica_down"))
	fillDisk()
	waitCount := countWaits()
	f.startNodes(replica)
	waitUntil(t, "the start waits for space", func() bool { return countWaits() > waitCount })
	f.WaitUntil(t, hasAlert("catalog_disk_full"))
	f.requireContent("/file")

	require.NoError(t, os.Remove(fillerPath))
	f.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return status.Healthy && !hasAlert("catalog_disk_full")(status)
	})
	f.requireContent("/file")
}

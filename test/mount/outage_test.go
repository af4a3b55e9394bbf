package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// TestOutage checks that a save which cannot be stored reports an error, and never replaces the file afterwards.
func TestOutage(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	m.putContent("closed", "old")

	closed, synced := m.beginSave("closed", "new"), m.beginSave("synced", "new")
	m.runDuringOutage(devcluster.RoleCatalog, func() {
		require.ErrorIs(t, synced.Sync(), unix.EIO)
		require.ErrorIs(t, closed.Close(), unix.EIO)
	})
	require.NoError(t, synced.Close())
	require.Equal(t, "new", m.getContent("synced"))
	waitUntil(t, func() bool { return len(m.findNames("closed.*")) > 0 })
	require.Equal(t, "new", m.getSingleMatch("closed.recovered-*"))

	file := m.openFile("closed", os.O_WRONLY|os.O_TRUNC)
	m.runDuringOutage(devcluster.RoleBlockServer, func() {
		_, err := file.Write(clustertest.GenerateContent(400 * blockSize))
		require.ErrorIs(t, err, unix.EIO)
	})
	require.ErrorIs(t, file.Close(), unix.EIO)
	require.Equal(t, "old", m.readFile("closed"))
}

// runDuringOutage kills every node of a role, calls run, and restarts them.
func (m *mount) runDuringOutage(role string, run func()) {
	nodes, err := m.cluster.ListNodes()
	require.NoError(m.t, err)
	for _, node := range nodes {
		if node.Role == role {
			require.NoError(m.t, m.cluster.KillNode(m.t.Context(), node.Name))
		}
	}
	run()
	require.NoError(m.t, m.cluster.Up(m.t.Context()))
	m.cluster.WaitUntilHealthy(m.t)
}

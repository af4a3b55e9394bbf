package mount_test

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

func TestLockFollowsRestoredVersion(t *testing.T) {
	m := startMount(t, startCluster(t, "retention=1h"))
	m.putContent("file", "kept")
	backupPath := filepath.Join(t.TempDir(), "backup")
	m.cluster.MustRun(t, "catalog", "backup", backupPath)
	m.putContent("file", "lost")
	file := m.openFile("file", os.O_RDWR)
	m.runDuringOutage(devcluster.RoleCatalog, func() {
		nodes, err := m.cluster.ListNodes()
		require.NoError(t, err)
		for _, node := range nodes {
			if node.Role == devcluster.RoleCatalog {
				require.NoError(t, os.RemoveAll(node.DataDirectory))
			}
		}
		m.cluster.MustRun(t, "catalog", "restore", backupPath, "--dir", filepath.Dir(m.cluster.AdminConfigPath()))
	})
	waitUntil(t, func() bool { return os.WriteFile(m.getPath("probe"), []byte("probe"), 0o644) == nil })
	copied := m.beginSave("copy", "")
	_, err := unix.CopyFileRange(int(file.Fd()), new(int64), int(copied.Fd()), nil, blockSize, 0)
	require.NoError(t, cmp.Or(err, copied.Close()))
	require.Equal(t, "lost", m.getContent("copy"))

	require.NoError(t, setRangeLock(file, unix.F_SETLKW, unix.F_WRLCK, 0, 1))
	require.Equal(t, "kept", readContent(t, file))
	writeAt(t, file, "K", 0)
	require.NoError(t, file.Close())
	require.Equal(t, "Kept", m.getContent("file"))
}

// A new leader delays exclusive locks until a dead mount's shared ones have lapsed.
func TestTimedOutLockRequestTakesNoLock(t *testing.T) {
	m := startMount(t, startCluster(t, "epoch_interval=1500ms", "lease_ttl=5m", "grace_period=10m", "cycle_interval=10m"),
		"--timeout=3s")
	m.putContent("file", "")
	m.putContent("other", "")
	file, dead := m.openFile("file", os.O_RDWR), m.startPeer()
	require.NoError(t, setFlock(dead.openFile("other", os.O_RDONLY), unix.LOCK_SH))
	leader := m.cluster.WaitUntilHealthy(t).Leader
	require.NoError(t, cmp.Or(dead.process.Process.Kill(), m.cluster.KillNode(t.Context(), leader)))
	require.Error(t, dead.process.Wait())
	// The next mount replaces the dead one.
	dead.start(dead.newCommand())
	require.ErrorIs(t, setFlock(file, unix.LOCK_EX|unix.LOCK_NB), unix.EIO)
	lock, err := m.client.Lock(t.Context(), m.root+"/other", cowstore.LockExclusive)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	for start := time.Now(); time.Since(start) < time.Second; {
		require.Empty(t, m.listLocks())
	}
}

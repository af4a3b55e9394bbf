package mount_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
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
	require.Equal(t, "new", m.waitForSingleMatch("closed.recovered-*"))
}

func TestBlockServerOutageLosesNoWrite(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	old, large := string(clustertest.GenerateContent(3*blockSize)), string(clustertest.GenerateContent(40*blockSize+1))
	m.putContent("patched", old)
	m.putContent("closed", "old")
	patched := m.openFile("patched", os.O_WRONLY)
	closed := m.beginSave("closed", "new")
	streamed := m.beginSave("streamed", "")
	m.runDuringOutage(devcluster.RoleBlockServer, func() {
		for file, content := range map[*os.File]string{patched: "patch", streamed: large} {
			_, err := file.WriteString(content)
			require.NoError(t, err)
			require.ErrorIs(t, file.Sync(), unix.EIO)
		}
		require.ErrorIs(t, closed.Close(), unix.EIO)
	})
	require.NoError(t, errors.Join(patched.Close(), streamed.Close()))
	require.True(t, "patch"+old[len("patch"):] == m.getContent("patched"))
	require.True(t, large == m.getContent("streamed"))
	require.Equal(t, "new", m.waitForSingleMatch("closed.recovered-*"))
	require.Equal(t, "old", m.readFile("closed"))
}

// TestFailedWriteIsNeverPublished writes more than the client can buffer.
func TestFailedWriteIsNeverPublished(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m", "block_size=4MiB"), "--timeout=8s")
	m.putContent("file", "old")
	file, content := m.beginSave("file", ""), clustertest.GenerateContent(130<<20)
	m.runDuringOutage(devcluster.RoleBlockServer, func() {
		count, err := file.Write(content)
		require.ErrorIs(t, err, unix.EIO)
		require.Positive(t, count)
		content = content[:count]
	})
	require.ErrorIs(t, file.Close(), unix.EIO)
	require.True(t, strings.HasPrefix(m.waitForSingleMatch("file.recovered-*"), string(content)))
	require.Equal(t, "old", m.readFile("file"))
}

func TestSaveOutlivesItsLease(t *testing.T) {
	const expiryEpochCount = 60
	m := startMount(t, startCluster(t, "epoch_interval=100ms", "lease_ttl=5s", "grace_period=10m"))
	old, large := string(clustertest.GenerateContent(3*blockSize)), string(clustertest.GenerateContent(40*blockSize+1))
	m.putContent("patched", old)
	patched, created := m.openFile("patched", os.O_WRONLY), m.beginSave("created", large)
	_, err := patched.WriteString("patch")
	require.NoError(t, errors.Join(err, patched.Truncate(blockSize+1)))

	require.NoError(t, m.process.Process.Signal(unix.SIGSTOP))
	expiryEpoch := m.getEpoch() + expiryEpochCount
	waitUntil(t, func() bool { return m.getEpoch() > expiryEpoch })
	require.NoError(t, m.process.Process.Signal(unix.SIGCONT))

	_, err = created.WriteString("end")
	require.NoError(t, errors.Join(err, created.Close(), patched.Close()))
	require.True(t, large+"end" == m.getContent("created"))
	require.True(t, "patch"+old[len("patch"):blockSize+1] == m.getContent("patched"))
}

// TestUnknownOutcomeLosesNoWrite pauses the catalog, which then receives the commit and does not answer.
func TestUnknownOutcomeLosesNoWrite(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m", "grace_period=10m"), "--timeout=4s")
	file := m.beginSave("file", "new")
	m.signalNodes(devcluster.RoleCatalog, unix.SIGSTOP)
	closeError := file.Close()
	m.runDuringOutage(devcluster.RoleCatalog, func() { require.ErrorIs(t, closeError, unix.EIO) })
	require.Equal(t, "new", m.waitForSingleMatch("file.recovered-*"))
}

func (m *mount) getEpoch() uint64 {
	admin, err := m.cluster.OpenConnection()
	require.NoError(m.t, err)
	defer admin.Close()
	grant, err := catalogclient.Call(m.t.Context(), admin.Catalog, protocol.OpenLease, &protocol.ClientInfo{})
	require.NoError(m.t, err)
	return grant.Epoch
}

func (m *mount) listNodeNames(role string) (names []string) {
	nodes, err := m.cluster.ListNodes()
	require.NoError(m.t, err)
	for _, node := range nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	return names
}

// runDuringOutage kills every node of a role, calls run, and restarts them.
func (m *mount) runDuringOutage(role string, run func()) {
	for _, name := range m.listNodeNames(role) {
		require.NoError(m.t, m.cluster.KillNode(m.t.Context(), name))
	}
	run()
	require.NoError(m.t, m.cluster.Up(m.t.Context()))
	m.cluster.WaitUntilHealthy(m.t)
}

// On a shared mount the kernel checks a search against these attributes, so outdated ones would admit a user.
func TestOutageReportsNoOutdatedDirectoryMode(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	m.putContent("shot/scene", "")
	directory := m.openFile("shot", os.O_RDONLY)
	require.NoError(t, os.Chmod(m.startPeer().getPath("shot"), 0o700))
	m.runDuringOutage(devcluster.RoleCatalog, func() {
		// The relocator's poll may have read the new mode.
		if info, err := directory.Stat(); err == nil {
			require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
		} else {
			require.ErrorIs(t, err, unix.EIO)
		}
		_, err := os.Stat(m.directory)
		require.NoError(t, err)
	})
}

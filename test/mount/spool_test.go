package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// findLocalCopy returns the path of the only recovered file with name.
func (m *mount) findLocalCopy(name string) string {
	m.t.Helper()
	paths, err := filepath.Glob(filepath.Join(m.recoveryDirectory, "cowstore-recovered-*", name))
	require.NoError(m.t, err)
	require.Len(m.t, paths, 1)
	return paths[0]
}

func (m *mount) readLocalCopy(name string) string {
	m.t.Helper()
	content, err := os.ReadFile(m.findLocalCopy(name))
	require.NoError(m.t, err)
	return string(content)
}

func TestExceededQuotaLeavesLocalCopies(t *testing.T) {
	m := startMount(t, startCluster(t))
	old, large := string(clustertest.GenerateContent(3*blockSize)), string(clustertest.GenerateContent(40*blockSize+1))
	m.writeFile("patched", old)
	entries, err := os.ReadDir(m.recoveryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
	// The mount learns of a quota that is set after the open only from the commit.
	created, patched := m.beginSave("created", large), m.openFile("patched", os.O_WRONLY)
	m.cluster.MustRun(t, "quota", "set", m.root, "1MiB")

	require.ErrorIs(t, created.Close(), unix.EDQUOT)
	require.True(t, large == m.readLocalCopy("created"))

	_, firstError := patched.WriteAt([]byte("patch"), 1)
	require.NoError(t, patched.Truncate(blockSize))
	_, secondError := patched.WriteAt([]byte(large), 2*blockSize)
	require.NoError(t, errors.Join(firstError, secondError))
	require.ErrorIs(t, patched.Sync(), unix.EDQUOT)
	require.True(t, old == m.getContent("patched"))

	m.cluster.MustRun(t, "quota", "set", m.root, "1GiB")
	output, err := exec.Command("sh", m.findLocalCopy("apply.sh"), m.getPath("patched")).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.True(t, old[:1]+"patch"+old[6:blockSize]+string(make([]byte, blockSize))+large == m.getContent("patched"))
}

func TestPatchScriptCommitsOnceAndOnlyToItsBase(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.writeFile("file", "old")
	basePath := filepath.Join(t.TempDir(), "base")
	m.cluster.MustRun(t, "get", m.root+"/file", basePath)
	file := m.openFile("file", os.O_WRONLY|os.O_APPEND)
	m.cluster.MustRun(t, "quota", "set", m.root, "4")
	_, err := file.WriteString(" appended")
	require.ErrorIs(t, errors.Join(err, file.Close()), unix.EDQUOT)
	m.cluster.MustRun(t, "quota", "set", m.root, "none")
	runScript := func(arguments ...string) error {
		return exec.Command("sh", append([]string{m.findLocalCopy("apply.sh")}, arguments...)...).Run()
	}

	m.writeFile("file", "new")
	require.Error(t, runScript(m.getPath("file")))
	require.Equal(t, "new", m.getContent("file"))
	require.Error(t, runScript(m.getPath("absent")))
	require.NoFileExists(t, m.getPath("absent"))

	require.NoError(t, runScript(basePath))
	content, err := os.ReadFile(basePath)
	require.NoError(t, err)
	require.Equal(t, "old appended", string(content))

	m.cluster.MustRun(t, "config", "set", "retention=1h")
	var before, after []any
	m.writeFile("copy", "old")
	m.cluster.RunJSON(t, &before, "history", m.root+"/copy")
	require.NoError(t, runScript(m.getPath("copy"), "--force"))
	require.Equal(t, "old appended", m.getContent("copy"))
	m.cluster.RunJSON(t, &after, "history", m.root+"/copy")
	require.Len(t, after, len(before)+1)
}

func TestFullClusterLeavesLocalCopy(t *testing.T) {
	options := clustertest.NewOptions()
	options.BlockServerCount, options.Capacity = 3, 32<<20
	requireFUSE(t)
	m := startMount(t, clustertest.Start(t, options))
	file, content := m.beginSave("file", ""), clustertest.GenerateContent(64<<20)
	count, err := file.Write(content)
	require.ErrorIs(t, errors.Join(err, file.Close()), unix.ENOSPC)
	require.Positive(t, count)
	require.True(t, strings.HasPrefix(m.readLocalCopy("file"), string(content[:count])))
	require.Empty(t, m.findNames("*"))
}

func TestCollectedUploadsLeaveLocalCopy(t *testing.T) {
	m := startMount(t, startCluster(t, "epoch_interval=100ms", "lease_ttl=5s", "grace_period=0"))
	content := string(clustertest.GenerateContent(200 * blockSize))
	file := m.beginSave("file", content)
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes >= 3*uint64(len(content)) })

	require.NoError(t, m.process.Process.Signal(unix.SIGSTOP))
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes < uint64(len(content))/2 })
	require.NoError(t, m.process.Process.Signal(unix.SIGCONT))

	require.ErrorIs(t, file.Close(), unix.EIO)
	require.True(t, content == m.readLocalCopy("file"))
}

func TestUnmountDuringOutageLeavesLocalCopy(t *testing.T) {
	m := startMount(t, startCluster(t), "--timeout=4s")
	m.beginSave("file", "new")
	for _, name := range m.listNodeNames(devcluster.RoleCatalog) {
		require.NoError(t, m.cluster.KillNode(t.Context(), name))
	}
	require.NoError(t, m.process.Process.Signal(unix.SIGTERM))
	require.Error(t, m.process.Wait())
	require.Equal(t, "new", m.readLocalCopy("file"))

	require.NoError(t, m.cluster.Up(t.Context()))
	m.start(m.newCommand())
	require.Equal(t, "new", m.waitForSingleMatch("file.recovered-*"))
}

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func (m *mount) waitForSize(name string, size int) {
	m.t.Helper()
	waitUntil(m.t, func() bool {
		info, _ := m.statEntry(name)
		return info.Size >= int64(size)
	})
}

func TestAppendsNeedNoClose(t *testing.T) {
	m := startMount(t, startCluster(t))
	peer := m.startPeer()
	m.putContent("log", "previous run")
	file := m.openFile("log", os.O_RDWR|os.O_TRUNC|os.O_APPEND)
	job := exec.Command("sh", "-c", "printf 1; kill -TERM $$")
	job.Stdout = file
	require.Error(t, job.Run())
	m.waitForSize("log", 1)
	require.Equal(t, "1", peer.readFile("log"))

	peer.runScript(`sh -c 'printf 2; kill -KILL $$' >> log || true`)
	_, err := file.WriteString("3")
	require.NoError(t, err)
	m.waitForSize("log", 3)
	_, err = file.WriteString("4")
	require.NoError(t, err)
	require.Equal(t, "1234", readContent(t, file))
	m.stop()
	require.Equal(t, "1234", peer.getSingleMatch("*"))
}

func TestAppendsArriveOnceThroughALeaderKill(t *testing.T) {
	const lineCount = 40
	m := startMount(t, startCluster(t))
	peer := m.startPeer()
	var group errgroup.Group
	for writerIndex, writer := range []*mount{m, m, peer, peer} {
		script := fmt.Sprintf(`for line in $(seq %d); do echo %d $line >> "$0"; done`, lineCount, writerIndex)
		group.Go(exec.CommandContext(t.Context(), "sh", "-ec", script, writer.getPath("log")).Run)
	}
	m.waitForSize("log", 2*lineCount)
	var status struct{ Leader string }
	m.cluster.RunJSON(t, &status, "status")
	require.NoError(t, m.cluster.KillNode(t.Context(), status.Leader))
	require.NoError(t, group.Wait())

	var lineCounts [4]int
	for line := range strings.Lines(m.getSingleMatch("*")) {
		writerIndex := line[0] - '0'
		lineCounts[writerIndex]++
		require.Equal(t, fmt.Sprintln(writerIndex, lineCounts[writerIndex]), line)
	}
	require.Equal(t, [4]int{lineCount, lineCount, lineCount, lineCount}, lineCounts)
}

// The paused catalog receives the commit, and may apply it after the mount has stopped waiting.
func TestAppendWithAnUnknownOutcomeArrivesOnce(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m", "grace_period=10m"), "--timeout=3s")
	m.writeFile("log", "1")
	file := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	_, err := file.WriteString("2")
	require.NoError(t, err)
	m.signalNodes(devcluster.RoleCatalog, unix.SIGSTOP)
	require.ErrorIs(t, file.Sync(), unix.EIO)
	require.ErrorIs(t, file.Close(), unix.EIO)
	m.signalNodes(devcluster.RoleCatalog, unix.SIGCONT)
	m.cluster.WaitUntilHealthy(t)
	m.waitForSize("log", 2)
	m.stop()
	require.Equal(t, "12", m.getContent("log"))
}

func TestAppendsThroughTwoDescriptorsKeepTheirOrder(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.writeFile("log", "1")
	file := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	require.Equal(t, "1", m.readFile("log"))
	m.putContent("log", "12")
	require.Equal(t, "12", m.readFile("log"))
	_, err := file.WriteString("3")
	require.NoError(t, err)
	m.runScript("printf 4 >> log")
	require.Equal(t, "1234", m.getSingleMatch("*"))
}

func TestAppendsOutliveTheirFreedBase(t *testing.T) {
	m := startMount(t, startCluster(t, "epoch_interval=100ms", "lease_ttl=5s"))
	const baseSize = 50*blockSize + 1
	var appenders []*os.File
	for _, name := range []string{"synced", "written"} {
		m.putContent(name, string(clustertest.GenerateContent(baseSize)))
		appenders = append(appenders, m.openFile(name, os.O_WRONLY|os.O_APPEND))
	}
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes >= 2*3*baseSize })
	appendText(t, appenders[0], "1")
	appendText(t, appenders[1], "1")
	require.NoError(t, m.process.Process.Signal(unix.SIGSTOP))
	for _, name := range []string{"synced", "written"} {
		m.putContent(name, "")
		m.putContent(name, "0")
	}
	m.cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.UsedBytes < baseSize })
	require.NoError(t, m.process.Process.Signal(unix.SIGCONT))
	appendText(t, appenders[1], "2")
	require.NoError(t, errors.Join(appenders[0].Sync(), appenders[1].Sync()))
	require.Equal(t, "01 012", m.getContent("synced")+" "+m.getContent("written"))
}

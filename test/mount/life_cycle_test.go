package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

func TestLifeCycle(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"MountHidesNothing":       testMountHidesNothing,
		"RemountAfterLazyUnmount": testRemountAfterLazyUnmount,
		"RemountBesideLocalFile":  testRemountBesideLocalFile,
		"RemountDuringRetries":    testRemountDuringRetries,
		"RestartByUnit":           testRestartByUnit,
		"Hangup":                  testHangup,
		"WorkingDirectory":        testMountOnWorkingDirectory,
	})
}

func testMountHidesNothing(t *testing.T, m *mount) {
	requireRefusal := func(message string) {
		output, err := m.newCommand().CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), message)
	}
	requireRefusal("already mounted")
	m.writeFile("a", "stored")
	m.stop()
	m.writeFile("local", "not stored")
	requireRefusal(`would hide "local"`)
}

func testRemountAfterLazyUnmount(t *testing.T, m *mount) {
	m.beginSave("a", "partial")
	require.NoError(t, exec.Command("fusermount3", "-uz", m.directory).Run())
	next := &mount{t: t, cluster: m.cluster, client: m.client, root: m.root, directory: m.directory}
	next.start(next.newCommand())
	require.NoError(t, m.process.Process.Signal(unix.SIGTERM))
	require.NoError(t, m.process.Wait())
	require.Equal(t, "partial", next.getSingleMatch("a.recovered-*"))
}

// The local file stands for one that a program creates between the removal of the dead mount and the new one.
func testRemountBesideLocalFile(t *testing.T, m *mount) {
	m.stop()
	local, err := os.OpenRoot(m.directory)
	require.NoError(t, err)
	defer local.Close()
	m.start(m.newCommand())
	require.NoError(t, m.process.Process.Kill())
	require.Error(t, m.process.Wait())
	require.NoError(t, local.WriteFile("local", nil, 0o644))
	m.start(m.newCommand())
	m.writeFile("a", "stored")
	require.Equal(t, "stored", m.getSingleMatch("*"))
}

func testRemountDuringRetries(t *testing.T, m *mount) {
	if os.Geteuid() != 0 {
		t.Skip("only root can replace a mount atomically")
	}
	const listOptions = `findmnt --noheadings --output SOURCE,FSTYPE,OPTIONS --mountpoint "$MOUNT"`
	expectedOptions := m.runScript(listOptions)
	require.NoError(t, m.process.Process.Kill())
	require.Error(t, m.process.Wait())
	var job sync.WaitGroup
	job.Go(func() {
		for t.Context().Err() == nil && os.Mkdir(m.getPath("frames"), 0o755) != nil {
			runtime.Gosched()
		}
	})
	m.start(m.newCommand())
	job.Wait()
	_, err := m.statEntry("frames")
	require.NoError(t, err)
	require.Equal(t, expectedOptions, m.runScript(listOptions))
}

// testRestartByUnit runs the commands that systemd would run between a crash and the restart.
func testRestartByUnit(t *testing.T, m *mount) {
	unit, err := os.ReadFile("../../deploy/systemd/cowstore-mount.service")
	require.NoError(t, cmp.Or(err, m.process.Process.Kill()))
	require.Error(t, m.process.Wait())
	for _, match := range regexp.MustCompile(`(?m)^Exec(?:StopPost|StartPre)=-?(.*)`).FindAllSubmatch(unit, -1) {
		arguments := strings.Fields(strings.ReplaceAll(string(match[1]), "%h/cowstore", m.directory))
		require.NoError(t, exec.Command(arguments[0], arguments[1:]...).Run())
	}
	require.Error(t, os.WriteFile(m.getPath("frame"), []byte("local"), 0o644))
	m.start(m.newCommand())
	m.writeFile("frame", "stored")
	require.Equal(t, "stored", m.getContent("frame"))
}

func testHangup(t *testing.T, m *mount) {
	m.beginSave("frame.0005.jpg", "partial")
	require.NoError(t, m.process.Process.Signal(unix.SIGHUP))
	require.NoError(t, m.process.Wait())
	m.start(m.newCommand())
	require.Equal(t, "partial", m.getSingleMatch("frame.0005.jpg.recovered-*"))
	require.Empty(t, m.findNames("*.jpg"))
}

func testMountOnWorkingDirectory(t *testing.T, m *mount) {
	m.stop()
	command := m.newCommand()
	command.Dir, command.Args[2] = m.directory, "."
	m.start(command)
	m.putContent("a", "old")
	m.runScript(`sh -c 'printf partial; kill -KILL $$' > a || true`)
	require.Equal(t, "old", m.getContent("a"))
}

// signalNodes waits for the effect of SIGSTOP: the other threads of a process run until one has dequeued that signal.
func (m *mount) signalNodes(role string, signal unix.Signal) {
	for _, name := range m.listNodeNames(role) {
		node, err := m.cluster.GetNode(name)
		require.NoError(m.t, cmp.Or(err, m.cluster.SignalNode(name, signal)))
		if signal == unix.SIGSTOP {
			waitForChildState(m.t, node.PID, unix.WSTOPPED)
		}
	}
}

// waitForChildState waits until all threads of a child are in state, which is WSTOPPED or WEXITED. It does not reap it.
func waitForChildState(t testing.TB, processID, state int) {
	t.Helper()
	waitUntil(t, func() bool {
		var info unix.Siginfo
		return unix.Waitid(unix.P_PID, processID, &info, state|unix.WNOHANG|unix.WNOWAIT, nil) == nil && info.Signo != 0
	})
}

// The kernel passes these calls on one at a time. With a timeout for each, they would take 15 minutes.
func TestQueuedCallsShareOneTimeout(t *testing.T) {
	const callCount = 300
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=3s")
	m.signalNodes(devcluster.RoleCatalog, unix.SIGSTOP)
	defer m.signalNodes(devcluster.RoleCatalog, unix.SIGCONT)
	results := make(chan error, callCount)
	for index := range callCount {
		go func() { results <- os.Mkdir(m.getPath(fmt.Sprint(index)), 0o755) }()
	}
	waitUntil(t, func() bool { return len(results) == callCount })
	for range callCount {
		assert.ErrorIs(t, <-results, unix.EIO)
	}
}

func TestSignalEndsACallThatWaitsForTheCluster(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=1h")
	m.putContent("a", "content")
	m.signalNodes(devcluster.RoleBlockServer, unix.SIGSTOP)
	defer m.signalNodes(devcluster.RoleBlockServer, unix.SIGCONT)
	for _, operands := range []string{"if=a iflag=direct", "if=/bin/sh of=b count=1 conv=fsync"} {
		status := m.runScript("timeout 1 dd status=none " + operands + " || echo $?")
		require.True(t, strings.HasSuffix(status, "124"), status)
	}
}

package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An exiting process shows no descriptors before it has closed them. Here the supervisor's close of file is delayed
// behind that of blocker, which is on a stopped mount, and its step is killed meanwhile.
func testKillBesideExitingSupervisor(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("file", "old")
	m.runScript(fmt.Sprintf(`python3 -c '
import os, signal, time
blocker = os.open(%[2]q, os.O_WRONLY | os.O_CREAT)
file = os.open("file", os.O_WRONLY | os.O_TRUNC)
supervisor, (read_end, write_end) = os.getpid(), os.pipe()
if os.fork() == 0:
    os.close(blocker)
    step = os.getpid()
    if os.fork() == 0:
        os.close(file)
        os.write(write_end, b".")
        try:
            while "VmSize" in open(f"/proc/{supervisor}/status").read():
                time.sleep(0.005)
        finally:
            os.kill(step, signal.SIGKILL)
            time.sleep(0.3)
            os.kill(%[1]d, signal.SIGCONT)
            os._exit(0)
    os.write(file, b"new")
    os.write(write_end, b".")
    signal.pause()
os.read(read_end, 1), os.read(read_end, 1)
os.kill(%[1]d, signal.SIGSTOP)
time.sleep(0.1)
os._exit(0)'`, peer.process.Process.Pid, peer.getPath("blocker")))
	waitUntil(t, func() bool { return m.countVersions("file")+len(m.findNames("file.recovered-*")) > 1 })
	require.Equal(t, "new", m.getContent("file"))
}

// The killed process is newer than the mapper, and stays exiting because it closes a file on a stopped mount.
func testMappingBesideUnrelatedKill(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("a", "old")
	mapper, stdin := startMapper(t, m, "a")
	unrelated, blocker := exec.CommandContext(t.Context(), "sleep", "600"), peer.beginSave("blocker", "")
	unrelated.Stdout = blocker
	require.NoError(t, cmp.Or(unrelated.Start(), blocker.Close(), peer.process.Process.Signal(unix.SIGSTOP)))
	defer func() {
		require.NoError(t, peer.process.Process.Signal(unix.SIGCONT))
		require.Error(t, unrelated.Wait())
	}()
	waitForChildState(t, peer.process.Process.Pid, unix.WSTOPPED)
	require.NoError(t, unrelated.Process.Kill())
	waitUntil(t, func() bool {
		_, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", unrelated.Process.Pid))
		return err != nil
	})
	require.NoError(t, cmp.Or(stdin.Close(), mapper.Wait()))
	waitUntil(t, func() bool { return m.countVersions("a")+len(m.findNames("a.recovered-*")) > 1 })
	require.Equal(t, "12d", m.getContent("a"))
}

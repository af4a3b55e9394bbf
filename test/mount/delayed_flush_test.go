package mount_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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

package mount_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// lockCycleProgram has one process for each directory, which locks one file and waits for the next. With "thread", a
// second thread of the first process ends the cycle. Each process prints its result.
const lockCycleProgram = `timeout 50 python3 -c '
import ctypes, errno, fcntl, multiprocessing, os, struct, sys, threading
command, mode, *directories = sys.argv[1:]
count = len(directories)
barrier = multiprocessing.get_context("fork").Barrier(count)
index = next((index for index in range(1, count) if os.fork() == 0), 0)
PR_SET_PTRACER = 0x59616D61
ctypes.CDLL(None).prctl(PR_SET_PTRACER, ctypes.c_long(-1), 0, 0, 0)
def set_lock(descriptor, lock_type, offset):
    fcntl.fcntl(descriptor, getattr(fcntl, command), struct.pack("hhqqi4x", lock_type, 0, offset, 1, 0))
if mode == "thread":
    descriptors = [os.open(directories[index] + "/0", os.O_RDWR)] * count
else:
    descriptors = [os.open(f"{directories[index]}/{name}", os.O_RDWR) for name in range(count)]
set_lock(descriptors[index], fcntl.F_WRLCK, index)
barrier.wait()
if mode == "thread" and index == 0:
    threading.Timer(2, set_lock, [descriptors[0], fcntl.F_UNLCK, 0]).start()
try:
    set_lock(descriptors[index - 1], fcntl.F_WRLCK, (index - 1) % count)
    os.write(1, b"granted ")
except OSError as error:
    os.write(1, b"deadlock " if error.errno == errno.EDEADLK else b"error ")
' `

func TestLockCycles(t *testing.T) {
	clustertest.RequirePrograms(t, "python3")
	m := startMount(t, startCluster(t, "lease_ttl=5m"))
	peer := m.startPeer().directory
	m.runScript("touch 0 1 2")
	require.ElementsMatch(t, []string{"deadlock", "granted", "granted"},
		strings.Fields(m.runScript(lockCycleProgram+"F_SETLKW files . . "+peer)))
	require.Equal(t, "granted granted", m.runScript(lockCycleProgram+"F_OFD_SETLKW thread . "+peer))
}

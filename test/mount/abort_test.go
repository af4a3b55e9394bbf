package mount_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Each SEEK_HOLE makes a thread of the mount wait for the writeback of the mapping.
const writebackProgram = `
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 1 << 20)
mapping = mmap.mmap(descriptor, 0)
while True:
    mapping[:] = bytes(1 << 20)
    os.lseek(descriptor, 0, os.SEEK_HOLE)
    open(sys.argv[2], "w").close()`

func TestMountKilledDuringWritebackDisconnects(t *testing.T) {
	m := startMount(t, startCluster(t))
	if connections, _ := os.ReadDir("/sys/fs/fuse/connections"); len(connections) == 0 && os.Getuid() != 0 {
		t.Skip("aborting a connection requires root, or fusectl on /sys/fs/fuse/connections")
	}
	defer func() {
		if t.Failed() {
			_ = unix.Unmount(m.directory, unix.MNT_FORCE|unix.MNT_DETACH)
		}
	}()
	for index := range 8 {
		readyPath := filepath.Join(t.TempDir(), "ready")
		writer := exec.CommandContext(t.Context(), "python3", "-c", writebackProgram, m.getPath(strconv.Itoa(index)),
			readyPath)
		writer.Dir = t.TempDir()
		require.NoError(t, writer.Start())
		t.Cleanup(func() { _ = writer.Wait() })
		waitUntil(t, func() bool { return unix.Access(readyPath, unix.F_OK) == nil })
	}
	require.NoError(t, m.process.Process.Kill())
	waitForChildState(t, m.process.Process.Pid, unix.WEXITED)
	require.Error(t, m.process.Wait())
	waitUntil(t, func() bool { return errors.Is(unix.Access(m.getPath("0"), unix.F_OK), unix.ENOTCONN) })
	m.start(m.newCommand())
}

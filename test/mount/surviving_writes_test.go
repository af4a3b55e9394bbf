package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritesBesideKilledHolder(t *testing.T) {
	requireLevel2(t)
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a survivor commits its range": func(t *testing.T, m *mount) {
			m.putContent("file", "...")
			survivor := m.openFile("file", os.O_RDWR)
			require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_WRLCK, 2, 3))
			writeAt(t, survivor, "12", 2)
			m.killLockHolder()
			require.Equal(t, "..12", readContent(t, survivor))
			require.Equal(t, "...", m.getContent("file"))
			writeAt(t, survivor, "3", 4)
			require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_UNLCK, 0, 0))
			require.Equal(t, "..123", m.getContent("file"))
			require.Equal(t, "kk12", m.getSingleMatch("*recovered*"))
		},
		"a survivor that is killed later commits nothing": func(t *testing.T, m *mount) {
			m.putContent("file", "..")
			m.runScript(`python3 -c '
import fcntl, os
def write_byte(offset):
    descriptor = os.open("file", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, offset); os.pwrite(descriptor, b"k", offset)
reader, writer = os.pipe()
if os.fork() == 0:
    os.read(reader, 1); write_byte(0)
else:
    write_byte(1); os.write(writer, b"."); os.wait()
os.kill(os.getpid(), 9)' || [ $? = 137 ]`)
			waitUntil(t, func() bool { return len(m.findNames("*recovered*")) == 2 })
			require.Equal(t, "..", m.getContent("file"))
		},
	})
}

package mount_test

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A rename resolves the ".." of its source first. The lookup of its target's directory then applies the move, as
// another process or the poll can at any time.
func TestChangeThatAMoveOvertakesAppliesToTheNewParent(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("old/moved/frame", "")
	m.putContent("old/label", "old")
	m.putContent("new/label", "new")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	moved := int(m.openFile("old/moved", os.O_RDONLY).Fd())
	m.renameEntries("old/moved", "new/moved")
	require.NoError(t, unix.Renameat(moved, "../label", unix.AT_FDCWD, m.getPath("new/moved/result")))
	require.Equal(t, "new", m.getContent("new/moved/result"))
	require.NoError(t, os.Mkdir(m.getPath("old/made"), 0o755))
}

func TestMoveOfAnOpenDirectoryFailsNoCallOnADescriptor(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("job/frame", "")
	m.putContent("logs/log", "")
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m.openFile("job", os.O_RDONLY)
	log := m.openFile("logs/log", os.O_RDWR)
	m.renameEntries("job", "archive/job")
	m.statName("archive/job/frame")
	m.statName("logs/log")
	require.NoError(t, log.Chmod(0o600))
}

package mount

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/mount/save"
)

// heldFile is a local file that only child has open.
type heldFile struct {
	child  *exec.Cmd
	id     process.FileID
	opener process.Opener
	proc   *process.Proc
}

func startHolder(t *testing.T) *heldFile {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	held := &heldFile{child: exec.CommandContext(t.Context(), "sleep", "600"), proc: &process.Proc{}}
	held.child.Stdout = file
	require.NoError(t, held.child.Start())
	t.Cleanup(func() { _ = held.child.Wait() })
	held.id, err = process.IdentifyFile(file.Name())
	require.NoError(t, err)
	held.identifyOpener(t)
	return held
}

// identifyOpener makes child the only process that is newer than the open.
func (f *heldFile) identifyOpener(t *testing.T) {
	opener, err := f.proc.IdentifyOpener(os.Getpid(), syscall.O_RDWR)
	require.NoError(t, err)
	f.opener, f.opener.OlderProcesses = opener, maps.Clone(opener.OlderProcesses)
	delete(f.opener.OlderProcesses, f.child.Process.Pid)
}

// failEachProcAccess calls run once for each access to /proc that it makes. In call number N, access number N fails,
// first alone and then with all later ones.
func (f *heldFile) failEachProcAccess(t *testing.T, run func()) {
	for _, isPersistent := range []bool{false, true} {
		var accessCount atomic.Int64
		for failedIndex := int64(1); failedIndex <= accessCount.Load()+1; failedIndex++ {
			// The processes that other programs start would add accesses faster than the loop covers them.
			f.proc.GetRoot = nil
			f.identifyOpener(t)
			accessCount.Store(0)
			f.proc.GetRoot = func() string {
				if index := accessCount.Add(1); index == failedIndex || isPersistent && index > failedIndex {
					return os.DevNull
				}
				return "/proc"
			}
			run()
			require.Positive(t, accessCount.Load())
		}
	}
}

// completeActions reports that each action has succeeded, and returns the result of their event.
func completeActions(action save.Action) error {
	for action.Kind != save.Reply {
		action = action.Complete(nil)
	}
	return action.Err
}

// writeAndClose simulates a WRITE and a FLUSH by one thread on a new handle, up to the end of the search.
func (f *heldFile) writeAndClose(t *testing.T, threadID int) (handle *fileHandle, isLast bool) {
	v := &volume{processes: f.proc, device: f.id.Device}
	v.inodes = newInodeTable(v.newInode(kindEntry, cowstore.FileInfo{Type: cowstore.TypeDirectory}), &v.locks)
	n := v.newInode(kindEntry, cowstore.FileInfo{Type: cowstore.TypeFile, Size: 1})
	n.inodeNumber = f.id.InodeNumber
	handle = &fileHandle{Handle: n.save.Open(true), inode: n}
	handle.SetOpener(f.opener)
	require.NoError(t, completeActions(handle.Write(threadID)))
	closer, mayBeLast := v.recordFlush(handle, threadID)
	return handle, mayBeLast && v.detectLastClose(handle, closer)
}

func TestFailedProcAccessHidesNoHolder(t *testing.T) {
	file := startHolder(t)
	file.failEachProcAccess(t, func() {
		_, isLast := file.writeAndClose(t, os.Getpid())
		require.False(t, isLast)
	})
}

func TestFailedProcAccessHidesNoKill(t *testing.T) {
	file := startHolder(t)
	require.NoError(t, file.child.Process.Kill())
	// Like a process that waits for its last FLUSH, a zombie has an exit code and no memory.
	require.NoError(t, unix.Waitid(unix.P_PID, file.child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	file.failEachProcAccess(t, func() {
		if handle, isLast := file.writeAndClose(t, file.child.Process.Pid); isLast {
			require.True(t, handle.inode.save.IsInterrupted())
		} else {
			require.ErrorIs(t, completeActions(handle.Release()), save.ErrWriterKilled)
		}
	})
}

func TestReleasePublishesIfAnUninspectedCloserIsStillRunning(t *testing.T) {
	file := startHolder(t)
	file.proc.GetRoot = func() string { return os.DevNull }
	handle, isLast := file.writeAndClose(t, os.Getpid())
	file.proc.GetRoot = nil
	require.False(t, isLast)
	action := handle.Release()
	require.Equal(t, save.Commit, action.Kind)
	require.NoError(t, completeActions(action))
}

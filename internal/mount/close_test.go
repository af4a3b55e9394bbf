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
)

// failEachProcAccess calls run once for each access to /proc that it makes. In call number N, access number N fails,
// first alone and then with all later ones.
func (f heldFile) failEachProcAccess(t *testing.T, run func()) {
	original := getProcRoot
	defer func() { getProcRoot = original }()
	for _, isPersistent := range []bool{false, true} {
		var accessCount atomic.Int64
		for failedIndex := int64(1); failedIndex <= accessCount.Load()+1; failedIndex++ {
			// The processes that other programs start would add accesses faster than the loop covers them.
			getProcRoot = original
			processes, err := listProcesses()
			require.NoError(t, err)
			delete(processes, f.child.Process.Pid)
			maps.Copy(f.opener.olderProcesses, processes)
			accessCount.Store(0)
			getProcRoot = func() string {
				if index := accessCount.Add(1); index == failedIndex || isPersistent && index > failedIndex {
					return os.DevNull
				}
				return original()
			}
			run()
			require.Positive(t, accessCount.Load())
		}
	}
}

// heldFile is a local file that only child has open.
type heldFile struct {
	child    *exec.Cmd
	identity fileIdentity
	opener   opener
}

func startHolder(t *testing.T) heldFile {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	require.NoError(t, err)
	defer file.Close()
	held := heldFile{child: exec.CommandContext(t.Context(), "sleep", "600")}
	held.child.Stdout = file
	require.NoError(t, held.child.Start())
	t.Cleanup(func() { _ = held.child.Wait() })
	held.identity, err = identifyFile(file.Name())
	require.NoError(t, err)
	held.opener, err = identifyOpener(os.Getpid(), syscall.O_RDWR)
	require.NoError(t, err)
	delete(held.opener.olderProcesses, held.child.Process.Pid)
	return held
}

// writeAndClose simulates a WRITE and a FLUSH by one thread on a new handle.
func (f heldFile) writeAndClose(threadID int) (handle *fileHandle, isLast bool) {
	n := &kernelInode{inodeNumber: f.identity.inodeNumber, draft: &draft{volume: &volume{}}}
	handle = &fileHandle{inode: n, isWriter: true, opener: f.opener, contribution: contribution{isDirty: true}}
	n.handles = []*fileHandle{handle}
	defer handle.setMapper(searchResult{})
	handle.recordWriter(threadID)
	closer, mayBeLast := recordFlush(handle, threadID)
	return handle, mayBeLast && detectLastClose(handle, closer, f.identity.device)
}

func TestFailedProcAccessHidesNoHolder(t *testing.T) {
	file := startHolder(t)
	file.failEachProcAccess(t, func() {
		_, isLast := file.writeAndClose(os.Getpid())
		require.False(t, isLast)
	})
}

func TestFailedProcAccessHidesNoKill(t *testing.T) {
	file := startHolder(t)
	require.NoError(t, file.child.Process.Kill())
	// Like a process that waits for its last FLUSH, a zombie has an exit code and no memory.
	require.NoError(t, unix.Waitid(unix.P_PID, file.child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	file.failEachProcAccess(t, func() {
		handle, isLast := file.writeAndClose(file.child.Process.Pid)
		if !isLast {
			handle.recordRelease()
		}
		require.True(t, handle.inode.isInterrupted())
	})
}

func TestReleasePublishesIfAnUninspectedCloserIsStillRunning(t *testing.T) {
	file, original := startHolder(t), getProcRoot
	getProcRoot = func() string { return os.DevNull }
	handle, isLast := file.writeAndClose(os.Getpid())
	getProcRoot = original
	require.False(t, isLast)
	require.Len(t, handle.uninspectedClosers, 1)
	handle.recordRelease()
	require.False(t, handle.inode.isInterrupted())
}

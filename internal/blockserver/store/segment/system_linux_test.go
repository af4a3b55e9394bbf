package segment

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/trace"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A raw system call that waited for one disk would block the garbage collector, and so every store of the process.
func TestPageCacheMissStartsNoDiskRead(t *testing.T) {
	content := make([]byte, 64<<10)
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	wasCached := isInPageCache(file.Fd(), 0, len(content))
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if !wasCached || isInPageCache(file.Fd(), 0, 1) {
		t.Skip("the kernel or the file system cannot report or evict cached pages")
	}

	require.False(t, readPageCache(file.Fd(), content, 0))
	require.False(t, isInPageCache(file.Fd(), 0, 1), "the miss has started a read")
}

// The runtime traces exactly the system calls that release their processor. Any other delays the garbage collector.
func TestPageCacheReadIsAnnouncedToTheScheduler(t *testing.T) {
	content := make([]byte, 4<<10)
	file, err := os.Create(filepath.Join(t.TempDir(), "segment"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(content)
	require.NoError(t, err)

	var events bytes.Buffer
	require.NoError(t, trace.Start(&events))
	readPageCache(file.Fd(), content, 0)
	trace.Stop()
	if !isInPageCache(file.Fd(), 0, len(content)) {
		t.Skip("the kernel or the file system cannot report cached pages")
	}
	require.True(t, bytes.Contains(events.Bytes(), []byte("segment.readPageCache")), "no trace event has the read's stack")
}

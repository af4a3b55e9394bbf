package mount_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestPageCache(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a holder reads its own writes":               testReadsBesideUnlocks,
		"a follower reads no zeros":                   testFollowerOfLocalWrites,
		"a follower reads no zeros after a rebase":    testFollowerOfRemoteAppend,
		"a reopened writer resizes no reader":         testReaderBesideReopenedWriter,
		"a copy after a lock has the new size":        testCopyAfterLock,
		"a mapping reverts no write":                  testMappingBesideWrites,
		"a mapping reverts no other mount's range":    testMappingBesideRemoteRange,
		"a second lock reverts no remote range":       testSecondLockInMappedPage,
		"a mapping reverts no other inode's range":    testMappingBesideRangeOfOtherInode,
		"a rename commits mapped writes":              testRenameOfMappedFile,
		"SEEK_DATA finds mapped writes":               testSeekInMappedFile,
		"a writeback keeps a later modification time": testModifiedTimeOfMappedFile,
		"an unmount recovers mapped writes":           testUnmountWithMappedFile,
	})
}

// runMappingProgram runs Python code with `descriptor` and its shared `mapping` of the file "file". A mapping in the
// test process would be written back whenever a child of another test closes its inherited descriptor.
func (m *mount) runMappingProgram(code string) string {
	m.t.Helper()
	return m.runScript(`python3 -c '
import fcntl, mmap, os, select
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
` + code + `'`)
}

// runRepeatedly calls step in the background until the call of stop.
func runRepeatedly(t *testing.T, step func()) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for ctx.Err() == nil {
			step()
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func testReadsBesideUnlocks(t *testing.T, m *mount) {
	const incrementCount, incrementsPerLock = 1000, 20
	m.putContent("file", "\x00\x00\x00\x00")
	reader := m.openFile("file", os.O_RDWR)
	defer runRepeatedly(t, func() { _, _ = reader.ReadAt(make([]byte, 1), 0) })()
	var group errgroup.Group
	for offset := range int64(4) {
		file, counter := m.openFile("file", os.O_RDWR), make([]byte, 1)
		group.Go(func() (err error) {
			for index := 0; index < incrementCount && err == nil; index++ {
				if index%incrementsPerLock == 0 {
					err = cmp.Or(setRangeLock(file, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0),
						setRangeLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, offset, 1))
				}
				if _, readError := file.ReadAt(counter, offset); readError != nil || counter[0] != byte(index) {
					return cmp.Or(readError, fmt.Errorf("offset=%d: read %d, expected %d", offset, counter[0], byte(index)))
				}
				_, writeError := file.WriteAt([]byte{counter[0] + 1}, offset)
				err = cmp.Or(err, writeError)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
}

func testFollowerOfLocalWrites(t *testing.T, m *mount) {
	const line, lineCount = "one line of the log\n", 20_000
	writer := m.openFile("log", os.O_WRONLY|os.O_CREATE)
	var zeroCounts [3]int
	var stops []func()
	for index := range zeroCounts {
		reader, buffer := m.openFile("log", os.O_RDONLY), make([]byte, 4096)
		stops = append(stops, runRepeatedly(t, func() {
			length, _ := reader.Read(buffer)
			zeroCounts[index] += bytes.Count(buffer[:length], []byte{0})
		}))
	}
	for index, start := 0, time.Now(); index < lineCount && time.Since(start) < 5*time.Second; index++ {
		appendText(t, writer, line)
	}
	for _, stop := range stops {
		stop()
	}
	require.Zero(t, zeroCounts)
}

func testFollowerOfRemoteAppend(t *testing.T, m *mount) {
	m.putContent("log", "1")
	appender, reader := m.openFile("log", os.O_WRONLY|os.O_APPEND), m.openFile("log", os.O_RDONLY)
	m.putContent("log", "12")
	appendText(t, appender, "3")
	require.NotContains(t, readContent(t, reader), "\x00")
	require.NoError(t, appender.Sync())
	waitUntil(t, func() bool { return len(readContent(t, reader)) == 3 })
	require.Equal(t, "123", readContent(t, reader))
}

func testCopyAfterLock(t *testing.T, m *mount) {
	m.putContent("source", "short")
	source, target := m.openFile("source", os.O_RDONLY), m.beginSave("target", "")
	m.putContent("source", "a longer version")
	require.NoError(t, setFlock(source, unix.LOCK_SH))
	_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 1<<20, 0)
	require.NoError(t, cmp.Or(err, target.Sync()))
	require.Equal(t, "a longer version", m.getContent("target"))
}

func testMappingBesideWrites(t *testing.T, m *mount) {
	for _, access := range []int{os.O_WRONLY, os.O_RDWR} {
		m.putContent("file", strings.Repeat(".", 2002))
		m.runMappingProgram(fmt.Sprintf(`
if os.fork() == 0:
    while mapping[1] == ord("."):
        mapping[0] = ord("m")
    os._exit(0)
try:
    while mapping[0] != ord("m"):
        pass
    writer = os.open("file", %d)
    for offset in range(2, len(mapping)):
        os.pwrite(writer, b"w", offset)
finally:
    mapping[1] = ord("m")
os.wait()
mapping.flush()`, access))
		require.Zero(t, strings.Count(m.getContent("file"), "."), "access=%d", access)
	}
}

// The child keeps the page dirty while each msync merges the other mount's write.
func testMappingBesideRemoteRange(t *testing.T, m *mount) {
	m.putContent("file", strings.Repeat(".", 22))
	m.runMappingProgram(`
remote = os.open("` + m.startPeer().getPath("file") + `", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 2, 0)
fcntl.lockf(remote, fcntl.LOCK_EX, 20, 2)
mapping[0] = ord("m")
if os.fork() == 0:
    while mapping[1] == ord("."):
        mapping[0] = ord("m")
    os._exit(0)
try:
    for offset in range(2, 22):
        os.pwrite(remote, b"r", offset)
        os.fsync(remote)
        mapping.flush()
finally:
    mapping[1] = ord("m")
os.wait()
mapping.flush()`)
	require.Equal(t, "mm"+strings.Repeat("r", 20), m.getSingleMatch("*"))
}

func testSecondLockInMappedPage(t *testing.T, m *mount) {
	m.putContent("file", "00")
	m.runMappingProgram(`
remote = os.open("` + m.startPeer().getPath("file") + `", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
fcntl.lockf(remote, fcntl.LOCK_EX, 1, 1)
os.pwrite(remote, b"1", 1)
os.close(remote)
mapping[0] += 1
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
mapping[1] += 1
fcntl.lockf(descriptor, fcntl.LOCK_UN)`)
	require.Equal(t, "12", m.getSingleMatch("*"))
}

// The child opens a newer version than its parent, and so another inode.
func testMappingBesideRangeOfOtherInode(t *testing.T, m *mount) {
	m.putContent("file", "---")
	m.runMappingProgram(`
import subprocess
with open("` + m.startPeer().getPath("file") + `", "r+b") as remote:
    remote.write(b"--c")
child = subprocess.Popen(["python3", "-uc", """
import fcntl, os, sys
descriptor = os.open("file", os.O_RDWR)
print(fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1))
sys.stdin.readline()
os.pwrite(descriptor, b"b", 1)
print(os.fsync(descriptor))
sys.stdin.readline()"""], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
child.stdout.readline()
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
child.stdin.write(b"\n")
child.stdout.readline()
mapping[0] = ord("a")
fcntl.lockf(descriptor, fcntl.LOCK_UN)
child.communicate()`)
	require.Equal(t, "abc", m.getSingleMatch("*"))
}

func testRenameOfMappedFile(t *testing.T, m *mount) {
	m.putContent("file", "old")
	require.Equal(t, "new", m.runMappingProgram(`
mapping[:] = b"new"
os.rename("file", "target")
print(open("`+m.startPeer().getPath("target")+`").read())`))
}

func testSeekInMappedFile(t *testing.T, m *mount) {
	m.runScript("truncate --size 8M file")
	require.Equal(t, "True", m.runMappingProgram(`
mapping[1 << 20] = 1
print(os.lseek(descriptor, 0, os.SEEK_DATA) <= 1 << 20)`))
}

func testModifiedTimeOfMappedFile(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.runMappingProgram(`
mapping[:] = b"new"
os.utime(descriptor, (1e9, 1e9))
mapping.flush()`)
	info, err := m.statEntry("file")
	require.NoError(t, err)
	require.EqualValues(t, 1e9, info.ModifiedTime.Unix())
}

func testUnmountWithMappedFile(t *testing.T, m *mount) {
	m.putContent("file", "old")
	peer := m.startPeer()
	peer.runMappingProgram(fmt.Sprintf(`
mapping[:] = b"new"
mount = os.pidfd_open(%d)
os.kill(%[1]d, 15)
select.select([mount], [], [])
os._exit(0)`, peer.process.Process.Pid))
	require.NoError(t, peer.process.Wait())
	require.Equal(t, "old", m.getContent("file"))
	require.Equal(t, "new", m.getSingleMatch("*recovered*"))
}

// Samba opens every file through an O_PATH descriptor, so its readers and writers share one inode of the kernel.
func testReaderBesideReopenedWriter(t *testing.T, m *mount) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	m.putContent("file", "old")
	for range 100 {
		m.openFile(".", unix.O_PATH)
	}
	alias := fmt.Sprint("/proc/self/fd/", m.openFile("file", unix.O_PATH).Fd())
	reader, err := os.Open(alias)
	require.NoError(t, err)
	defer reader.Close()
	contents, buffer := map[string]bool{}, make([]byte, 100)
	stop := runRepeatedly(t, func() {
		length, _ := reader.ReadAt(buffer, 0)
		contents[string(buffer[:length])] = true
	})
	for index := 0; index < 50 && err == nil; index++ {
		err = os.WriteFile(alias, []byte("a longer save"), 0)
	}
	stop()
	require.NoError(t, err)
	require.Equal(t, map[string]bool{"old": true}, contents)
}

package mount_test

import (
	"cmp"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

func TestUncommonWriters(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a released lock permits no merge":              testSaveAfterReleasedLock,
		"an appender's commit hides no conflict":        testHandlesBesideActiveAppender,
		"an outdated reader gets no cached page":        testCachedPagesBesideOutdatedReader,
		"a process without its main thread is a holder": testHolderWithoutMainThread,
		"no commit splits a writev":                     testAppendOfManyBuffers,
		"RWF_NOAPPEND writes at its offset":             testWriteWithoutAppend,
		"a quota takes back no write of a database":     testQuotaOfDatabase,
		"a queued descriptor delays no redirection":     testRedirectionBesideQueuedDescriptor,
	})
}

func testSaveAfterReleasedLock(t *testing.T, m *mount) {
	m.putContent("file", "old")
	file := m.openFile("file", os.O_RDWR)
	require.NoError(t, cmp.Or(setFlock(file, unix.LOCK_SH), setFlock(file, unix.LOCK_UN)))
	writeAt(t, file, "D", 2)
	m.putContent("file", "")
	require.ErrorIs(t, file.Sync(), unix.EBUSY)
	require.Equal(t, "olD", m.getSingleMatch("*conflict*"))
}

func testHandlesBesideActiveAppender(t *testing.T, m *mount) {
	m.putContent("file", "old")
	editor, appender := m.openFile("file", os.O_RDWR), m.openFile("file", os.O_WRONLY|os.O_APPEND)
	reader := m.openFile("file", os.O_RDONLY)
	m.putContent("file", "new")
	appendText(t, appender, "1")
	require.NoError(t, appender.Sync())
	writeAt(t, editor, "O", 0)
	require.ErrorIs(t, editor.Sync(), unix.EBUSY)
	_, err := reader.Read(make([]byte, 1))
	require.ErrorIs(t, err, unix.ESTALE)
	local := &mount{t: t, directory: t.TempDir()}
	_, err = unix.Sendfile(int(local.beginSave("copy", "").Fd()), int(reader.Fd()), nil, 1)
	require.ErrorIs(t, err, unix.ESTALE)
	appendText(t, appender, "2")
	require.NoError(t, appender.Sync())
	require.Equal(t, "new12", m.getContent("file"))
}

func testCachedPagesBesideOutdatedReader(t *testing.T, m *mount) {
	copied := (&mount{t: t, directory: t.TempDir()}).beginSave("copy", "")
	sendFile := func(source *os.File) error {
		_, err := unix.Sendfile(int(copied.Fd()), int(source.Fd()), new(int64), blockSize)
		return err
	}
	m.putContent("file", "old")
	appender, outdated := m.openFile("file", os.O_WRONLY|os.O_APPEND), m.openFile("file", os.O_RDONLY)
	mapping, err := unix.Mmap(int(outdated.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	unmap := sync.OnceValue(func() error { return unix.Munmap(mapping) })
	defer func() { require.NoError(t, unmap()) }()
	m.putContent("file", "new")
	appendText(t, appender, "1")
	require.NoError(t, appender.Sync())

	appendText(t, appender, "2")
	require.NoError(t, sendFile(m.openFile("file", os.O_RDONLY)))
	require.Equal(t, "new12", readContent(t, copied))
	appendText(t, appender, "3")
	second := m.openFile("file", os.O_RDWR|os.O_APPEND)
	appendText(t, second, "4")
	require.Equal(t, "new1234", readContent(t, second))
	assert.ErrorIs(t, sendFile(second), unix.ESTALE)
	assert.ErrorIs(t, sendFile(outdated), unix.ESTALE)
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	assert.Panics(t, func() { t.Logf("the mapping has %q", mapping[0]) }, "a page fault raises SIGBUS")

	require.NoError(t, cmp.Or(unmap(), outdated.Close(), second.Sync()))
	waitUntil(t, func() bool { return sendFile(second) == nil })
	require.Equal(t, "new1234", m.getSingleMatch("*"))
}

func testHolderWithoutMainThread(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.runScript(`python3 -W ignore -c '
import ctypes, os, threading, time
def save_half():
    while "VmSize" in open("/proc/self/status").read():
        time.sleep(0.005)
    os.write(os.open("file", os.O_WRONLY | os.O_TRUNC), b"half")
    if os.fork() == 0:
        os._exit(0)
    os.wait()
    os.kill(os.getpid(), 9)
threading.Thread(target=save_half).start()
ctypes.CDLL(None).pthread_exit(None)' || [ $? = 137 ]`)
	require.Equal(t, "old", m.getContent("file"))
	require.Equal(t, "half", m.waitForSingleMatch("*recovered*"))
}

func testAppendOfManyBuffers(t *testing.T, m *mount) {
	const recordSize = 1000
	m.putContent("log", "")
	appender, buffers := m.openFile("log", os.O_WRONLY|os.O_APPEND), slices.Repeat([][]byte{{'.'}}, recordSize)
	defer runRepeatedly(t, func() { _, _ = unix.Writev(int(appender.Fd()), buffers) })()
	m.waitForSize("log", 1)
	for range 20 {
		require.NoError(t, m.openFile("log", os.O_WRONLY|os.O_APPEND).Close())
		info, err := m.statEntry("log")
		require.NoError(t, err)
		require.Zero(t, info.Size%recordSize)
	}
}

func testWriteWithoutAppend(t *testing.T, m *mount) {
	m.putContent("file", "old")
	file, expected := m.openFile("file", os.O_WRONLY|os.O_APPEND), "Old"
	if _, err := unix.Pwritev2(int(file.Fd()), [][]byte{{'O'}}, 0, unix.RWF_NOAPPEND); err != nil {
		require.ErrorIs(t, err, unix.EOPNOTSUPP, "the flag exists from Linux 6.9 on")
		expected = "old"
	}
	appendText(t, file, "er")
	require.NoError(t, file.Close())
	require.Equal(t, expected+"er", m.getContent("file"))
}

func testQuotaOfDatabase(t *testing.T, m *mount) {
	m.putContent("database", "")
	m.cluster.MustRun(t, "quota", "set", m.root, "1MiB")
	require.NoError(t, setRangeLock(m.openFile("database", os.O_RDWR), unix.F_SETLK, unix.F_RDLCK, 1<<30+2, 510))
	for _, name := range []string{"database-wal", "database-journal"} {
		log := m.openFile(name, os.O_RDWR|os.O_CREATE)
		appendText(t, log, "transaction")
		_, err := log.Write(make([]byte, 1<<20))
		require.ErrorIs(t, err, unix.EDQUOT)
		require.NoError(t, log.Close())
		require.True(t, strings.HasPrefix(m.getContent(name), "transaction"))
	}

	m.putContent("scene", "old")
	for _, name := range []string{"scene", "new"} {
		require.ErrorIs(t, os.WriteFile(m.getPath(name), make([]byte, 3<<20), 0o644), unix.EDQUOT)
	}
	locked := m.openFile("scene", os.O_RDWR)
	require.NoError(t, setRangeLock(locked, unix.F_SETLK, unix.F_RDLCK, 0, 1))
	appendText(t, locked, "partial")
	_, err := locked.Write(make([]byte, 3<<20))
	require.ErrorIs(t, err, unix.EDQUOT)
	require.ErrorIs(t, locked.Close(), unix.EDQUOT)
	require.Equal(t, "old", m.getContent("scene"))
	require.Empty(t, m.findNames("new"))
}

func testRedirectionBesideQueuedDescriptor(t *testing.T, m *mount) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(sockets[0])
	defer unix.Close(sockets[1])
	require.NoError(t, unix.Sendmsg(sockets[0], []byte{0}, unix.UnixRights(unix.Stdin), nil, 0))
	for _, shell := range slices.Repeat(shells, 2) {
		m.putContent("file", "old")
		m.runScript(shell + " -c ': > file'")
		require.Empty(t, m.getContent("file"))
	}
}

func TestSaveAfterTimeoutOfAnAppender(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	m.putContent("file", "1")
	appender := m.openFile("file", os.O_WRONLY|os.O_APPEND)
	m.openFile("file", os.O_RDONLY)
	saver := m.openFile("file", os.O_WRONLY)
	m.runDuringOutage(devcluster.RoleBlockServer, func() {
		appendText(t, appender, "23")
		require.ErrorIs(t, appender.Close(), unix.EIO)
	})
	m.waitForSize("file", 3)
	writeAt(t, saver, "new", 0)
	require.NoError(t, saver.Close())
	require.Equal(t, "new", m.getSingleMatch("*"))
}

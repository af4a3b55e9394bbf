package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func setFlock(file *os.File, operation int) error { return unix.Flock(int(file.Fd()), operation) }

func setRangeLock(file *os.File, command int, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

func writeAt(t *testing.T, file *os.File, content string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(content), offset)
	require.NoError(t, err)
}

func (m *mount) listLocks() (locks []cowstore.LockInfo) {
	m.cluster.RunJSON(m.t, &locks, "lock", "ls", m.root)
	return locks
}

// runThroughLeaderKill runs script with the directory of a second mount in PEER, and kills the leader once name has
// versionCount versions.
func (m *mount) runThroughLeaderKill(name string, versionCount int, script string) (output string) {
	peer, leader := m.startPeer(), m.cluster.WaitUntilHealthy(m.t).Leader
	var group errgroup.Group
	group.Go(func() error {
		waitUntil(m.t, func() bool { return m.countVersions(name) >= versionCount })
		return m.cluster.KillNode(m.t.Context(), leader)
	})
	output = m.runScript("PEER=" + peer.directory + "\n" + script)
	require.NoError(m.t, group.Wait())
	return output
}

func TestIncrementsUnderFlockSurviveLeaderKill(t *testing.T) {
	m := startMount(t, startCluster(t, "retention=1h"))
	m.putContent("counter", "0\n")
	m.runThroughLeaderKill("counter", 100, `
		for directory in "$MOUNT" "$PEER"; do
			(cd "$directory"; for _ in $(seq 50); do
				flock counter sh -c 'read value < counter; echo $((value + 1)) > counter'
			done) &
			python3 -c '
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
for _ in range(450):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.pwrite(descriptor, b"%d\n" % (int(os.pread(descriptor, 99, 0)) + 1), 0)
    fcntl.flock(descriptor, fcntl.LOCK_UN)' "$directory/counter" &
		done
		for pid in $(jobs -p); do wait "$pid"; done`)
	require.Equal(t, "1000\n", m.getContent("counter"))
	require.Equal(t, []string{"counter"}, m.findNames("*"))
}

func TestSQLiteLosesNoRowThroughLeaderKill(t *testing.T) {
	clustertest.RequirePrograms(t, "sqlite3")
	m := startMount(t, startCluster(t, "retention=1h"))
	m.runScript(`sqlite3 db 'create table frames(name text primary key, data blob)'`)
	output := m.runThroughLeaderKill("db", 20, `
		coproc sqlite3 -readonly -cmd '.timeout 60000' "$PEER/db"
		count_rows() { echo 'select count(*) from frames;' >&"${COPROC[1]}"; read -r count <&"${COPROC[0]}"; echo "$count"; }
		count_rows
		for directory in "$MOUNT" "$PEER" "$PEER/."; do
			for index in $(seq 20); do echo "insert into frames values('$directory$index', randomblob(9000));"; done |
				sqlite3 -bail -cmd '.timeout 60000' "$directory/db" & pids+=($!)
		done
		for pid in "${pids[@]}"; do wait "$pid"; done
		count_rows
		sqlite3 db 'pragma integrity_check'`)
	require.Equal(t, []string{"0", "60", "ok"}, strings.Fields(output))
	require.Equal(t, []string{"db"}, m.findNames("*"))
}

func TestLocks(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"flock excludes every descriptor":            testFlockExclusion,
		"POSIX and OFD locks have ranges":            testRangeLocks,
		"writes under different ranges merge":        testRangeWritesMerge,
		"only a locking descriptor advances":         testLockAdvancesDescriptor,
		"appends under a lock follow each other":     testLockedAppends,
		"lock files cause no conflict":               testLockFiles,
		"a truncation keeps later writes":            testTruncationBeforeLock,
		"a truncation removes no unlocked save":      testTruncationBeforeUnlockedSave,
		"a queue of truncators is as on one disk":    testQueueOfTruncators,
		"a release before a waiter's request":        testReleaseBeforeWaitersRequest,
		"a truncation divides a holder's writes":     testHolderAroundTruncation,
		"a truncation removes no other range":        testTruncationBeforeRangeLock,
		"a touch fails no truncator":                 testTruncationBeforeTouch,
		"wrong clocks reorder no truncation":         testTruncationWithWrongClocks,
		"a lapsed holder cannot commit":              testLapsedLock,
		"a killed holder publishes nothing":          testKilledLockHolder,
		"O_EXCL excludes other mounts":               testExclusiveCreate,
		"files without an entry can be locked":       testLocksWithoutEntry,
		"conversions follow Linux":                   testLockConversion,
		"a new handle is not its closed predecessor": testReusedLockOwner,
	})
}

func testFlockExclusion(t *testing.T, m *mount) {
	m.putContent("file", "")
	reader, writer := m.openFile("file", os.O_RDONLY), m.openFile("file", os.O_RDWR)
	remote := m.startPeer().openFile("file", os.O_RDONLY)
	require.NoError(t, setFlock(reader, unix.LOCK_EX))
	require.ErrorIs(t, setFlock(writer, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.ErrorIs(t, setFlock(remote, unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.Equal(t, "1", m.runScript(`flock --timeout 0.1 file true || echo $?`), "a signal ends the wait")
	locks := m.listLocks()
	require.Len(t, locks, 1)
	require.Equal(t, []any{m.root + "/file", cowstore.LockExclusive, cowstore.LockKindFlock, os.Getpid()},
		[]any{locks[0].Path, locks[0].Mode, locks[0].Kind, locks[0].ProcessID})
	require.NoError(t, setRangeLock(writer, unix.F_SETLK, unix.F_WRLCK, 0, 0), "POSIX locks ignore flock")
	require.NoError(t, reader.Close())
	require.NoError(t, setFlock(remote, unix.LOCK_SH))
	require.NoError(t, setFlock(writer, unix.LOCK_SH|unix.LOCK_NB))
}

func testRangeLocks(t *testing.T, m *mount) {
	m.putContent("file", "")
	local, remote := m.openFile("file", os.O_RDWR), m.startPeer().openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(local, unix.F_SETLK, unix.F_WRLCK, 10, 10))
	require.NoError(t, setRangeLock(local, unix.F_OFD_SETLK, unix.F_RDLCK, 30, 0))
	require.NoError(t, setRangeLock(remote, unix.F_SETLK, unix.F_WRLCK, 20, 10))
	require.ErrorIs(t, setRangeLock(remote, unix.F_SETLK, unix.F_RDLCK, 19, 1), unix.EAGAIN)
	conflict := unix.Flock_t{Type: unix.F_RDLCK}
	require.NoError(t, unix.FcntlFlock(remote.Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_WRLCK, Start: 10, Len: 10}, conflict)

	// Closing any descriptor ends the POSIX lock, and not the open file description lock.
	require.NoError(t, m.openFile("file", os.O_RDONLY).Close())
	require.NoError(t, setRangeLock(remote, unix.F_SETLK, unix.F_WRLCK, 0, 30))
	require.ErrorIs(t, setRangeLock(remote, unix.F_SETLK, unix.F_WRLCK, 1<<40, 1), unix.EAGAIN)
	require.NoError(t, local.Close())
	require.NoError(t, setRangeLock(remote, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
}

func testRangeWritesMerge(t *testing.T, m *mount) {
	m.putContent("file", "......")
	files := []*os.File{m.openFile("file", os.O_RDWR), m.startPeer().openFile("file", os.O_RDWR)}
	for index, file := range files {
		require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, int64(4*index), 3))
		writeAt(t, file, strings.Repeat(fmt.Sprint(index), 3), int64(4*index))
	}
	for _, file := range files {
		require.NoError(t, setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 0))
	}
	require.Equal(t, "000.111", m.getContent("file"))
}

func testLockAdvancesDescriptor(t *testing.T, m *mount) {
	m.putContent("file", "first")
	unlocked, sharing := m.openFile("file", os.O_RDONLY), m.openFile("file", os.O_RDONLY)
	writer := m.openFile("file", os.O_RDWR)
	require.Equal(t, "first", readContent(t, writer))
	m.putContent("file", "the second")
	require.NoError(t, setFlock(writer, unix.LOCK_SH))
	require.Equal(t, "the second", readContent(t, writer))
	require.ErrorIs(t, setFlock(sharing, unix.LOCK_SH), unix.ESTALE)
	require.Equal(t, "first", readContent(t, unlocked))
	require.NoError(t, unlocked.Close())
	require.NoError(t, setFlock(sharing, unix.LOCK_SH))
	require.Equal(t, "the second", readContent(t, sharing))
}

func testLockedAppends(t *testing.T, m *mount) {
	const flags = os.O_RDWR | os.O_CREATE | os.O_APPEND
	files := []*os.File{m.openFile("log", flags), m.startPeer().openFile("log", flags)}
	for index := range 6 {
		file := files[index%2]
		require.NoError(t, setFlock(file, unix.LOCK_EX))
		_, err := fmt.Fprint(file, index)
		require.NoError(t, err)
		require.Equal(t, "012345"[:index+1], readContent(t, file))
		require.NoError(t, setFlock(file, unix.LOCK_UN))
	}
	require.Equal(t, "012345", m.getContent("log"))
}

func testLockFiles(t *testing.T, m *mount) {
	peer := m.startPeer()
	holder, refused := m.beginSave("lock", ""), peer.beginSave("lock", "")
	require.NoError(t, setFlock(holder, unix.LOCK_EX))
	require.ErrorIs(t, setFlock(refused, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.NoError(t, refused.Close())
	waiter := peer.beginSave("lock", "")
	writeAt(t, holder, "12345", 0)
	require.NoError(t, holder.Close())
	require.NoError(t, setFlock(waiter, unix.LOCK_EX))
	writeAt(t, waiter, "67", 0)
	require.NoError(t, waiter.Close())
	require.Equal(t, "67345", m.getSingleMatch("*"))
}

func testLapsedLock(t *testing.T, m *mount) {
	m.putContent("file", "old")
	lapsed, next := m.openFile("file", os.O_RDWR), m.startPeer().openFile("file", os.O_RDWR)
	require.NoError(t, setFlock(lapsed, unix.LOCK_EX))
	writeAt(t, lapsed, "lapsed", 0)
	m.cluster.MustRun(t, "lease", "end", fmt.Sprint(m.listLocks()[0].Lease))
	require.NoError(t, setFlock(next, unix.LOCK_EX|unix.LOCK_NB))
	require.ErrorIs(t, lapsed.Sync(), unix.EBUSY)
	_, err := lapsed.WriteString("later")
	require.ErrorIs(t, err, unix.EIO)
	writeAt(t, next, "n", 0)
	require.NoError(t, next.Close())
	require.Equal(t, "nld", m.getContent("file"))
	require.Equal(t, "lapsed", m.getSingleMatch("*conflict*"))
}

func testKilledLockHolder(t *testing.T, m *mount) {
	m.putContent("file", "old")
	survivor := m.openFile("file", os.O_RDWR)
	m.runScript(`python3 -c '
import fcntl, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX); os.write(descriptor, b"half"); os.kill(os.getpid(), 9)' || true`)
	require.Equal(t, "old", m.getContent("file"))
	m.putContent("file", "new")
	require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	writeAt(t, survivor, "er", 3)
	require.NoError(t, survivor.Close())
	require.Equal(t, "newer", m.getContent("file"))
	require.Equal(t, "half", m.getSingleMatch("*recovered*"))
}

func testExclusiveCreate(t *testing.T, m *mount) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	peer := m.startPeer()
	first := m.openFile("file", flags)
	_, err := os.OpenFile(peer.getPath("file"), flags, 0o644)
	require.ErrorIs(t, err, unix.EEXIST)
	require.Empty(t, peer.findNames("*"), "no empty file is published")
	require.NoError(t, os.Remove(m.getPath("file")))
	require.NoError(t, first.Close())
	waitUntil(t, func() bool { return len(m.listLocks()) == 0 })
	require.NoError(t, peer.openFile("file", flags).Close())
	waitUntil(t, func() bool { return len(m.listLocks()) == 0 })
}

func testLocksWithoutEntry(t *testing.T, m *mount) {
	first, second := m.beginSave("scratch", ""), m.openFile("scratch", os.O_RDWR)
	require.NoError(t, os.Remove(m.getPath("scratch")))
	require.NoError(t, setFlock(first, unix.LOCK_EX))
	require.ErrorIs(t, setFlock(second, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	m.putContent("file", "content")
	m.runScript(`flock file flock --nonblock --shared 9 9< .cowstore-versions/file/*`)
}

// testReusedLockOwner opens the file while the RELEASE of the previous handle is in progress.
func testReusedLockOwner(t *testing.T, m *mount) {
	m.putContent("file", "")
	for index := range 200 {
		file := m.openFile("file", os.O_RDWR)
		if index < 100 {
			require.NoError(t, setFlock(file, unix.LOCK_EX))
		} else {
			require.NoError(t, setRangeLock(file, unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 0))
		}
		_, err := m.client.TryLock(t.Context(), m.root+"/file", cowstore.LockShared)
		require.ErrorIs(t, err, cowstore.ErrLocked)
		require.NoError(t, file.Close())
	}
	waitUntil(t, func() bool { return len(m.listLocks()) == 0 })
}

func testLockConversion(t *testing.T, m *mount) {
	m.putContent("file", "old")
	locked, writer := m.openFile("file", os.O_RDONLY), m.openFile("file", os.O_RDWR)
	remote := m.startPeer().openFile("file", os.O_RDONLY)
	m.putContent("file", "new")
	require.NoError(t, cmp.Or(setFlock(locked, unix.LOCK_SH), setFlock(remote, unix.LOCK_SH)))
	require.ErrorIs(t, setFlock(remote, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	require.NoError(t, setFlock(locked, unix.LOCK_EX|unix.LOCK_NB), "the failed upgrade has released its lock")
	writeAt(t, writer, "er", 3)
	require.NoError(t, cmp.Or(setFlock(locked, unix.LOCK_SH), setFlock(remote, unix.LOCK_SH)))
	require.Equal(t, "newer", readContent(t, remote))
}

package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

func TestFailureOfOneLockHolder(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"the next holder continues after a kill":      testHolderAfterKilledHolder,
		"a concurrent holder learns of its lost data": testHolderBesideKilledHolder,
		"a killed waiter fails no other":              testKilledWaiter,
		"a killed mapper fails no other":              testMapperBesideKilledHolder,
		"a waiter keeps its truncation after a kill":  testWaiterAfterKilledHolder,
		"a lapsed lock's write returns at no lock":    testLockAfterLapse,
		"an unused mapping keeps no killed write":     testKilledHolderBesideUnusedMapping,
		"a lapse keeps the stores to a mapping":       testStoresAfterLapse,
		"a lapsed lock publishes no journal":          testJournalAfterLapse,
		"a lapsed O_EXCL merges no other creation":    testExclusiveCreateAfterLapse,
		"an unlock reports another's refused commit":  testUnlockAfterRefusedCommit,
		"a downgrade fails no other's commit":         testCommitsBesideDowngrades,
		"a lock byte guards writes outside its range": testKilledHolderOfLockByte,
		"a shared range commits no other's writes":    testUnlockBesideOpenTransaction,
	})
}

// killLockHolder runs a process that locks the first two bytes of the file "file", writes them and is killed.
func (m *mount) killLockHolder() {
	m.runScript(`python3 -c '
import fcntl, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 2); os.write(descriptor, b"kk"); os.kill(os.getpid(), 9)' || [ $? = 137 ]`)
}

func testHolderAfterKilledHolder(t *testing.T, m *mount) {
	m.putContent("file", "...")
	survivor := m.openFile("file", os.O_RDWR)
	m.killLockHolder()
	require.NoError(t, setRangeLock(survivor, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
	require.Equal(t, "...", readContent(t, survivor))
	writeAt(t, survivor, "s", 2)
	require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_UNLCK, 0, 0))
	require.Equal(t, "..s", m.getContent("file"))
	require.Equal(t, "kk.", m.getSingleMatch("*recovered*"))
}

func testHolderBesideKilledHolder(t *testing.T, m *mount) {
	m.putContent("file", "...")
	survivor := m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_WRLCK, 2, 1))
	writeAt(t, survivor, "1", 2)
	m.killLockHolder()
	require.ErrorIs(t, setRangeLock(survivor, unix.F_SETLK, unix.F_UNLCK, 0, 0), unix.EIO)
	require.Equal(t, "kk1", m.getSingleMatch("*recovered*"))
	require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_WRLCK, 2, 1))
	writeAt(t, survivor, "2", 2)
	require.NoError(t, survivor.Close())
	require.Equal(t, "..2", m.getContent("file"))
}

func testKilledHolderOfLockByte(t *testing.T, m *mount) {
	for name, store := range map[string]string{
		"written": `os.write(descriptor, b"k")`, "mapped": `mapping = mmap.mmap(descriptor, 0); mapping[:1] = b"k"`,
	} {
		m.putContent(name, "..")
		survivor := m.openFile(name, os.O_RDWR)
		require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_RDLCK, 100, 1))
		m.runScript(`python3 -c '
import fcntl, mmap, os
descriptor = os.open("` + name + `", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 101); ` + store + `; os.kill(os.getpid(), 9)' || [ $? = 137 ]`)
		require.NoError(t, setRangeLock(survivor, unix.F_SETLKW, unix.F_WRLCK, 101, 1))
		require.Equal(t, "..", readContent(t, survivor), name)
		require.NoError(t, setRangeLock(survivor, unix.F_SETLK, unix.F_UNLCK, 101, 1))
		require.Equal(t, "..", m.getContent(name))
		require.Equal(t, "k.", m.getSingleMatch(name+".recovered-*"))
	}
}

func testKilledHolderBesideUnusedMapping(t *testing.T, m *mount) {
	m.putContent("file", "..")
	require.Equal(t, "..", m.runMappingProgram(`
import subprocess
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 100)
assert mapping[:] == b".."
subprocess.run(["python3", "-c", """
import fcntl, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 101)
os.write(descriptor, b"k")
os.kill(os.getpid(), 9)"""])
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 101)
print(mapping[:].decode())
mapping[1] = ord("s")
fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 101)`))
	require.Equal(t, ".s", m.getContent("file"))
	require.Equal(t, "k.", m.getSingleMatch("file.recovered-*"))
}

func testMapperBesideKilledHolder(t *testing.T, m *mount) {
	for store, expected := range map[string]string{"": ".. unlocked", `mapping[0] = ord("s")`: ".. EIO"} {
		m.putContent("file", "..")
		require.Equal(t, expected, m.runMappingProgram(`
import errno
ready, signal = os.pipe()
if os.fork() == 0:
    mapping.close()
    os.close(descriptor)
    os.read(ready, 1)
    descriptor = os.open("file", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 1)
    mapping = mmap.mmap(descriptor, 0)
    mapping[1] = ord("k")
    os.kill(os.getpid(), 9)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 0)
`+store+`
os.write(signal, b".")
os.wait()
print(mapping[:].decode(), end=" ")
try:
    fcntl.lockf(descriptor, fcntl.LOCK_UN)
    print("unlocked")
except OSError as error:
    print(errno.errorcode[error.errno])`))
	}
}

// Only an exclusive range can guard another process's writes.
func testUnlockBesideOpenTransaction(t *testing.T, m *mount) {
	m.putContent("file", "..")
	writer := m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(writer, unix.F_SETLK, unix.F_WRLCK, 100, 1))
	idle := exec.CommandContext(t.Context(), "python3", "-c", `
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 101)
input()
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 200)
fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 200)
print(flush=True)
sys.stdin.read()
fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 101)`, m.getPath("file"))
	stdin, stdinError := idle.StdinPipe()
	stdout, stdoutError := idle.StdoutPipe()
	require.NoError(t, cmp.Or(stdinError, stdoutError, idle.Start()))
	waitUntil(t, func() bool { return len(m.listLocks()) == 2 })
	writeAt(t, writer, "1", 0)
	_, stdinError = fmt.Fprintln(stdin)
	_, stdoutError = stdout.Read(make([]byte, 1))
	require.NoError(t, cmp.Or(stdinError, stdoutError))
	require.Equal(t, "..", m.getContent("file"))
	writeAt(t, writer, "1", 1)
	require.NoError(t, cmp.Or(stdin.Close(), idle.Wait()))
	require.Equal(t, "11", m.getContent("file"))
}

func testKilledWaiter(t *testing.T, m *mount) {
	for _, old := range []string{"", "123"} {
		name := "lock" + old
		m.putContent(name, old)
		first := m.beginSave(name, "")
		m.runScript(`sh -c 'exec 9> $0; kill -TERM $$' ` + name + ` || true`)
		for _, waiter := range []*os.File{first, m.beginSave(name, "")} {
			require.NoError(t, setFlock(waiter, unix.LOCK_EX))
			writeAt(t, waiter, "45", 0)
			require.NoError(t, setFlock(waiter, unix.LOCK_UN))
			require.Equal(t, "45", m.getContent(name))
		}
	}
}

func testWaiterAfterKilledHolder(t *testing.T, m *mount) {
	m.putContent("file", "123")
	waiter := m.beginSave("file", "")
	m.killLockHolder()
	require.NoError(t, setRangeLock(waiter, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
	writeAt(t, waiter, "4", 0)
	require.NoError(t, waiter.Close())
	require.Equal(t, "4", m.getContent("file"))
}

func testLockAfterLapse(t *testing.T, m *mount) {
	m.putContent("file", "old")
	lapsed := m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(lapsed, unix.F_SETLK, unix.F_RDLCK, 0, 3))
	writeAt(t, lapsed, "bad", 0)
	require.NoError(t, m.process.Process.Signal(unix.SIGSTOP))
	lock, err := m.client.Lock(t.Context(), m.root+"/file", cowstore.LockExclusive)
	require.NoError(t, cmp.Or(m.process.Process.Signal(unix.SIGCONT), err))
	m.putContent("file", "new")
	waitUntil(t, func() bool {
		return unix.FcntlFlock(lapsed.Fd(), unix.F_GETLK, &unix.Flock_t{Type: unix.F_RDLCK}) != nil
	})
	require.NoError(t, lock.Close())
	require.ErrorIs(t, setRangeLock(lapsed, unix.F_SETLK, unix.F_UNLCK, 0, 0), unix.EBUSY)
	require.NoError(t, setRangeLock(lapsed, unix.F_SETLKW, unix.F_RDLCK, 0, 3))
	require.Equal(t, "new", readContent(t, lapsed))
	require.NoError(t, lapsed.Close())
	require.Equal(t, "new", m.getContent("file"))
	require.Equal(t, "bad", m.getSingleMatch("*conflict*"))
}

func testStoresAfterLapse(t *testing.T, m *mount) {
	m.putContent("file", "old")
	file := m.openFile("file", os.O_RDWR)
	require.NoError(t, setFlock(file, unix.LOCK_EX))
	m.cluster.MustRun(t, "lease", "end", fmt.Sprint(m.listLocks()[0].Lease))
	waitUntil(t, func() bool { return setFlock(file, unix.LOCK_EX) != nil })
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	copy(mapping, "new")
	unlockError := setFlock(file, unix.LOCK_UN)
	require.NoError(t, unix.Munmap(mapping))
	require.ErrorIs(t, unlockError, unix.EIO)
	require.Equal(t, "old", m.getContent("file"))
	require.Equal(t, "new", m.getSingleMatch("*conflict*"))
}

func testExclusiveCreateAfterLapse(t *testing.T, m *mount) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	touched := m.openFile("touched", flags)
	m.putContent("touched", "")
	writeAt(t, touched, "merged", 0)
	require.NoError(t, touched.Close())
	waitUntil(t, func() bool { return len(m.listLocks()) == 0 })

	peer, lapsed := m.startPeer(), m.openFile("claim", flags)
	m.cluster.MustRun(t, "lease", "end", fmt.Sprint(m.listLocks()[0].Lease))
	require.NoError(t, peer.openFile("claim", flags).Close())
	writeAt(t, lapsed, "lapsed", 0)
	require.ErrorIs(t, lapsed.Close(), unix.EBUSY)
	require.Empty(t, m.getContent("claim"))
	require.Equal(t, "lapsed", m.getSingleMatch("*conflict*"))
}

func testUnlockAfterRefusedCommit(t *testing.T, m *mount) {
	m.putContent("file", "old")
	editor, extender := m.openFile("file", os.O_RDWR), m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(editor, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 3))
	writeAt(t, editor, "new", 0)
	writeAt(t, extender, "longer", 3)
	m.cluster.MustRun(t, "quota", "set", m.root, "5")
	require.ErrorIs(t, extender.Sync(), unix.EDQUOT)
	require.ErrorIs(t, setRangeLock(editor, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0), unix.EDQUOT)

	next := m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(next, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 3))
	require.NoError(t, setRangeLock(next, unix.F_OFD_SETLK, unix.F_UNLCK, 0, 0))
}

func testCommitsBesideDowngrades(t *testing.T, m *mount) {
	m.putContent("file", "..")
	writer, converter := m.openFile("file", os.O_RDWR), m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(writer, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1))
	defer runRepeatedly(t, func() {
		assert.NoError(t, setRangeLock(converter, unix.F_OFD_SETLK, unix.F_WRLCK, 1, 1))
		assert.NoError(t, setRangeLock(converter, unix.F_OFD_SETLK, unix.F_RDLCK, 1, 1))
	})()
	for index := range 60 {
		writeAt(t, writer, fmt.Sprint(index%10), 0)
		require.NoError(t, writer.Sync())
		// The commits would otherwise keep the converter waiting for the inode.
		time.Sleep(time.Duration(index%10) * time.Millisecond)
	}
}

func TestLockOutlivesRetentionOfRenamedEntry(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("next", "old")
	m.putContent("file", "replaced")
	source, err := m.statEntry("next")
	require.NoError(t, err)
	holder := m.openFile("next", os.O_RDWR)
	require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_RDLCK, 100, 1))
	require.NoError(t, os.Rename(m.getPath("next"), m.getPath("file")))
	m.putContent("file", "new")
	waitUntil(t, func() bool {
		_, err := m.client.Stat(t.Context(), cowstore.JoinInodePath(source.Inode, ""))
		return err != nil
	})
	require.NoError(t, setRangeLock(holder, unix.F_SETLK, unix.F_WRLCK, 0, 3))
	require.Equal(t, "new", readContent(t, holder))
}

func TestUnlocksDuringBlockServerOutage(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	m.putContent("written", "0")
	m.putContent("read", "content")
	writer, reader := m.openFile("written", os.O_RDWR), m.openFile("read", os.O_RDONLY)
	require.NoError(t, cmp.Or(setFlock(writer, unix.LOCK_EX), setFlock(reader, unix.LOCK_SH)))
	writeAt(t, writer, "1", 0)
	m.runDuringOutage(devcluster.RoleBlockServer, func() {
		require.ErrorIs(t, setFlock(writer, unix.LOCK_UN), unix.EIO)
		_, err := reader.Read(make([]byte, 1))
		require.ErrorIs(t, err, unix.EIO)
		require.NoError(t, setFlock(reader, unix.LOCK_UN), "an unlock does not fail with the preceding timeout")
		waitUntil(t, func() bool { return len(m.listLocks()) == 0 })
	})
	m.putContent("written", "5")
	require.Equal(t, "1", m.waitForSingleMatch("written.recovered-*"))
	require.NoError(t, setFlock(writer, unix.LOCK_EX))
	require.Equal(t, "5", readContent(t, writer))
	writeAt(t, writer, "6", 0)
	require.NoError(t, setFlock(writer, unix.LOCK_UN))
	require.Equal(t, "6", m.getContent("written"))
}

// The calls are those of SQLite, whose next connection would restore the pages in a published journal.
func testJournalAfterLapse(t *testing.T, m *mount) {
	m.putContent("db", "pages")
	exclusive := &unix.Flock_t{Type: unix.F_WRLCK, Start: 1 << 30, Len: 512}
	require.NoError(t, unix.FcntlFlock(m.openFile("db", os.O_RDWR).Fd(), unix.F_SETLKW, exclusive))
	m.cluster.MustRun(t, "lease", "end", fmt.Sprint(m.listLocks()[0].Lease))
	journal := m.openFile("db-journal", os.O_RDWR|os.O_CREATE)
	writeAt(t, journal, "outdated pages", 0)
	require.ErrorIs(t, journal.Sync(), unix.EBUSY)
	_, err := m.client.Stat(t.Context(), m.root+"/db-journal")
	require.ErrorIs(t, err, os.ErrNotExist)
}

package mount_test

import (
	"cmp"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
)

func TestKillKeepsWritesThatOthersRelyOn(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"beside a holder of a shared lock":     testKilledWriterBesideSharedLock,
		"in a partial checkpoint":              testKillAfterPartialCheckpoint,
		"in a write-ahead log":                 testKillBeforeUnsyncedCommit,
		"in a truncated journal":               testKillAfterJournalTruncation,
		"in exclusive locking mode":            testKillInExclusiveLockingMode,
		"in the files that an index describes": testCommitOfWriteAheadLogIndex,
		"in shared memory":                     testKilledHolderOfSharedMemory,
	})
}

func testKilledWriterBesideSharedLock(t *testing.T, m *mount) {
	m.putContent("file", "...")
	require.Equal(t, ".k. ...", m.runMappingProgram(`
import subprocess
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1)
subprocess.run(["python3", "-c", """
import fcntl, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1)
os.pwrite(descriptor, b"k", 1)
os.kill(os.getpid(), 9)"""])
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1)
print(mapping[:].decode(), open("`+m.startPeer().getPath("file")+`").read())
mapping[2] = ord("s")
fcntl.lockf(descriptor, fcntl.LOCK_UN)`))
	require.Equal(t, ".ks", m.getSingleMatch("*"))
}

// As in LMDB's lock file, the exclusive lock only shows that its process is alive.
func testKilledHolderOfSharedMemory(t *testing.T, m *mount) {
	m.putContent("file", "...")
	require.Equal(t, "sk.", m.runMappingProgram(`
import subprocess
fcntl.lockf(descriptor, fcntl.LOCK_SH, 1)
mapping[0] = ord("s")
subprocess.run(["python3", "-c", """
import fcntl, mmap, os
descriptor = os.open("file", os.O_RDWR)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 100)
mapping = mmap.mmap(descriptor, 0)
mapping[1] = ord("k")
os.kill(os.getpid(), 9)"""])
fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, 100)
print(mapping[:].decode())
fcntl.lockf(descriptor, fcntl.LOCK_UN)`))
}

// runAroundKilledConnection runs the SQL statements before and after on one connection to a database in WAL mode, and
// killed in a process that is killed between them. It returns the values in the table items.
func (m *mount) runAroundKilledConnection(before, killed, after string) string {
	return m.runScript(`python3 -c '
import sqlite3, subprocess, sys
connection = sqlite3.connect("db", isolation_level=None)
connection.executescript("""pragma journal_mode=wal; create table items(value); create table other(value);
    pragma wal_checkpoint(truncate)""")
def run_statements(statements):
    for statement in statements.split(";"):
        connection.execute(statement).fetchall()
run_statements(sys.argv[1])
subprocess.run([sys.executable, "-c", """
import os, sqlite3, sys
connection = sqlite3.connect("db", isolation_level=None)
connection.executescript(sys.argv[1])
os.kill(os.getpid(), 9)""", sys.argv[2]])
run_statements(sys.argv[3])
connection.close()
print(*(value for value, in sqlite3.connect("db").execute("select * from items")))' '` +
		before + "' '" + killed + "' '" + after + "'")
}

func testKillAfterPartialCheckpoint(t *testing.T, m *mount) {
	require.Equal(t, "1", m.runAroundKilledConnection(
		"insert into items values(1); begin; select * from items", "insert into other values(2); pragma wal_checkpoint",
		"commit"))
}

func testKillBeforeUnsyncedCommit(t *testing.T, m *mount) {
	require.Equal(t, "1", m.runAroundKilledConnection("",
		`pragma synchronous=normal; insert into items values(1);
		pragma cache_size=5; begin; insert into items values(randomblob(200000))`, ""))
}

// The cursor keeps the journal open, and SQLite does not sync its truncation.
func testKillAfterJournalTruncation(t *testing.T, m *mount) {
	require.Equal(t, "4", m.runScript(`python3 -c '
import os, sqlite3
connection = sqlite3.connect("db", isolation_level=None)
connection.executescript("""pragma journal_mode=truncate; pragma synchronous=normal;
    create table items(value); insert into items values (1), (2), (3)""")
cursor = connection.execute("select * from items")
connection.execute("insert into items values (4)")
os.kill(os.getpid(), 9)' 2>/dev/null & wait $! 2>/dev/null || [ $? = 137 ]
		python3 -c 'import sqlite3; print(*sqlite3.connect("db").execute("select count(*) from items").fetchone())'`))
}

// The open transaction exceeds the cache, so it has written to the database.
func testKillInExclusiveLockingMode(t *testing.T, m *mount) {
	for _, name := range []string{"truncate.normal", "truncate.off", "delete.off", "persist.off", "delete.full"} {
		require.Equal(t, "2 ok", m.runScript(`python3 -c '
import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("""pragma journal_mode=%s; pragma synchronous=%s; pragma locking_mode=exclusive;
    pragma cache_size=2; create table items(value); insert into items values (1); insert into items values (2);
    begin; insert into items values (zeroblob(100000))""" % tuple(sys.argv[1].split(".")))
os.kill(os.getpid(), 9)' `+name+` & wait $! 2>/dev/null || [ $? = 137 ]
python3 -c '
import sqlite3, sys
query = "select count(*), (select * from pragma_integrity_check) from items"
print(*sqlite3.connect(sys.argv[1]).execute(query).fetchone())' `+name), name)
	}
}

// After a kill of the mount, SQLite would trust the committed db-shm.
func testCommitOfWriteAheadLogIndex(t *testing.T, m *mount) {
	index := m.beginSave("db-shm", "")
	require.NoError(t, setRangeLock(index, unix.F_SETLK, unix.F_WRLCK, 120, 1))
	for _, name := range []string{"db", "db-wal"} {
		m.putContent(name, "old")
	}
	database, log := m.openFile("db", os.O_RDWR), m.openFile("db-wal", os.O_RDWR)
	require.NoError(t, setRangeLock(database, unix.F_SETLK, unix.F_RDLCK, 1000, 1))
	for _, file := range []*os.File{database, log, index} {
		writeAt(t, file, "new", 0)
	}
	require.NoError(t, setRangeLock(index, unix.F_SETLK, unix.F_UNLCK, 120, 1))
	require.Equal(t, "newnewnew", m.getContent("db")+m.getContent("db-wal")+m.getContent("db-shm"))
}

// The calls are those of a connection that closes after a partial checkpoint.
func TestOutageDivertsNoWriteToDatabaseInWALMode(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m"), "--timeout=4s")
	m.putContent("db", "old")
	m.putContent("db-shm", "")
	database, sharedMemory := m.openFile("db", os.O_RDWR), m.openFile("db-shm", os.O_RDWR)
	require.NoError(t, cmp.Or(setRangeLock(sharedMemory, unix.F_SETLK, unix.F_RDLCK, 128, 1),
		setRangeLock(database, unix.F_SETLK, unix.F_RDLCK, 1000, 1)))
	writeAt(t, database, "new", 0)
	m.runDuringOutage(devcluster.RoleBlockServer, func() { require.ErrorIs(t, database.Close(), unix.EIO) })
	require.Equal(t, "new", m.readFile("db"))
	waitUntil(t, func() bool { return m.getContent("db") == "new" })
	require.Equal(t, []string{"db", "db-shm"}, m.findNames("*"))
}

// SQLite trusts db-shm beside a shared lock on byte 128, although only its own machine's connections share that memory.
func TestConnectionLockOfAnotherMountIsExclusive(t *testing.T) {
	m := startMount(t, startCluster(t, "lease_ttl=5m", "epoch_interval=10s"))
	peer := m.startPeer()
	findLockType := func(tester *mount, name string) int16 {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: 128, Len: 1}
		require.NoError(t, unix.FcntlFlock(tester.openFile(name, os.O_RDWR).Fd(), unix.F_OFD_GETLK, &lock))
		return lock.Type
	}
	for name, expected := range map[string]int16{"db-shm": unix.F_WRLCK, "other": unix.F_RDLCK} {
		m.putContent(name, "")
		require.EqualValues(t, unix.F_UNLCK, findLockType(peer, name))
		require.NoError(t, setRangeLock(m.openFile(name, os.O_RDWR), unix.F_SETLK, unix.F_RDLCK, 128, 1))
		require.EqualValues(t, unix.F_RDLCK, findLockType(m, name))
		require.Equal(t, expected, findLockType(peer, name))
		require.NoError(t, setRangeLock(m.openFile(name, os.O_RDWR), unix.F_SETLK, unix.F_RDLCK, 127, 1))
		require.Equal(t, expected, findLockType(peer, name), "the range has merged with a reader's")
	}
}

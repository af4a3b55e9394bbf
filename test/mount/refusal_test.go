package mount_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestRefusals(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a checkpoint reduces the quota of the log":    testQuotaAfterCheckpoint,
		"a refused log admits no connection":           testRefusedLog,
		"a refused checkpoint keeps the log":           testRefusedCheckpoint,
		"refused shared memory stays mapped":           testRefusedSharedMemory,
		"a quota publishes no part without a journal":  testQuotaWithoutJournal,
		"a refused append prevents no rotation":        testRotationAfterRefusedAppend,
		"a removed grant is no conflict beside others": testCloseAfterRemovedGrant,
	})
}

// runDatabaseProgram runs a Python program that has a connection in WAL mode, and returns its output.
func (m *mount) runDatabaseProgram(program string) string {
	clustertest.RequirePrograms(m.t, "python3", "sqlite3")
	return m.runScript(fmt.Sprintf(`ulimit -c 0; python3 - <<'END'
import contextlib, sqlite3, subprocess
root = %q
def run_command(*arguments):
    subprocess.run([%q, "--config", %q, *arguments], check=True, capture_output=True)
def try_script(script):
    with contextlib.suppress(sqlite3.OperationalError):
        connection.executescript(script)
        return True
    return False
def print_row_count():
    connection.close()
    query = "select count(*), (select * from pragma_integrity_check) from shots"
    print(*sqlite3.connect("db", timeout=30).execute(query).fetchone())
connection = sqlite3.connect("db", isolation_level=None)
connection.executescript("pragma journal_mode=wal; create table shots(data); create table notes(text)")
%s
END`, m.root, clustertest.Executable, m.cluster.AdminConfigPath(), program))
}

func testQuotaAfterCheckpoint(t *testing.T, m *mount) {
	m.cluster.MustRun(t, "quota", "set", m.root, "1500KB")
	require.Equal(t, "1 ok", m.runDatabaseProgram(`
assert try_script("pragma synchronous=normal; insert into shots values(randomblob(600000)); pragma wal_checkpoint")
assert not try_script("insert into shots values(randomblob(1000000))")
print_row_count()`))
}

func testRefusedLog(t *testing.T, m *mount) {
	require.Equal(t, "1 ok", m.runDatabaseProgram(`
assert try_script("insert into shots values(1); pragma wal_checkpoint(truncate); insert into notes values(1)")
run_command("quota", "set", root, "1")
try_script("pragma synchronous=normal; insert into shots values(2)")
run_command("quota", "set", root, "none")
subprocess.run(["sqlite3", "db", "insert into notes values(2); pragma wal_checkpoint"], capture_output=True)
print_row_count()`))
}

func testRefusedCheckpoint(t *testing.T, m *mount) {
	require.Equal(t, "1 ok", m.runDatabaseProgram(`
assert try_script("insert into shots values(randomblob(100000)); insert into notes values(1)")
run_command("quota", "set", root, "1")
try_script("pragma synchronous=off; pragma wal_checkpoint")
try_script("insert into notes values(2)")
run_command("quota", "set", root, "none")
print_row_count()`))
}

// startUserPeer is startPeer for a new user, who may write the directory.
func (m *mount) startUserPeer(user string) *mount {
	configPath := m.t.TempDir() + "/user.toml"
	m.cluster.MustRun(m.t, "user", "add", user, "--output", configPath)
	m.cluster.MustRun(m.t, "grant", user, "write", m.root)
	return m.startPeer("--config", configPath)
}

// The calls are those of SQLite, which would repeat each failed lock request for 10 s.
func testRefusedSharedMemory(t *testing.T, m *mount) {
	require.Equal(t, "13 12.", m.startUserPeer("mira").runDatabaseProgram(`
import fcntl, mmap, os
connection.close()
descriptor = os.open("other-shm", os.O_RDWR | os.O_CREAT)
fcntl.lockf(descriptor, fcntl.LOCK_EX, 2, 120)
os.write(descriptor, b"...")
mapping = mmap.mmap(descriptor, 0)
run_command("grant", "mira", "read", root)
for index in range(2):
    mapping[index] = b"12"[index]
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 120 + index)
    except OSError as error:
        error_number = error.errno
print(error_number, mapping[:].decode())`))
}

func testQuotaWithoutJournal(t *testing.T, m *mount) {
	m.cluster.MustRun(t, "quota", "set", m.root, "200KB")
	require.Equal(t, "1 ok", m.runDatabaseProgram(`
assert not try_script("pragma journal_mode=delete; insert into shots values(randomblob(300000))")
assert try_script("insert into shots values(1)")
assert not try_script("pragma journal_mode=off; insert into shots values(randomblob(300000))")
print_row_count()`))
}

func testRotationAfterRefusedAppend(t *testing.T, m *mount) {
	m.cluster.MustRun(t, "quota", "set", m.root, "1000")
	m.writeFile("log", "")
	file := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	appendText(t, file, "part")
	_, err := file.Write(make([]byte, 2000))
	require.ErrorIs(t, err, unix.EDQUOT)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	require.NoError(t, os.Rename(m.getPath("log"), m.getPath("log.1")))
	require.Equal(t, "part", m.getContent("log.1"))
}

func testCloseAfterRemovedGrant(t *testing.T, m *mount) {
	m.putContent("shot/scene", "old")
	peer := m.startUserPeer("noor")
	first, last := peer.beginSave("shot/scene", "1"), peer.openFile("shot/scene", os.O_RDWR)
	writeAt(t, last, "2", 1)
	m.cluster.MustRun(t, "grant", "noor", "none", m.root+"/shot")
	require.NoError(t, first.Close())
	require.ErrorIs(t, last.Sync(), unix.EACCES)
}

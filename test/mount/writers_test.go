package mount_test

import (
	"cmp"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUncommittedWritesStayWithTheirFile(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"through renames by another machine":      testWriterFollowsRenames,
		"but never over another machine's save":   testMovedWriterConflicts,
		"through a commit of another range":       testOpenSeesLockedWrites,
		"through a lock on an earlier descriptor": testLockKeepsNewerDraft,
	})
}

func testWriterFollowsRenames(t *testing.T, m *mount) {
	for _, name := range []string{"log", "log.2", "log.3", "archive/log"} {
		m.putContent(name, name)
	}
	writer := m.openFile("log", os.O_RDWR)
	writeAt(t, writer, "L", 0)
	m.renameEntries("log", "log.1")
	require.Equal(t, []string{"log.1"}, m.findNames("*.1"))
	require.Equal(t, "Log", m.readFile("log.1"))
	m.renameEntries("log.1", "log.2")
	require.Equal(t, "Log", m.readFile("log.2"))
	m.renameEntries("log.2", "log.3")
	require.NoError(t, setFlock(writer, unix.LOCK_EX))
	m.renameEntries("log.3", "archive/log")
	require.NoError(t, writer.Close())
	require.Equal(t, "Log", m.getContent("archive/log"))
}

func testMovedWriterConflicts(t *testing.T, m *mount) {
	m.putContent("source", "old")
	m.putContent("target", "old")
	writer := m.beginSave("source", "mine")
	m.renameEntries("source", "target")
	m.putContent("target", "new")
	require.Equal(t, "new", m.readFile("target"))
	require.ErrorIs(t, writer.Close(), unix.EBUSY)
	require.Equal(t, "mine", m.getSingleMatch("*conflict*"))
}

func testOpenSeesLockedWrites(t *testing.T, m *mount) {
	m.putContent("file", "--")
	writer := m.openFile("file", os.O_RDWR)
	require.NoError(t, setRangeLock(writer, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1))
	writeAt(t, writer, "a", 0)
	require.Equal(t, "a-", readContent(t, writer))
	m.putContent("file", "-b")
	require.Equal(t, "ab", m.readFile("file"))
}

func testLockKeepsNewerDraft(t *testing.T, m *mount) {
	m.putContent("file", "first")
	earlier := m.openFile("file", os.O_RDWR)
	m.putContent("file", "second")
	m.beginSave("file", "third")
	require.NoError(t, setFlock(earlier, unix.LOCK_EX))
	require.Equal(t, "third", m.readFile("file"))
}

func TestCommitsOfUncommonDescriptors(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"msync returns with O_APPEND":                   testMappingOfAnAppender,
		"a lock gives a replaced file no name":          testLockOnReplacedFile,
		"a death after the close interrupts nothing":    testDeathAfterClose,
		"an unlink applies to earlier descriptors":      testUnlinkOfEarlierInode,
		"a killed child publishes no inherited mapping": testKilledInheritedMapping,
		"copy_file_range commits with O_SYNC":           testSynchronousCopy,
		"releasing a shared lock commits appends":       testAppendUnderSharedLock,
		"an opener's death interrupts no later draft":   testDraftAfterOpenerDeath,
	})
}

func testMappingOfAnAppender(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.runScript(`python3 -c '
import mmap
with open("file", "a+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    mapping[:] = b"new"
    mapping.flush()'`)
	require.Equal(t, "new", m.getContent("file"))
}

func testAppendUnderSharedLock(t *testing.T, m *mount) {
	appender := m.openFile("log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	require.NoError(t, setFlock(appender, unix.LOCK_SH))
	_, err := appender.WriteString("line")
	require.NoError(t, cmp.Or(err, setFlock(appender, unix.LOCK_UN)))
	require.Equal(t, "line", m.getContent("log"))
}

func testDraftAfterOpenerDeath(t *testing.T, m *mount) {
	m.putContent("file", "content")
	m.runScript(`python3 -c '
import os, select
read_end, write_end = os.pipe()
if os.fork() == 0:
    descriptor, opener = os.open("file", os.O_WRONLY), os.pidfd_open(os.getpid())
    if os.fork() != 0:
        os.kill(os.getpid(), 9)
    select.select([opener], [], [])
    os.ftruncate(descriptor, 3)
    os._exit(0)
os.close(write_end)
os.read(read_end, 1)'`)
	require.Equal(t, "con", m.getContent("file"))
}

func testSynchronousCopy(t *testing.T, m *mount) {
	m.putContent("source", "content")
	source, target := m.openFile("source", os.O_RDONLY), m.openFile("target", os.O_WRONLY|os.O_CREATE|os.O_SYNC)
	_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, len("content"), 0)
	require.NoError(t, err)
	require.Equal(t, "content", m.getContent("target"))
}

func testKilledInheritedMapping(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.runScript(`python3 -c '
import mmap, os, time
descriptor, parent = os.open("file", os.O_RDWR), os.getpid()
mapping = mmap.mmap(descriptor, 0)
os.closerange(descriptor, descriptor + 2)
if os.fork() != 0:
    os._exit(0)
while os.path.exists(f"/proc/{parent}"):
    time.sleep(0.005)
mapping[:1] = b"1"
os.kill(os.getpid(), 9)'`)
	require.Equal(t, "1ld", m.waitForSingleMatch("file.recovered-*"))
	require.Equal(t, "old", m.getContent("file"))
}

func testDeathAfterClose(t *testing.T, m *mount) {
	file, child := m.beginSave("file", ""), exec.Command("sh", "-c", "printf output; exec >&-; kill -KILL $$")
	child.Stdout = file
	require.NoError(t, child.Start())
	require.NoError(t, unix.Waitid(unix.P_PID, child.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil))
	require.NoError(t, file.Close())
	require.Error(t, child.Wait())
	require.Equal(t, "output", m.getContent("file"))
}

func testUnlinkOfEarlierInode(t *testing.T, m *mount) {
	m.putContent("file", "first")
	earlier := m.openFile("file", os.O_RDWR)
	m.putContent("file", "second")
	require.NoError(t, os.Remove(m.getPath("file")))
	require.NoError(t, earlier.Chmod(0o600))
	writeAt(t, earlier, "discarded", 0)
	require.NoError(t, earlier.Close())
	require.Empty(t, m.findNames("*"))
}

func testLockOnReplacedFile(t *testing.T, m *mount) {
	m.putContent("file", "old")
	replaced, replacement := m.openFile("file", os.O_RDWR), m.beginSave("replacement", "new")
	require.NoError(t, cmp.Or(os.Rename(m.getPath("replacement"), m.getPath("file")), replacement.Close()))
	require.NoError(t, setFlock(replaced, unix.LOCK_EX))
	require.Equal(t, "old", readContent(t, replaced))
	m.writeFile("file", "newer")
	require.Equal(t, "newer", m.getContent("file"))
}

package mount_test

import (
	"cmp"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWhichWritesMoveToAnotherVersion(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"appends beside a locked write follow remote ones": testAppendBesideLockedWrite,
		"a reader's lock merges no save":                   testReaderLockBesideSave,
		"a range lock merges no other process's save":      testRangeLockBesideSave,
		"a truncation ignores the modification time":       testTruncationBeforeOlderModifiedTime,
		"an appender moves no reader to other content":     testReaderBesideIdleAppender,
		"preallocation leaves appends to their timer":      testPreallocationBeforeAppend,
		"an appender survives a truncation's conflict":     testAppenderBesideConflict,
		"an appender survives a killed writer":             testAppenderBesideKilledWriter,
		"a killed truncation removes no earlier append":    testAppendBeforeKilledTruncation,
		"an overwritten append is reported":                testOverwrittenAppend,
		"a closed append survives a conflict":              testClosedAppendBesideConflict,
	})
}

func appendText(t *testing.T, file *os.File, content string) {
	t.Helper()
	_, err := file.WriteString(content)
	require.NoError(t, err)
}

func testAppendBesideLockedWrite(t *testing.T, m *mount) {
	m.putContent("log", "old:")
	header, appender := m.openFile("log", os.O_RDWR), m.openFile("log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, setRangeLock(header, unix.F_SETLK, unix.F_WRLCK, 0, 4))
	writeAt(t, header, "new:", 0)
	m.putContent("log", "old:remote,")
	appendText(t, appender, "local")
	require.NoError(t, setRangeLock(header, unix.F_SETLK, unix.F_UNLCK, 0, 0))
	require.Equal(t, "new:remote,local", m.getSingleMatch("*"))
}

func testReaderLockBesideSave(t *testing.T, m *mount) {
	m.putContent("file", "....")
	saver := m.openFile("file", os.O_WRONLY)
	writeAt(t, saver, "aa", 0)
	output := m.runScript("exec 3< file; printf bbbb > " + m.startPeer().getPath("file") + "; flock -s 3 || true")
	require.ErrorIs(t, saver.Sync(), unix.EBUSY)
	require.Contains(t, output, "Stale file handle")
	require.Equal(t, "bbbb", m.getContent("file"))
	require.Equal(t, "aa..", m.getSingleMatch("*conflict*"))
}

func testRangeLockBesideSave(t *testing.T, m *mount) {
	m.putContent("file", "....")
	require.NoError(t, setRangeLock(m.openFile("file", os.O_RDWR), unix.F_SETLK, unix.F_WRLCK, 100, 1))
	output := m.runScript(
		"exec 3<> file; printf aa >&3; printf bbbb > " + m.startPeer().getPath("file") +
			"; python3 -c 'import os; os.fsync(3)' || true")
	require.Equal(t, "bbbb", m.getContent("file"))
	require.Contains(t, output, "Device or resource busy")
}

func testTruncationBeforeOlderModifiedTime(t *testing.T, m *mount) {
	m.putContent("file", "old")
	truncator, peer := m.beginSave("file", ""), m.startPeer()
	later := peer.beginSave("file", "later save")
	require.NoError(t, cmp.Or(os.Chtimes(peer.getPath("file"), time.Time{}, time.Unix(1e9, 0)), later.Close()))
	require.ErrorIs(t, setRangeLock(truncator, unix.F_SETLK, unix.F_WRLCK, 0, 2), unix.EBUSY)
	require.ErrorIs(t, truncator.Close(), unix.EBUSY)
	require.Equal(t, "later save", m.getSingleMatch("*"))
}

func testReaderBesideIdleAppender(t *testing.T, m *mount) {
	m.putContent("file", "old")
	m.openFile("file", os.O_WRONLY|os.O_APPEND)
	reader := m.openFile("file", os.O_RDONLY)
	m.putContent("file", "old, extended")
	require.Equal(t, "old, extended", m.readFile("file"))
	m.putContent("file", "another and longer save")
	require.Equal(t, "another and longer save", m.readFile("file"))
	require.Equal(t, "old, extended", readContent(t, reader))
}

func testPreallocationBeforeAppend(t *testing.T, m *mount) {
	m.putContent("log", "1")
	appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, unix.Fallocate(int(appender.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, 1<<20))
	m.putContent("log", "12")
	appendText(t, appender, "3")
	m.waitForSize("log", 3)
	require.Equal(t, "123", m.getSingleMatch("*"))
}

func testAppenderBesideConflict(t *testing.T, m *mount) {
	m.putContent("log", "1")
	appender, truncator := m.openFile("log", os.O_WRONLY|os.O_APPEND), m.openFile("log", os.O_WRONLY|os.O_TRUNC)
	m.putContent("log", "12")
	appendText(t, appender, "3")
	require.ErrorIs(t, truncator.Close(), unix.EBUSY)
	appendText(t, appender, "4")
	require.NoError(t, appender.Close())
	require.Equal(t, "1234", m.getContent("log"))
}

func testAppenderBesideKilledWriter(t *testing.T, m *mount) {
	m.putContent("log", "1")
	appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	m.runScript(`sh -c 'printf partial; kill -KILL $$' > log || true`)
	appendText(t, appender, "2")
	require.NoError(t, appender.Close())
	require.Equal(t, "12", m.getContent("log"))
	require.Equal(t, "partial", m.getSingleMatch("*recovered*"))
}

func testAppendBeforeKilledTruncation(t *testing.T, m *mount) {
	m.putContent("log", "1")
	appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	appendText(t, appender, "2")
	m.runScript(`sh -c 'printf partial; kill -KILL $$' > log || true`)
	appendText(t, appender, "3")
	require.NoError(t, appender.Close())
	require.Equal(t, "123", m.getContent("log"))
}

func testOverwrittenAppend(t *testing.T, m *mount) {
	m.putContent("log", "1")
	editor, appender := m.openFile("log", os.O_WRONLY), m.openFile("log", os.O_WRONLY|os.O_APPEND)
	writeAt(t, editor, "e", 0)
	appendText(t, appender, "a")
	writeAt(t, editor, "e", 1)
	m.putContent("log", "12")
	require.ErrorIs(t, editor.Sync(), unix.EBUSY)
	appendText(t, appender, "3")
	require.ErrorIs(t, appender.Close(), unix.EBUSY)
	require.Equal(t, "123", m.getContent("log"))
}

func testClosedAppendBesideConflict(t *testing.T, m *mount) {
	m.putContent("log", "1")
	editor := m.openFile("log", os.O_WRONLY)
	writeAt(t, editor, "e", 0)
	m.runScript("printf 3 >> log")
	m.putContent("log", "12")
	require.ErrorIs(t, editor.Close(), unix.EBUSY)
	require.Equal(t, "123", m.getContent("log"))
}

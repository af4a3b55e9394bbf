package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

func TestOtherMachinesChanges(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a directory handle follows its inode": testDirectoryIdentity,
		"open files follow renames":            testOpenFileIdentity,
		"inode numbers identify files":         testInodeNumbers,
		"times advance":                        testTimes,
		"a listing uses no outdated name":      testListingAfterSwap,
		"writes to a vanished file are kept":   testVanishedFile,
		"a superseded inode can be reopened":   testReopenWithoutLookup,
	})
}

// renameEntries renames each pair of names through the library, in one commit.
func (m *mount) renameEntries(names ...string) {
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for pair := range slices.Chunk(names, 2) {
			err = cmp.Or(err, transaction.Rename(m.root+"/"+pair[0], m.root+"/"+pair[1], cowstore.Force()))
		}
		return err
	})
}

func (m *mount) statName(name string) (attributes unix.Stat_t) {
	m.t.Helper()
	require.NoError(m.t, unix.Stat(m.getPath(name), &attributes))
	return attributes
}

func testDirectoryIdentity(t *testing.T, m *mount) {
	m.putContent("current/frame", "old")
	m.putContent("next/frame", "new")
	directory := int(m.openFile("current", os.O_RDONLY).Fd())
	m.renameEntries("current", "previous", "next", "current")
	require.Equal(t, "new", m.readFile("current/frame"), "a cached name must not lead to the moved directory")
	require.NoError(t, unix.Unlinkat(directory, "frame", 0))
	require.Empty(t, m.findNames("previous/*"))
	require.Equal(t, "new", m.getContent("current/frame"))

	m.update(func(transaction *cowstore.Transaction) error { return transaction.Remove(m.root + "/previous") })
	require.ErrorIs(t, unix.Mkdirat(directory, "child", 0o755), unix.ESTALE)
	require.Equal(t, []string{"current"}, m.findNames("*"))
}

func testOpenFileIdentity(t *testing.T, m *mount) {
	m.putContent("take/existing", "old")
	created, existing := m.beginSave("take/created", "first"), m.beginSave("take/existing", "second")
	m.renameEntries("take", "final", "final/existing", "moved")
	require.NoError(t, cmp.Or(created.Close(), existing.Close()))
	require.Equal(t, []string{"final", "moved"}, m.findNames("*"))
	require.Equal(t, "first", m.getContent("final/created"))
	require.Equal(t, "second", m.getContent("moved"))
}

func testInodeNumbers(t *testing.T, m *mount) {
	m.writeFile("log", "first")
	m.openFile("log", os.O_RDWR)
	number := m.statName("log").Ino
	m.putContent("log", "second")
	require.Equal(t, number, m.statName("log").Ino)
	m.putContent("log.next", "third")
	m.renameEntries("log.next", "log")
	require.NotEqual(t, number, m.statName("log").Ino)
}

func testTimes(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("shot/file", "old")
	directory, file := m.statName("shot"), m.statName("shot/file")
	peer.runScript(`touch -r shot/file shot/reference; echo new > shot/file; touch -r shot/reference shot/file
		chmod 700 .`)
	require.Equal(t, file.Mtim, m.statName("shot/file").Mtim)
	require.Greater(t, unix.TimespecToNsec(m.statName("shot/file").Ctim), file.Ctim.Nano())
	require.Greater(t, unix.TimespecToNsec(m.statName("shot").Mtim), directory.Mtim.Nano())
	require.EqualValues(t, 0o700, m.statName(".").Mode&0o777)

	root := m.statName(".")
	m.beginSave("uncommitted", "")
	require.NotEqual(t, root.Mtim, m.statName(".").Mtim)
}

// testReopenWithoutLookup opens a file as Samba does, and as any program does through a bind mount.
func testReopenWithoutLookup(t *testing.T, m *mount) {
	m.putContent("file", "first")
	alias := fmt.Sprintf("/proc/self/fd/%d", m.openFile("file", unix.O_PATH).Fd())
	m.putContent("file", "the second")
	reader, err := os.Open(alias)
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, "the second", readContent(t, reader))
	for _, content := range []string{"third", strings.Repeat("fourth", 10_000)} {
		writer, err := os.OpenFile(alias, os.O_RDWR|os.O_TRUNC, 0)
		require.NoError(t, err)
		require.Equal(t, "the second", readContent(t, reader))
		writeAt(t, writer, content, 0)
		info, err := writer.Stat()
		require.NoError(t, err)
		require.EqualValues(t, len(content), info.Size())
		require.Equal(t, "the second", readContent(t, reader))
		require.Equal(t, content, readContent(t, writer))
		require.NoError(t, writer.Close())
		require.Equal(t, content, m.getContent("file"))
	}
}

func testListingAfterSwap(t *testing.T, m *mount) {
	m.putContent("current/old", "")
	m.putContent("next/new", "")
	require.Equal(t, []string{"old"}, m.findNames("current/*"))
	m.renameEntries("current", "previous", "next", "current")
	require.Equal(t, []string{"new"}, m.findNames("current/*"))
}

func testVanishedFile(t *testing.T, m *mount) {
	m.putContent("removed", "old")
	m.putContent("replaced", "old")
	removed, replaced := m.beginSave("removed", "work"), m.openFile("replaced", os.O_WRONLY|os.O_APPEND)
	m.update(func(transaction *cowstore.Transaction) error { return transaction.Remove(m.root + "/removed") })
	require.ErrorIs(t, removed.Close(), unix.EBUSY)
	require.Equal(t, "work", m.getSingleMatch("*removed*"))

	m.putContent("replaced", "newer")
	require.NoError(t, replaced.Chmod(0o600), "a newer version is the same file")
	m.putContent("next", "next")
	m.renameEntries("next", "replaced")
	_, err := replaced.WriteString("line")
	require.ErrorIs(t, cmp.Or(err, replaced.Close()), unix.EBUSY)
	require.Equal(t, "next", m.getContent("replaced"))
}

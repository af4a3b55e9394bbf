package mount_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStateOfAFileOutlastsItsInode(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a commit keeps the change time":           testChangeTimeAcrossCommit,
		"a new file keeps its inode number":        testNumberOfNewFile,
		"a conflict copy has its own inode number": testNumberOfConflictCopy,
		"a backup is restored after a killed save": testRestoreOfBackup,
		"a forgotten temporary file conflicts":     testForgottenTemporaryFile,
		"a spool follows its directory":            testSpoolAfterRename,
	})
}

func testChangeTimeAcrossCommit(t *testing.T, m *mount) {
	file := m.beginSave("file", "content")
	written := m.statName("file").Ctim
	require.NoError(t, file.Close())
	require.Equal(t, written, m.statName("file").Ctim)
	m.putContent("file", "changed")
	require.NotEqual(t, written, m.statName("file").Ctim)
}

// forgetInode makes the kernel drop the inode of a closed file, as it does under memory pressure.
func (m *mount) forgetInode(name string) {
	m.renameEntries(name, "hidden")
	require.NoFileExists(m.t, m.getPath(name))
	m.renameEntries("hidden", name)
}

func testNumberOfNewFile(t *testing.T, m *mount) {
	m.writeFile("file", "content")
	number := m.statName("file").Ino
	m.forgetInode("file")
	require.Equal(t, number, m.statName("file").Ino)
}

func testNumberOfConflictCopy(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	loser := m.beginSave("scene", "loser")
	m.putContent("scene", "winner")
	require.ErrorIs(t, loser.Sync(), unix.EBUSY)
	require.NotEqual(t, m.statName("scene").Ino, m.statName(m.findNames("scene.conflict-*")[0]).Ino)
}

func testRestoreOfBackup(t *testing.T, m *mount) {
	m.runScript(`echo first > scene; cp scene scene.bak; echo second > scene
		sh -c 'exec > scene; echo third; kill -KILL $$' || true`)
	m.waitForSingleMatch("scene.recovered-*")
	require.Equal(t, "first", m.runScript("mv scene.bak scene; cat scene"))
}

func testForgottenTemporaryFile(t *testing.T, m *mount) {
	m.writeFile("next", "loser")
	m.putContent("scene", "winner")
	m.forgetInode("next")
	require.ErrorIs(t, os.Rename(m.getPath("next"), m.getPath("scene")), unix.EBUSY)
	require.Equal(t, "winner", m.getContent("scene"))
}

func testSpoolAfterRename(t *testing.T, m *mount) {
	m.putContent("shot/scene", "previous content")
	file := m.openFile("shot/scene", os.O_RDWR)
	writeAt(t, file, "modified", 0)
	require.NoError(t, m.process.Process.Kill())
	require.Error(t, m.process.Wait())
	require.Error(t, file.Close())
	m.renameEntries("shot", "shot010")
	m.start(m.newCommand())
	waitUntil(t, func() bool { return len(m.findNames("shot010/*")) == 2 })
	require.Equal(t, "modified content", m.runScript("cat shot010/scene.recovered-*"))
}

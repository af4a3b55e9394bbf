package mount_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

func TestSavesByRename(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a rename before the close replaces the identity": testReplacementIdentity,
		"a rename before the close can conflict":          testReplacementConflicts,
		"a rotation moves locks and appenders":            testRotation,
		"a save with a backup causes a conflict":          testConflictAfterBackupSave,
		"another machine creates the temporary name":      testRemoteCreationOfTemporaryName,
		"sequential steps cause no conflict":              testSequentialSteps,
		"a failed save is not renamed":                    testRenameAfterFailedSave,
		"a renamed new log commits its appends":           testRenamedNewLog,
		"an editor's backup leaves the history":           testEditorHistory,
		"a replacement gets no earlier writer's changes":  testWritersOfReplacedFile,
		"a truncation is no replacement":                  testAppendsAfterTruncation,
		"a save's last step is a rename":                  testLastStepOfSave,
		"chmod of the target is no conflict":              testChmodDuringSave,
		"a replacement needs only its own grant":          testReplacementWithoutDirectoryGrant,
		"a reopened descriptor stays apart":               testReopenAfterRecreation,
		"a moved temporary file is not copied":            testMovedTemporaryFile,
		"a rename in another directory is a conflict":     testConflictAcrossDirectories,
		"a replacement is not reopened for writing":       testReopenOfReplacedFile,
	})
}

func testReplacementIdentity(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	m.cluster.MustRun(t, "quota", "set", m.root, "3")
	before, err := m.statEntry("scene")
	require.NoError(t, err)
	file := m.beginSave("next", "")
	require.NoError(t, cmp.Or(file.Chmod(0o600), os.Rename(m.getPath("next"), m.getPath("scene"))))
	writeAt(t, file, "new", 0)
	require.NoError(t, file.Close())
	after, err := m.statEntry("scene")
	require.NoError(t, err)
	require.NotEqual(t, before.Identity, after.Identity)
	require.EqualValues(t, 0o600, after.Mode)
	require.Equal(t, "new", m.getSingleMatch("*"))
	require.Equal(t, 2, m.countVersions("scene"))
}

func testReplacementConflicts(t *testing.T, m *mount) {
	for name, change := range map[string]func(){
		"saved": func() { m.putContent("saved", "other") }, "moved": func() { m.renameEntries("moved", "archive") },
	} {
		m.putContent(name, "old")
		file := m.beginSave("next", "new")
		require.NoError(t, os.Rename(m.getPath("next"), m.getPath(name)))
		change()
		require.ErrorIs(t, file.Close(), unix.EBUSY, name)
		require.Equal(t, "new", m.getSingleMatch(name+".conflict-*"))
	}
	require.Equal(t, "oldother", m.runScript("cat archive saved"))
	require.Len(t, m.findNames("*"), 4)
}

func testRotation(t *testing.T, m *mount) {
	m.putContent("log", "first,")
	appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	require.NoError(t, setFlock(appender, unix.LOCK_EX))
	m.startPeer().runScript(": > log.new; mv log log.1; mv log.new log")
	_, err := m.client.TryLock(t.Context(), m.root+"/log.1", cowstore.LockExclusive)
	require.ErrorIs(t, err, cowstore.ErrLocked)
	_, err = appender.WriteString("second")
	require.NoError(t, cmp.Or(err, appender.Close()))
	require.Equal(t, "first,second", m.getSingleMatch("log.*"))
}

func testConflictAfterBackupSave(t *testing.T, m *mount) {
	peer := m.startPeer()
	for name, temporaryName := range map[string]string{"scene": "scene@", "report": "WRD0001"} {
		m.putContent(name, "old")
		m.statName(name)
		peer.writeFile(temporaryName, "winner")
		m.writeFile("next", "loser")
		peer.runScript(fmt.Sprintf("mv %[1]s %[1]s1; mv %[2]s %[1]s", name, temporaryName))
		if name == "report" {
			require.NoError(t, cmp.Or(os.Chmod(m.getPath(name), 0o600), os.Chmod(m.getPath(name), 0o664)))
		}
		require.ErrorIs(t, os.Rename(m.getPath("next"), m.getPath(name)), unix.EBUSY)
		require.Equal(t, "winner", m.getContent(name))
		require.Equal(t, "loser", m.getSingleMatch(name+".conflict-*"))
	}
}

func testLastStepOfSave(t *testing.T, m *mount) {
	m.runScript("echo 1 > scene; echo 2 > scene.tmp; echo 3 > scene.tmp")
	before, err := m.statEntry("scene.tmp")
	require.NoError(t, err)
	m.runScript("mv scene scene.bak; mv scene.tmp scene")
	after, err := m.statEntry("scene")
	require.NoError(t, err)
	assert.Equal(t, before.Identity, after.Identity)
	assert.Equal(t, 3, m.countVersions("scene"))
	for _, err := range m.client.History(t.Context(), m.root+"/scene.tmp") {
		assert.ErrorIs(t, err, os.ErrNotExist)
	}
}

func testChmodDuringSave(t *testing.T, m *mount) {
	m.runScript("PEER=" + m.startPeer().directory + `
		(cd "$PEER"; touch known unknown local moved; mv moved earlier)
		cat known; touch 1 2 3 4; chmod 600 "$PEER"/{known,unknown,earlier} local
		mv 1 known; mv 2 local; mv 3 earlier; mv 4 unknown`)
	require.Len(t, m.findNames("*"), 4)
}

func testConflictAcrossDirectories(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	m.putContent("WRD0001", "winner")
	m.runScript("mkdir work; printf loser > work/next")
	m.renameEntries("scene", "WRL0001")
	m.renameEntries("WRD0001", "scene")
	require.ErrorIs(t, os.Rename(m.getPath("work/next"), m.getPath("scene")), unix.EBUSY)
	require.Equal(t, "winner", m.getContent("scene"))
	require.Equal(t, "loser", m.getSingleMatch("scene.conflict-*"))
}

func testReplacementWithoutDirectoryGrant(t *testing.T, m *mount) {
	configPath := filepath.Join(t.TempDir(), "mira.toml")
	m.runScript("mkdir work; echo old > scene")
	m.cluster.MustRun(t, "user", "add", "mira", "--output", configPath)
	m.cluster.MustRun(t, "grant", "mira", "read", m.root)
	m.cluster.MustRun(t, "grant", "mira", "write", m.root+"/work")
	m.cluster.MustRun(t, "grant", "mira", "write", m.root+"/scene")
	m.stop()
	m.start(m.newCommand("--config", configPath))
	file := m.beginSave("work/next", "new")
	require.NoError(t, cmp.Or(os.Rename(m.getPath("work/next"), m.getPath("scene")), file.Close()))
	require.Equal(t, "new", m.getContent("scene"))
}

func testRemoteCreationOfTemporaryName(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	file := m.beginSave("touched", "new")
	m.putContent("touched", "")
	require.NoError(t, cmp.Or(os.Rename(m.getPath("touched"), m.getPath("scene")), file.Close()))
	require.Equal(t, "new", m.getSingleMatch("*"))

	file = m.beginSave("written", "refused")
	m.putContent("written", "other")
	require.ErrorIs(t, os.Rename(m.getPath("written"), m.getPath("scene")), unix.EBUSY)
	require.ErrorIs(t, file.Close(), unix.EBUSY)
	require.Equal(t, "new", m.getContent("scene"))
}

func testSequentialSteps(t *testing.T, m *mount) {
	require.Equal(t, "cache job.done", m.runScript("PEER="+m.startPeer().directory+`
		echo 1 > cache.part; echo 2 >> "$PEER/cache.part"; mv cache.part cache
		echo job > job.part; mv "$PEER/job.part" "$PEER/job"; mv job job.done; echo *`))
	require.Equal(t, "1\n2\n", m.getContent("cache"))
}

func testRenameAfterFailedSave(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	m.writeFile("next", "")
	file := m.beginSave("next", "more than the quota")
	m.cluster.MustRun(t, "quota", "set", m.root, "10")
	require.ErrorIs(t, file.Close(), unix.EDQUOT)
	require.ErrorIs(t, os.Rename(m.getPath("next"), m.getPath("scene")), unix.EDQUOT)
	require.ErrorIs(t, m.openFile("next", os.O_RDONLY).Sync(), unix.EDQUOT)
	require.Equal(t, "old", m.getContent("scene"))
	require.Equal(t, "new", m.runScript("printf new > next; sync next; mv next scene; cat scene"))
}

func testRenamedNewLog(t *testing.T, m *mount) {
	m.putContent("log", "old")
	appender := m.openFile("next", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	require.NoError(t, os.Rename(m.getPath("next"), m.getPath("log")))
	require.Empty(t, m.getContent("log"))
	_, err := appender.WriteString("new")
	require.NoError(t, err)
	waitUntil(t, func() bool { return m.getContent("log") == "new" })
}

func testEditorHistory(t *testing.T, m *mount) {
	m.runScript("echo 1 > scene; for version in 2 3; do mv scene scene~; echo $version > scene; rm scene~; done")
	require.Equal(t, 3, m.countVersions("scene"))
}

func TestRenameToBackupName(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a rename to the old name continues the history": func(t *testing.T, m *mount) {
			m.runScript("for version in 1 2 3; do echo $version > scene; done; sed -i~ s/3/4/ scene")
			require.Equal(t, 4, m.countVersions("scene"))
		},
		"a creation of the old name fails no writer of the backup": func(t *testing.T, m *mount) {
			m.runScript("echo 1 > log; mv log log~")
			writer := m.startPeer().openFile("log~", os.O_RDWR)
			m.runScript("echo 2 > log")
			writeAt(t, writer, "3", 0)
			require.NoError(t, writer.Close())
			require.Equal(t, "3\n", m.getContent("log~"))
		},
	})
}

func testWritersOfReplacedFile(t *testing.T, m *mount) {
	for _, replaced := range []string{"old", "", "replace", "replacement,more"} {
		m.putContent("cache", replaced)
		m.putContent("next", "replacement")
		appender := m.openFile("cache", os.O_WRONLY|os.O_APPEND)
		m.renameEntries("next", "cache")
		if err := appender.Chmod(0o600); err != nil {
			require.ErrorIs(t, err, unix.ESTALE)
		}
		_, err := appender.WriteString("line")
		require.ErrorIs(t, cmp.Or(err, appender.Close()), unix.EBUSY)
		require.Equal(t, "replacement", m.getContent("cache"))
		require.EqualValues(t, 0o644, m.statName("cache").Mode&0o777)
	}
}

func testAppendsAfterTruncation(t *testing.T, m *mount) {
	m.putContent("log", "old")
	appender := m.openFile("log", os.O_WRONLY|os.O_APPEND)
	for _, appended := range []string{"", "other,"} {
		m.putContent("log", "")
		m.putContent("log", appended)
		_, err := appender.WriteString("line")
		require.NoError(t, cmp.Or(err, appender.Sync()))
		require.Equal(t, appended+"line", m.getSingleMatch("*"))
	}
}

func testMovedTemporaryFile(t *testing.T, m *mount) {
	m.writeFile("frame.part", "first")
	m.renameEntries("frame.part", "delivered/frame")
	m.putContent("frame.part", "second")
	m.statName("frame.part")
	require.Equal(t, []string{"delivered", "frame.part"}, m.findNames("*"))
}

func testReopenAfterRecreation(t *testing.T, m *mount) {
	m.putContent("log", "old")
	number := m.statName("log").Ino
	alias := fmt.Sprintf("/proc/self/fd/%d", m.openFile("log", unix.O_PATH).Fd())
	m.update(func(transaction *cowstore.Transaction) error { return transaction.Remove(m.root + "/log") })
	m.putContent("log", "new")
	_, err := os.ReadFile(alias)
	require.NoError(t, err)
	assert.ErrorIs(t, os.Chmod(alias, 0o400), unix.ESTALE)
	assert.NotEqual(t, number, m.statName("log").Ino)
}

func testReopenOfReplacedFile(t *testing.T, m *mount) {
	for _, saver := range []*mount{m, m.startPeer()} {
		m.putContent("scene", "old")
		alias := fmt.Sprintf("/proc/self/fd/%d", m.openFile("scene", unix.O_PATH).Fd())
		saver.runScript("printf replacement > next; mv next scene")
		for range 2 {
			require.ErrorIs(t, os.WriteFile(alias, nil, 0), unix.ESTALE)
			content, err := os.ReadFile(alias)
			require.NoError(t, err)
			require.Equal(t, "replacement", string(content))
		}
	}
}

func TestOverwrittenTemporaryFileIsKeptWithoutRetention(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("a.blend", "old")
	m.writeFile("a.blend@", "loser")
	m.putContent("a.blend@", "winner")
	m.renameEntries("a.blend@", "a.blend")
	waitUntil(t, func() bool { return m.countVersions("a.blend") == 1 })
	require.ErrorIs(t, os.Rename(m.getPath("a.blend"), m.getPath("a.blend1")), unix.EBUSY)
	require.Equal(t, "loser", m.getSingleMatch("a.blend.conflict-*"))
}

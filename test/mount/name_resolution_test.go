package mount_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

func TestEachCallResolvesCurrentNames(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a path after a directory swap":        testPathAfterSwap,
		"a listed name after a directory swap": testListedNameAfterSwap,
		"chmod of a listed name":               testChmodOfListedName,
		"extended attributes of a listed name": testAttributesOfListedName,
		"the versions of a deleted file":       testVersionsOfDeletedFile,
		"a renamed root":                       testRenamedRoot,
		"a renamed ancestor":                   testRenamedAncestor,
		"a replaced open directory":            testReplacedOpenDirectory,
		"a directory's times after a commit":   testDirectoryTimesAfterCommit,
		"a rename of a file that changes":      testRenameOfChangingFile,
		"many working directories":             testManyWorkingDirectories,
		"attributes of a file with a draft":    testAttributesBesideDraft,
		"the grant of a file with a draft":     testGrantBesideDraft,
	})
}

func testPathAfterSwap(t *testing.T, m *mount) {
	m.putContent("current/scene", "old")
	m.putContent("next/scene", "new")
	require.Equal(t, "old", m.readFile("current/scene"))
	m.renameEntries("current", "archive", "next", "current")
	m.writeFile("current/scene", "saved")
	require.Equal(t, "old", m.getContent("archive/scene"))
	require.Equal(t, "saved", m.getContent("current/scene"))
}

func testListedNameAfterSwap(t *testing.T, m *mount) {
	m.putContent("current/scene", "old")
	m.putContent("next/scene", "new")
	require.Len(t, m.findNames("current/*"), 1)
	m.renameEntries("current", "archive", "next", "current")
	require.Equal(t, "new", m.readFile("current/scene"))
}

func testChmodOfListedName(t *testing.T, m *mount) {
	m.putContent("scene", "old")
	m.putContent("next", "new")
	require.Len(t, m.findNames("*"), 2)
	m.renameEntries("scene", "backup", "next", "scene")
	require.NoError(t, os.Chmod(m.getPath("scene"), 0o600))
	require.Equal(t, "644\n600", m.startPeer().runScript("stat -c %a backup scene"))
}

func testAttributesOfListedName(t *testing.T, m *mount) {
	m.putContent("scene", "")
	m.statName("scene")
	require.NoError(t, unix.Setxattr(m.startPeer().getPath("scene"), "user.note", nil, 0))
	require.Len(t, m.findNames("*"), 1)
	_, err := unix.Getxattr(m.getPath("scene"), "user.note", nil)
	require.NoError(t, err)
}

func testVersionsOfDeletedFile(t *testing.T, m *mount) {
	require.Equal(t, "layout", m.runScript("echo layout > scene; rm scene; cat .cowstore-versions/*/*"))
}

func testRenamedRoot(t *testing.T, m *mount) {
	m.putContent("sequence/shot/work/scene", "layout")
	m.update(func(transaction *cowstore.Transaction) error { return transaction.Rename(m.root, m.root+".moved") })
	m.root += ".moved"
	require.Equal(t, "layout", m.readFile("sequence/shot/work/scene"))
	require.NoError(t, os.MkdirAll(m.getPath("cache/fx/smoke/v001"), 0o755))
	moved := int(m.openFile("cache/fx", os.O_RDONLY).Fd())
	m.renameEntries("cache/fx", "sequence/fx")
	require.NoError(t, unix.Fstatat(moved, "../shot", &unix.Stat_t{}, 0))
}

func testRenamedAncestor(t *testing.T, m *mount) {
	m.putContent("show/job/render/beauty/left/1", "")
	job := int(m.openFile("show/job", os.O_RDONLY).Fd())
	m.renameEntries("show", "renamed")
	frame, err := unix.Openat(job, "render/beauty/left/2", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err)
	require.NoError(t, unix.Close(frame))
	require.Equal(t, 1, m.countVersions("renamed/job/render/beauty/left/2"))
}

func testReplacedOpenDirectory(t *testing.T, m *mount) {
	m.putContent("current/frame", "old")
	m.putContent("next/frame", "new")
	directory := int(m.openFile("current", os.O_RDONLY).Fd())
	m.renameEntries("current", "previous", "next", "current")
	if err := unix.Unlinkat(directory, "frame", 0); err != nil {
		require.ErrorIs(t, err, unix.ESTALE)
	}
	require.Equal(t, "new", m.getContent("current/frame"))
}

func testDirectoryTimesAfterCommit(t *testing.T, m *mount) {
	m.putContent("shot/frame", "")
	manifest := m.beginSave("shot/manifest", "frame")
	m.statName("shot")
	require.NoError(t, manifest.Close())
	reported := m.statName("shot")
	entry, err := m.statEntry("shot")
	require.NoError(t, err)
	require.Equal(t, entry.ModifiedTime.UnixNano(), reported.Mtim.Nano())
}

func testRenameOfChangingFile(t *testing.T, m *mount) {
	var isFinished atomic.Bool
	var writer errgroup.Group
	writer.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			_, err = m.client.Update(t.Context(), func(transaction *cowstore.Transaction) error {
				_, err := transaction.Create(t.Context(), m.root+"/log", cowstore.Force())
				return err
			})
			if time.Now().UnixMilli()%200 < 50 {
				time.Sleep(50 * time.Millisecond)
			}
		}
		return err
	})
	defer func() {
		isFinished.Store(true)
		require.NoError(t, writer.Wait())
	}()
	for index := range 10 {
		waitUntil(t, func() bool { return len(m.findNames("log")) > 0 })
		require.NoError(t, unix.Rename(m.getPath("log"), m.getPath(fmt.Sprint("rotated-", index))))
	}
}

// testManyWorkingDirectories requires one poll to find all moves, however long the machine delays that poll.
func testManyWorkingDirectories(t *testing.T, m *mount) {
	const jobCount, movedCount = 200, 24
	var links, renames []string
	for index := range jobCount {
		name := fmt.Sprint("task", index)
		require.NoError(t, os.Mkdir(m.getPath(name), 0o755))
		job := exec.CommandContext(t.Context(), "sleep", "600")
		job.Dir = m.getPath(name)
		require.NoError(t, job.Start())
		t.Cleanup(func() { _ = job.Wait() })
		if index < movedCount {
			links, renames = append(links, fmt.Sprintf("/proc/%d/cwd", job.Process.Pid)), append(renames, name, name+".moved")
		}
	}
	countMoved := func() (count int) {
		for _, link := range links {
			if directory, _ := os.Readlink(link); strings.HasSuffix(directory, ".moved") {
				count++
			}
		}
		return count
	}
	m.renameEntries(renames...)
	waitUntil(t, func() bool { return countMoved() > 0 })
	require.Eventually(t, func() bool { return countMoved() == movedCount }, 20*time.Second, 10*time.Millisecond)
}

func testAttributesBesideDraft(t *testing.T, m *mount) {
	peer := m.startPeer()
	m.putContent("scene", "old")
	file := m.beginSave("scene", "new")
	require.NoError(t, unix.Setxattr(m.getPath("scene"), "user.local", nil, 0))
	require.NoError(t, os.Chmod(peer.getPath("scene"), 0o600))
	require.NoError(t, unix.Setxattr(peer.getPath("scene"), "user.remote", nil, 0))
	requireAttributes := func(observer *mount) {
		require.EqualValues(t, 0o600, observer.statName("scene").Mode&0o777)
		names := make([]byte, 100)
		size, err := unix.Listxattr(observer.getPath("scene"), names)
		require.NoError(t, err)
		require.Equal(t, "user.local\x00user.remote\x00", string(names[:size]))
	}
	requireAttributes(m)
	require.NoError(t, file.Close())
	requireAttributes(peer)
}

func testGrantBesideDraft(t *testing.T, m *mount) {
	configPath := filepath.Join(t.TempDir(), "mira.toml")
	m.cluster.MustRun(t, "user", "add", "mira", "--output", configPath)
	m.cluster.MustRun(t, "grant", "mira", "write", m.root)
	m.putContent("existing", "old")
	m.stop()
	m.start(m.newCommand("--config", configPath))
	m.beginSave("existing", "one")
	m.beginSave("new", "one")
	m.cluster.MustRun(t, "grant", "mira", "read", m.root)
	for _, name := range []string{"existing", "new"} {
		_, err := os.Create(m.getPath(name))
		require.ErrorIs(t, err, unix.EACCES, name)
	}
}

func TestOpeningTheRootFailsDuringAnOutage(t *testing.T) {
	m := startMount(t, startCluster(t), "--timeout", "3s")
	for _, name := range m.listNodeNames("catalog") {
		require.NoError(t, m.cluster.KillNode(t.Context(), name))
	}
	directory, err := os.Open(m.directory)
	defer func() { _ = directory.Close() }()
	require.ErrorIs(t, err, unix.EIO)
}

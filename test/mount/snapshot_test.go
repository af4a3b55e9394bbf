package mount_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path"
	"regexp"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestSnapshots(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *mount){
		"a mount shows the past tree":   testSnapshotContent,
		"the kernel keeps every answer": testSnapshotKernelCache,
		"a walk takes few requests":     testSnapshotRequestCount,
		"a large directory":             testLargeSnapshotDirectory,
		"grants":                        testSnapshotGrants,
		"a removed grant":               testRemovedSnapshotGrant,
		"the index of a live directory": testSnapshotIndex,
		"changes below the index":       testSnapshotIndexIsReadOnly,
		"cp is a clone":                 testCopyFromSnapshot,
		"warm":                          testWarmSnapshot,
		"unknown names":                 testUnknownSnapshot,
	})
}

func (m *mount) createSnapshot(directory, name string) {
	m.cluster.MustRun(m.t, "snapshot", "create", path.Join(m.root, directory), name)
}

// countCatalogRequests returns the number of requests of the methods in pattern that the catalog has answered.
func (m *mount) countCatalogRequests(pattern string) (requestCount int) {
	sample := regexp.MustCompile(`request_duration_seconds_count\{method="(?:` + pattern + `)"\} (\d+)`)
	nodes, err := m.cluster.ListNodes()
	require.NoError(m.t, err)
	for _, node := range nodes {
		if node.Role != devcluster.RoleCatalog {
			continue
		}
		response, err := http.Get("http://" + node.MetricsAddress + "/metrics")
		require.NoError(m.t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(m.t, err, response.Body.Close())
		for _, match := range sample.FindAllStringSubmatch(string(metrics), -1) {
			count, _ := strconv.Atoi(match[1])
			requestCount += count
		}
	}
	return requestCount
}

const (
	createTreeScript = `mkdir -p shot/{layout,empty}; head -c 3M /dev/urandom > shot/cache; echo first > shot/layout/scene
		ln -s layout/scene shot/link; chmod 640 shot/cache; truncate -s 1M shot/sparse; echo end >> shot/sparse; : > shot/zero
		python3 -c 'import os; os.setxattr("shot/cache", "user.note", b"approved")'`
	describeTreeScript = `find . -printf '%p %y %m %s %T@ %l\n' | sort; find . -type f | sort | xargs md5sum; cat shot/link
		python3 -c 'import os; print(os.listxattr("shot/cache"), os.getxattr("shot/cache", "user.note"),
			os.lseek(os.open("shot/sparse", os.O_RDONLY), 0, os.SEEK_DATA))'`
	changeTreeScript = `echo second > shot/layout/scene; mv shot/layout moved; rm -r shot; mkdir shot; touch shot/later`
)

func testSnapshotContent(t *testing.T, m *mount) {
	m.runScript(createTreeScript)
	expected := m.runScript(describeTreeScript)
	m.createSnapshot("", "approved")
	past := m.startPeer("--snapshot", "approved")
	m.runScript(changeTreeScript)
	require.Equal(t, expected, m.runScript("cd .cowstore-snapshots/approved; "+describeTreeScript))
	layout := m.startPeer("--snapshot", "approved", "--root", m.root+"/shot/layout")
	require.Equal(t, "first", layout.runScript("cat scene"))

	// The mount's lease holds the snapshot.
	m.cluster.MustRun(t, "snapshot", "rm", m.root, "approved")
	m.cluster.MustRun(t, "purge", m.root)
	m.cluster.MustRun(t, "gc", "run", "--wait")
	require.Equal(t, expected, past.runScript(describeTreeScript))
	require.NoFileExists(t, past.getPath("shot/later"))
	require.ErrorIs(t, os.WriteFile(past.getPath("shot/cache"), nil, 0o644), syscall.EROFS)
	require.ErrorIs(t, os.Mkdir(past.getPath("new"), 0o755), syscall.EROFS)
}

func testSnapshotKernelCache(t *testing.T, m *mount) {
	m.runScript(createTreeScript)
	m.createSnapshot("", "approved")
	past := m.startPeer("--snapshot", "approved")
	const walk = `echo */*; stat -c %s shot/cache; [ ! -e shot/absent ]; [ -r shot/zero ]
		cat shot/link; flock shot/zero true`
	expected := past.runScript(walk)
	// Only a stopped mount shows that the kernel sends no request.
	require.NoError(t, past.process.Process.Signal(syscall.SIGSTOP))
	defer func() { require.NoError(t, past.process.Process.Signal(syscall.SIGCONT)) }()
	require.Equal(t, expected, past.runScript(walk))
}

func testSnapshotRequestCount(t *testing.T, m *mount) {
	const assetCount = 300
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for index := 0; index < assetCount && err == nil; index++ {
			err = transaction.Symlink("target", fmt.Sprintf("%s/assets/%03d/publish/v001/link", m.root, index))
		}
		return err
	})
	m.createSnapshot("", "approved")
	// Without their current locations, the directories are found by their past ones.
	m.cluster.MustRun(t, "mv", m.root+"/assets/000", m.root+"/moved")
	m.cluster.MustRun(t, "rm", "-r", m.root+"/assets")
	for _, walk := range []string{"find . -type l | wc -l", "readlink assets/{000..299}/publish/v001/link | wc -l"} {
		past := m.startPeer("--snapshot", "approved")
		initialCopyCount := m.countCatalogRequests("ReadDirectories")
		initialOtherCount := m.countCatalogRequests("Lookup|ListDirectory")
		require.Equal(t, fmt.Sprint(assetCount), past.runScript(walk))
		require.Less(t, m.countCatalogRequests("ReadDirectories")-initialCopyCount, 20)
		require.Equal(t, initialOtherCount, m.countCatalogRequests("Lookup|ListDirectory"))
	}
}

func testLargeSnapshotDirectory(t *testing.T, m *mount) {
	const entryCount = 2*cowstore.MaxPageLength + 100
	m.update(func(transaction *cowstore.Transaction) (err error) {
		for index := 0; index < entryCount && err == nil; index++ {
			err = transaction.Symlink(fmt.Sprint(index), fmt.Sprintf("%s/frames/%05d", m.root, index))
		}
		return err
	})
	m.createSnapshot("", "approved")
	m.runScript("rm frames/00007; touch frames/00007-later")
	check := fmt.Sprintf(`[ $(readlink frames/08000) = 8000 ]; diff <(seq -f %%05g 0 %d) <(ls -U frames)`, entryCount-1)
	m.startPeer("--snapshot", "approved").runScript(check)
	m.runScript("cd .cowstore-snapshots/approved; " + check)
}

func testSnapshotGrants(t *testing.T, m *mount) {
	m.putContent("open/file", "open")
	m.putContent("secret/file", "secret")
	m.createSnapshot("", "approved")
	configPath := path.Join(t.TempDir(), "reader.toml")
	m.cluster.MustRun(t, "user", "add", "snapshot-reader", "--output", configPath)
	m.cluster.MustRun(t, "grant", "snapshot-reader", "read", m.root+"/open")
	// The catalog now has copies with all entries.
	m.startPeer("--snapshot", "approved").runScript("ls -R")
	const check = `ls; cat open/file; echo; cat secret/file || true`
	const expected = "open\nopen\ncat: secret/file: Permission denied"
	require.Equal(t, expected, m.startPeer("--snapshot", "approved", "--config", configPath).runScript(check))
	require.Equal(t, expected, m.startPeer("--config", configPath).runScript("cd .cowstore-snapshots/approved; "+check))
}

func testRemovedSnapshotGrant(t *testing.T, m *mount) {
	for _, name := range []string{"open/file", "secret/read", "secret/listed"} {
		m.putContent(name, "content")
	}
	m.createSnapshot("", "approved")
	for index, prefix := range []string{".", ".cowstore-snapshots/approved"} {
		user, configPath := fmt.Sprint("restricted-reader-", index), path.Join(t.TempDir(), "reader.toml")
		m.cluster.MustRun(t, "user", "add", user, "--output", configPath)
		m.cluster.MustRun(t, "grant", user, "read", m.root)
		flags := []string{"--config", configPath}
		if prefix == "." {
			flags = append(flags, "--snapshot", "approved")
		}
		peer := m.startPeer(flags...)
		// The descriptor keeps the directory in the kernel, as a working directory does.
		directory := peer.openFile(prefix+"/secret", os.O_RDONLY)
		require.Equal(t, "content", peer.runScript("cd "+prefix+"; ls -lR >/dev/null; cat secret/read"))
		waitForRefusal := func(name string) {
			require.Eventually(t, func() bool {
				descriptor, err := syscall.Openat(int(directory.Fd()), name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
				if err == nil {
					syscall.Close(descriptor)
				}
				return errors.Is(err, syscall.EACCES)
			}, time.Minute, 20*time.Millisecond, "open %q", name)
		}

		m.cluster.MustRun(t, "grant", user, "none", m.root+"/secret")
		waitForRefusal("read")
		waitForRefusal("listed")
		require.Eventually(t, func() bool { return peer.runScript("ls "+prefix) == "open" }, time.Minute, 20*time.Millisecond)
		require.Equal(t, "content", peer.readFile(prefix+"/open/file"))

		directory = peer.openFile(prefix+"/open", os.O_RDONLY)
		m.cluster.MustRun(t, "user", "revoke", user)
		waitForRefusal("file")
	}
}

func testSnapshotIndex(t *testing.T, m *mount) {
	m.createSnapshot("", "before")
	m.putContent("shot/scene", "first")
	m.createSnapshot("", "daily")
	m.createSnapshot("", "weekly")
	m.putContent("shot/scene", "other")
	m.createSnapshot("shot", "daily")
	m.putContent("shot/scene", "third")
	require.Equal(t, ".\n..\nscene\ndaily\nweekly\notherfirstfirst", m.runScript(`ls -a shot; ls shot/.cowstore-snapshots
		[ ! -e shot/.cowstore-snapshots/before ]; ! cmp -s shot/scene shot/.cowstore-snapshots/weekly/scene || exit 1
		cat shot/.cowstore-snapshots/{daily,weekly}/scene .cowstore-snapshots/daily/shot/scene`))

	// An open file outlasts its snapshot, whose name shows the next one at once.
	reader := m.openFile("shot/.cowstore-snapshots/weekly/scene", os.O_RDONLY)
	m.cluster.MustRun(t, "snapshot", "rm", m.root, "weekly")
	require.NoDirExists(t, m.getPath("shot/.cowstore-snapshots/weekly"))
	m.createSnapshot("", "weekly")
	require.Equal(t, "third", m.readFile("shot/.cowstore-snapshots/weekly/scene"))
	require.Equal(t, "first", readContent(t, reader))

	m.runScript("cp shot/.cowstore-snapshots/daily/scene shot/scene")
	require.Equal(t, "other", m.getContent("shot/scene"))
}

func testSnapshotIndexIsReadOnly(t *testing.T, m *mount) {
	m.putContent("directory/file", "content")
	m.createSnapshot("", "daily")
	require.Equal(t, "EROFS", m.runScript(`python3 -c '
import errno, fcntl, os
past = ".cowstore-snapshots/daily/directory"
with open(past + "/file") as file:
    fcntl.lockf(file, fcntl.LOCK_SH)
    os.fsync(file)
names = set()
for function, *arguments in [
    (open, past + "/file", "a"), (open, past + "/new", "w"), (os.truncate, past + "/file", 0), (os.chmod, past, 0o700),
    (os.unlink, past + "/file"), (os.rmdir, past), (os.mkdir, past + "/new"), (os.symlink, "a", past + "/new"),
    (os.setxattr, past, "user.a", b""), (os.rename, past + "/file", "moved"), (os.rename, "directory", past + "/new"),
    (os.rename, "directory", ".cowstore-snapshots"), (os.rmdir, ".cowstore-snapshots"),
    (os.mkdir, ".cowstore-snapshots/a"),
]:
    try:
        function(*arguments)
        names.add(repr(arguments))
    except OSError as error:
        names.add(errno.errorcode[error.errno])
print(*names)'`))
	// No reply has disabled a kind of request for the live files.
	file := m.beginSave("live", "synced")
	require.NoError(t, file.Sync())
	require.Equal(t, "synced", m.getContent("live"))
}

func testCopyFromSnapshot(t *testing.T, m *mount) {
	content := string(clustertest.GenerateContent(40 * blockSize))
	m.putContent("cache", content)
	m.createSnapshot("", "approved")
	m.cluster.MustRun(t, "rm", m.root+"/cache")
	m.cluster.MustRun(t, "purge", m.root)
	m.runScript("cp .cowstore-snapshots/approved/cache restored")
	require.Zero(t, m.stop())
	require.Regexp(t, `"downloaded_bytes": \d{1,4},`, m.stdout.String(), "only tree nodes")
	require.True(t, content == m.getContent("restored"))
}

func testWarmSnapshot(t *testing.T, m *mount) {
	content := string(clustertest.GenerateContent(5 * blockSize))
	m.putContent("textures/map", content)
	m.createSnapshot("", "approved")
	m.runScript("rm -r textures")
	m.stop()
	cacheFlags := []string{"--snapshot", "approved", "--cache-directory", t.TempDir()}
	output := m.cluster.MustRun(t, append([]string{"warm", m.root + "/textures"}, cacheFlags...)...)
	require.Contains(t, output, "cached 1 files")
	require.Zero(t, m.measureDownload(map[string]string{"textures/map": content}, cacheFlags...))
}

func testUnknownSnapshot(t *testing.T, m *mount) {
	m.putContent("file", "")
	m.createSnapshot("", "approved")
	arguments := []string{"mount", t.TempDir(), "--snapshot"}
	require.Contains(t, m.cluster.MustFail(t, 3, append(arguments, "absent", "--root", m.root)...), `"absent"`)
	m.cluster.MustFail(t, 3, append(arguments, "approved", "--root", m.root+"/absent")...)
	m.cluster.MustFail(t, 2, append(arguments, "")...)
	m.cluster.MustFail(t, 3, "warm", m.root, "--snapshot", "absent", "--cache-directory", t.TempDir())
	require.NoFileExists(t, m.getPath(".cowstore-snapshots/absent"))
}

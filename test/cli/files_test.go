package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestFileCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions("retention=1h"))
	require.Equal(t, "[]\n", cluster.MustRun(t, "ls", "--json"))
	for name, test := range map[string]func(*testing.T, *clustertest.Cluster){
		"put preconditions":   testPutPreconditions,
		"get":                 testGet,
		"stdin":               testStdin,
		"interrupted put":     testInterruptedPut,
		"clone and diff":      testCloneAndDiff,
		"patch":               testPatch,
		"patch to":            testPatchTo,
		"patch merge":         testPatchMerge,
		"history and restore": testHistoryAndRestore,
		"move and remove":     testMoveAndRemove,
		"directories":         testDirectories,
		"control characters":  testControlCharacters,
		"usage errors":        testUsageErrors,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, cluster)
		})
	}
}

func testPutPreconditions(t *testing.T, cluster *clustertest.Cluster) {
	first := putContent(t, cluster, "/put/new/file", []byte("first"))
	require.Equal(t, fileInfo{"/put/new/file", "file", first.Version, 5}, first)
	local := writeLocalFile(t, []byte("other"))
	require.Contains(t, cluster.MustFail(t, exitConflict, "put", local, first.Path), "--force")

	second := putContent(t, cluster, first.Path, nil, "--if-version", first.formatVersion())
	require.Greater(t, second.Version, first.Version)
	cluster.MustFail(t, exitConflict, "put", local, first.Path, "--if-version", first.formatVersion())
	cluster.MustFail(t, exitFailure, "put", local+".missing", first.Path, "--force")
	require.Equal(t, second, runJSON[fileInfo](t, cluster, "stat", first.Path))
	requireContent(t, cluster, nil, first.Path)

	cluster.MustRun(t, "put", local, first.Path, "--force")
	requireContent(t, cluster, []byte("other"), first.Path)
}

func testGet(t *testing.T, cluster *clustertest.Cluster) {
	content := clustertest.GenerateContent(300*blockSize + 7)
	putContent(t, cluster, "/get/file", content)
	other := putContent(t, cluster, "/get/other", nil)
	requireContent(t, cluster, content[blockSize:blockSize+4_000_000], "/get/file", "--offset",
		"64KiB", "--length", "4 MB")
	requireContent(t, cluster, nil, "/get/file", "--length", "0")
	requireContent(t, cluster, nil, "/get/file", "--offset", "1GiB")

	local := filepath.Join(t.TempDir(), strings.Repeat("n", 255))
	cluster.MustFail(t, exitNotFound, "get", "/get/missing", local)
	cluster.MustFail(t, exitNotFound, "get", "/get/file", local, "--version", other.formatVersion())
	require.NoFileExists(t, local)
	cluster.MustRun(t, "get", "/get/file", local, "--offset", "5")
	actual, err := os.ReadFile(local)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[5:], actual))
}

func testStdin(t *testing.T, cluster *clustertest.Cluster) {
	content := clustertest.GenerateContent(3*blockSize + 1)
	for _, arguments := range [][]string{{"put", "-", "/stdin"}, {"patch", "/stdin", "--write", "1=-"}} {
		command := cluster.NewCommand(t, arguments...)
		command.Stdin = bytes.NewReader(content)
		clustertest.RequireExitCode(t, 0, command)
	}
	requireContent(t, cluster, slices.Concat(content[:1], content), "/stdin")
}

func testInterruptedPut(t *testing.T, cluster *clustertest.Cluster) {
	command := cluster.NewCommand(t, "put", "-", "/interrupted")
	stdin, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	// This exceeds the pipe's capacity, so the command is reading when the write returns.
	_, err = stdin.Write(clustertest.GenerateContent(2 << 20))
	require.NoError(t, err)
	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	require.Error(t, command.Wait())
	require.Equal(t, exitFailure, command.ProcessState.ExitCode())
	cluster.MustFail(t, exitNotFound, "stat", "/interrupted")
}

func testCloneAndDiff(t *testing.T, cluster *clustertest.Cluster) {
	content := clustertest.GenerateContent(4 * blockSize)
	original := putContent(t, cluster, "/clone/a", content)
	clone := runJSON[fileInfo](t, cluster, "clone", "/clone/a", "/clone/b")
	require.Greater(t, clone.Version, original.Version)
	require.JSONEq(t, `{"identical": true, "ranges": []}`, cluster.MustRun(t, "diff", "/clone/a", "/clone/b", "--json"))

	cluster.MustRun(t, "patch", "/clone/a", "--write", "64KiB="+writeLocalFile(t, []byte("changed bytes")))
	require.JSONEq(t, `{"identical": false, "ranges": [{"offset": 65536, "length": 65536}]}`,
		cluster.MustRun(t, "diff", "/clone/a", "/clone/b", "--json"))
	cluster.MustFail(t, exitConflict, "clone", "/clone/a", "/clone/b")
	cluster.MustFail(t, exitNotFound, "clone", "/clone/a", "/clone/c", "--version", clone.formatVersion())
	cluster.MustRun(t, "clone", "/clone/a", "/clone/b", "--version", original.formatVersion(),
		"--if-version", clone.formatVersion())
	requireContent(t, cluster, content, "/clone/b")
}

func testPatch(t *testing.T, cluster *clustertest.Cluster) {
	first := putContent(t, cluster, "/patch", []byte("0123"))
	local := writeLocalFile(t, []byte("ab"))
	cluster.MustRun(t, "patch", "/patch", "--truncate", "7", "--write", "1="+local, "--write", "6="+local)
	cluster.MustFail(t, exitConflict, "patch", "/patch", "--truncate", "0", "--if-version", first.formatVersion())
	cluster.MustFail(t, exitFailure, "patch", "/patch", "--write", "0="+local, "--write", "2="+local+".missing")
	cluster.MustFail(t, exitNotFound, "patch", "/patch-missing", "--truncate", "0")
	requireContent(t, cluster, []byte("0ab3\x00\x00a"), "/patch")
	require.Len(t, runJSON[[]fileInfo](t, cluster, "history", "/patch"), 2)
	require.Zero(t, runJSON[fileInfo](t, cluster, "patch", "/patch", "--truncate", "0").Size)
}

func testPatchTo(t *testing.T, cluster *clustertest.Cluster) {
	stale := putContent(t, cluster, "/to/a", nil)
	source := putContent(t, cluster, "/to/a", []byte("0123"), "--force")
	patch := func(flags ...string) []string {
		return append([]string{"patch", "/to/a", "--to", "/to/b", "--truncate"}, flags...)
	}

	cluster.MustFail(t, exitConflict, patch("1", "--if-version", stale.formatVersion())...)
	destination := runJSON[fileInfo](t, cluster, patch("1", "--if-version", source.formatVersion())...)
	cluster.MustFail(t, exitConflict, patch("2")...)
	cluster.MustRun(t, patch("2", "--if-version", destination.formatVersion())...)
	cluster.MustFail(t, exitConflict, patch("3", "--if-version", destination.formatVersion())...)
	cluster.MustRun(t, patch("3", "--force")...)
	requireContent(t, cluster, []byte("012"), "/to/b")
	require.Equal(t, source, runJSON[fileInfo](t, cluster, "stat", "/to/a"))
}

func testPatchMerge(t *testing.T, cluster *clustertest.Cluster) {
	base := putContent(t, cluster, "/merge", clustertest.GenerateContent(2*blockSize))
	written := clustertest.GenerateContent(blockSize)
	merge := func(offset string, content []byte) []string {
		return []string{
			"patch", "/merge", "--merge", "--if-version", base.formatVersion(), "--write",
			offset + "=" + writeLocalFile(t, content),
		}
	}
	cluster.MustRun(t, merge("0", written)...)
	cluster.MustRun(t, merge("64KiB", written)...)
	cluster.MustFail(t, exitConflict, merge("1", []byte("overlapping"))...)
	requireContent(t, cluster, slices.Concat(written, written), "/merge")
}

func testHistoryAndRestore(t *testing.T, cluster *clustertest.Cluster) {
	first := putContent(t, cluster, "/history", []byte("first"))
	second := putContent(t, cluster, "/history", []byte("second"), "--force")
	restored := runJSON[fileInfo](t, cluster, "restore", "/history", "--version", first.formatVersion())
	require.Equal(t, []fileInfo{restored, second, first}, runJSON[[]fileInfo](t, cluster, "history", "/history"))
	requireContent(t, cluster, []byte("second"), "/history", "--version", second.formatVersion())

	cluster.MustRun(t, "rm", "/history")
	cluster.MustFail(t, exitNotFound, "stat", "/history")
	cluster.MustRun(t, "restore", "/history")
	requireContent(t, cluster, []byte("first"), "/history")
}

func testMoveAndRemove(t *testing.T, cluster *clustertest.Cluster) {
	putContent(t, cluster, "/move/a", []byte("a"))
	replaced := putContent(t, cluster, "/move/b", []byte("b"))
	cluster.MustFail(t, exitConflict, "mv", "/move/a", "/move/b")
	cluster.MustRun(t, "mv", "/move/a", "/move/b", "--force")
	require.Equal(t, []fileInfo{replaced}, runJSON[[]fileInfo](t, cluster, "history", "/move/b")[1:])

	cluster.MustFail(t, exitNotFound, "rm", "/move/b", "/move/a")
	cluster.MustFail(t, exitConflict, "rm", "/move/b", "--if-version", replaced.formatVersion())
	require.Contains(t, cluster.MustFail(t, exitFailure, "rm", "/move"), "rm -r")
	requireContent(t, cluster, []byte("a"), "/move/b")
}

func testDirectories(t *testing.T, cluster *clustertest.Cluster) {
	source, destination := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.Mkdir(filepath.Join(source, "shot"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(source, "shot", "scene"), []byte("scene"), 0o644))
	require.NoError(t, os.Symlink("shot/scene", filepath.Join(source, "latest")))
	cluster.MustRun(t, "put", "-r", source, "/tree/a")
	require.JSONEq(t, `{"copied_files": 0, "copied_bytes": 0, "skipped_files": 2}`,
		cluster.MustRun(t, "put", "-r", source, "/tree/a", "--json"))
	cluster.MustRun(t, "mkdir", "/tree/a/empty")
	cluster.MustRun(t, "clone", "-r", "/tree/a", "/tree/b")
	cluster.MustFail(t, exitConflict, "clone", "-r", "/tree/a", "/tree/b")
	cluster.MustRun(t, "rm", "-r", "/tree/a", "/tree/b")
	require.Empty(t, runJSON[[]fileInfo](t, cluster, "ls", "/tree"))
	deleted := cluster.MustRun(t, "ls", "-r", "/tree/b", "--deleted", "--json")
	require.Equal(t, 4, strings.Count(deleted, `"deleted": true`))
	cluster.MustRun(t, "restore", "-r", "/tree/b")

	var entries []string
	for _, info := range runJSON[[]fileInfo](t, cluster, "ls", "-r", "/tree/b") {
		entries = append(entries, info.Type+" "+info.Path)
	}
	require.Equal(t, []string{
		"directory /tree/b/empty", "symlink /tree/b/latest", "directory /tree/b/shot", "file /tree/b/shot/scene",
	}, entries)
	require.EqualValues(t, 5, runJSON[map[string]any](t, cluster, "du", "/tree")["logical_bytes"])
	cluster.MustRun(t, "get", "-r", "/tree/b", destination)
	content, err := os.ReadFile(filepath.Join(destination, "latest"))
	require.NoError(t, err)
	require.Equal(t, "scene", string(content))
}

func testControlCharacters(t *testing.T, cluster *clustertest.Cluster) {
	const path, escaped = "/text/é\x1b[2J\u009b\n", `/text/é\x1b[2J\u009b\n`
	require.Equal(t, path, putContent(t, cluster, path, nil).Path)
	require.Contains(t, cluster.MustRun(t, "ls", "/text"), escaped)
	require.Contains(t, cluster.MustFail(t, exitNotFound, "stat", path+"x"), escaped)
	require.NotContains(t, cluster.MustRun(t, "ls", "/text", "--json"), "\u009b")
}

func testUsageErrors(t *testing.T, cluster *clustertest.Cluster) {
	for _, commandLine := range []string{
		"", "unknown", "dev", "dev unknown", "dev ls", "stat", "stat /a --unknown", "stat relative", "stat /a/../b",
		"stat /a --timeout 0s", "put - /a --force --if-version 1", "put - /a/", "rm /a --if-version 0",
		"get /a - --offset -1",
		"get /a - --json", "patch /a", "patch /a --write 5", "patch /a --write 0=- --write 1=-",
		"patch /a --truncate 1 --force",
	} {
		require.Contains(t, cluster.MustFail(t, exitUsage, strings.Fields(commandLine)...), "--help")
	}
	require.Contains(t, runWithoutConfig(t, exitUsage, "ls").Stderr, "COWSTORE_CONFIG")
}

func TestDeletedListingIncludesADirectoryWhoseNameAFileHadLater(t *testing.T) {
	t.Parallel()
	cluster := startSingleCatalogCluster(t)
	cluster.MustRun(t, "config", "set", "retention=1h")
	for _, path := range []string{"/show/cache/takes/scene", "/show/cache/takes", "/show/cache"} {
		putContent(t, cluster, path, []byte("content"))
		cluster.MustRun(t, "rm", "-r", "/show")
	}
	listPaths := func(arguments ...string) (paths []string) {
		for _, info := range runJSON[[]fileInfo](t, cluster, append([]string{"ls", "--deleted"}, arguments...)...) {
			paths = append(paths, info.Path)
		}
		return paths
	}
	require.Equal(t, []string{"/show/cache", "/show/cache/takes", "/show/cache/takes/scene"}, listPaths("-r", "/show"))
	require.Equal(t, []string{"/show/cache"}, listPaths("/show"))
	require.Equal(t, []string{"/show/cache", "/show/cache/takes"}, listPaths("/show/cache"))
	require.Equal(t, []string{"/show/cache/takes/scene"}, listPaths("-r", "/show/cache/takes/scene"))
}

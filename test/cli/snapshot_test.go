package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestSnapshotGuide(t *testing.T) {
	t.Parallel()
	requireGuideOutput(t, "snapshots.md")
}

// listDifferences returns one line for each result of `diff -r`.
func listDifferences(t *testing.T, cluster *clustertest.Cluster, arguments ...string) (lines []string) {
	for _, entry := range runJSON[[]map[string]string](t, cluster, append([]string{"diff", "-r"}, arguments...)...) {
		lines = append(lines, strings.TrimSpace(entry["change"]+" "+entry["path"]+" "+entry["old_path"]))
	}
	return lines
}

func TestSnapshotKeepsItsDataUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 3
	cluster, readerConfig := clustertest.Start(t, options), filepath.Join(t.TempDir(), "mira.toml")
	cluster.MustRun(t, "user", "add", "mira", "--output", readerConfig)
	cluster.MustRun(t, "grant", "mira", "read", "/show")
	cluster.MustRun(t, "grant", "mira", "write", "/home")
	waitUntilFreed := func(blockCount int) {
		require.Eventually(t, func() bool {
			return runJSON[struct {
				FreedBytes int `json:"freed_bytes"`
			}](t, cluster, "gc", "status").FreedBytes >= 3*blockCount*blockSize
		}, clustertest.Timeout, clustertest.Timeout/1000)
	}
	content := clustertest.GenerateContent(8 * blockSize)
	putContent(t, cluster, "/show/shot/d/a", content)
	cluster.MustRun(t, "snapshot", "create", "/show/shot", "v1")
	cluster.MustFail(t, exitConflict, "snapshot", "create", "/show/shot", "v1")
	cluster.MustFail(t, exitRefused, "snapshot", "create", "/show/shot", "v2", "--config", readerConfig)
	cluster.MustFail(t, exitRefused, "snapshot", "rm", "/show/shot", "v1", "--config", readerConfig)
	for _, arguments := range [][]string{
		{"snapshot", "create", "/show", "a/b"}, {"snapshot", "create", "/show", "v2", "--expires", "0s"},
		{"ls", "/show", "--snapshot", ""}, {"ls", "/show", "--at", "tuesday"},
		{"ls", "/show", "--at", "2200-01-01T00:00:00Z"},
		{"ls", "/show", "--at", "1s", "--snapshot", "v1"}, {"diff", "-r", "/show"},
		{"snapshot", "schedule", "/show", "--interval", "1h"},
		{"snapshot", "schedule", "/show", "--interval", "1h", "--keep", "0"},
	} {
		cluster.MustFail(t, exitUsage, arguments...)
	}
	cluster.MustFail(t, exitNotFound, "ls", "/show", "--snapshot", "v1")

	putContent(t, cluster, "/show/shot/later", clustertest.GenerateContent(blockSize))
	cluster.MustRun(t, "rm", "-r", "/show/shot")
	waitUntilFreed(1)
	cluster.MustFail(t, exitConflict, "ls", "/show", "--at", "1h")
	listed := runJSON[[]cowstore.Snapshot](t, cluster, "snapshot", "ls")
	require.Equal(t, []any{"/show/shot", "admin", int64(len(content))},
		[]any{listed[0].Path, listed[0].User, listed[0].HeldBytes})
	require.Contains(t, cluster.MustRun(t, "purge", "/show/shot/d/a"), "snapshot v1 of /show/shot still holds")
	local := filepath.Join(t.TempDir(), "shot")
	cluster.MustRun(t, "get", "-r", "/show/shot", local, "--snapshot", "v1", "--config", readerConfig)
	downloaded, err := os.ReadFile(filepath.Join(local, "d/a"))
	require.NoError(t, err)
	require.Equal(t, content, downloaded)
	cluster.MustRun(t, "clone", "/show/shot/d/a", "/home/a", "--snapshot", "v1", "--config", readerConfig)
	cluster.MustRun(t, "clone", "-r", "/show/shot", "/home/shot", "--snapshot", "v1", "--config", readerConfig)
	require.Empty(t, listDifferences(t, cluster, "/show/shot", "/home/shot", "--snapshot", "v1"))
	requireContent(t, cluster, content, "/home/a")

	cluster.MustRun(t, "rm", "-r", "/home")
	cluster.MustRun(t, "snapshot", "rm", "/show/shot", "v1")
	cluster.MustFail(t, exitNotFound, "snapshot", "rm", "/show/shot", "v1")
	waitUntilFreed(9)
}

func TestRollbackIsOneCommitAndCanBeUndone(t *testing.T) {
	t.Parallel()
	cluster := startRetainingCluster(t)
	large := clustertest.GenerateContent(3 * blockSize)
	for _, path := range []string{"/shot/d/kept", "/shot/modified", "/shot/removed", "/copy/large", "/upload/large"} {
		putContent(t, cluster, path, large)
	}
	require.Empty(t, listDifferences(t, cluster, "/copy", "/upload"), "separate uploads of one content differ")
	cluster.MustRun(t, "snapshot", "create", "/", "all")
	putContent(t, cluster, "/shot/modified", []byte("new"), "--force")
	putContent(t, cluster, "/shot/new/added", []byte("new"))
	cluster.MustRun(t, "mv", "/shot/d", "/shot/e")
	cluster.MustRun(t, "rm", "/shot/removed")
	require.Equal(t, []string{
		"renamed /shot/e /shot/d", "modified /shot/modified", "added /shot/new", "added /shot/new/added",
		"removed /shot/removed",
	}, listDifferences(t, cluster, "/shot", "--snapshot", "all"))
	cluster.MustFail(t, exitUsage, "restore", "-r", "/", "--snapshot", "all")

	client := cluster.Dial(t)
	lock, err := client.Lock(t.Context(), "/shot/e/kept", cowstore.LockExclusive)
	require.NoError(t, err)
	require.Contains(t, cluster.MustFail(t, exitConflict, "restore", "-r", "/shot", "--snapshot", "all"), "/shot/e/kept")
	require.NoError(t, lock.Close())
	cursor, err := client.GetCursor(t.Context(), "/shot")
	require.NoError(t, err)
	rollback := cluster.Run(t, "restore", "-r", "/shot", "--snapshot", "all")
	require.Empty(t, listDifferences(t, cluster, "/shot", "--snapshot", "all"), rollback.Stderr)
	changes := runJSON[[]cowstore.Change](t, cluster, "log", "/shot", "--after", string(cursor))
	require.Len(t, changes, 2)
	require.Equal(t, changes[0].Cursor, changes[1].Cursor)

	before := regexp.MustCompile(`--at (\S+Z)`).FindStringSubmatch(rollback.Stderr)[1]
	requireContent(t, cluster, []byte("new"), "/shot/new/added", "--at", before)
	cluster.MustRun(t, "restore", "-r", "/shot", "--at", before)
	require.Empty(t, listDifferences(t, cluster, "/shot", "--at", before))
	cluster.MustRun(t, "restore", "/shot/modified", "--snapshot", "all")
	requireContent(t, cluster, large, "/shot/modified")
	cluster.MustRun(t, "verify", "--data")
}

func TestSnapshotsRotateAndExpire(t *testing.T) {
	t.Parallel()
	cluster := startRetainingCluster(t)
	cluster.MustRun(t, "mkdir", "/shot")
	cluster.MustRun(t, "snapshot", "create", "/shot", "manual")
	cluster.MustRun(t, "snapshot", "create", "/shot", "brief", "--expires", "1s")
	cluster.MustRun(t, "snapshot", "schedule", "/shot", "--interval", "1s", "--keep", "2")
	require.Contains(t, cluster.MustRun(t, "snapshot", "schedule"), "/shot")
	isSeen := map[string]bool{}
	require.Eventually(t, func() bool {
		listed := runJSON[[]cowstore.Snapshot](t, cluster, "snapshot", "ls", "/shot")
		for _, snapshot := range listed {
			isSeen[snapshot.Name] = isSeen[snapshot.Name] || snapshot.IsScheduled
		}
		delete(isSeen, "brief")
		return len(isSeen) > 3 && len(listed) == 3 && listed[0].Name == "manual" && listed[1].IsScheduled
	}, clustertest.Timeout, 100*time.Millisecond)
	cluster.MustRun(t, "snapshot", "schedule", "/shot", "--disable")
	require.JSONEq(t, "[]", cluster.MustRun(t, "snapshot", "schedule", "--json"))
}

func TestVerifyChecksWhatOnlyASnapshotKeeps(t *testing.T) {
	t.Parallel()
	cluster, content := startRetainingCluster(t), clustertest.GenerateContent(blockSize)
	putContent(t, cluster, "/shot/a", content)
	cluster.MustRun(t, "snapshot", "create", "/shot", "v1")
	cluster.MustRun(t, "rm", "/shot/a")
	cluster.MustRun(t, "purge", "/shot")
	require.Eventually(t, func() bool { return cluster.Run(t, "verify", "/shot/a", "--data").ExitCode == 0 },
		clustertest.Timeout, 100*time.Millisecond)
	require.Equal(t, 3, cluster.CorruptCopies(t, content))
	require.Contains(t, cluster.Run(t, "verify", "--data", "--json").Stdout, `"in_snapshot": true`)
}

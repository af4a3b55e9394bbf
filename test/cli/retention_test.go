package cli_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func startRetainingCluster(t *testing.T) *clustertest.Cluster {
	options := clustertest.NewOptions("retention=1h")
	options.CatalogCount, options.BlockServerCount = 1, 3
	return clustertest.Start(t, options)
}

func TestQuotaBoundsRetainedVersionsUntilRetentionIsLoweredByForce(t *testing.T) {
	t.Parallel()
	const fileSize = 1 << 20
	cluster, userConfig := startRetainingCluster(t), filepath.Join(t.TempDir(), "mira.toml")
	cluster.MustRun(t, "user", "add", "mira", "--output", userConfig)
	cluster.MustRun(t, "grant", "mira", "write", "/home")
	cluster.MustRun(t, "quota", "set", "/home", "1MiB")
	cluster.MustRun(t, "config", "set", "retention=30m")
	getRetainedBytes := func() int {
		return runJSON[[]struct {
			RetainedBytes int `json:"retained_bytes"`
		}](t, cluster, "quota", "ls")[0].RetainedBytes
	}

	content := clustertest.GenerateContent(fileSize)
	first := putContent(t, cluster, "/home/a", content, "--config", userConfig)
	patch := "0=" + writeLocalFile(t, []byte("patch"))
	for round := range 4 {
		// The second merge has a stale base, so the catalog folds it.
		base := runJSON[fileInfo](t, cluster, "patch", "/home/a", "--write", patch).formatVersion()
		for _, offset := range []int{blockSize, 2 * blockSize} {
			cluster.MustRun(t, "patch", "/home/a", "--merge", "--if-version", base,
				"--write", fmt.Sprint(offset, "=", writeLocalFile(t, fmt.Append(nil, round))))
		}
		putContent(t, cluster, "/home/a", content, "--force")
	}
	require.Less(t, getRetainedBytes(), fileSize, "small changes count as whole files")

	for range 5 {
		putContent(t, cluster, "/home/a", clustertest.GenerateContent(fileSize), "--force", "--config", userConfig)
	}
	refusedPut := []string{"put", writeLocalFile(t, content), "/home/a", "--force", "--config", userConfig}
	require.Regexp(t, `"/home" retains 5\.\d MiB .* retained_quota_factor=5`,
		cluster.MustFail(t, exitRefused, refusedPut...))
	cluster.MustFail(t, exitRefused, "patch", "/home/a", "--write", patch)
	requireContent(t, cluster, content, "/home/a", "--version", first.formatVersion())

	require.Contains(t, cluster.MustFail(t, exitConflict, "config", "set", "retention=0"),
		"would erase 21 earlier versions")
	require.Equal(t, "retention=30m\n", cluster.MustRun(t, "config", "get", "retention"))
	cluster.MustRun(t, "config", "set", "retention=0", "--force")
	require.Eventually(t, func() bool { return getRetainedBytes() == 0 }, clustertest.Timeout, clustertest.Timeout/1000)
	cluster.MustRun(t, refusedPut...)
}

func TestPurgeFreesTheHistoryOfOnePath(t *testing.T) {
	t.Parallel()
	cluster, userConfig := startRetainingCluster(t), filepath.Join(t.TempDir(), "mira.toml")
	cluster.MustRun(t, "user", "add", "mira", "--output", userConfig)
	cluster.MustRun(t, "grant", "mira", "write", "/")
	contents := map[string][]byte{}
	for _, path := range []string{"/shot/replaced", "/shot/d/deleted", "/shot/cloned", "/other"} {
		contents[path] = clustertest.GenerateContent(4 * blockSize)
		putContent(t, cluster, path, contents[path])
	}
	current := putContent(t, cluster, "/shot/replaced", []byte("new"), "--force")
	cluster.MustRun(t, "clone", "/shot/cloned", "/clone")
	cluster.MustRun(t, "rm", "-r", "/shot/d", "/shot/cloned", "/other")

	cluster.MustFail(t, exitRefused, "purge", "/shot", "--config", userConfig)
	cluster.MustFail(t, exitNotFound, "purge", "/missing")
	require.JSONEq(t,
		fmt.Sprintf(`{"path": "/shot", "version_count": 3, "logical_bytes": %d, "snapshots": []}`, 12*blockSize),
		cluster.MustRun(t, "purge", "/shot", "--json"))
	require.Equal(t, []fileInfo{current}, runJSON[[]fileInfo](t, cluster, "history", "/shot/replaced"))
	cluster.MustFail(t, exitNotFound, "restore", "/shot/d/deleted")
	require.Eventually(t, func() bool {
		return runJSON[struct {
			FreedBytes int `json:"freed_bytes"`
		}](t, cluster, "gc", "status").FreedBytes >= 3*8*blockSize
	}, clustertest.Timeout, clustertest.Timeout/1000)
	cluster.MustRun(t, "restore", "/other")
	requireContent(t, cluster, contents["/other"], "/other")
	requireContent(t, cluster, contents["/shot/cloned"], "/clone")
	cluster.MustRun(t, "verify", "--data")
}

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

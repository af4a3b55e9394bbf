package cli_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// waitForSpace waits until each field of `df` is within a tenth of a MiB of three times its expected number of MiB.
func waitForSpace(t *testing.T, cluster *clustertest.Cluster, path string, expectedMiB map[string]float64) {
	t.Helper()
	var space map[string]float64
	testwait.Until(t, clustertest.Timeout, 500*time.Millisecond, func() bool {
		space = runJSON[map[string]float64](t, cluster, "df", path, "--wait", "10s")
		for _, field := range []string{"live", "retained", "snapshot", "pinned", "garbage"} {
			// The blocks' headers and index rows add up to 3%.
			if math.Abs(space[field+"_bytes"]/(3<<20)-expectedMiB[field]) > 0.1+0.03*expectedMiB[field] {
				return false
			}
		}
		return true
	}, func() any { return space })
}

func TestSpaceIsAttributedToWhatKeepsIt(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions("retention=1h", "repair_delay=1h")
	options.CatalogCount, options.BlockServerCount, options.Capacity = 1, 4, 256<<20
	cluster := clustertest.Start(t, options)
	require.Nil(t, runJSON[map[string]any](t, cluster, "df")["days_until_full"])
	cluster.MustRun(t, "gc", "pause")
	for path, size := range map[string]int{"/a/live": 8, "/b/deleted/file": 4, "/c/snapshot": 2, "/c2/pinned": 1} {
		putContent(t, cluster, path, clustertest.GenerateContent(size<<20))
	}
	// A deleted clone keeps only what it does not share.
	cluster.MustRun(t, "patch", "/a/live", "--to", "/b/deleted/clone",
		"--write", "0="+writeLocalFile(t, clustertest.GenerateContent(1<<20)))
	waitForSpace(t, cluster, "/", map[string]float64{"live": 16})
	cluster.MustRun(t, "snapshot", "create", "/c", "before")
	reader, err := cluster.Dial(t).Open(t.Context(), "/c2/pinned")
	require.NoError(t, err)
	defer reader.Close()
	cluster.MustRun(t, "rm", "-r", "/b/deleted", "/c/snapshot", "/c2/pinned")
	waitForSpace(t, cluster, "/", map[string]float64{"live": 8, "retained": 8})
	waitForSpace(t, cluster, "/b", map[string]float64{"retained": 5})
	waitForSpace(t, cluster, "/c", map[string]float64{"retained": 2})
	cluster.MustFail(t, exitNotFound, "df", "/absent")
	require.Contains(t, cluster.MustRun(t, "df"), "retained:")

	type lease struct {
		ID   uint64
		Pins []struct{ Path, State string }
	}
	hasPin := func(listed lease) bool { return len(listed.Pins) == 1 && listed.Pins[0].Path == "/c2/pinned" }
	var leases []lease
	waitForCondition(t, func() bool {
		leases = runJSON[[]lease](t, cluster, "lease", "ls")
		return slices.ContainsFunc(leases, hasPin)
	})
	require.Contains(t, cluster.MustRun(t, "lease", "ls", fmt.Sprint(leases[slices.IndexFunc(leases, hasPin)].ID)),
		"1.0 MiB, retained")
	cluster.MustFail(t, exitNotFound, "lease", "ls", "999999")

	cluster.MustRun(t, "config", "set", "retention=0", "--force")
	waitForSpace(t, cluster, "/", map[string]float64{"live": 8, "snapshot": 2, "pinned": 1, "garbage": 5})
	require.Positive(t, runJSON[map[string]any](t, cluster, "df")["days_until_full"])
}

type clientLoad struct {
	Name                  string
	ReadBytesPerSecond    float64 `json:"read_bytes_per_s"`
	WrittenBytesPerSecond float64 `json:"written_bytes_per_s"`
}

func TestTopNamesTheUserAndTheHostOfALoad(t *testing.T) {
	cluster, _ := startStoreCluster(t, 4)
	userConfig := t.TempDir() + "/artist.toml"
	cluster.MustRun(t, "user", "add", "artist", "--output", userConfig)
	cluster.MustRun(t, "grant", "artist", "write", "/")
	cluster.MustFail(t, exitRefused, "top", "--config", userConfig)
	cluster.MustFail(t, exitUsage, "top", "--by", "rack")
	finishStudio := cluster.StartStudio(t, "40", "2MiB", "--config", userConfig)
	for grouping, expected := range map[string]string{"user": "artist", "host": "127.0.0.1"} {
		waitForCondition(t, func() bool {
			loads := runJSON[[]clientLoad](t, cluster, "top", "--by", grouping, "--duration", "500ms")
			return len(loads) > 0 && loads[0].Name == expected &&
				loads[0].ReadBytesPerSecond > 0 && loads[0].WrittenBytesPerSecond > 0
		})
	}
	finishStudio()
}

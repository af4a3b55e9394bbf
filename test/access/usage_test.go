package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type usageReport struct {
	ExclusiveBytes int           `json:"exclusive_bytes"`
	RetainedBytes  int           `json:"retained_bytes"`
	SnapshotBytes  int           `json:"snapshot_bytes"`
	Children       []usageReport `json:"children"`
}

// countBlocks returns the exclusive and the retained data blocks. The tree nodes add up to less than a block.
func (r usageReport) countBlocks() [2]int {
	return [2]int{r.ExclusiveBytes / blockSize, r.RetainedBytes / blockSize}
}

func TestExclusiveUsageIsWhatADeletionFrees(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	cluster.MustRun(t, "config", "set", "retention=1h")
	artist := addUser(t, cluster, "artist", "/show")
	artist.runCommand(0, "put", writeLocalFile(t, 4), "/show/a/cache")
	artist.runCommand(0, "clone", "-r", "/show/a", "/show/b")
	artist.runCommand(0, "put", writeLocalFile(t, 2), "/show/b/unique")
	artist.runCommand(0, "put", writeLocalFile(t, 3), "/show/c/scratch")
	artist.runCommand(0, "rm", "/show/c/scratch")

	var report usageReport
	cluster.RunJSON(t, &report, "du", "/show", "--exclusive", "--children", "--config", artist.configPath)
	require.Equal(t, [2]int{6, 3}, report.countBlocks())
	require.Len(t, report.Children, 3)
	for index, expected := range [][2]int{{0, 0}, {2, 0}, {0, 3}} {
		require.Equal(t, expected, report.Children[index].countBlocks(), "child %d", index)
	}

	cluster.MustRun(t, "clone", "/show/b/unique", "/secret/clone")
	cluster.RunJSON(t, &report, "du", "/show", "--exclusive")
	require.Equal(t, [2]int{4, 3}, report.countBlocks())
	require.Contains(t, artist.runCommand(exitRefused, "du", "/show", "--exclusive").Stderr, "administrator")
	artist.runCommand(exitRefused, "du", "/", "--exclusive")
}

func TestExclusiveUsageOmitsWhatSnapshotsKeep(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	cluster.MustRun(t, "config", "set", "retention=1h")
	artist := addUser(t, cluster, "artist", "/show/shot")
	artist.runCommand(0, "put", writeLocalFile(t, 1), "/show/shot/kept")
	artist.runCommand(0, "put", writeLocalFile(t, 2), "/show/shot/replaced")
	artist.runCommand(0, "put", writeLocalFile(t, 4), "/show/shot/deleted")
	cluster.MustRun(t, "snapshot", "create", "/show", "daily")
	artist.runCommand(0, "put", writeLocalFile(t, 8), "/show/shot/new")
	artist.runCommand(0, "mv", "/show/shot/new", "/show/shot/replaced", "--force")
	artist.runCommand(0, "rm", "/show/shot/deleted")
	artist.runCommand(0, "put", writeLocalFile(t, 3), "/show/shot/later")
	artist.runCommand(0, "rm", "/show/shot/later")
	// countBlocks returns the exclusive, the retained and the snapshots' data blocks.
	countBlocks := func() [3]int {
		var report usageReport
		cluster.RunJSON(t, &report, "du", "/show/shot", "--exclusive", "--config", artist.configPath)
		counts := report.countBlocks()
		return [3]int{counts[0], counts[1], report.SnapshotBytes / blockSize}
	}
	require.Equal(t, [3]int{8, 3, 7}, countBlocks())
	cluster.MustRun(t, "config", "set", "retention=0", "--force")
	waitUntil := func(description string, condition func() bool) {
		testwait.Until(t, clustertest.Timeout, clustertest.Timeout/1000, condition, func() any { return description })
	}
	waitUntil("the snapshot holds its versions", func() bool {
		var snapshots []struct {
			HeldBytes int `json:"held_bytes"`
		}
		cluster.RunJSON(t, &snapshots, "snapshot", "ls", "/show")
		return snapshots[0].HeldBytes >= 6*blockSize
	})
	waitUntil("the retention has ended", func() bool {
		return cluster.Run(t, "history", "/show/shot/later").ExitCode != 0
	})
	waitUntil("only the snapshot keeps old blocks", func() bool { return countBlocks() == [3]int{8, 0, 7} })

	// The snapshot now has those versions at paths that the artist may not read.
	cluster.MustRun(t, "mv", "/show", "/secret")
	cluster.MustRun(t, "mkdir", "/show")
	cluster.MustRun(t, "mv", "/secret/shot", "/show/shot")
	require.Contains(t, artist.runCommand(exitRefused, "du", "/show/shot", "--exclusive").Stderr, "administrator")
}

package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestBenchMergesTheBreakdownsOfSeveralUsers(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions())
	usersDirectory, resultDirectory, userNames := t.TempDir(), t.TempDir(), []string{"alice", "bob", "carol"}
	require.Contains(t, cluster.MustFail(t, 2, "bench", "studio", "--users", usersDirectory), "has no *.toml file")
	cluster.MustRun(t, "mkdir", "/load")
	for _, name := range userNames {
		cluster.MustRun(t, "user", "add", name, "--output", filepath.Join(usersDirectory, name+".toml"),
			"--dir", filepath.Dir(cluster.AdminConfigPath()))
		cluster.MustRun(t, "grant", name, "write", "/load")
	}

	var reportPaths, logPaths []string
	for _, workload := range []string{"studio", "catalog"} {
		path := filepath.Join(resultDirectory, workload)
		output := cluster.MustRun(t, "bench", workload, "--json", "--breakdown", "--timeline", "--latency-log", path+".csv",
			"--users", usersDirectory, "--parent", "/load", "--clients", "3", "--files", "20", "--file-size", "1MiB",
			"--rate", "40", "--duration", "2s", "--cold-start")
		require.NoError(t, os.WriteFile(path+".json", []byte(output), 0o600))
		reportPaths, logPaths = append(reportPaths, path+".json"), append(logPaths, path+".csv")
	}
	audit := cluster.MustRun(t, "audit", "--limit", "1000")
	for _, name := range userNames {
		require.Regexp(t, name+` .* /load/bench-`, audit)
	}

	merged := runJSON[load.Details](t, cluster, append([]string{"bench", "merge"}, reportPaths...)...)
	fromLogs := runJSON[load.Details](t, cluster, append([]string{"bench", "merge"}, logPaths...)...)
	require.Equal(t, merged.Breakdown, fromLogs.Breakdown)
	for kind, method := range map[string]string{"publish": "Commit", "read": "Lookup"} {
		var count, callCount int64
		for _, group := range merged.Breakdown[kind].Succeeded {
			count, callCount = count+group.Count, callCount+group.Calls[method].Count
		}
		require.Positive(t, callCount, fmt.Sprint(kind, merged.Means[kind]))
		require.Equal(t, count, merged.Timeline.SumAllSeconds(kind).Latencies.CountOperations())
	}
	require.Regexp(t, `(?s)SLOWEST 1%.*\n  get-data .*\n  in no call`, cluster.MustRun(t, "bench", "merge", logPaths[0]))
	require.Empty(t, runJSON[load.Details](t, cluster, "bench", "merge", logPaths[0], "--to", "2020-01-01T00:00:00Z"))
	cluster.MustFail(t, 2, "bench", "merge", reportPaths[0], "--to", "2020-01-01T00:00:00Z")
}

func TestBenchProcessesShareHotFilesAndCommitManyFiles(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions())
	runBench := func(arguments ...string) {
		arguments = append([]string{"bench", "--concurrency=4", "--duration=1s"}, arguments...)
		report := runJSON[load.Report](t, cluster, arguments...)
		require.Empty(t, report.ErrorSamples)
		require.Positive(t, report.PublishesPerSecond)
	}
	runBench("hot-file", "--shared-file=/hot", "--files=3", "--process-count=2", "--process-index=0")
	runBench("hot-file", "--shared-file=/hot", "--files=3", "--process-count=2", "--process-index=1", "--strict")
	runBench("large-commit", "--files=300")
	runBench("follow", "--files=3")
	require.Contains(t, cluster.MustFail(t, 2, "bench", "hot-file", "--process-index=1"), "below process-count=1")
}

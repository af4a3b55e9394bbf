package access_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestQuotaAndDistinctUsage(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist := addUser(t, cluster, "artist", "/show")
	cluster.MustRun(t, "quota", "set", "/show", fmt.Sprint(8*blockSize))
	cluster.MustRun(t, "quota", "set", "/secret", "1GB")
	artist.runCommand(0, "put", writeLocalFile(t, 4), "/show/a")
	artist.runCommand(0, "clone", "/show/a", "/show/b")
	require.Contains(t, artist.runCommand(exitRefused, "clone", "/show/a", "/show/c").Stderr, "quota")
	require.JSONEq(t, `[{"path": "/show", "limit_bytes": 524288, "used_bytes": 524288,
		"retained_bytes": 0, "retained_limit_bytes": 2621440}]`,
		artist.runCommand(0, "quota", "ls", "--json").Stdout)

	var usage struct {
		LogicalBytes  int `json:"logical_bytes"`
		DistinctBytes int `json:"distinct_bytes"`
	}
	cluster.RunJSON(t, &usage, "du", "/show", "--distinct", "--config", artist.configPath)
	require.Equal(t, 8*blockSize, usage.LogicalBytes)
	require.InDelta(t, 4*blockSize, usage.DistinctBytes, 1024, "four data blocks and one tree node")

	cluster.MustRun(t, "quota", "set", "/show", "none")
	artist.runCommand(0, "clone", "/show/a", "/show/c")
}

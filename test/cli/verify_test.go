package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type lostVersion struct {
	Path       string
	Version    int
	Ranges     []cowstore.Range
	ServerDown bool `json:"server_down"`
}

type verificationInfo struct {
	State           string
	Versions        int
	DamagedVersions int `json:"damaged_versions"`
}

func listLostVersions(t *testing.T, cluster *clustertest.Cluster, path string) (lost []lostVersion) {
	result := cluster.Run(t, "verify", path, "--lost", "--json")
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &lost), result.Stderr)
	require.Equal(t, min(len(lost), exitFailure), result.ExitCode, result.Stderr)
	return lost
}

func zeroRanges(content []byte, ranges []cowstore.Range) []byte {
	content = slices.Clone(content)
	for _, lost := range ranges {
		clear(content[lost.Offset : lost.Offset+lost.Length])
	}
	return content
}

func requireSalvage(t *testing.T, cluster *clustertest.Cluster, expected []byte, path string, flags ...string) {
	local := filepath.Join(t.TempDir(), "salvaged")
	stderr := cluster.MustFail(t, exitFailure, append([]string{"get", path, local, "--zero-lost-blocks"}, flags...)...)
	require.Contains(t, stderr, "written as zeros")
	actual, err := os.ReadFile(local)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}

func TestCorruptBlockIsFoundNamedAndZeroed(t *testing.T) {
	cluster, content := startStoreCluster(t, 4)
	require.Equal(t, "none", runJSON[verificationInfo](t, cluster, "verify", "--status").State)
	clone := runJSON[fileInfo](t, cluster, "clone", "/data", "/show/clone")
	putContent(t, cluster, "/sound/file", content[:blockSize])
	requireContent(t, cluster, content, "/data", "--zero-lost-blocks")
	// A record has a checksum after each part of its block.
	require.Equal(t, 3, cluster.CorruptCopies(t, content[40*blockSize:][:64]))
	require.Empty(t, listLostVersions(t, cluster, "/"), "no read has met the damage yet")

	cluster.MustRun(t, "verify", "--start")
	restartNode(t, cluster, "catalog-1")
	waitForCondition(t, func() bool {
		return runJSON[verificationInfo](t, cluster, "verify", "--status").State != "running"
	})
	require.Equal(t, verificationInfo{"finished", 3, 2}, runJSON[verificationInfo](t, cluster, "verify", "--status"))
	ranges := []cowstore.Range{{Offset: 40 * blockSize, Length: blockSize}}
	require.Len(t, listLostVersions(t, cluster, "/"), 2)
	require.Empty(t, listLostVersions(t, cluster, "/sound"))
	lost := listLostVersions(t, cluster, "/show")
	require.Equal(t, []lostVersion{{"/show/clone", clone.Version, ranges, lost[0].ServerDown}}, lost)
	cluster.MustFail(t, exitNotFound, "verify", "/absent", "--lost")
	cluster.MustFail(t, exitUsage, "verify", "--lost", "--start")

	userConfig, expected := filepath.Join(t.TempDir(), "artist.toml"), zeroRanges(content, ranges)
	cluster.MustRun(t, "user", "add", "artist", "--output", userConfig)
	cluster.MustRun(t, "grant", "artist", "read", "/show")
	requireSalvage(t, cluster, expected, "/show/clone", "--config", userConfig, "--version", clone.formatVersion())
	result := cluster.Run(t, "get", "/data", "-", "--zero-lost-blocks", "--offset", fmt.Sprint(40*blockSize+1))
	require.Equal(t, exitFailure, result.ExitCode)
	require.True(t, string(expected[40*blockSize+1:]) == result.Stdout)
	requireContent(t, cluster, content[:40*blockSize], "/data", "--zero-lost-blocks", "--length", fmt.Sprint(40*blockSize))
}

func TestVersionThatOnlyASnapshotKeepsIsNamedAndSalvaged(t *testing.T) {
	cluster, content := startStoreCluster(t, 3)
	moved := runJSON[fileInfo](t, cluster, "mv", "/data", "/show/shot/data")
	cluster.MustRun(t, "snapshot", "create", "/show/shot", "v1")
	cluster.MustRun(t, "mkdir", "/other")
	cluster.MustRun(t, "rm", "-r", "/show/shot")
	cluster.MustRun(t, "purge", "/show")
	require.Equal(t, 3, cluster.CorruptCopies(t, content[40*blockSize:][:64]))

	ranges := []cowstore.Range{{Offset: 40 * blockSize, Length: blockSize}}
	requireSalvage(t, cluster, zeroRanges(content, ranges), "/show/shot/data", "--snapshot", "v1")
	// This reads every copy, so each store records its damage. It lists the version once every lease has seen the purge.
	waitForCondition(t, func() bool { return cluster.Run(t, "verify", "--data").ExitCode == exitFailure })
	for _, path := range []string{"/", "/show", "/show/shot/data"} {
		lost := listLostVersions(t, cluster, path)
		require.Len(t, lost, 1, path)
		require.Equal(t, lostVersion{"/show/shot/data", moved.Version, ranges, lost[0].ServerDown}, lost[0])
	}
	require.Empty(t, listLostVersions(t, cluster, "/other"))
	cluster.MustRun(t, "df", "/show/shot/data")
}

func TestFilesAreSalvagedAfterTheLossOfThreeServers(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions("repair_delay=1h", "block_size=4KiB")
	options.CatalogCount, options.BlockServerCount = 1, 4
	cluster, content := clustertest.Start(t, options), clustertest.GenerateContent(24<<20)
	putContent(t, cluster, "/data", content)
	// Without the survivor that has the least, at least a quarter of the blocks are lost.
	stores := listStores(t, cluster)
	slices.SortFunc(stores, func(a, b storeInfo) int { return int(a.UsedBytes - b.UsedBytes) })
	for _, store := range stores[1:] {
		require.NoError(t, cluster.KillNode(t.Context(), store.Server))
	}
	lost := listLostVersions(t, cluster, "/")
	require.Len(t, lost, 1)
	require.True(t, lost[0].ServerDown)

	for _, store := range stores[1:] {
		require.NoError(t, os.RemoveAll(store.Directory))
		require.NoError(t, cluster.StartNode(t.Context(), store.Server))
	}
	waitForCondition(t, func() bool { return !listLostVersions(t, cluster, "/")[0].ServerDown })
	require.Equal(t, lost[0].Ranges, listLostVersions(t, cluster, "/")[0].Ranges)
	requireSalvage(t, cluster, zeroRanges(content, lost[0].Ranges), "/data")
}

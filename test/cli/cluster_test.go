package cli_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type devNode struct {
	Name           string `json:"name"`
	Role           string `json:"role"`
	PID            int    `json:"pid"`
	Running        bool   `json:"running"`
	Address        string `json:"address"`
	MetricsAddress string `json:"metrics_address"`
	DataDirectory  string `json:"data_directory"`
}

func TestDevLifecycle(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "dev cluster")
	runWithoutConfig(t, exitUsage, "dev", "up", "--dir", directory, "--set", "block_size=1000")
	require.NoDirExists(t, directory)
	up := clustertest.RunCommand(t, clustertest.NewCommand(t, "dev", "up", "--dir", directory, "--block-servers", "3",
		"--capacity", "256MiB", "--insecure"))
	cluster := clustertest.Open(t, directory)
	require.Zero(t, up.ExitCode, up.Stderr)
	listNodes := func() []devNode { return runJSON[[]devNode](t, cluster, "dev", "ls", "--dir", directory) }

	status := runJSON[map[string]any](t, cluster, "status")
	require.Subset(t, status, map[string]any{
		"healthy": true, "under_replicated_blocks": 0.0, "capacity_bytes": float64(3 * 256 << 20),
	})
	require.Contains(t, status, "used_bytes")
	putContent(t, cluster, "/file", []byte("kept"))
	cluster.MustFail(t, exitUsage, "dev", "up", "--dir", directory, "--catalogs", "5")
	cluster.MustFail(t, exitUsage, "dev", "stop", "unknown", "--dir", directory)

	original := listNodes()[3]
	require.Equal(t, "block-server", original.Role)
	require.DirExists(t, original.DataDirectory)
	commandLine, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", original.PID))
	require.NoError(t, err)
	require.Contains(t, string(commandLine), directory)
	require.Equal(t, original, runJSON[devNode](t, cluster, "dev", "start", original.Name, "--dir", directory))

	require.NoError(t, cluster.SignalNode(original.Name, syscall.SIGKILL))
	restarted := runJSON[devNode](t, cluster, "dev", "start", original.Name, "--dir", directory)
	require.NotEqual(t, original.PID, restarted.PID)
	original.PID = restarted.PID
	require.Equal(t, original, restarted)
	require.NoError(t, cluster.SignalNode(original.Name, syscall.SIGSTOP))
	require.False(t, runJSON[devNode](t, cluster, "dev", "stop", original.Name, "--dir", directory).Running)
	require.Equal(t, "block-server-4", runJSON[devNode](t, cluster, "dev", "add", "--dir", directory).Name)

	cluster.MustRun(t, "dev", "down", "--dir", directory)
	for _, node := range listNodes() {
		require.False(t, node.Running)
	}
	catalog, err := config.LoadCatalog(filepath.Join(directory, "catalog-1", "node.toml"))
	require.NoError(t, err)
	require.NoDirExists(t, catalog.MarkerDirectory)
	cluster.MustFail(t, exitRefused, "status", "--timeout", "200ms")

	cluster.MustRun(t, "dev", "up", "--dir", directory)
	require.Len(t, listNodes(), 9)
	requireContent(t, cluster, []byte("kept"), "/file")
}

func TestSettings(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.CatalogCount, options.BlockServerCount = 1, 3
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "config", "set", "retention=7d", "block_size=1MiB")
	for _, assignment := range []string{"cycle_interval=30h", "epoch_interval=1s", "unknown=1", "retention"} {
		cluster.MustFail(t, exitUsage, "config", "set", "block_size=4KiB", assignment)
	}
	cluster.MustFail(t, exitUsage, "config", "get", "unknown")
	require.Equal(t, "retention=7d\n", cluster.MustRun(t, "config", "get", "retention"))
	require.Regexp(t, "^1 ?MiB$", runJSON[map[string]string](t, cluster, "config", "get")["block_size"])
}

// TestUnknownOutcomeIsResolved pauses every catalog replica at the end of a put's input, so that its commit is sent and
// never answered. The command that the error names must then agree with what readers see. The content is a hole,
// because an upload that ends long after the pause needs the catalog's confirmation (R5), and is refused without it.
func TestUnknownOutcomeIsResolved(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions("lease_ttl=10m"))
	signalCatalogs := func(signal syscall.Signal) {
		for number := 1; number <= 3; number++ {
			require.NoError(t, cluster.SignalNode(fmt.Sprint("catalog-", number), signal))
		}
	}
	command := cluster.NewCommand(t, "put", "-", "/file", "--timeout", "5s")
	command.Stdin = io.MultiReader(bytes.NewReader(make([]byte, 2<<20)), endOfInputHook(func() {
		signalCatalogs(syscall.SIGSTOP)
	}))
	message := clustertest.RequireExitCode(t, exitOutcomeUnknown, command).Stderr
	transaction := regexp.MustCompile(`cowstore resolve (\d+)`).FindStringSubmatch(message)
	require.NotNil(t, transaction, message)

	signalCatalogs(syscall.SIGCONT)
	cluster.WaitUntilHealthy(t)
	exitCodes := [2]int{cluster.Run(t, "resolve", transaction[1]).ExitCode, cluster.Run(t, "stat", "/file").ExitCode}
	require.Contains(t, [][2]int{{0, 0}, {exitRefused, exitNotFound}}, exitCodes)
}

// endOfInputHook is an empty reader that runs the function when it is read.
type endOfInputHook func()

func (hook endOfInputHook) Read([]byte) (int, error) {
	hook()
	return 0, io.EOF
}

func TestStatusAndRefusalWithoutQuorum(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewOptions())
	cluster.MustRun(t, "catalog", "backup-schedule", "--directory", filepath.Dir(cluster.AdminConfigPath()))
	require.Equal(t, []any{}, runJSON[map[string]any](t, cluster, "status")["alerts"])
	require.NoError(t, cluster.KillNode(t.Context(), "block-server-2"))
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Nodes, func(node *protocol.NodeStatus) bool {
			return node.Name == "block-server-2" && !node.Up
		})
	})
	require.Regexp(t, `(?s)UNHEALTHY.*down: .*block-server-2`, cluster.MustRun(t, "status"))

	require.NoError(t, cluster.KillNode(t.Context(), "catalog-1"))
	require.NoError(t, cluster.KillNode(t.Context(), "catalog-2"))
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.Leader == "" })
	status := runJSON[map[string]any](t, cluster, "status")
	require.Subset(t, status, map[string]any{"healthy": false, "leader": ""})
	require.NotEmpty(t, status["alerts"])
	require.Contains(t, cluster.MustFail(t, exitRefused, "mkdir", "/refused", "--timeout", "500ms"), "cowstore status")

	require.NoError(t, cluster.Up(t.Context()))
	cluster.MustFail(t, exitNotFound, "stat", "/refused")
}

func TestDemoPassesAndLeavesNothing(t *testing.T) {
	t.Parallel()
	temporaryDirectory := t.TempDir()
	command := clustertest.NewCommand(t, "demo")
	command.Env = append(command.Env, "TMPDIR="+temporaryDirectory)
	require.Contains(t, clustertest.RequireExitCode(t, 0, command).Stdout, "the stores shrank")
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

func TestStatusCountsASharedFileSystemOnce(t *testing.T) {
	t.Parallel()
	options := clustertest.NewOptions()
	options.BlockServerCount, options.Capacity = 4, 0
	cluster := clustertest.Start(t, options)
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(cluster.AdminConfigPath(), &usage))
	// Some file systems change their size as they fill.
	require.InEpsilon(t, usage.Blocks*uint64(usage.Frsize), cluster.WaitUntilHealthy(t).CapacityBytes, 0.1)
}

package clustertest

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// BlockSize is the block_size of NewOptions.
	BlockSize = 64 << 10
	// logTailSize is how much of each node's log a failed test prints.
	logTailSize = 2 << 10
)

// NewOptions describes 3 catalog replicas, 6 block servers and 2 proxies with timers of seconds. Each NAME=VALUE of
// assignments overrides one setting.
func NewOptions(assignments ...string) devcluster.Options {
	return devcluster.Options{
		CatalogCount:     3,
		BlockServerCount: 6,
		ProxyCount:       2,
		Settings: append([]string{
			"block_size=64KiB", "epoch_interval=100ms", "lease_ttl=20s", "retention=0",
			"grace_period=1s", "cycle_interval=2s", "repair_delay=30s",
		}, assignments...),
	}
}

// Cluster is a development cluster that lasts for one test.
type Cluster struct {
	*devcluster.Cluster
}

// Start creates a cluster and returns when it serves.
func Start(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	directory := t.TempDir()
	_, err := devcluster.Create(directory, Executable, options)
	require.NoError(t, err)
	cluster := Open(t, directory)
	require.NoError(t, cluster.Up(t.Context()))
	return cluster
}

// Open returns the cluster in directory. At the end of the test it stops the nodes, and prints their logs on failure.
func Open(t testing.TB, directory string) *Cluster {
	t.Helper()
	opened, err := devcluster.Open(directory, Executable)
	require.NoError(t, err)
	opened.ExitWithParent = true
	cluster := &Cluster{opened}
	t.Cleanup(func() {
		if t.Failed() {
			cluster.printLogs(t)
		}
		require.NoError(t, cluster.Down(context.Background()))
	})
	return cluster
}

func (c *Cluster) printLogs(t testing.TB) {
	nodes, _ := c.ListNodes()
	for _, node := range nodes {
		log, _ := os.ReadFile(node.LogFile)
		t.Logf("end of the log of %s (running=%t):\n%s", node.Name, node.Running, log[max(len(log)-logTailSize, 0):])
	}
}

// NewCommand returns a cowstore command that runs as the cluster's administrator.
func (c *Cluster) NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	command := NewCommand(t, arguments...)
	command.Env = append(command.Env, "COWSTORE_CONFIG="+c.AdminConfigPath())
	return command
}

// Run runs a command with any exit code.
func (c *Cluster) Run(t testing.TB, arguments ...string) Result {
	t.Helper()
	return RunCommand(t, c.NewCommand(t, arguments...))
}

// MustRun runs a command that must succeed, and returns its stdout.
func (c *Cluster) MustRun(t testing.TB, arguments ...string) string {
	t.Helper()
	return RequireExitCode(t, 0, c.NewCommand(t, arguments...)).Stdout
}

// MustFail runs a command that must exit with exitCode, and returns its stderr.
func (c *Cluster) MustFail(t testing.TB, exitCode int, arguments ...string) string {
	t.Helper()
	return RequireExitCode(t, exitCode, c.NewCommand(t, arguments...)).Stderr
}

// RunJSON runs a command that must succeed with --json, and decodes its stdout into value.
func (c *Cluster) RunJSON(t testing.TB, value any, arguments ...string) {
	t.Helper()
	output := c.MustRun(t, append([]string{"--json"}, arguments...)...)
	require.NoError(t, json.Unmarshal([]byte(output), value), output)
}

// Dial returns a client with the administrator's identity, which is closed at the end of the test.
func (c *Cluster) Dial(t testing.TB, options ...cowstore.Option) *cowstore.Client {
	t.Helper()
	configuration, err := cowstore.LoadConfig(c.AdminConfigPath())
	require.NoError(t, err)
	client, err := cowstore.Dial(t.Context(), configuration, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// WaitUntil returns the first status that satisfies condition.
func (c *Cluster) WaitUntil(t testing.TB, condition func(*protocol.ClusterStatus) bool) *protocol.ClusterStatus {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	status, err := c.WaitForStatus(ctx, condition)
	require.NoError(t, err)
	return status
}

// WaitUntilHealthy returns the first healthy status.
func (c *Cluster) WaitUntilHealthy(t testing.TB) *protocol.ClusterStatus {
	t.Helper()
	return c.WaitUntil(t, (*protocol.ClusterStatus).GetHealthy)
}

package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

type proxyReport struct {
	Name string `json:"name"`
	Up   bool   `json:"up"`
}

func listProxies(t *testing.T, cluster *clustertest.Cluster) (proxies []proxyReport) {
	cluster.RunJSON(t, &proxies, "proxy", "ls")
	return proxies
}

func hasProxyAlert(status *protocol.ClusterStatus) bool {
	return slices.ContainsFunc(status.Alerts, func(alert *protocol.Alert) bool { return alert.Name == "proxy_down" })
}

func TestProxyIsListedUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for name, isInsecure := range map[string]bool{"TLS": false, "insecure": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := clustertest.NewOptions()
			options.CatalogCount, options.BlockServerCount, options.ProxyCount, options.Insecure = 1, 3, 2, isInsecure
			cluster := clustertest.Start(t, options)
			require.Equal(t, []proxyReport{{"proxy-1", true}, {"proxy-2", true}}, listProxies(t, cluster))
			require.Regexp(t, `Proxies: +2 of 2 up`, cluster.MustRun(t, "status"))

			require.NoError(t, cluster.KillNode(t.Context(), "proxy-1"))
			cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return status.Healthy && hasProxyAlert(status) })
			require.Equal(t, []proxyReport{{"proxy-1", false}, {"proxy-2", true}}, listProxies(t, cluster))
			require.NoError(t, cluster.StartNode(t.Context(), "proxy-1"))
			cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool { return !hasProxyAlert(status) })

			require.Contains(t, cluster.MustFail(t, 3, "proxy", "remove", "proxy-3"), "proxy-3")
			cluster.MustRun(t, "proxy", "remove", "proxy-2")
			cluster.MustRun(t, "proxy", "remove", "proxy-2")
			require.Equal(t, []proxyReport{{"proxy-1", true}}, listProxies(t, cluster))
			require.Eventually(t, func() bool {
				node, err := cluster.GetNode("proxy-2")
				return err == nil && !node.Running
			}, clustertest.Timeout, 50*time.Millisecond)

			configPath := provision.GetNodeConfigPath(filepath.Dir(cluster.AdminConfigPath()), "proxy-2")
			require.Contains(t, cluster.MustFail(t, 5, "proxy", "run", "--config", configPath), "removed")
			cluster.MustRun(t, "mkdir", "/after-removal")
		})
	}
}

func TestProxyHoldsNoKeyOfTheCluster(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "studio")
	runInit := func(exitCode int, arguments ...string) clustertest.Result {
		command := clustertest.NewCommand(t, slices.Concat([]string{"init", "--dir", directory}, arguments)...)
		return clustertest.RequireExitCode(t, exitCode, command)
	}
	runInit(0, "--catalog", "c1=127.0.0.1:7400")
	runInit(0, "proxy", "p1", "--address", "127.0.0.1:7420", "--rack", "r1")
	content, err := os.ReadFile(provision.GetNodeConfigPath(directory, "p1"))
	require.NoError(t, err)
	require.Contains(t, string(content), `rack = "r1"`)
	require.NotContains(t, string(content), "token_key")
	require.NotContains(t, string(content), "ca_key")

	require.Contains(t, runInit(2, "proxy", "p2", "--address", "127.0.0.1:7420").Stderr, "already that of node p1")
	require.Contains(t, runInit(2, "proxy", "p2", "--address", "127.0.0.1:7421", "--rack", "r1\r").Stderr, "CRLF")
}

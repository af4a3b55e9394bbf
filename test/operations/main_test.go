// Package operations_test runs an operator's procedures on clusters of real processes: backup and restore, monitoring,
// restarts and installation.
package operations_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	exitFailure  = 1
	exitConflict = 4
	exitRefused  = 5

	catalogRole     = "catalog"
	blockServerRole = "block-server"
	repositoryRoot  = "../.."
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster, and the content that its files must have.
type fixture struct {
	*clustertest.Cluster
	t        *testing.T
	contents map[string][]byte
}

// startFixture also makes the test parallel, because these tests mostly wait for timers.
func startFixture(t *testing.T, blockServerCount int, settings ...string) *fixture {
	options := clustertest.NewOptions(settings...)
	options.BlockServerCount = blockServerCount
	return startFixtureWithOptions(t, options)
}

func startFixtureWithOptions(t *testing.T, options devcluster.Options) *fixture {
	t.Parallel()
	f := &fixture{clustertest.Start(t, options), t, map[string][]byte{}}
	f.WaitUntilHealthy(t)
	return f
}

// putFile stores random content and returns its version.
func (f *fixture) putFile(path string, blockCount int) uint64 {
	content := clustertest.GenerateContent(blockCount * clustertest.BlockSize)
	localPath := filepath.Join(f.t.TempDir(), "content")
	require.NoError(f.t, os.WriteFile(localPath, content, 0o600))
	var info struct{ Version uint64 }
	f.RunJSON(f.t, &info, "put", localPath, path)
	f.contents[path] = content
	return info.Version
}

func (f *fixture) requireContent(path string) {
	f.t.Helper()
	require.True(f.t, string(f.contents[path]) == f.MustRun(f.t, "get", path, "-"), "content of %s", path)
}

func (f *fixture) listNodes(role string) []devcluster.Node {
	nodes, err := f.ListNodes()
	require.NoError(f.t, err)
	return slices.DeleteFunc(nodes, func(listed devcluster.Node) bool { return listed.Role != role })
}

func (f *fixture) loadReplicaConfig(name string) config.Catalog {
	replica, err := config.LoadCatalog(provision.GetNodeConfigPath(filepath.Dir(f.AdminConfigPath()), name))
	require.NoError(f.t, err)
	return replica
}

func (f *fixture) startNodes(nodes ...devcluster.Node) {
	for _, started := range nodes {
		require.NoError(f.t, f.StartNode(f.t.Context(), started.Name))
	}
}

func (f *fixture) killNodes(nodes ...devcluster.Node) {
	for _, killed := range nodes {
		require.NoError(f.t, f.KillNode(f.t.Context(), killed.Name))
	}
}

type gcStatus struct {
	FreedBytes    uint64 `json:"freed_bytes"`
	Paused        bool   `json:"paused"`
	ReleasedCycle uint64 `json:"released_cycle"`
	SweptCycle    uint64 `json:"swept_cycle"`
}

func (f *fixture) getGCStatus() (status gcStatus) {
	f.RunJSON(f.t, &status, "gc", "status")
	return status
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testwait.Until(t, clustertest.Timeout, 200*time.Millisecond, condition, func() any {
		return "expected: " + description
	})
}

func hasAlert(name string) func(*protocol.ClusterStatus) bool {
	return func(status *protocol.ClusterStatus) bool {
		return slices.ContainsFunc(status.Alerts, func(alert *protocol.Alert) bool { return alert.Name == name })
	}
}

func callCatalog[Request, Response any](f *fixture, method rpc.Method[Request, Response], request *Request) *Response {
	admin, err := f.OpenConnection()
	require.NoError(f.t, err)
	defer admin.Close()
	response, err := catalogclient.Call(f.t.Context(), admin.Catalog, method, request)
	require.NoError(f.t, err)
	return response
}

// runProgram runs a command that must succeed, and returns its output.
func runProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", command, output)
	return string(output)
}

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

package access_test

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestBlockServerWithoutACatalogLearnsARevocationFromAProxy(t *testing.T) {
	t.Parallel()
	options := newOptions()
	// A second replica could give the server an older list of the users without grants than it has.
	options.CatalogCount = 1
	cluster := clustertest.Start(t, options)
	revoked, other := addUser(t, cluster, "mira", "/show"), addUser(t, cluster, "noor", "/show")
	revoked.runCommand(0, "put", writeLocalFile(t, 1), "/show/scene")
	_, address, request := revoked.locateRoot("/show/scene")
	require.NoError(t, revoked.getBlock(address, request))
	// Once the server's list of users without grants has a later user, it no longer has the other one.
	laterPath := filepath.Join(t.TempDir(), "later.toml")
	cluster.MustRun(t, "user", "add", "later", "--output", laterPath)
	later := openUser(t, laterPath)
	require.Eventually(t, func() bool { return errors.Is(later.getBlock(address, request), errcode.PermissionDenied) },
		clustertest.Timeout, pollInterval)
	nodes := listNodes(t, cluster)
	server := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Address == address })]

	require.NoError(t, cluster.SignalNode(server.Name, syscall.SIGSTOP))
	defer func() { _ = cluster.SignalNode(server.Name, syscall.SIGCONT) }()
	cluster.MustRun(t, "user", "revoke", "mira")
	proxyAddress := getAddress(t, cluster, "proxy-1")
	require.Eventually(t, func() bool {
		_, err := protocol.Ping.Call(t.Context(), revoked.Caller, proxyAddress, &protocol.Empty{})
		return errors.Is(err, errcode.PermissionDenied)
	}, clustertest.Timeout, pollInterval)
	for _, node := range nodes {
		if node.Role == "catalog" {
			require.NoError(t, cluster.StopNode(t.Context(), node.Name))
		}
	}
	require.NoError(t, cluster.SignalNode(server.Name, syscall.SIGCONT))

	require.Eventually(t, func() bool { return errors.Is(revoked.getBlock(address, request), errcode.PermissionDenied) },
		clustertest.Timeout, pollInterval)
	require.NoError(t, other.getBlock(address, request))
}

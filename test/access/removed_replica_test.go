package access_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func openIdentity(t *testing.T, identity config.Client) *user {
	path := filepath.Join(t.TempDir(), "identity.toml")
	require.NoError(t, config.Save(path, identity))
	return openUser(t, path)
}

// openUnrecordedIdentity signs a certificate with the keys in replica's file, which the catalog does not learn.
func openUnrecordedIdentity(t *testing.T, replica config.Catalog, peer rpc.Peer) *user {
	issued, err := auth.IssueCertificate(replica.GetIssuer(), peer)
	require.NoError(t, err)
	identity := replica.Client
	identity.Name, identity.Role, identity.Certificate, identity.Key = peer.Name, peer.Role.String(), issued.Certificate,
		issued.Key
	return openIdentity(t, identity)
}

func (u *user) waitForPingResult(address string, expected error) {
	var err error
	testwait.Until(u.t, clustertest.Timeout, pollInterval, func() bool {
		_, err = protocol.Ping.Call(u.t.Context(), u.Caller, address, &protocol.Empty{})
		return errors.Is(err, expected)
	}, func() any { return []any{u.Config.Name, address, err} })
}

func TestRemovalRevokesEveryKeyOfACatalogReplica(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	directory, removedName := filepath.Dir(cluster.AdminConfigPath()), cluster.WaitUntilHealthy(t).Leader
	removedPath := provision.GetNodeConfigPath(directory, removedName)
	removed, err := config.LoadCatalog(removedPath)
	require.NoError(t, err)
	authority, err := provision.Open(directory)
	require.NoError(t, err)
	content, err := os.ReadFile(removedPath)
	require.NoError(t, err)
	require.NotContains(t, string(content), authority.CAKey[28:64])

	// The leader signs these, and each node's certificate.
	permitted := []*user{addUser(t, cluster, "artist", "/show")}
	nodes := slices.DeleteFunc(listNodes(t, cluster), func(node devcluster.Node) bool { return node.Name == removedName })
	for _, node := range nodes {
		cluster.MustRun(t, "renew-certificate", "--config", getNodeConfigPath(cluster, node))
	}
	refused := []*user{
		openIdentity(t, removed.Client),
		openUnrecordedIdentity(t, removed, rpc.Peer{Name: "other", Role: rpc.RoleAdmin, CredentialID: 7}),
		openUnrecordedIdentity(t, removed, permitted[0].Config.Peer()),
		openUnrecordedIdentity(t, removed, rpc.Peer{Name: nodes[0].Name, Role: rpc.RoleServer, Kind: rpc.KindCatalog}),
		openUnrecordedIdentity(t, removed, rpc.Peer{Name: "other", Role: rpc.RoleServer, Kind: rpc.KindProxy}),
	}
	requireResult := func(users []*user, expected error) {
		for _, node := range nodes {
			for _, caller := range users {
				caller.waitForPingResult(node.Address, expected)
			}
		}
	}
	requireResult(refused, nil)
	cluster.MustRun(t, "catalog", "remove", removedName)
	requireResult(refused, errcode.PermissionDenied)

	require.NoError(t, cluster.Down(t.Context()))
	for _, node := range nodes {
		require.NoError(t, cluster.StartNode(t.Context(), node.Name))
	}
	cluster.WaitUntilHealthy(t)
	requireResult(refused, errcode.PermissionDenied)
	requireResult(permitted, nil)
	permitted[0].runCommand(0, "put", writeLocalFile(t, 1), "/show/scene")

	require.NoError(t, cluster.StartNode(t.Context(), removedName))
	cluster.MustRun(t, "catalog", "add", removedName, removed.Address)
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		return status.Healthy && len(status.Nodes) == len(nodes)+1
	})
}

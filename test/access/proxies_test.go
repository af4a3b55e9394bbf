package access_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func getAddress(t *testing.T, cluster *clustertest.Cluster, name string) string {
	node, err := cluster.GetNode(name)
	require.NoError(t, err)
	return node.Address
}

func TestCatalogDecidesTheGrantsAndTheRevocationOfAForwardedRequest(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	cluster.MustRun(t, "mkdir", "/show")
	cluster.MustRun(t, "mkdir", "/secret")
	artist, proxyAddress := addUser(t, cluster, "artist", "/show"), getAddress(t, cluster, "proxy-1")
	lookUp := func(path string) error {
		_, err := protocol.Lookup.Call(t.Context(), artist.Caller, proxyAddress, &protocol.LookupRequest{Path: path})
		return err
	}
	testwait.Until(t, clustertest.Timeout, pollInterval, func() bool { return lookUp("/show") == nil },
		func() any { return lookUp("/show") })
	require.ErrorIs(t, lookUp("/secret"), errcode.PermissionDenied)

	// A proxy serves no administration, and takes no origin from its clients.
	admin := openUser(t, cluster.AdminConfigPath())
	_, err := protocol.ListUsers.Call(t.Context(), admin.Caller, proxyAddress, &protocol.Empty{})
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	_, err = protocol.Lookup.Call(rpc.WithOrigin(t.Context(), admin.Config.Peer()), artist.Caller, proxyAddress,
		&protocol.LookupRequest{Path: "/secret"})
	require.ErrorIs(t, err, errcode.PermissionDenied)

	cluster.MustRun(t, "user", "revoke", "artist")
	require.ErrorContains(t, lookUp("/show"), "revoked")
}

func TestProxyAdministersNothingAndForwardsNothingAfterItsRemoval(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.CatalogCount = 1
	cluster := clustertest.Start(t, options)
	proxy, leader := openNode(t, cluster, "proxy-1", rpc.KindProxy), getAddress(t, cluster, "catalog-1")
	ctx := rpc.WithOrigin(t.Context(), openUser(t, cluster.AdminConfigPath()).Config.Peer())

	_, addError := protocol.AddUser.Call(ctx, proxy.Caller, leader, &protocol.User{Name: "new", CredentialId: 1})
	_, renewError := protocol.RenewCertificate.Call(ctx, proxy.Caller, leader, &protocol.Empty{})
	_, removeError := protocol.RemoveProxy.Call(ctx, proxy.Caller, leader, &protocol.RemoveProxyRequest{Name: "proxy-2"})
	for _, err := range []error{addError, renewError, removeError} {
		require.ErrorContains(t, err, "may not forward")
	}

	lookUp := func() error {
		_, err := protocol.Lookup.Call(ctx, proxy.Caller, leader, &protocol.LookupRequest{Path: "/"})
		return err
	}
	require.NoError(t, lookUp())
	cluster.MustRun(t, "proxy", "remove", "proxy-1")
	testwait.Until(t, clustertest.Timeout, pollInterval, func() bool {
		return errors.Is(lookUp(), errcode.Unavailable)
	}, func() any { return lookUp() })
	require.ErrorContains(t, lookUp(), "was removed")
}

func TestProxyThatRestartsWithoutACatalogPassesProbesAndServesNoBlock(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	artist, proxyAddress := addUser(t, cluster, "artist", "/show"), getAddress(t, cluster, "proxy-1")
	require.NoError(t, cluster.Down(t.Context()))
	require.NoError(t, cluster.StartNode(t.Context(), "proxy-1"))
	probe := func() error {
		_, err := protocol.ProbeProxy.Call(t.Context(), artist.Caller, proxyAddress, &protocol.ProxyProbe{})
		return err
	}
	testwait.Until(t, clustertest.Timeout, pollInterval, func() bool { return probe() == nil },
		func() any { return probe() })
	_, err := protocol.ProxyGet.Call(t.Context(), artist.Caller, proxyAddress, &protocol.ProxyGetRequest{})
	require.ErrorIs(t, err, errcode.Unavailable)
}

package access_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// Every replica serves lookups, so it does not matter which one leads.
func TestReplicaForwardsOnlyWhatAProxyMayAndAsItsCaller(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.CatalogCount = 3
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "mkdir", "/show")
	cluster.MustRun(t, "mkdir", "/secret")
	artist, admin := addUser(t, cluster, "artist", "/show"), openUser(t, cluster.AdminConfigPath())
	forwarder, target := getAddress(t, cluster, "catalog-1"), getAddress(t, cluster, "catalog-2")
	forward := func(caller *user, address string, method *rpc.Descriptor, request proto.Message) error {
		body, err := proto.Marshal(request)
		require.NoError(t, err)
		response, err := protocol.CallLeader.Call(t.Context(), caller.Caller, forwarder,
			&protocol.CallLeaderRequest{Address: address, MethodId: uint32(method.ID), Body: body})
		return cmp.Or(err, response.GetError().Decode())
	}
	waitForResult := func(path string, expected errcode.Code) {
		lookUp := func() error {
			return forward(artist, target, protocol.Lookup.Descriptor, &protocol.LookupRequest{Path: path})
		}
		testwait.Until(t, clustertest.Timeout, pollInterval, func() bool { return errcode.Classify(lookUp()) == expected },
			func() any { return lookUp() })
	}
	waitForResult("/show", 0)
	waitForResult("/secret", errcode.PermissionDenied)
	require.ErrorContains(t, forward(admin, target, protocol.ListUsers.Descriptor, &protocol.Empty{}), "does not forward")
	require.ErrorContains(t, forward(artist, getAddress(t, cluster, "proxy-1"), protocol.Lookup.Descriptor,
		&protocol.LookupRequest{Path: "/show"}), "not that of another voter")
	cluster.MustRun(t, "user", "revoke", "artist")
	waitForResult("/show", errcode.PermissionDenied)
}

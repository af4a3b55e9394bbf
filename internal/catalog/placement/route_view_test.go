package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func TestTableAndChangesReproduceTheMap(t *testing.T) {
	h, network, mux := newHarness(t, 6, 1), rpctest.NewNetwork(), new(rpc.Mux)
	h.RegisterHandlers(mux)
	network.Attach("catalog", mux)
	client := catalogclient.New(
		sched.System, network.NewCaller(rpc.Peer{Role: rpc.RoleServer}), []string{"catalog"}, time.Minute)
	fetchChanges := func() []*protocol.Route {
		update, err := catalogclient.FetchRouteUpdate(t.Context(), client, 0)
		require.NoError(t, err)
		routes := update.Table.DecodeRoutes()
		for _, changed := range update.Changes {
			routes[changed.Partition-1] = changed
		}
		for index, expected := range h.clusterMap.listRoutes() {
			routes[index].Generation = expected.Generation
			require.True(t, proto.Equal(expected, routes[index]), "expected %v, got %v", expected, routes[index])
		}
		return update.Changes
	}
	require.Empty(t, fetchChanges())
	h.removeFirstServer()
	h.sendHeartbeats()
	h.runPass()
	require.NotEmpty(t, fetchChanges()[0].FormerMembers)
	h.now += routeTableLifetime
	require.Empty(t, fetchChanges())
}

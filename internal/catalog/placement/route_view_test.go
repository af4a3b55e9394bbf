package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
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

func TestTableIsEncodedAgainAfterAPageOfChanges(t *testing.T) {
	var cache routeTableCache
	for _, versions := range [][2]uint64{{1, 1}, {1 + routePageSize, 1}, {2 + routePageSize, 2 + routePageSize}} {
		table, err := cache.getTable(&routeView{version: versions[0]}, 0)
		require.NoError(t, err)
		var decoded protocol.RouteTable
		require.NoError(t, proto.Unmarshal(table.ProtoReflect().GetUnknown(), &decoded))
		require.Equal(t, versions[1], decoded.Version)
	}
}

func TestTableDownloadsAreRefusedAboveTheirRate(t *testing.T) {
	var cache routeTableCache
	view := &routeView{version: 1, routes: slices.Repeat(newHarness(t, 6, 1).clusterMap.listRoutes(), 2000)}
	sentBytes := 0
	for now := time.Duration(0); now < 2*time.Second; now += 100 * time.Microsecond {
		table, err := cache.getTable(view, now)
		if err != nil {
			require.ErrorIs(t, err, errcode.Overloaded)
		}
		sentBytes += proto.Size(table)
	}
	require.InEpsilon(t, 2*tableBytesPerSecond, sentBytes, 0.05)
}

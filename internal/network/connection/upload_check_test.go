package connection

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestUploadNeedsEveryMemberOfOneRoute(t *testing.T) {
	network := rpctest.NewNetwork()
	routes := []*protocol.Route{
		{Members: []*protocol.Replica{{Address: "a"}, {Address: "b"}}},
		{Members: []*protocol.Replica{{Address: "a"}, {Address: "c"}}},
	}
	network.Attach("a", new(rpc.Mux))
	require.ErrorContains(t, pingAnyRoute(t.Context(), network.NewCaller(rpc.Peer{}), routes), "ping b")
	network.Attach("c", new(rpc.Mux))
	require.NoError(t, pingAnyRoute(t.Context(), network.NewCaller(rpc.Peer{}), routes))
}

package catalogclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// replacedCluster has a catalog at the address "new", which each of informedServers names twice.
type replacedCluster struct {
	changingCatalog
	informedServers   []string
	routeRequestCount atomic.Int64
}

func (c *replacedCluster) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.GetRoutes.Descriptor {
		c.routeRequestCount.Add(1)
		route := &protocol.Route{Members: []*protocol.Replica{{Address: "b1"}, {Address: "b2"}}}
		body, err := proto.Marshal(&protocol.GetRoutesResponse{Routes: []*protocol.Route{route}})
		return rpc.Message{Body: body}, err
	}
	if !slices.Contains(c.informedServers, address) {
		return c.changingCatalog.Call(ctx, address, method, body, payload)
	}
	replica := &protocol.CatalogReplica{Address: "new"}
	body, err := proto.Marshal(&protocol.CatalogReplicaList{Replicas: []*protocol.CatalogReplica{replica, replica}})
	return rpc.Message{Body: body}, err
}

func TestClientFindsTheCatalogThatTwoBlockServersName(t *testing.T) {
	for expected, informedServers := range map[string][]string{"old": {"b2"}, "new": {"b2", "b3"}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &replacedCluster{informedServers: informedServers}
			cluster.setAddresses([]string{"new"})
			client := New(sched.System, cluster, []string{"old"}, 10*time.Second)
			route := &protocol.Route{Members: []*protocol.Replica{{Address: "b1"}, {Address: "b2"}, {Address: "b3"}}}
			client.ObserveBlockServers([]*protocol.Route{route, route})
			go client.FollowMembership(t.Context(), time.Minute)
			time.Sleep(5 * time.Second)
			require.Equal(t, []string{expected}, client.ListAddresses())
		})
	}
}

func TestClientWithoutALeaseFindsAReplacedCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &replacedCluster{informedServers: []string{"b1", "b2"}}
		cluster.setAddresses([]string{"old"})
		client := New(sched.System, cluster, []string{"old"}, 10*time.Second)
		client.TrackBlockServers()
		go client.FollowMembership(t.Context(), time.Minute)
		time.Sleep(blockServerRefreshInterval + time.Minute)
		cluster.setAddresses([]string{"new"})
		time.Sleep(5 * time.Second)
		require.Equal(t, []string{"new"}, client.ListAddresses())
		require.EqualValues(t, 2, cluster.routeRequestCount.Load())
	})
}

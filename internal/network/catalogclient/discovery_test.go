package catalogclient

import (
	"context"
	"slices"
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
	informedServers []string
}

func (c *replacedCluster) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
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

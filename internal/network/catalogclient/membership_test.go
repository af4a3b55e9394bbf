package catalogclient

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// changingCatalog is a catalog whose first member leads. Other addresses are unreachable.
type changingCatalog struct{ addressList }

func (c *changingCatalog) Call(
	_ context.Context, address string, method *rpc.Descriptor, _ []byte, _ [][]byte,
) (rpc.Message, error) {
	members := c.getAddresses()
	switch {
	case !slices.Contains(members, address):
		return rpc.Message{}, errcode.Unreachable
	case method == protocol.ListCatalogReplicas.Descriptor:
		list := &protocol.CatalogReplicaList{IsFromLeader: address == members[0]}
		for _, member := range members {
			list.Replicas = append(list.Replicas, &protocol.CatalogReplica{Address: member, Role: "follower"})
		}
		list.Replicas[0].Role = "leader"
		body, err := proto.Marshal(list)
		return rpc.Message{Body: body}, err
	case address != members[0]:
		return rpc.Message{}, errcode.NotLeader
	}
	return rpc.Message{}, nil
}

func TestIdleClientFollowsTheMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		catalog := &changingCatalog{}
		catalog.setAddresses([]string{"a", "b", "c"})
		client := New(sched.System, catalog, catalog.getAddresses(), 10*time.Second)
		go client.FollowMembership(t.Context(), time.Minute)
		// The last change is a restore at the initial addresses.
		for _, members := range []string{"c b d", "d b e", "f d e", "b a c"} {
			catalog.setAddresses(strings.Fields(members))
			time.Sleep(5 * time.Second)
			require.Equal(t, catalog.getAddresses(), client.ListAddresses())
			_, err := Call(t.Context(), client, protocol.GetSettings, &protocol.Empty{})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
	})
}

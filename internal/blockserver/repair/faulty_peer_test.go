package repair_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// declareFaulty adds s to the FaultyServers of every heartbeat's response. If isIsolated, no peer can list s.
func (c *cluster) declareFaulty(s *server, isIsolated bool) {
	c.SetInterceptor(func(
		_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
	) (rpc.Message, error) {
		if isIsolated && request.Method == protocol.ListPartition.Descriptor && request.Destination == s.Address {
			return rpc.Message{}, errcode.Unreachable
		}
		reply, err := deliver()
		if err == nil && request.Method == protocol.SendServerHeartbeat.Descriptor {
			addition := &protocol.ServerHeartbeatResponse{FaultyServers: []string{s.Address}}
			reply.Body, err = proto.MarshalOptions{}.MarshalAppend(slices.Clone(reply.Body), addition)
		}
		return reply, err
	})
}

func TestSyncSkipsAFaultyPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.declareFaulty(c.Servers[0], true)
		c.Servers[1].Restart()
		c.waitUntil("the restarted server is ready", func() bool {
			return c.Servers[1].Services.Repair.CheckReadiness() == nil
		})
	})
}

func TestLastCopyIsFetchedFromAFaultyPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		c.declareFaulty(c.Servers[0], false)
		time.Sleep(quiescenceDelay)
		for _, s := range c.Servers[1:] {
			c.corruptBlock(s, damaged)
		}
		for _, s := range c.Servers[1:] {
			require.False(t, holdsBlock(s, damaged))
		}
		c.waitUntil("the block has three copies", func() bool { return len(c.listHolders(damaged)) == 3 })
	})
}

func TestRestartedMembersSyncWithAFaultyPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.declareFaulty(c.Servers[0], false)
		c.stop(c.Servers[1:]...)
		c.start(c.Servers[1:]...)
		for _, s := range c.Servers[1:] {
			c.waitUntil("the restarted server is ready", func() bool { return s.Services.Repair.CheckReadiness() == nil })
		}
	})
}

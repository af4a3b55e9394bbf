package repair_test

import (
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func (c *cluster) waitForAlert(name string) {
	c.waitUntil("alert "+name, func() bool { return slices.Contains(c.listAlertNames(), name) })
}

func TestUnreadableLastCopyIsKeptAndRetried(t *testing.T) {
	for name, isDrained := range map[string]bool{"on a member": false, "on a former member": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 4, func(t *testing.T, c *cluster) {
				route := c.listRoutes()[0]
				suspect, holder := c.newBlock(route.Partition, 0), c.findServer(route.Members[0])
				require.NoError(t, c.putBlocks(route, suspect))
				holder.Disk.SetReadFault(func([]byte) error { return syscall.EIO })
				for _, member := range route.Members[1:] {
					c.corruptBlock(c.findServer(member), suspect)
				}
				require.Empty(t, c.listHolders(suspect))
				c.waitForAlert("blocks_unavailable")
				if isDrained {
					c.drainServer(holder)
					c.waitUntil("the other replicas are dropped", func() bool { return len(holder.Store.ListReplicas()) <= 1 })
					c.waitUntil("the cause is reported", func() bool {
						response, err := catalogclient.Call(t.Context(), c.catalog, protocol.ListServers, &protocol.Empty{})
						require.NoError(t, err)
						return response.Servers[slices.Index(c.Servers, holder)].UnreadableMoveCount == 1
					})
				}

				holder.Disk.SetReadFault(nil)
				c.waitUntilHealthy()
			})
		})
	}
}

func TestUnreadableBlocksDoNotStopTheDrainOfOtherPartitions(t *testing.T) {
	const damagedCount = 6
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		drained := c.Servers[0]
		for _, replica := range drained.Store.ListReplicas()[:damagedCount] {
			route := c.listRoutes()[replica.Partition-1]
			damaged := c.newBlock(route.Partition, 0)
			require.NoError(t, c.putBlocks(route, damaged))
			for _, member := range route.Members {
				c.corruptBlock(c.findServer(member), damaged)
			}
		}
		c.drainServer(drained)
		c.waitUntil("only the damaged partitions remain", func() bool {
			return len(drained.Store.ListReplicas()) == damagedCount
		})
	})
}

func TestServerThatAcceptsNoCallsIsNotHealthy(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		allow := c.refuseCalls(protocol.Ping.Descriptor, nil)
		c.waitForAlert("block_server_unreachable")
		require.False(t, c.getStatus().Healthy)
		allow()
		c.waitUntilHealthy()
	})
}

// A restored catalog finds the same state if every copy of a partition has moved since its backup.
func TestPartitionIsNoLongerLostOnceAnUnlistedCopyIsReported(t *testing.T) {
	runCluster(t, 6, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		var holders []*server
		for _, member := range c.listRoutes()[0].Members {
			holders = append(holders, c.findServer(member))
		}
		c.stop(holders...)
		for _, holder := range holders {
			c.forceRemoval(holder)
		}
		c.waitForAlert("partitions_lost")
		c.start(holders[0])
		c.waitUntilHealthy()
		require.NotContains(t, c.listAlertNames(), "partitions_lost")
	})
}

package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
)

func TestOpeningStoreIsDownUntilItJoins(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		s := c.Servers[0]
		opened, routes := storeset.NewEntry(s.Store), c.listRoutes()
		opening := opened
		opening.Store, opening.StartTime = nil, c.Scheduler.Now()
		s.Services.Stores.Put(opening)
		c.waitUntil("the store is reported", func() bool { return slices.Contains(c.listAlertNames(), "store_opening") })
		require.False(t, c.getStatus().Healthy)
		require.NotContains(t, c.listAlertNames(), "block_server_down")

		s.Services.Stores.Put(opened)
		c.waitUntilHealthy()
		require.Zero(t, c.countCopiedBlocks())
		for index, route := range routes {
			require.Equal(t, route.Generation, c.listRoutes()[index].Generation)
		}

		opening.StartTime -= 24 * time.Hour
		s.Services.Stores.Put(opening)
		c.waitUntil("its blocks are copied elsewhere", func() bool {
			return c.countCopiedBlocks() > 0 && c.getStatus().UnderReplicatedBlocks == 0
		})
		s.Services.Stores.Put(opened)
		c.waitUntilStable()
	})
}

func TestStoreLeavesAndJoinsARunningServer(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		s := c.Servers[0]
		s.Services.Stores.RemoveEntry(storeset.NewEntry(s.Store))
		c.waitUntil("its blocks are copied elsewhere", func() bool { return c.countCopiedBlocks() > 0 })
		c.waitUntilHealthy()
		for _, route := range c.listRoutes() {
			for _, member := range route.Members {
				require.NotEqual(t, s.Address, member.Address)
			}
		}
		s.Services.Stores.Put(storeset.NewEntry(s.Store))
		c.waitUntilStable()
	})
}

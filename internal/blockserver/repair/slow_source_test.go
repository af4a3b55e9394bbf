package repair_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

func TestSmallBlocksAreCopiedFromASlowDisk(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		route := c.listRoutes()[0]
		for range 200 {
			require.NoError(t, c.putBlocks(route, c.newBlock(route.Partition, 0)))
		}
		c.Servers[0].Disk.SetReadFault(func([]byte) error {
			time.Sleep(time.Second)
			return nil
		})
		c.restartWithDisk(c.Servers[1], storetest.NewDisk())
		c.restartWithDisk(c.Servers[2], storetest.NewDisk())
		time.Sleep(8 * time.Minute)
		c.Servers[0].Disk.SetReadFault(nil)
		c.requireThreeCopies()
	})
}

func TestBusySourceSuppliesLessThanItsPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		route := c.listRoutes()[0]
		for range 32 {
			require.NoError(t, c.putBlocks(route, c.newBlock(route.Partition, 1<<20)))
		}
		var readCounts [2]atomic.Int64
		for index, delay := range []time.Duration{400 * time.Millisecond, 50 * time.Millisecond} {
			c.Servers[index].Disk.SetReadFault(func(content []byte) error {
				if len(content) >= 1<<20 {
					readCounts[index].Add(1)
					time.Sleep(delay)
				}
				return nil
			})
		}
		c.restartWithDisk(c.Servers[2], storetest.NewDisk())
		c.waitUntil("the blocks are copied", func() bool { return c.countCopiedBlocks() == 32 })
		require.Equal(t, []int64{8, 24}, []int64{readCounts[0].Load(), readCounts[1].Load()})
	})
}

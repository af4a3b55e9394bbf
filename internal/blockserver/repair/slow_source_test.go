package repair_test

import (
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

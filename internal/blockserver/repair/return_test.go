package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

func TestServerThatReturnsAfterItsRepairKeepsItsCopies(t *testing.T) {
	runCluster(t, 5, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		returning := c.Servers[0]
		blockCount := returning.Store.Usage().BlockCount
		c.stop(returning)
		time.Sleep(repairDelay + quiescenceDelay)
		require.Equal(t, blockCount, c.countCopiedBlocks())

		c.start(returning)
		c.waitUntilStable()
		require.InEpsilon(t, blockCount, returning.Store.Usage().BlockCount, 0.2)
		require.InEpsilon(t, blockCount, c.countCopiedBlocks(), 0.1)
	})
}

func TestSweptRowsComeOnlyFromAPeerAtThatCycle(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.blocks = c.writeBlocks()[:1]
		live, behind := c.blocks[0].Key(), c.Servers[0]
		listRows := func(cycle uint64) ([]store.Row, error) {
			return behind.Services.Repair.ListSweptRows(t.Context(), behind.Store.ID(), live.Partition, cycle)
		}
		_, err := listRows(1)
		require.ErrorIs(t, err, errcode.NotFound)

		c.releaseCycle()(c.Servers[2])
		rows, err := listRows(1)
		require.NoError(t, err)
		require.Equal(t, []store.Row{{Key: live}}, rows)

		c.releaseCycle()(c.Servers[2])
		_, err = listRows(1)
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

func TestReleaseOfPartialCopyChecksOnlyItsBlocks(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		releasedBytes := c.Servers[0].Store.Usage().LiveBytes
		detached := c.detachDisk()
		for range 4 {
			c.writeBlocks()
		}
		c.Servers[0].Restart() // This discards its record of having checked the blocks that it copied.
		c.waitUntilStable()
		for _, s := range c.Servers[:3] {
			c.corruptBlock(s, damaged)
		}
		c.start(detached)
		copyCount := int64(len(detached.Store.ListReplicas()))
		c.waitUntil("the copies are dropped", func() bool {
			return detached.Services.Repair.Statistics().DroppedReplicas >= copyCount
		})
		require.NotEmpty(t, c.listHolders(damaged))
		time.Sleep(quiescenceDelay) // The other members replace the damaged records that listHolders has found.
		c.waitUntilStable()
		var checkedBytes int64
		for _, s := range c.Servers {
			checkedBytes += s.Services.Repair.Statistics().ScrubbedBytes
		}
		require.Positive(t, checkedBytes)
		require.LessOrEqual(t, checkedBytes, releasedBytes)
	})
}

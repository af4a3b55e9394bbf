package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// requireCopiesThroughout asserts for duration that no block has lost a copy other than those on stopped servers.
func (c *cluster) requireCopiesThroughout(duration time.Duration) {
	c.t.Helper()
	minimum := block.ReplicaCount - len(c.Servers) + len(c.listRunningServers())
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		synctest.Wait()
		for _, expected := range c.blocks {
			require.GreaterOrEqual(c.t, len(c.listHolders(expected)), minimum)
		}
	}
}

func TestScenario09SourceKilledDuringRebalance(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		resume := c.pauseResponses(protocol.CopyBlocks.Descriptor)
		added := c.addServer(1 << 30)
		c.waitUntil("a move has begun", func() bool { return added.Store.Usage().MissingCount > 0 })
		routes := c.listRoutes()
		source := c.findServer(routes[len(routes)-1].FormerMembers[0])
		c.stop(source)
		resume()
		c.requireCopiesThroughout(quiescenceDelay)
		c.start(source)
		c.requireCopiesThroughout(quiescenceDelay)
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
	})
}

func TestScenario09PlacementRevertedDuringStaggeredRestarts(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		for index, s := range c.Servers {
			c.drainServer(s)
			c.requireCopiesThroughout(time.Duration(index+1) * 700 * time.Millisecond)
			require.NoError(t, c.setServerState(s, protocol.ServerState_SERVER_STATE_ACTIVE))
			c.requireCopiesThroughout(700 * time.Millisecond)
		}
		require.Positive(t, c.Leader.Placement.Statistics().ReleaseCount)
		c.stop(c.Servers...)
		for _, s := range c.Servers {
			time.Sleep(repairDelay / 2)
			c.start(s)
			c.requireCopiesThroughout(2 * time.Second)
		}
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
	})
}

func TestScenario11ReturningServerRevivesNothing(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.blocks = c.writeBlocks()[:20]
		// The live blocks are in so few partitions that one server may have none.
		returning := c.Servers[slices.IndexFunc(c.Servers, func(s *server) bool { return holdsBlock(s, c.blocks[0]) })]
		c.stop(returning)
		c.collectGarbage()
		c.start(returning)
		c.waitUntilStable()
		require.Zero(t, c.countCopiedBlocks())

		liveCount := len(c.listBlocksOn(returning))
		c.drainServer(returning)
		c.waitUntilStable()
		require.EqualValues(t, liveCount, c.countCopiedBlocks())
		c.requireOnlyLiveBlocks()
	})
}

// This is also the directed test of R12: only a missing row that still exists is filled.
func TestScenario11DelayedCopyIsRefusedAfterSweep(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		resume := c.pauseResponses(protocol.CopyBlocks.Descriptor)
		c.restartWithDisk(c.Servers[0], storetest.NewDisk())
		time.Sleep(quiescenceDelay)
		c.blocks = nil
		c.collectGarbage()
		resume()
		for range 100 {
			time.Sleep(50 * time.Millisecond)
			require.NotContains(t, c.listAlertNames(), "blocks_unavailable")
		}
		require.Positive(t, c.countCopiedBlocks())
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
	})
}

func TestScenario11RowsSweptOnlyOnPeersRaiseNoAlert(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.blocks = c.writeBlocks()[:20]
		allowCopies := c.refuseCalls(protocol.CopyBlocks.Descriptor, nil)
		c.restartWithDisk(c.Servers[0], storetest.NewDisk())
		time.Sleep(quiescenceDelay)
		sweep := c.releaseCycle()
		sweep(c.Servers[1:]...)
		allowCopies()
		c.waitUntilStable()
		require.Positive(t, c.Servers[0].Store.Usage().MissingCount)
		require.NotContains(t, c.listAlertNames(), "blocks_unavailable")
		sweep(c.Servers[0])
		c.requireOnlyLiveBlocks()
	})
}

func TestScenario14FullServersRestartAndResumeAfterGC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for range 4 {
			c.addServer(16 << 20)
		}
		c.waitUntilStable()
		c.writeBlocks()
		c.stop(c.Servers[0])
		time.Sleep(quiescenceDelay)
		isFull := func() bool {
			return errcode.Classify(c.Leader.Placement.GetWritablePartitions().Error.Decode()) == errcode.NoSpace
		}
		fillCluster := func() bool {
			for _, route := range c.Leader.Placement.GetWritablePartitions().Routes {
				_ = c.putBlocks(route, c.newBlock(route.Partition, 60<<10)) // Puts fail until a heartbeat reports the usage.
			}
			return isFull()
		}
		c.waitUntil("the cluster is full", fillCluster)
		c.stop(c.Servers[1:]...)
		c.start(c.Servers[1:]...)
		time.Sleep(repairDelay)
		c.waitUntil("the cluster is full", fillCluster)
		require.Contains(t, c.listAlertNames(), "cluster_full")
		c.requireCopiesThroughout(100 * time.Millisecond)

		c.blocks = c.blocks[:len(c.blocks)/2]
		c.collectGarbage()
		for _, s := range c.listRunningServers() {
			c.waitUntil("the space is reclaimed", func() bool {
				hasMore, err := s.Store.Reclaim()
				require.NoError(t, err)
				return !hasMore
			})
		}
		time.Sleep(quiescenceDelay)
		require.NotEmpty(t, c.writeBlocks())
		c.requireThreeCopies()
	})
}

package repair_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestCopyMadeAtJoiningIsNoCheckForALaterRelease(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		detached := c.detachDisk()
		for _, s := range c.Servers[:3] {
			c.corruptBlock(s, damaged)
		}
		c.start(detached)
		time.Sleep(quiescenceDelay)
		require.Positive(t, detached.Services.Repair.Statistics().DroppedReplicas)
		require.NotEmpty(t, c.listHolders(damaged))
	})
}

// freeBeforeRestore returns a block that only the first server has, because the others freed it in an earlier era.
func (c *cluster) freeBeforeRestore() store.Block {
	restored := c.writeBlocks()[0]
	c.blocks = nil
	c.releaseCycle()(c.Servers[1:]...)
	c.blocks = []store.Block{restored}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sweepState.Cycle += block.CounterStride
	return restored
}

func TestTombstoneOfEarlierEraDoesNotPreventRepair(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		restored := c.freeBeforeRestore()
		c.releaseCycle()(c.Servers[1])
		time.Sleep(quiescenceDelay)
		require.True(t, holdsBlock(c.Servers[1], restored))
	})
}

func TestJoiningMemberIgnoresTombstoneOfEarlierEra(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		restored := c.freeBeforeRestore()
		c.releaseCycle()(c.Servers[1])
		c.addServer(1 << 30)
		time.Sleep(time.Second / 10)
		c.drainServer(c.Servers[0])
		c.waitUntil("the drain has ended", func() bool { return len(c.Servers[0].Store.ListReplicas()) == 0 })
		require.NotEmpty(t, c.listHolders(restored))
	})
}

func TestSkippedFamilyKeepsNoTombstoneOfEarlierEra(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		restored := c.freeBeforeRestore()
		plan := store.SweepPlan{
			Cycle: c.sweepState.Cycle + 1, Closed: c.sweepState.Closed, Skipped: []block.FamilyID{restored.Family},
		}
		for _, s := range c.Servers {
			_, err := s.Store.Sweep(restored.Key().Partition, plan, func(func(block.Key, error) bool) {})
			require.NoError(t, err)
		}
		time.Sleep(quiescenceDelay)
		c.requireThreeCopies()
	})
}

func TestFullStoreReplacesMoreDamagedBlocksThanFitAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for range block.ReplicaCount {
			c.addServer(4 << 20)
		}
		c.waitUntilStable()
		route, full := c.listRoutes()[0], c.Servers[0]
		for c.putBlocks(route, c.newBlock(route.Partition, 60<<10)) == nil {
		}
		damaged := c.blocks[:6]
		resume := c.pauseResponses(protocol.ListPartition.Descriptor)
		for _, target := range damaged {
			c.corruptBlock(full, target)
			require.False(t, holdsBlock(full, target))
		}
		resume()
		c.waitUntil("the damaged blocks are replaced", func() bool {
			_, _ = full.Store.Reclaim()
			return full.Store.Usage().MissingCount == 0
		})
		c.requireThreeCopies()
	})
}

func TestConfirmationCarriesTheMembersOwnCycle(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		detached := c.detachDisk()
		c.collectGarbage()
		var countsByCycle [2]atomic.Int64
		c.SetInterceptor(func(
			_ context.Context, call blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			if call.Method == protocol.SendServerHeartbeat.Descriptor {
				request, err := call.Method.DecodeRequest(call.Body)
				blocklayer.PanicOnError(err)
				for _, report := range request.(*protocol.ServerHeartbeatRequest).Reports {
					for _, confirmation := range report.Sync.GetConfirmations() {
						countsByCycle[confirmation.OldestSweptCycle].Add(1)
					}
				}
			}
			return deliver()
		})
		c.start(detached)
		time.Sleep(quiescenceDelay)
		require.Zero(t, countsByCycle[0].Load())
		require.Positive(t, countsByCycle[1].Load())
	})
}

func TestServerKnowsBeforeTheLeaderThatItMayCountAsDown(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		isolated := c.Servers[0]
		require.False(t, isolated.Services.Repair.MayCountAsDown())
		c.refuseCalls(protocol.SendServerHeartbeat.Descriptor, isolated)
		c.refuseCalls(protocol.SendKeepalive.Descriptor, isolated)
		c.refuseCalls(protocol.GetKeepalive.Descriptor, nil)
		c.waitUntil("the server is down", func() bool { return slices.Contains(c.listAlertNames(), "block_server_down") })
		require.True(t, isolated.Services.Repair.MayCountAsDown())
	})
}

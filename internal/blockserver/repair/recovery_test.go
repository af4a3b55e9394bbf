package repair_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func runSmallClusters(t *testing.T, test func(*testing.T, *cluster)) {
	for _, serverCount := range []int{3, 4, 6} {
		t.Run(fmt.Sprintf("server_count=%d", serverCount), func(t *testing.T) { runCluster(t, serverCount, test) })
	}
}

func TestFreshClusterBecomesWritableAndStaysHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		require.False(t, c.getStatus().Healthy)
		require.ErrorIs(t, c.Leader.Placement.GetWritablePartitions().Error.Decode(), errcode.Unavailable)
		for range 6 {
			c.addServer(1 << 30)
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Second)
		for range 200 {
			require.True(t, c.getStatus().Healthy)
			require.NotEmpty(t, c.Leader.Placement.GetWritablePartitions().Routes)
			time.Sleep(25 * time.Millisecond)
		}
		require.Empty(t, c.listAlertNames())
		require.EqualValues(t, 6<<30, c.getStatus().CapacityBytes)
		for _, s := range c.Servers {
			require.InDelta(t, 32, len(s.Store.ListReplicas()), 2)
		}
	})
}

func TestStatusShowsKilledServerWithinTwoSeconds(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		blockCount := c.Servers[0].Store.Usage().BlockCount
		c.stop(c.Servers[0])
		time.Sleep(2 * time.Second)
		require.False(t, c.getStatus().Healthy)
		require.EqualValues(t, blockCount, c.getStatus().UnderReplicatedBlocks)
		require.Contains(t, c.listAlertNames(), "block_server_down")
		time.Sleep(time.Second)
		require.Len(t, c.writeBlocks(), len(c.Leader.Placement.GetWritablePartitions().Routes))

		c.start(c.Servers[0])
		c.waitUntilStable()
		require.Zero(t, c.countCopiedBlocks(), "a server that was down has missed no acknowledged put")
	})
}

func TestNewLeaderIsWritableBeforeAnyHeartbeat(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		allowHeartbeats := c.refuseCalls(protocol.SendServerHeartbeat.Descriptor, nil)
		c.StopLeader()
		c.StartLeader()
		for range 3 {
			require.NotEmpty(t, c.writeBlocks())
			require.False(t, c.getStatus().Healthy)
			time.Sleep(time.Second)
		}
		allowHeartbeats()
		c.waitUntilStable()
		require.Zero(t, c.Leader.Placement.Statistics().ReplacementCount)
	})
}

func TestDownServerIsReplacedAfterRepairDelayAcrossLeaders(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.stop(c.Servers[0])
		for range 3 {
			time.Sleep(repairDelay * 3 / 10)
			c.StopLeader()
			c.StartLeader()
		}
		require.Zero(t, c.countCopiedBlocks())
		time.Sleep(repairDelay * 3 / 10)
		c.requireThreeCopies()
		require.Zero(t, c.getStatus().UnderReplicatedBlocks)

		c.start(c.Servers[0])
		c.waitUntilStable()
		require.InDelta(t, 32, len(c.Servers[0].Store.ListReplicas()), 3)
	})
}

func TestReturningServerIsReinstatedAndCopiesOnlyWhatItLacks(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		returning := c.Servers[0]
		oldBlockCount := returning.Store.Usage().BlockCount
		allowCopies := c.refuseCalls(protocol.CopyBlocks.Descriptor, nil)
		c.stop(returning)
		time.Sleep(repairDelay + quiescenceDelay)
		newBlocks := c.writeBlocks()
		c.start(returning)
		time.Sleep(quiescenceDelay)
		for _, replica := range returning.Store.ListReplicas() {
			require.True(t, replica.IsMember)
		}
		allowCopies()
		c.waitUntilStable()
		lackedCount := returning.Store.Usage().BlockCount - oldBlockCount
		require.Positive(t, lackedCount)
		require.LessOrEqual(t, lackedCount, int64(len(newBlocks)))
		require.Equal(t, lackedCount, c.countCopiedBlocks())
	})
}

func TestTwoOfThreeCopiesDestroyed(t *testing.T) {
	runSmallClusters(t, func(t *testing.T, c *cluster) {
		require.NotEmpty(t, c.writeBlocks())
		c.collectGarbage()
		c.writeBlocks()
		c.stop(c.Servers[0], c.Servers[1])
		c.Servers[0].Disk, c.Servers[1].Disk = storetest.NewDisk(), storetest.NewDisk()
		c.start(c.Servers[0], c.Servers[1])
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
	})
}

func TestEachServerGetsAnEmptyDiskThenAnOldOne(t *testing.T) {
	runSmallClusters(t, func(t *testing.T, c *cluster) {
		for _, s := range c.Servers[:3] {
			require.NotEmpty(t, c.writeBlocks())
			lostDisk := s.Disk.Crash(nil)
			c.restartWithDisk(s, storetest.NewDisk())
			c.waitUntilStable()

			oldDisk := s.Disk.Crash(nil)
			c.blocks = append(c.writeBlocks(), c.blocks[:50]...)
			c.collectGarbage()
			c.restartWithDisk(s, oldDisk)
			c.waitUntilHealthy()

			c.restartWithDisk(s, lostDisk)
			c.waitUntilStable()
		}
		c.collectGarbage()
		c.requireOnlyLiveBlocks()
	})
}

func TestOldDiskIsNotCurrentUntilItHasSynced(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s := c.Servers[0]
		oldDisk := s.Disk.Crash(nil)
		newBlock := c.writeBlocks()[0]
		allowListings := c.refuseCalls(protocol.ListPartition.Descriptor, s)
		c.restartWithDisk(s, oldDisk)
		time.Sleep(quiescenceDelay)
		require.False(t, c.getStatus().Healthy)
		require.EqualValues(t, len(c.blocks), c.getStatus().UnderReplicatedBlocks)
		require.ErrorIs(t, s.Store.CheckBlock(newBlock.Family, newBlock.Pointer), errcode.Unavailable)

		allowListings()
		c.waitUntilStable()
		absent := c.newBlock(uint32(newBlock.Pointer.ID.Partition), 0)
		require.ErrorIs(t, s.Store.CheckBlock(absent.Family, absent.Pointer), errcode.NotFound)
	})
}

func TestFailedDiskIsReplacedAtOnce(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.Servers[0].Disk.SetFault(func(operation storetest.Operation) error {
			if operation.Kind == storetest.Sync {
				return syscall.EIO
			}
			return nil
		})
		c.writeBlocks()
		time.Sleep(quiescenceDelay)
		c.requireThreeCopies()
		require.Contains(t, c.listAlertNames(), "store_failed")
	})
}

func TestHungDiskIsReplacedAndReleasesQueuedPuts(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		s, blocks := c.Servers[0], c.writeBlocks()
		held := blocks[slices.IndexFunc(blocks, func(stored store.Block) bool { return holdsBlock(s, stored) })]
		stored, _ := s.Store.GetReplica(held.Key().Partition)
		resumed, putErrors := make(chan struct{}), make(chan error, 2)
		defer close(resumed)
		s.Disk.SetFault(func(storetest.Operation) error {
			<-resumed
			return nil
		})
		for range cap(putErrors) {
			go func(hung *store.Store) {
				putErrors <- hung.Put(stored.Partition, stored.Generation, []store.Block{held})
			}(s.Store)
			synctest.Wait()
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Len(t, putErrors, 1, "the queued put is refused after a second")
		time.Sleep(time.Minute - time.Second)
		require.NoError(t, s.Store.Err(), "a stall of one minute is tolerated")
		time.Sleep(time.Minute + 2*quiescenceDelay)
		require.Contains(t, c.listAlertNames(), "store_failed")
		c.requireThreeCopies()
		require.Len(t, putErrors, 1)
		require.ErrorIs(t, <-putErrors, errcode.Overloaded)
	})
}

func TestScrubCoversEveryBlockAcrossFrequentRestarts(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s, blocks := c.Servers[0], c.writeBlocks()
		for _, damaged := range blocks {
			c.corruptBlock(s, damaged)
		}
		c.setScrubInterval(3 * quiescenceDelay)
		var corruptCount int64
		for range 4 {
			require.NoError(t, s.Store.SyncRevision()) // It flushes the index, as a sweep does.
			c.stop(s)
			c.start(s)
			time.Sleep(quiescenceDelay)
			corruptCount += s.Services.Repair.Statistics().CorruptBlocks
		}
		require.EqualValues(t, len(blocks), corruptCount)
	})
}

func TestLossOfAllCopiesIsNeverHealthy(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.stop(c.Servers...)
		survivingDisk := c.Servers[0].Disk
		for _, s := range c.Servers {
			s.Disk = storetest.NewDisk()
			c.start(s)
		}
		time.Sleep(quiescenceDelay)
		require.False(t, c.getStatus().Healthy)
		require.Contains(t, c.listAlertNames(), "partitions_lost")
		c.stop(c.Servers...)
		c.start(c.Servers...)
		time.Sleep(quiescenceDelay)
		require.False(t, c.getStatus().Healthy, "after a restart")
		require.Contains(t, c.listAlertNames(), "partitions_lost")
		for _, s := range c.Servers {
			for _, stored := range s.Store.ListReplicas() {
				// The flag must outlast the first member that joined, so the later ones inherit it.
				require.Equal(t, !block.IsFirstGeneration(stored.Generation), stored.IsUnaudited, "partition=%d", stored.Partition)
			}
		}
		c.collectGarbage()
		time.Sleep(quiescenceDelay)
		require.False(t, c.getStatus().Healthy)
		require.Contains(t, c.listAlertNames(), "blocks_unavailable")

		c.restartWithDisk(c.Servers[0], survivingDisk)
		c.waitUntilStable()
	})
}

func TestBlockIsNotUnavailableOnceItsLastHolderHasRestarted(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		c.stop(c.Servers[0])
		for _, s := range c.Servers[1:] {
			c.corruptBlock(s, damaged)
			require.Error(t, s.Store.CheckBlock(damaged.Family, damaged.Pointer))
		}
		time.Sleep(quiescenceDelay)
		require.Contains(t, c.listAlertNames(), "blocks_unavailable")

		allowListings := c.refuseCalls(protocol.ListPartition.Descriptor, nil)
		c.start(c.Servers[0])
		time.Sleep(quiescenceDelay)
		require.False(t, c.getStatus().Healthy)
		require.NotContains(t, c.listAlertNames(), "blocks_unavailable")
		allowListings()
		c.waitUntilStable()
	})
}

func TestLastCopyOnARemovedServerIsRestoredWhenItReturns(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		removed := c.Servers[0]
		c.stop(c.Servers...)
		for _, s := range c.Servers[1:] {
			s.Disk = storetest.NewDisk()
			c.start(s)
		}
		c.addServer(1 << 30)
		getErrorClass := func() errcode.Code {
			time.Sleep(quiescenceDelay)
			_, err := c.Servers[1].Store.Get(c.blocks[0].Family, c.blocks[0].Pointer)
			return errcode.Classify(err)
		}
		// The class depends on whether the store has joined the partition. A client retries after either.
		require.Contains(t, []errcode.Code{errcode.Unavailable, errcode.StaleRoute}, getErrorClass())

		require.ErrorIs(t, c.setServerState(removed, protocol.ServerState_SERVER_STATE_REMOVED), errcode.Conflict)
		c.forceRemoval(removed)
		// The replica joined without a source (IsUnaudited), so it must not answer NotFound: an offline disk may
		// hold the block.
		require.Equal(t, errcode.Unavailable, getErrorClass())
		require.Contains(t, c.listAlertNames(), "partitions_lost")

		c.collectGarbage()
		c.start(removed)
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
		require.Empty(t, removed.Store.ListReplicas())
	})
}

func TestReadRepairAndScrubRestoreDamagedCopies(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		blocks := c.writeBlocks()
		c.corruptBlock(c.Servers[0], blocks[0])
		require.ErrorIs(t, c.Servers[0].Store.CheckBlock(blocks[0].Family, blocks[0].Pointer), errcode.Corrupt)
		c.Servers[0].Services.Repair.RequestRepair(c.Servers[0].Store.ID(), blocks[0].Pointer.ID.Partition)
		synctest.Wait()
		require.True(t, holdsBlock(c.Servers[0], blocks[0]))

		for index, damaged := range blocks[1:] {
			c.corruptBlock(c.Servers[index%3], damaged)
			c.corruptBlock(c.Servers[(index+1)%3], damaged)
		}
		c.setScrubInterval(quiescenceDelay)
		time.Sleep(3 * quiescenceDelay)
		require.EqualValues(t, 2*len(blocks)-1, c.countCopiedBlocks())
		c.waitUntilStable()
	})
}

func TestPlannedMovesKeepTheClusterHealthy(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		requireHealthyThroughout := func() {
			for range 600 {
				time.Sleep(50 * time.Millisecond)
				require.True(t, c.getStatus().Healthy, "%v", c.getStatus())
			}
		}
		require.ErrorIs(t, c.setServerState(c.Servers[0], protocol.ServerState_SERVER_STATE_REMOVED), errcode.Conflict)
		added := c.addServer(1 << 30)
		requireHealthyThroughout()
		require.InEpsilon(t, len(c.blocks)*3/4, added.Store.Usage().BlockCount, 0.15)
		require.Equal(t, added.Store.Usage().BlockCount, c.countCopiedBlocks())

		require.NoError(t, c.setServerState(c.Servers[0], protocol.ServerState_SERVER_STATE_REMOVED))
		requireHealthyThroughout()
		require.Empty(t, c.Servers[0].Store.ListReplicas())
		c.stop(c.Servers[0])
		requireHealthyThroughout()
		require.Len(t, c.getStatus().Nodes, 3)
		c.requireOnlyLiveBlocks()
	})
}

func TestRemovalOfDownServerRepairsAtOnce(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.stop(c.Servers[0])
		time.Sleep(quiescenceDelay)
		require.NoError(t, c.setServerState(c.Servers[0], protocol.ServerState_SERVER_STATE_REMOVED))
		c.waitUntilStable()
		c.start(c.Servers[0])
		c.waitUntilStable()
		require.Empty(t, c.Servers[0].Store.ListReplicas())
	})
}

func TestListingsArePagedAndOmitRowsWithEqualDigests(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		route := c.listRoutes()[0]
		var blocks []store.Block
		for range 10_000 {
			blocks = append(blocks, c.newBlock(route.Partition, 0))
		}
		require.NoError(t, c.putBlocks(route, blocks...))
		s := c.Servers[0]
		c.restartWithDisk(s, storetest.NewDisk())
		c.waitUntilHealthy()

		c.collectGarbage()
		oldDisk := s.Disk.Crash(nil)
		newBlocks := c.writeBlocks()
		c.restartWithDisk(s, oldDisk)
		c.waitUntilHealthy()
		require.EqualValues(t, 2*len(newBlocks), s.Services.Repair.Statistics().ListedRows)
	})
}

// At most one disk loses data between two healthy states, so every acknowledged block must survive.
func TestRandomFaultsConverge(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			runCluster(t, 3+int(seed%3), func(_ *testing.T, c *cluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 3 {
					victim := c.Servers[random.IntN(len(c.Servers))]
					disks := []*storetest.Disk{victim.Disk.Crash(nil), storetest.NewDisk()}
					for range 12 {
						c.injectRandomFault(random, victim, disks)
						time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
					}
					for _, s := range c.Servers {
						if s.Store == nil {
							c.start(s)
						}
					}
					c.waitUntilHealthy()
				}
				c.collectGarbage()
				c.waitUntilStable()
				c.collectGarbage()
				c.requireOnlyLiveBlocks()
			})
		})
	}
}

func (c *cluster) injectRandomFault(random *rand.Rand, victim *server, victimDisks []*storetest.Disk) {
	s := c.Servers[random.IntN(len(c.Servers))]
	switch choice := random.IntN(9); {
	case s.Store == nil:
		c.start(s)
	case choice == 0:
		c.stop(s)
	case choice == 1:
		c.stop(s)
		time.Sleep(repairDelay)
	case choice == 2 && victim.Store != nil:
		c.restartWithDisk(victim, victimDisks[random.IntN(len(victimDisks))].Crash(nil))
	case choice == 3:
		_ = c.setServerState(s, protocol.ServerState(random.IntN(2))) // Draining is refused below four active servers.
	case choice == 4:
		c.StopLeader()
		c.StartLeader()
	case choice == 5:
		c.blocks = c.blocks[len(c.blocks)/2:]
		c.collectGarbage()
	default:
		c.writeBlocks()
	}
}

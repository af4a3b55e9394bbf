package repair_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (c *cluster) listBlocksOn(s *server) []store.Block {
	held := slices.DeleteFunc(slices.Clone(c.blocks), func(candidate store.Block) bool {
		return !holdsBlock(s, candidate)
	})
	require.NotEmpty(c.t, held)
	return held
}

// The syncing replica has an old sweep state, and one peer still has the garbage: only the other peer's
// tombstone tells.
func TestR11SyncSkipsBlocksThatAreDeadOnAnyPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s := c.Servers[0]
		disks := []*storetest.Disk{s.Disk.Crash(nil), storetest.NewDisk()}
		c.blocks = c.writeBlocks()[:10]
		c.releaseCycle()(c.Servers[1])
		for _, disk := range disks {
			c.restartWithDisk(s, disk)
			c.waitUntilStable()
			require.EqualValues(t, 10, s.Store.Usage().BlockCount)
			require.Zero(t, s.Store.Usage().MissingCount)
			require.EqualValues(t, 10, c.Servers[1].Store.Usage().BlockCount)
		}
	})
}

func TestR11SweepBetweenListingAndInsertIsNotUndone(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s := c.Servers[0]
		oldDisk := s.Disk.Crash(nil)
		c.writeBlocks()
		resume := c.pauseResponses(protocol.ListPartition.Descriptor)
		c.restartWithDisk(s, oldDisk)
		time.Sleep(quiescenceDelay)
		c.blocks = nil
		c.releaseCycle()(s)
		resume()
		c.waitUntilStable()
		require.Zero(t, s.Store.Usage().BlockCount+s.Store.Usage().MissingCount)
	})
}

// A replica that adopted its peers' sweep state before adding its rows would take every live block for dead.
func TestR11JoinAdoptsSweepStateTogetherWithItsRows(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.collectGarbage()
		c.drainServer(c.Servers[0])
		c.waitUntilStable()
		require.Empty(t, c.Servers[0].Store.ListReplicas())
		c.requireOnlyLiveBlocks()
		for _, replica := range c.Servers[1].Store.ListReplicas() {
			require.EqualValues(t, 1, replica.SweepState.Cycle)
		}
	})
}

func TestNewPartitionStartsAtTheNewestReleasedCycle(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.collectGarbage()
		added := []*server{c.addServer(1 << 30), c.addServer(1 << 30), c.addServer(1 << 30)}
		c.waitUntilStable()
		require.Len(t, c.listRoutes(), 64)
		for _, replica := range added[0].Store.ListReplicas() {
			require.EqualValues(t, 1, replica.SweepState.Cycle)
		}
	})
}

func TestListingFencesPutsOfTheEarlierGeneration(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		route := c.listRoutes()[0]
		member := route.Members[0]
		request := &protocol.ListPartitionRequest{
			Store: member.Store, Partition: route.Partition, Generation: route.Generation + 1,
		}
		_, err := protocol.ListPartition.Call(t.Context(), c.Caller, member.Address, request)
		require.ErrorIs(t, err, errcode.StaleRoute)

		c.restartWithDisk(c.findServer(route.Members[1]), storetest.NewDisk())
		request.Generation = route.Generation + 2 // The loss and the replacement each raise it.
		_, err = protocol.ListPartition.Call(t.Context(), c.Caller, member.Address, request)
		require.NoError(t, err)
		err = c.findServer(member).Store.Put(block.PartitionID(route.Partition), route.Generation, []store.Block{
			c.newBlock(route.Partition, 0),
		})
		require.ErrorIs(t, err, errcode.StaleRoute)
	})
}

func TestR12FormerMemberCancelsItsRepairs(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		resume := c.pauseResponses(protocol.CopyBlocks.Descriptor)
		c.stop(c.Servers[0])
		time.Sleep(repairDelay + quiescenceDelay)
		require.Positive(t, c.Servers[1].Store.Usage().MissingCount)
		allowListings := c.refuseCalls(protocol.ListPartition.Descriptor, nil)
		c.start(c.Servers[0])
		time.Sleep(quiescenceDelay)
		resume()
		time.Sleep(quiescenceDelay)
		require.Zero(t, c.countCopiedBlocks())
		allowListings()
		c.waitUntilStable()
		c.requireOnlyLiveBlocks()
	})
}

func TestR13FormerMemberKeepsItsCopyUntilAllMembersHoldIt(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		drained := c.Servers[0]
		held := c.listBlocksOn(drained)
		allowCopies := c.refuseCalls(protocol.CopyBlocks.Descriptor, nil)
		c.drainServer(drained)
		time.Sleep(quiescenceDelay)
		require.Positive(t, c.Leader.Placement.Statistics().ReplacementCount)
		require.Equal(t, held, c.listBlocksOn(drained))
		allowCopies()
		c.waitUntilStable()
		require.Empty(t, drained.Store.ListReplicas())
	})
}

// detachDisk replaces the disk of server 0, waits for the repair, and returns a stopped server with the old disk.
func (c *cluster) detachDisk() *server {
	detached := c.AddServer(c.Servers[0].Disk.Crash(nil), 1<<30)
	c.restartWithDisk(c.Servers[0], storetest.NewDisk())
	c.waitUntilStable()
	return detached
}

// All three members have an undetected damaged copy, so only the CRC check keeps the former member's from
// being dropped.
func TestR13ReleaseWaitsForACRCCheck(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		detached := c.detachDisk()
		c.stop(c.Servers[0]) // The restart discards its record of having checked the blocks that it copied.
		c.start(c.Servers[0])
		c.waitUntilStable()
		for _, s := range c.Servers[:3] {
			c.corruptBlock(s, damaged)
		}
		c.start(detached)
		time.Sleep(quiescenceDelay)
		require.Positive(t, detached.Services.Repair.Statistics().DroppedReplicas)
		require.NotEmpty(t, c.listHolders(damaged))
		time.Sleep(quiescenceDelay)
		c.waitUntilStable()
	})
}

func TestR13UnlistedCopyIsKeptAndRegistered(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		oldDisks := []*storetest.Disk{storetest.NewDisk(), c.Servers[1].Disk.Crash(nil), c.Servers[2].Disk.Crash(nil)}
		blocks := c.writeBlocks()
		detached := c.detachDisk()
		c.stop(c.Servers[:3]...)
		for index, disk := range oldDisks {
			c.Servers[index].Disk = disk
			c.start(c.Servers[index])
		}
		time.Sleep(quiescenceDelay)
		require.Empty(t, c.listHolders(blocks[0]))
		c.start(detached)
		c.waitUntilStable()
	})
}

// The store is released while it lacks some blocks, and then starts from a disk that has their only copies.
func TestR13ReleaseDoesNotSurviveARestart(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		var oldDisks []*storetest.Disk
		for _, s := range c.Servers {
			oldDisks = append(oldDisks, s.Disk.Crash(nil))
		}
		drained := c.Servers[0]
		c.writeBlocks()
		c.blocks = c.listBlocksOn(drained)
		c.stop(c.Servers...)
		completeDisk := drained.Disk
		for index, s := range c.Servers {
			s.Disk = oldDisks[index]
			c.start(s)
		}
		var isReleased atomic.Bool
		deliverReleases := c.setInterceptor(protocol.SendServerHeartbeat.Descriptor,
			func(_ context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error) {
				reply, err := callHandler()
				var response protocol.ServerHeartbeatResponse
				if proto.Unmarshal(reply.Body, &response) == nil && slices.ContainsFunc(response.Assignments,
					func(assignment *protocol.PartitionAssignment) bool {
						return assignment.Role == protocol.PartitionAssignment_RELEASED
					}) {
					isReleased.Store(true)
					return rpc.Message{}, errcode.NoResponse
				}
				return reply, err
			})
		c.drainServer(drained)
		c.waitUntil("a copy is released", isReleased.Load)
		c.stop(drained)
		deliverReleases()
		drained.Disk = completeDisk
		c.start(drained)
		c.waitUntilStable()
		require.Empty(t, drained.Store.ListReplicas())
	})
}

func TestCatalogWithAnOlderRevisionIsIgnored(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		s := c.Servers[0]
		held := c.listBlocksOn(s)
		s.Store.RecordRevision(1 << 40)
		c.drainServer(s)
		time.Sleep(quiescenceDelay)
		require.Equal(t, held, c.listBlocksOn(s))
	})
}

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
	held := slices.DeleteFunc(slices.Clone(c.blocks), func(candidate store.Block) bool { return !s.holdsBlock(candidate) })
	require.NotEmpty(c.t, held)
	return held
}

// The syncing replica has an old sweep state, and one peer still has the garbage: only the other peer's
// tombstone tells.
func TestR11SyncSkipsBlocksThatAreDeadOnAnyPeer(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s := c.servers[0]
		disks := []*storetest.Disk{s.disk.Crash(nil), storetest.NewDisk()}
		c.blocks = c.writeBlocks()[:10]
		c.releaseCycle()(c.servers[1])
		for _, disk := range disks {
			c.restartWithDisk(s, disk)
			c.waitUntilStable()
			require.EqualValues(t, 10, s.store.Usage().BlockCount)
			require.Zero(t, s.store.Usage().MissingCount)
			require.EqualValues(t, 10, c.servers[1].store.Usage().BlockCount)
		}
	})
}

func TestR11SweepBetweenListingAndInsertIsNotUndone(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		s := c.servers[0]
		oldDisk := s.disk.Crash(nil)
		c.writeBlocks()
		resume := c.pauseResponses(protocol.ListPartition.Descriptor)
		c.restartWithDisk(s, oldDisk)
		time.Sleep(quiescenceDelay)
		c.blocks = nil
		c.releaseCycle()(s)
		resume()
		c.waitUntilStable()
		require.Zero(t, s.store.Usage().BlockCount+s.store.Usage().MissingCount)
	})
}

// A replica that adopted its peers' sweep state before adding its rows would take every live block for dead.
func TestR11JoinAdoptsSweepStateTogetherWithItsRows(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		c.collectGarbage()
		c.drainServer(c.servers[0])
		c.waitUntilStable()
		require.Empty(t, c.servers[0].store.ListReplicas())
		c.requireOnlyLiveBlocks()
		for _, replica := range c.servers[1].store.ListReplicas() {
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
		for _, replica := range added[0].store.ListReplicas() {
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
		_, err := protocol.ListPartition.Call(t.Context(), c.newCaller("peer"), member.Address, request)
		require.ErrorIs(t, err, errcode.StaleRoute)

		c.restartWithDisk(c.findServer(route.Members[1]), storetest.NewDisk())
		request.Generation = route.Generation + 2 // The loss and the replacement each raise it.
		_, err = protocol.ListPartition.Call(t.Context(), c.newCaller("peer"), member.Address, request)
		require.NoError(t, err)
		err = c.findServer(member).store.Put(block.PartitionID(route.Partition), route.Generation, []store.Block{
			c.newBlock(route.Partition, 0),
		})
		require.ErrorIs(t, err, errcode.StaleRoute)
	})
}

func TestR12FormerMemberCancelsItsRepairs(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		resume := c.pauseResponses(protocol.CopyBlocks.Descriptor)
		c.stop(c.servers[0])
		time.Sleep(repairDelay + quiescenceDelay)
		require.Positive(t, c.servers[1].store.Usage().MissingCount)
		allowListings := c.refuseCalls(protocol.ListPartition.Descriptor, nil)
		c.start(c.servers[0])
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
		drained := c.servers[0]
		held := c.listBlocksOn(drained)
		allowCopies := c.refuseCalls(protocol.CopyBlocks.Descriptor, nil)
		c.drainServer(drained)
		time.Sleep(quiescenceDelay)
		require.Positive(t, c.placement.Statistics().ReplacementCount)
		require.Equal(t, held, c.listBlocksOn(drained))
		allowCopies()
		c.waitUntilStable()
		require.Empty(t, drained.store.ListReplicas())
	})
}

// detachDisk replaces the disk of server 0, waits for the repair, and returns a stopped server with the old disk.
func (c *cluster) detachDisk() *server {
	detached := &server{name: "detached", capacity: 1 << 30, disk: c.servers[0].disk.Crash(nil)}
	c.restartWithDisk(c.servers[0], storetest.NewDisk())
	c.waitUntilStable()
	c.servers = append(c.servers, detached)
	return detached
}

// All three members have an undetected damaged copy, so only the CRC check keeps the former member's from
// being dropped.
func TestR13ReleaseWaitsForACRCCheck(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		damaged := c.writeBlocks()[0]
		detached := c.detachDisk()
		c.stop(c.servers[0]) // The restart discards its record of having checked the blocks that it copied.
		c.start(c.servers[0])
		c.waitUntilStable()
		for _, s := range c.servers[:3] {
			c.corruptBlock(s, damaged)
		}
		c.start(detached)
		time.Sleep(quiescenceDelay)
		require.Positive(t, detached.service.Statistics().DroppedReplicas)
		require.NotEmpty(t, c.listHolders(damaged))
		time.Sleep(quiescenceDelay)
		c.waitUntilStable()
	})
}

func TestR13UnlistedCopyIsKeptAndRegistered(t *testing.T) {
	runCluster(t, 3, func(t *testing.T, c *cluster) {
		oldDisks := []*storetest.Disk{storetest.NewDisk(), c.servers[1].disk.Crash(nil), c.servers[2].disk.Crash(nil)}
		blocks := c.writeBlocks()
		detached := c.detachDisk()
		c.stop(c.servers[:3]...)
		for index, disk := range oldDisks {
			c.servers[index].disk = disk
			c.start(c.servers[index])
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
		for _, s := range c.servers {
			oldDisks = append(oldDisks, s.disk.Crash(nil))
		}
		drained := c.servers[0]
		c.writeBlocks()
		c.blocks = c.listBlocksOn(drained)
		c.stop(c.servers...)
		completeDisk := drained.disk
		for index, s := range c.servers {
			s.disk = oldDisks[index]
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
		drained.disk = completeDisk
		c.start(drained)
		c.waitUntilStable()
		require.Empty(t, drained.store.ListReplicas())
	})
}

func TestCatalogWithAnOlderRevisionIsIgnored(t *testing.T) {
	runCluster(t, 4, func(t *testing.T, c *cluster) {
		c.writeBlocks()
		s := c.servers[0]
		held := c.listBlocksOn(s)
		s.store.RecordRevision(1 << 40)
		c.drainServer(s)
		time.Sleep(quiescenceDelay)
		require.Equal(t, held, c.listBlocksOn(s))
	})
}

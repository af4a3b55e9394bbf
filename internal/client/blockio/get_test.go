package blockio_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestGetNeedsOneGoodReplica(t *testing.T) {
	const initialHedgeDelay = 40*time.Millisecond + time.Microsecond
	for goodIndex := range block.ReplicaCount {
		runWithEachFault(t, func(t *testing.T, h *harness, fault blocklayer.Fault) {
			pointer := h.putBlocks(1)[0]
			setFault(fault, slices.Delete(h.listMembers(pointer), goodIndex, goodIndex+1)...)
			h.Network.Detach(blocklayer.CatalogAddress)
			start := time.Now()
			for range 100 {
				require.NoError(t, getBlock(h.client, pointer))
			}
			// Each of the two faulty replicas may cost one hedge delay.
			require.Less(t, time.Since(start), 2*initialHedgeDelay+100*roundTrip)
		})
	}
}

func TestGetRefreshesStaleRouteAndAsksFormerMembers(t *testing.T) {
	runOnCluster(t, 7, func(t *testing.T, h *harness) {
		h.client.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(1)}})
		pointer := h.putBlocks(1)[0]
		key := block.Key{Family: family, ID: pointer.ID}
		content := h.Servers[0].ReadBlock(key)
		h.DeleteBlocks(key)
		h.Servers[6].WriteBlock(key, content)
		h.SetRoute(&protocol.Route{
			Partition: 1, Generation: 2,
			Members:       []*protocol.Replica{h.Servers[3].Replica, h.Servers[4].Replica, h.Servers[5].Replica},
			FormerMembers: []*protocol.Replica{h.Servers[6].Replica},
		})
		setFault(blocklayer.Fault{Paused: true}, h.Servers[0], h.Servers[3])
		start := time.Now()
		require.NoError(t, getBlock(h.client, pointer))
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestNotFoundIsNotFinalWhileAReplicaIsSilent(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		setFault(blocklayer.Fault{Err: errcode.NotFound}, h.Servers[1:]...)
		h.Servers[0].SetFault(blocklayer.Fault{Err: errcode.Unreachable})
		start := time.Now()
		err := getBlock(h.client, pointer)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.NotErrorIs(t, err, errcode.NotFound)
		require.Equal(t, 30*time.Second, time.Since(start))

		time.AfterFunc(20*time.Second, func() { h.Servers[0].SetFault(blocklayer.Fault{}) })
		require.NoError(t, getBlock(h.client, pointer))
	})
}

func TestLostBlockFailsQuickly(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		lost := h.putBlocks(1)[0]
		h.DeleteBlocks(block.Key{Family: family, ID: lost.ID})
		unrouted := lost
		unrouted.ID.Partition = 99
		start := time.Now()
		for _, pointer := range []block.Pointer{lost, unrouted} {
			err := getBlock(h.client, pointer)
			require.ErrorIs(t, err, errcode.Corrupt)
			require.NotErrorIs(t, err, errcode.NotFound)
		}
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestDamagedContentIsReportedToItsServer(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		setFault(blocklayer.Fault{Corrupt: true}, h.Servers...)
		require.ErrorIs(t, getBlock(h.client, pointer), errcode.Corrupt)
		time.Sleep(time.Second)
		require.Equal(t, h.countCalls(protocol.GetBlock.Descriptor), h.countCalls(protocol.CheckBlock.Descriptor))
	})
}

func TestConcurrentGetsShareRequests(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		pointers, client := h.putBlocks(50), h.newClient(blockio.Options{})
		group := sched.NewGroup(sched.System, 0)
		for i := range 10 * len(pointers) {
			group.Go(func() error { return getBlock(client, pointers[i%len(pointers)]) })
		}
		require.NoError(t, group.Wait())
		// Whether the reads of one instant overlap on a disk depends on the order of goroutines, even in virtual time.
		require.Equal(t, len(pointers), h.countCalls(protocol.GetBlock.Descriptor)-int(h.declineCount.Load()))
		require.Zero(t, client.Statistics().HedgeCount)
		require.LessOrEqual(t, h.countCalls(protocol.GetRoutes.Descriptor), 2)
	})
}

func TestWideReaderStopsRequestingRoutes(t *testing.T) {
	runOnCluster(t, 20, func(t *testing.T, h *harness) {
		client := h.newClient(blockio.Options{})
		for _, pointer := range h.putBlocks(200) {
			require.NoError(t, getBlock(client, pointer))
		}
		require.Less(t, h.countCalls(protocol.GetRoutes.Descriptor), 12)
		require.Equal(t, 1, h.countCalls(protocol.GetRouteTable.Descriptor))
	})
}

func TestCancelledWaiterDoesNotFailOthers(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointer := h.putBlocks(1)[0]
		first, second := h.client.StartLoad(family, pointer), h.client.StartLoad(family, pointer)
		cancelled, cancel := context.WithCancel(ctx)
		cancel()
		_, err := first.Wait(cancelled)
		require.ErrorIs(t, err, context.Canceled)
		first.Release()
		content, err := second.Wait(ctx)
		require.NoError(t, err)
		require.Equal(t, "content 0", string(content))
	})
}

func TestDataCacheIsBoundedAndKeyedByFamily(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		pointers, client := h.putBlocks(20), h.newClient(blockio.Options{CacheSize: 4096})
		for _, pointer := range pointers {
			require.NoError(t, getBlock(client, pointer))
			require.NoError(t, getBlock(client, pointers[0]))
		}
		require.EqualValues(t, 20, client.Statistics().GetCount)
		require.NoError(t, getBlock(client, pointers[1]))
		require.EqualValues(t, 21, client.Statistics().GetCount)

		_, err := client.StartLoad(family+1, pointers[0]).Wait(ctx)
		require.ErrorIs(t, err, errcode.Corrupt)
	})
}

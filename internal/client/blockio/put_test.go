package blockio_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestPutSendsThreeRequests(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		require.NoError(t, h.upload.Put(ctx, family, func(*blockio.Batch) error { return nil }))
		require.False(t, h.upload.HasBlocks())
		require.Empty(t, h.callCounts)

		h.client.SetWritable(h.GetWritablePartitions())
		start := time.Now()
		h.putBlocks(1)
		require.True(t, h.upload.HasBlocks())
		require.Equal(t, roundTrip, time.Since(start))
		require.Equal(t, block.ReplicaCount, h.countCalls(protocol.PutBlocks.Descriptor))
	})
}

func TestPutFailsOverUnderNewIDs(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, h *harness, fault blocklayer.Fault) {
		setFault(fault, h.Servers[:2]...)
		issued := map[uint32]bool{}
		start := time.Now()
		for range 100 {
			var id block.ID
			require.NoError(t, h.upload.Put(ctx, family, func(batch *blockio.Batch) error {
				id = batch.Add(blockio.NewBlock([]byte("content"))).ID
				require.NotContains(t, issued, id.Sequence)
				issued[id.Sequence] = true
				return nil
			}))
			for _, member := range h.listMembers(block.Pointer{ID: id}) {
				require.NotNil(t, member.ReadBlock(block.Key{Family: family, ID: id}))
			}
		}
		require.Less(t, time.Since(start), 400*time.Millisecond)
	})
}

func TestRecoveredServerIsUsedAgain(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, h *harness, fault blocklayer.Fault) {
		h.Servers[0].SetFault(fault)
		h.putBlocks(100)
		h.Servers[0].SetFault(blocklayer.Fault{})
		time.Sleep(5 * time.Second)
		var used []*blocklayer.Server
		for _, pointer := range h.putBlocks(100) {
			used = append(used, h.listMembers(pointer)...)
		}
		require.True(t, slices.Contains(used, h.Servers[0]))
	})
}

func TestPutWaitsForSlowMemberOfTheOnlyPartition(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		h.Servers[0].SetFault(blocklayer.Fault{Delay: 10 * time.Second})
		h.putBlocks(1)
		require.Zero(t, h.client.Statistics().RewriteCount)
	})
}

func TestPutAsksForOtherPartitionsWhileEachKnownOneHasAPausedMember(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		h.client.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{h.GetRoute(1)}})
		h.listMembers(block.Pointer{ID: block.ID{Partition: 1}})[0].SetFault(blocklayer.Fault{Paused: true})
		start := time.Now()
		h.putBlocks(1)
		require.Less(t, time.Since(start), 3*time.Second)
	})
}

func TestPutNeverAcceptsTwoReplicas(t *testing.T) {
	for _, test := range []struct {
		fault       blocklayer.Fault
		expected    errcode.Code
		maxDuration time.Duration
	}{
		{blocklayer.Fault{Err: errcode.Unreachable}, errcode.Unavailable, 30 * time.Second},
		{blocklayer.Fault{Paused: true}, errcode.Unavailable, 30 * time.Second},
		{blocklayer.Fault{Err: errcode.NoSpace}, errcode.NoSpace, 100 * time.Millisecond},
		{blocklayer.Fault{Err: errcode.Aborted}, errcode.Aborted, roundTrip},
	} {
		runOnCluster(t, 3, func(t *testing.T, h *harness) {
			h.putBlocks(1)
			h.Servers[0].SetFault(test.fault)
			start := time.Now()
			_, err := putBlock(h.upload, "content")
			require.ErrorIs(t, err, test.expected)
			require.LessOrEqual(t, time.Since(start), test.maxDuration)

			h.Servers[0].SetFault(blocklayer.Fault{})
			h.putBlocks(1)
		})
	}
}

func TestPutRefreshesStaleGeneration(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		h.putBlocks(1)
		h.SetRoute(&protocol.Route{Partition: 1, Generation: 2, Members: h.GetRoute(1).Members})
		h.putBlocks(1)
		require.EqualValues(t, 1, h.client.Statistics().RewriteCount)
	})
}

func TestPutConfirmsNoSpaceWithTheCatalog(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		full := &protocol.WritablePartitions{Error: protocol.EncodeError(errcode.NoSpace)}
		h.client.SetWritable(full)
		h.putBlocks(1)

		catalog := new(rpc.Mux)
		rpc.Handle(catalog, protocol.GetWritablePartitions,
			func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
				return full, nil
			})
		h.Network.Attach(blocklayer.CatalogAddress, catalog)
		h.client.SetWritable(full)
		_, err := putBlock(h.upload, "content")
		require.ErrorIs(t, err, errcode.NoSpace)
	})
}

func TestPutWaitsForAPartitionWithoutTheFullStore(t *testing.T) {
	for creationDelay, expected := range map[time.Duration]error{time.Second: nil, time.Hour: errcode.NoSpace} {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			full := h.GetRoute(1).Members[0]
			routesByHasFullStore := map[bool][]*protocol.Route{}
			for partition := range block.PartitionID(6) {
				route := h.GetRoute(partition + 1)
				hasFullStore := slices.ContainsFunc(route.Members, func(member *protocol.Replica) bool {
					return member.Store == full.Store
				})
				routesByHasFullStore[hasFullStore] = append(routesByHasFullStore[hasFullStore], route)
			}
			h.listMembers(block.Pointer{ID: block.ID{Partition: 1}})[0].SetFault(blocklayer.Fault{Err: errcode.NoSpace})
			start, catalog := time.Now(), new(rpc.Mux)
			rpc.Handle(catalog, protocol.GetWritablePartitions,
				func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
					routes := routesByHasFullStore[time.Since(start) < creationDelay]
					return &protocol.WritablePartitions{Routes: routes, CanCreatePartition: true}, nil
				})
			h.Network.Attach(blocklayer.CatalogAddress, catalog)
			h.client.SetWritable(&protocol.WritablePartitions{Routes: routesByHasFullStore[true]})
			_, err := putBlock(h.upload, "content")
			require.ErrorIs(t, err, expected)
			require.Less(t, time.Since(start), 5*time.Second)
		})
	}
}

func TestPutsAfterAFullStoreWasFoundLeaveNoCopies(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		h.Servers[0].Capacity = 1 << 20
		h.Servers[0].Restart()
		for partition := block.PartitionID(1); h.GetRoute(partition) != nil; partition++ {
			h.SetRoute(h.GetRoute(partition))
		}
		content := string(make([]byte, 256<<10))
		var err error
		for err == nil {
			_, err = putBlock(h.upload, content)
		}
		putCount := h.countCalls(protocol.PutBlocks.Descriptor)
		_, err = putBlock(h.upload, content)
		require.ErrorIs(t, err, errcode.NoSpace)
		require.Equal(t, putCount, h.countCalls(protocol.PutBlocks.Descriptor))
	})
}

package blocks

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var serverFaults = map[string]blocklayer.Fault{
	"killed":     {Err: errcode.Unreachable},
	"paused":     {Paused: true},
	"slow":       {Delay: 500 * time.Millisecond},
	"overloaded": {Err: errcode.Overloaded},
	"corrupt":    {Corrupt: true},
}

func TestColdReadIsOneRequestAndNodesAreCachedForAMinute(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		for _, step := range []struct {
			idleTime time.Duration
			getCount int
		}{{0, 2}, {nodeLifetime - time.Second, 1}, {time.Second, 2}} {
			time.Sleep(step.idleTime)
			h.newClient().requireRange(17*blockSize, blockSize)
			require.Equal(t, map[string]int{"artist WalkTree": 1, "proxy GetBlock": step.getCount}, h.takeCalls())
		}
	})
}

func TestProxyCachesNoDamagedDescendant(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		var damagedCount int
		h.SetInterceptor(func(
			ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			message, err := h.recordCall(ctx, request, deliver)
			var response protocol.GetBlockResponse
			if request.Method == protocol.GetBlock.Descriptor && proto.Unmarshal(message.Body, &response) == nil {
				for _, node := range response.Descendants {
					node.Content[len(node.Content)-1]++
					damagedCount++
				}
				message.Body, _ = proto.Marshal(&response)
			}
			return message, err
		})
		h.newClient().requireRange(17*blockSize, blockSize)
		require.Positive(t, damagedCount)
		require.Equal(t, map[string]int{"artist WalkTree": 1, "proxy GetBlock": 4}, h.takeCalls())
	})
}

func TestRandomRangesOfAPatchedFileAreRight(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range 30 {
			data, offset := bytes.Repeat([]byte{byte(round)}, 1+random.IntN(blockSize/8)), random.Int64N(fileSize-blockSize)
			h.root = h.newClient().patchFile(h.root, data, offset)
			copy(h.content[offset:], data)
			h.takeCalls()
			var readers sync.WaitGroup
			for range 4 {
				first, length := max(0, offset-random.Int64N(2*blockSize)), 1+random.IntN(5*blockSize)
				reader := h.newClient()
				readers.Go(func() { reader.requireRange(first, min(length, int(fileSize-first))) })
			}
			readers.Wait()
			calls := h.takeCalls()
			delete(calls, "proxy GetBlock")
			require.Equal(t, map[string]int{"artist WalkTree": 4}, calls)
		}
	})
}

func TestOverlappingPatchesConnectToNoBlockServer(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		for round, offset := range []int64{100, 1000} {
			data := bytes.Repeat([]byte{byte(1 + round)}, 100)
			h.root = h.newClient().patchFile(h.root, data, offset)
			copy(h.content[offset:], data)
		}
		calls := h.takeCalls()
		require.Equal(t, 1, calls["proxy DeriveRanges"])
		require.Zero(t, calls["artist DeriveRanges"])
		h.newClient().requireRange(0, blockSize)
	})
}

func TestLargeDataGoesDirectlyWithTheRouteOfTheWalk(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		reader := h.newClient()
		reader.blocks.SetDirectTransferSize(blockSize)
		reader.requireRange(0, 1)
		h.takeCalls()
		start := time.Now()
		reader.requireRange(17*blockSize, blockSize)
		require.Equal(t, map[string]int{"artist WalkTree": 1, "proxy GetBlock": 1, "artist GetBlock": 1}, h.takeCalls())
		require.Equal(t, 3*roundTrip, time.Since(start))
	})
}

func TestDirectReadAvoidsServersThatTheProxyAvoids(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		for _, server := range h.Servers {
			server.SetFault(blocklayer.Fault{Paused: true})
			h.service.ObserveHealth(&protocol.ServerHealth{DownAddresses: []string{server.Address}})
			reader, start := h.newClient(), time.Now()
			reader.blocks.SetDirectTransferSize(blockSize)
			reader.requireRange(17*blockSize, blockSize)
			require.Less(t, time.Since(start), 10*roundTrip)
			server.SetFault(blocklayer.Fault{})
		}
	})
}

func TestClientReadsDirectlyOnlyWhileItIsBusy(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		reader := h.newClient()
		countProxiedReads := func(interval time.Duration) int {
			for range 1000 {
				time.Sleep(interval)
				reader.requireRange(0, blockSize)
			}
			return h.takeCalls()["artist ProxyGet"]
		}
		require.Less(t, countProxiedReads(0), 350)
		require.Zero(t, countProxiedReads(0))
		require.Greater(t, countProxiedReads(20*time.Millisecond), 750)
		require.Equal(t, 1000, countProxiedReads(20*time.Millisecond))
	})
}

func TestCachedNodeRequiresItsCapability(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		reader := h.newClient()
		reader.requireRange(0, 1)
		pointer, err := block.DecodePointer(h.root.Pointer)
		require.NoError(t, err)
		forged := pointer
		forged.Digest[0]++
		for _, selection := range []block.Selection{block.SelectBlock(family, forged), block.SelectBlock(family+1, pointer)} {
			request := &protocol.ProxyGetRequest{Block: protocol.NewGetBlockRequest(0, selection), Timeout: int64(time.Second)}
			request.Block.IsNode = true
			response, payload, err := protocol.ProxyGet.CallWithPayload(t.Context(), reader.caller, proxyAddress, request, nil)
			require.NoError(t, err)
			require.Error(t, response.Error.Decode())
			require.Nil(t, payload)
		}
	})
}

func TestClientVerifiesWhatAProxyReturns(t *testing.T) {
	for _, isNodeDamaged := range []bool{true, false} {
		runWithProxy(t, func(t *testing.T, h *harness) {
			h.alterResponse = func(method *rpc.Descriptor, response *rpc.Message) {
				if method != protocol.GetBlock.Descriptor && response.Payload != nil {
					damaged := bytes.Clone(response.Payload.Bytes)
					damaged[map[bool]int{true: 10, false: len(damaged) - 1}[isNodeDamaged]] ^= 1
					response.Payload.Bytes = damaged
				}
			}
			h.newClient().requireRange(100, 2*blockSize)
			require.Positive(t, h.takeCalls()["artist GetBlock"])
		})
	}
}

func TestProxyFailsOverForItsClients(t *testing.T) {
	for name, fault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, func(t *testing.T, h *harness) {
				pointer, err := block.DecodePointer(h.root.Pointer)
				require.NoError(t, err)
				route := h.GetRoute(pointer.ID.Partition)
				h.ListMembers(pointer.ID.Partition)[route.FindPreferredMember(pointer.ID.Transaction)].SetFault(fault)
				start := time.Now()
				for index := range int64(20) {
					h.newClient().requireRange(index*blockSize, blockSize)
				}
				require.Less(t, time.Since(start), 300*time.Millisecond)
				calls := h.takeCalls()
				require.Equal(t, 20, calls["artist WalkTree"])
				require.Zero(t, calls["artist GetBlock"]+calls["artist ProxyGet"]+calls["artist Ping"])
				if !fault.Corrupt {
					// The clients need 20 blocks and 8 nodes, and only the first few requests go to the faulty server.
					require.LessOrEqual(t, calls["proxy GetBlock"], 28+4)
				}
			})
		})
	}
}

func TestLostBlockIsReportedAsWithoutAProxy(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		for _, server := range h.Servers {
			server.SetFault(blocklayer.Fault{Err: errcode.NotFound})
		}
		start := time.Now()
		_, err := h.newClient().readRange(h.root, 0, 1)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.Less(t, time.Since(start), time.Second)
	})
}

func TestMalformedWalksAreRefused(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		large := &protocol.TreePath{Pointer: h.root.Pointer, Level: 3, Length: block.MaxSize}
		for _, request := range []*protocol.WalkTreeRequest{
			{Fanout: 1},
			{Fanout: fanout, Paths: []*protocol.TreePath{{Pointer: []byte("short")}}},
			{Fanout: fanout, Paths: []*protocol.TreePath{{Offset: 1 << 31, Length: 1 << 31}}},
			{Fanout: fanout, Paths: []*protocol.TreePath{large, large}, IncludesData: true},
		} {
			_, err := protocol.WalkTree.Call(t.Context(), h.newClient().caller, proxyAddress, request)
			require.ErrorIs(t, err, errcode.InvalidArgument)
		}
		for _, path := range []*protocol.TreePath{{Level: 1<<32 - 1}, {Level: 2}, {Level: 3, Index: 1 << 63}} {
			path.Pointer = h.root.Pointer
			request := &protocol.WalkTreeRequest{
				Family: uint64(family), Fanout: fanout, Paths: []*protocol.TreePath{path}, Timeout: int64(time.Second),
			}
			response, err := protocol.WalkTree.Call(t.Context(), h.newClient().caller, proxyAddress, request)
			require.NoError(t, err)
			require.Len(t, response.Nodes, 1)
		}
	})
}

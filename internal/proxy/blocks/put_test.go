package blocks

import (
	"bytes"
	"context"
	"errors"
	"strings"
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

func TestColdPatchIsOneWalkAndOnePut(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		data, offsets := bytes.Repeat([]byte{1}, blockSize), []int64{0, 5 * blockSize, 20 * blockSize, 39 * blockSize}
		h.root = h.newClient().patchFile(h.root, data, offsets...)
		require.Equal(t, map[string]int{
			"artist WalkTree": 1, "proxy GetBlock": 1, "artist ProxyPut": 1, "proxy PutBlocks": 3,
		}, h.takeCalls())
		for _, offset := range offsets {
			copy(h.content[offset:], data)
		}
		h.newClient().requireRange(0, fileSize)
	})
}

func TestQuietClientLeavesSlowPartitions(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		// Half of the partitions have this member, which is too fast to count as a straggler.
		const putCount, delay = 400, 10 * roundTrip
		writer, slowCount := h.newClient(), 0
		for index := range putCount {
			time.Sleep(time.Second)
			start := time.Now()
			_, err := writer.putBlock(writer.newUpload(), []byte("data"))
			require.NoError(t, err)
			if time.Since(start) > delay {
				slowCount++
			}
			if index == 0 {
				h.Servers[0].SetFault(blocklayer.Fault{Delay: delay})
			}
		}
		require.Less(t, slowCount, putCount/4)
	})
}

func TestPutAvoidsAFaultyServerThatAnotherClientHasFound(t *testing.T) {
	for name, fault := range serverFaults {
		t.Run(name, func(t *testing.T) {
			runWithProxy(t, func(t *testing.T, h *harness) {
				h.Servers[0].SetFault(fault)
				const putCount = 20
				var pointers []block.Pointer
				start := time.Now()
				for range putCount {
					writer := h.newClient()
					pointer, err := writer.putBlock(writer.newUpload(), []byte("content"))
					require.NoError(t, err)
					pointers = append(pointers, pointer)
				}
				require.Less(t, time.Since(start), 300*time.Millisecond)
				calls := h.takeCalls()
				require.Zero(t, calls["artist PutBlocks"]+calls["artist Ping"])
				if !errors.Is(fault.Err, errcode.Overloaded) {
					require.LessOrEqual(t, calls["proxy PutBlocks"], block.ReplicaCount*(putCount+1))
				}
				h.Servers[0].SetFault(blocklayer.Fault{})
				for _, pointer := range pointers {
					h.newClient().requireThreeCopies(pointer)
				}
			})
		})
	}
}

func TestServersThatTheCatalogCountsAsDownAreAvoidedButUsable(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		health := &protocol.ServerHealth{DownStores: []uint64{h.Servers[0].Replica.Store}}
		h.service.ObserveHealth(health)
		writer := h.newClient()
		for range 20 {
			pointer, err := writer.putBlock(writer.newUpload(), []byte("content"))
			require.NoError(t, err)
			require.NotContains(t, h.ListMembers(pointer.ID.Partition), h.Servers[0])
		}
		for _, server := range h.Servers {
			health.DownAddresses = append(health.DownAddresses, server.Address)
		}
		h.service.ObserveHealth(health)
		h.newClient().requireRange(0, fileSize)
		_, err := writer.putBlock(writer.newUpload(), []byte("content"))
		require.NoError(t, err)
		require.Zero(t, h.takeCalls()["artist PutBlocks"])
	})
}

func TestPutDoesNotCountWithoutThreeReportedCopies(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		h.alterResponse = func(method *rpc.Descriptor, response *rpc.Message) {
			if method == protocol.ProxyPut.Descriptor {
				response.Body, _ = proto.Marshal(&protocol.ProxyPutResponse{DurableMembers: 0b011})
			}
		}
		writer := h.newClient()
		pointer, err := writer.putBlock(writer.newUpload(), []byte("content"))
		require.NoError(t, err)
		require.Equal(t, block.ReplicaCount, h.takeCalls()["artist PutBlocks"])
		writer.requireThreeCopies(pointer)
	})
}

func TestRouteIsConfirmedIfNoMemberHasContact(t *testing.T) {
	for _, contactCount := range []int{0, 1} {
		runWithProxy(t, func(t *testing.T, h *harness) {
			writer, route, confirmationCount := h.newClient(), h.GetRoute(1), 0
			writer.blocks.SetWritable(&protocol.WritablePartitions{Routes: []*protocol.Route{route}})
			h.SetInterceptor(func(
				_ context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
			) (rpc.Message, error) {
				response, err := deliver()
				if request.Method == protocol.PutBlocks.Descriptor {
					hasContact := contactCount > 0 && request.Destination == route.Members[1].Address
					response.Body, _ = proto.Marshal(&protocol.PutBlocksResponse{LacksCatalogContact: !hasContact})
				} else if request.Method == protocol.GetRoutes.Descriptor && request.Source == userName {
					confirmationCount++
				}
				return response, err
			})
			_, err := writer.putBlock(writer.newUpload(), []byte("content"))
			require.NoError(t, err)
			require.Equal(t, 1-contactCount, confirmationCount)
		})
	}
}

func TestServersAuthorizeAPutForTheClient(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		writer := h.newClient()
		upload := writer.blocks.NewUpload(100, blocklayer.TokenKey.Sign("another user", block.TransactionID(100).Lease()))
		_, err := writer.putBlock(upload, []byte("content"))
		require.ErrorIs(t, err, errcode.PermissionDenied)
		h.takeCalls()
		// The refusals have not made the proxy avoid a server.
		other := h.newClient()
		_, err = other.putBlock(other.newUpload(), []byte("content"))
		require.NoError(t, err)
		require.Equal(t, map[string]int{"artist ProxyPut": 1, "proxy PutBlocks": 3}, h.takeCalls())
	})
}

func TestProxyCallsOnlyAddressesOfTheClusterMap(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		route, data := proto.CloneOf(h.GetRoute(1)), []byte("content")
		route.Members[2].Address = "server-outside-the-map"
		pointer := block.NewPointer(block.ID{Transaction: 100, Sequence: 1, Partition: 1}, data)
		request := &protocol.ProxyPutRequest{
			Route: route, Timeout: int64(time.Second), Blocks: []*protocol.BlockHeader{{Family: 1, Pointer: pointer.Encode()}},
		}
		response, err := protocol.ProxyPut.WithPayload(data).Call(t.Context(), h.newClient().caller, proxyAddress, request)
		require.NoError(t, err)
		require.ErrorIs(t, response.Failures[0].Error.Decode(), errcode.StaleRoute)
		require.Equal(t, map[string]int{"artist ProxyPut": 1}, h.takeCalls())
	})
}

func TestFailedProxyCostsOnlyTime(t *testing.T) {
	for name, isAffected := range map[string]func(blocklayer.Request) bool{
		"proxy": func(request blocklayer.Request) bool { return request.Destination == proxyAddress },
		"link to the servers": func(request blocklayer.Request) bool {
			return request.Source == proxyAddress && strings.HasPrefix(request.Destination, "server")
		},
	} {
		for _, isSilent := range []bool{false, true} {
			runWithProxy(t, func(t *testing.T, h *harness) {
				user := h.newClient()
				user.requireRange(0, 1)
				h.SetInterceptor(func(
					ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
				) (rpc.Message, error) {
					if !isAffected(request) {
						return deliver()
					}
					if isSilent {
						<-ctx.Done()
						return rpc.Message{}, errcode.NoResponse
					}
					return rpc.Message{}, errcode.Unreachable
				})
				start := time.Now()
				for index := range int64(10) {
					user.requireRange(4*index*blockSize, blockSize)
					pointer, err := user.putBlock(user.newUpload(), []byte("content"))
					require.NoError(t, err)
					user.requireThreeCopies(pointer)
				}
				require.Less(t, time.Since(start), 15*time.Second, "%s isSilent=%t", name, isSilent)
			})
		}
	}
}

func TestShedRequestsWaitAndDoNotEvadeTheProxy(t *testing.T) {
	runWithProxy(t, func(t *testing.T, h *harness) {
		const overloadTime = 10 * time.Second
		reader, writer, start := h.newClient(), h.newClient(), time.Now()
		h.SetInterceptor(func(
			ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
		) (rpc.Message, error) {
			return h.recordCall(ctx, request, func() (rpc.Message, error) {
				if request.Method.ID >= protocol.ProxyGet.ID && time.Since(start) < overloadTime {
					return rpc.Message{}, &errcode.Error{Code: errcode.Overloaded, RetryDelay: 2 * time.Second}
				}
				return deliver()
			})
		})
		results := make(chan error)
		go func() {
			_, err := writer.putBlock(writer.newUpload(), []byte("content"))
			results <- err
		}()
		reader.requireRange(0, blockSize)
		require.NoError(t, <-results)
		calls := h.takeCalls()
		require.Zero(t, calls["artist GetBlock"]+calls["artist PutBlocks"])
		require.InDelta(t, 6, calls["artist WalkTree"], 1)
		require.InDelta(t, 6, calls["artist ProxyPut"], 1)
	})
}

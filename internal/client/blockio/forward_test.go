package blockio_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

var largeContent = bytes.Repeat([]byte("content "), 64<<10)

var largeBlock = blockio.NewBlock(largeContent)

func putLargeBlock(upload *blockio.Upload) (pointer block.Pointer, err error) {
	err = upload.Put(ctx, family, func(batch *blockio.Batch) error {
		pointer = batch.Add(largeBlock)
		return nil
	})
	return pointer, err
}

// putLargeBlocks requires count puts to leave three intact copies each.
func (h *harness) putLargeBlocks(count, concurrency int) {
	pointers, group := make([]block.Pointer, count), sched.NewGroup(sched.System, concurrency)
	for i := range pointers {
		group.Go(func() (err error) {
			pointers[i], err = putLargeBlock(h.upload)
			return err
		})
	}
	require.NoError(h.t, group.Wait())
	for _, pointer := range pointers {
		for _, member := range h.listMembers(pointer) {
			require.True(h.t, bytes.Equal(largeContent, member.ReadBlock(block.Key{Family: family, ID: pointer.ID})))
		}
	}
}

// uplink is a client's link, which the payloads to all servers share.
type uplink struct {
	*harness
	bytesPerSecond int
	busy           chan struct{}
	sentBytes      atomic.Int64
	// transferTimes maps an address to an *atomic.Int64.
	transferTimes sync.Map
}

func (h *harness) useUplink(bytesPerSecond int) *uplink {
	link := &uplink{harness: h, bytesPerSecond: bytesPerSecond, busy: make(chan struct{}, 1)}
	h.client = h.newClient(blockio.Options{Caller: link})
	h.upload = blocklayer.NewUpload(h.client, 2)
	return link
}

func (l *uplink) getTransferTime(address string) *atomic.Int64 {
	counter, _ := l.transferTimes.LoadOrStore(address, new(atomic.Int64))
	return counter.(*atomic.Int64)
}

func (l *uplink) StartTransferTimer(address string) func() time.Duration {
	initial := l.getTransferTime(address).Load()
	return func() time.Duration { return time.Duration(l.getTransferTime(address).Load() - initial) }
}

func (l *uplink) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	const packetSize = 4 << 10
	for _, part := range payload {
		for offset := 0; offset < len(part) && ctx.Err() == nil; offset += packetSize {
			start := time.Now()
			l.busy <- struct{}{}
			time.Sleep(packetSize * time.Second / time.Duration(l.bytesPerSecond))
			<-l.busy
			l.sentBytes.Add(packetSize)
			l.getTransferTime(address).Add(int64(time.Since(start)))
		}
	}
	return l.harness.Call(ctx, address, method, body, payload)
}

// interceptCalls runs intercept before the delivery of each request, which fails if that returns an error.
func (h *harness) interceptCalls(intercept func(context.Context, blocklayer.Request) error) {
	h.SetInterceptor(func(
		ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
	) (rpc.Message, error) {
		if err := intercept(ctx, request); err != nil {
			return rpc.Message{}, err
		}
		return deliver()
	})
}

func (h *harness) failCalls(method *rpc.Descriptor, err error) {
	h.interceptCalls(func(_ context.Context, request blocklayer.Request) error {
		return map[*rpc.Descriptor]error{method: err}[request.Method]
	})
}

func TestLargePutsSendOneCopyAndFillTheLink(t *testing.T) {
	// At the lowest rate, a payload takes longer than the timeout.
	for _, bytesPerSecond := range []int{125_000_000, 1_250_000, 40_000} {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			const count = 24
			link, start := h.useUplink(bytesPerSecond), time.Now()
			h.putLargeBlocks(count, 16)
			require.EqualValues(t, count*len(largeContent), link.sentBytes.Load())
			require.InEpsilon(t, bytesPerSecond, float64(link.sentBytes.Load())/time.Since(start).Seconds(), 0.05)
		})
	}
}

func TestClientSendsEachCopyIfServersCannotForward(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		h.failCalls(protocol.ForwardPayload.Descriptor, errcode.Unreachable)
		h.putLargeBlocks(8, 1)
		require.LessOrEqual(t, h.client.Statistics().RewriteCount, uint64(2))
	})
}

func TestForwardedPutFailsOverFromAFaultyMember(t *testing.T) {
	runWithEachFault(t, func(t *testing.T, h *harness, fault blocklayer.Fault) {
		setFault(fault, h.Servers[:2]...)
		start := time.Now()
		h.putLargeBlocks(8, 1)
		require.Less(t, time.Since(start), 400*time.Millisecond)
	})
}

func TestForwardedPutFailsOverFromAMemberThatPausesAfterItsReservation(t *testing.T) {
	for _, method := range []*rpc.Descriptor{protocol.PutBlocks.Descriptor, protocol.ForwardPayload.Descriptor} {
		runOnCluster(t, 6, func(t *testing.T, h *harness) {
			var pausedAddress atomic.Value
			h.interceptCalls(func(ctx context.Context, request blocklayer.Request) error {
				if request.Method == method && len(request.Payload) > 0 {
					pausedAddress.CompareAndSwap(nil, request.Destination)
				}
				if pausedAddress.Load() == request.Destination {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			start := time.Now()
			h.putLargeBlocks(1, 1)
			require.EqualValues(t, 1, h.client.Statistics().RewriteCount)
			require.Less(t, time.Since(start), 1100*time.Millisecond)
		})
	}
}

func TestServerForwardsOnlyToSignedAddresses(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		_, err := protocol.PutBlocks.Call(ctx, h, h.Servers[0].Address, &protocol.PutBlocksRequest{
			Store: h.Servers[0].Replica.Store, Reservation: 1,
			ForwardTo: []*protocol.PutReservation{{Id: 1, Address: h.Servers[1].Address}},
		})
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestRefusedPutSendsNoPayloadAndSuspectsNoServer(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		h.failCalls(protocol.ReservePut.Descriptor, errcode.Overloaded)
		start := time.Now()
		_, err := putLargeBlock(h.upload)
		require.ErrorIs(t, err, errcode.Overloaded)
		require.InDelta(t, 30, time.Since(start).Seconds(), 0.01)
		require.Zero(t, h.countCalls(protocol.PutBlocks.Descriptor)+h.countCalls(protocol.Ping.Descriptor))
		require.Less(t, h.countCalls(protocol.ReservePut.Descriptor), 200*block.ReplicaCount)
	})
}

func TestOfflineStoreRefusesOneReservationInEachRound(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		const offlineCount, maxRoundCount = 4, 40
		for _, server := range h.Servers[:offlineCount] {
			server.Store.TakeOffline(syscall.EIO)
		}
		_, err := putLargeBlock(h.upload)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Zero(t, h.countCalls(protocol.PutBlocks.Descriptor))
		require.Less(t, h.client.Statistics().RewriteCount, uint64(offlineCount*maxRoundCount))
	})
}

func TestRefusedHandshakeFailsAPutOnlyIfNoPartitionCanServeIt(t *testing.T) {
	checkRefusalFailsOver(t, errcode.PermissionDenied.Errorf("%w", rpc.ErrHandshakeRefused))
}

func TestDeniedTokenFailsAPutOnlyIfNoPartitionCanServeIt(t *testing.T) {
	checkRefusalFailsOver(t, errcode.PermissionDenied)
}

func checkRefusalFailsOver(t *testing.T, refusal error) {
	runOnCluster(t, 6, func(t *testing.T, h *harness) {
		h.interceptCalls(func(_ context.Context, request blocklayer.Request) error {
			if request.Destination == h.Servers[0].Address || request.Destination == h.Servers[1].Address {
				return refusal
			}
			return nil
		})
		h.putBlocks(50)
		h.failCalls(protocol.PutBlocks.Descriptor, refusal)
		_, err := putBlock(h.upload, "content")
		require.ErrorIs(t, err, errcode.PermissionDenied)
	})
}

func TestPutStopsRepeatingOutdatedRoutesWhileTheCatalogIsSilent(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		client := h.newClient(blockio.Options{Timeout: 15 * time.Minute})
		client.SetWritable(h.GetWritablePartitions())
		h.Network.Detach(blocklayer.CatalogAddress)
		h.Servers[0].SetFault(serverFaults["killed"])
		_, err := putBlock(blocklayer.NewUpload(client, 2), "content")
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Less(t, client.Statistics().RewriteCount, uint64(50))
	})
}

func TestPutLeavesFewCopiesWhileOnlyItsClientCannotReachAMember(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		client := h.newClient(blockio.Options{Timeout: 2 * time.Minute})
		h.Servers[0].SetFault(blocklayer.Fault{Delay: 10 * time.Millisecond, Err: errcode.Unreachable})
		_, err := putBlock(blocklayer.NewUpload(client, 2), "content")
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Greater(t, client.Statistics().RewriteCount, uint64(50), "the catalog keeps offering the partitions")
		require.LessOrEqual(t, len(h.ListBlocks()), 1)
	})
}

func TestStaleRouteIsRefusedBeforeThePayloadIsSent(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, h *harness) {
		client, writable := h.newClient(blockio.Options{}), proto.CloneOf(h.GetWritablePartitions())
		for _, route := range writable.Routes {
			route.Generation++
		}
		client.SetWritable(writable)
		h.Network.Detach(blocklayer.CatalogAddress)
		h.interceptCalls(func(_ context.Context, request blocklayer.Request) error {
			assert.NotSame(t, protocol.PutBlocks.Descriptor, request.Method)
			return nil
		})
		_, err := putBlock(blocklayer.NewUpload(client, 2), strings.Repeat("x", 1<<20))
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Positive(t, client.Statistics().RewriteCount)
	})
}

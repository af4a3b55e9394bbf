package content

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const studioBlockSize = 4 << 20

// downlink is an rpc.Caller whose responses share one link. Those of one server arrive in order.
type downlink struct {
	rpc.Caller
	bitsPerSecond float64
	roundTrip     time.Duration
	connections   map[string]chan struct{}

	mutex         sync.Mutex
	busyUntil     time.Time
	receivedAt    map[string]time.Time
	transferTimes map[string]time.Duration
	receivedBytes int
}

// connectOverLink returns a new Client that downloads over a link.
func (h *harness) connectOverLink(bitsPerSecond float64, roundTrip time.Duration) (*Client, *downlink) {
	link := &downlink{
		Caller: h.cluster, bitsPerSecond: bitsPerSecond, roundTrip: roundTrip,
		connections: map[string]chan struct{}{}, receivedAt: map[string]time.Time{},
		transferTimes: map[string]time.Duration{},
	}
	for _, server := range h.cluster.Servers {
		link.connections[server.Address] = make(chan struct{}, 1)
	}
	return NewClient(h.cluster.Scheduler, h.cluster.NewClient(blockio.Options{Caller: link})), link
}

func (l *downlink) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	time.Sleep(l.roundTrip)
	response, err := l.Caller.Call(ctx, address, method, body, payload)
	if response.Payload == nil {
		return response, err
	}
	l.connections[address] <- struct{}{}
	defer func() { <-l.connections[address] }()
	for packet := range slices.Chunk(response.Payload.Bytes, 32<<10) {
		l.mutex.Lock()
		delay := max(0, time.Until(l.busyUntil)) + time.Duration(float64(len(packet))*8e9/l.bitsPerSecond)
		l.busyUntil, l.receivedAt[address] = time.Now().Add(delay), time.Now()
		l.transferTimes[address] += delay
		l.receivedBytes += len(packet)
		l.mutex.Unlock()
		time.Sleep(delay)
	}
	return response, ctx.Err()
}

func (l *downlink) GetIdleTime(address string) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.receivedAt[address])
}

func (l *downlink) StartTransferTimer(address string) func() time.Duration {
	getTotal := func() time.Duration {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.transferTimes[address]
	}
	initial := getTotal()
	return func() time.Duration { return getTotal() - initial }
}

func runOnHardDisks(t *testing.T, diskCount int, test func(*testing.T, *harness)) {
	runOnRandomPartitions(t, blocklayer.Options{HasHardDisks: true}, diskCount, test)
}

// runOnRandomPartitions runs test on partitions with random members, 32 for each disk.
func runOnRandomPartitions(
	t *testing.T, options blocklayer.Options, diskCount int, test func(*testing.T, *harness),
) {
	synctest.Test(t, func(t *testing.T) {
		cluster := blocklayer.New(options)
		defer cluster.Close()
		h := &harness{t: t, cluster: cluster, random: rand.NewChaCha8([32]byte{})}
		for range diskCount {
			server := cluster.AddServer(storetest.NewUncrashableDisk(), 0)
			server.Start()
			require.NoError(t, server.Store.RaiseLevel(feature.SupportedLevel))
		}
		for range diskCount * 32 / block.ReplicaCount {
			order := rand.New(h.random).Perm(diskCount)
			cluster.AddPartition(cluster.Servers[order[0]], cluster.Servers[order[1]], cluster.Servers[order[2]])
		}
		h.Client = NewClient(cluster.Scheduler, cluster.NewClient(blockio.Options{}))
		test(t, h)
		// Abandoned responses leave the link.
		time.Sleep(time.Minute)
	})
}

// repeatBlocks returns slotCount slots that cycle through the file's blocks.
func (f storedFile) repeatBlocks(slotCount int) []tree.Slot {
	slots := make([]tree.Slot, slotCount)
	for index := range slots {
		slots[index].Pointer = f.pointers[index%len(f.pointers)]
	}
	return slots
}

// measureScan returns the rate in MB/s at which client reads slots.
func (h *harness) measureScan(client *Client, geometry tree.Root, slots []tree.Slot) float64 {
	start, extent := time.Now(), Extent{0, int64(len(slots) * geometry.BlockSize)}
	require.NoError(h.t, client.newSlotStream(geometry, slots).readRange(ctx, extent, func([]byte) error { return nil }))
	return float64(extent.Length) / 1e6 / time.Since(start).Seconds()
}

func TestSlowLinkCausesNoDuplicateDownload(t *testing.T) {
	runOnHardDisks(t, 6, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, 10)
		client, link := h.connectOverLink(10e6, 50*time.Millisecond)
		h.measureScan(client, file.Root, file.repeatBlocks(10))
		require.Equal(t, len(file.content), link.receivedBytes)
	})
}

func TestConcurrentReadsUseEveryReplica(t *testing.T) {
	runOnHardDisks(t, 3, func(t *testing.T, h *harness) {
		file := h.storeFile(studioBlockSize, 1)
		group := sched.NewGroup(sched.System, 0)
		var expected []int64
		for _, server := range h.cluster.Servers {
			expected = append(expected, server.Store.Statistics().ReadBytes+studioBlockSize)
		}
		for range h.cluster.Servers {
			client, _ := h.connectOverLink(10e9, 0)
			group.Go(func() error {
				return client.newSlotStream(file.Root, file.repeatBlocks(1)).readFull(ctx, make([]byte, file.Size), 0, file.Size)
			})
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, group.Wait())
		for i, server := range h.cluster.Servers {
			require.Equal(t, expected[i], server.Store.Statistics().ReadBytes)
		}
	})
}

// patchSlots is repeatBlocks with patchCount slices of other blocks in each slot.
func (h *harness) patchSlots(file storedFile, slotCount, patchCount int) []tree.Slot {
	const patchLength = 16 << 10
	slots, random, blockCount := make([]tree.Slot, slotCount), rand.New(h.random), len(file.pointers)
	for index := range slots {
		slot, position := &slots[index], 0
		for ; position < patchCount*patchLength; position += patchLength {
			offset := random.IntN(file.BlockSize - patchLength)
			slot.Slices = append(slot.Slices, file.newSlice(position, random.IntN(blockCount), offset, patchLength))
		}
		slot.Slices = append(slot.Slices, file.newSlice(position, index%blockCount, position, file.BlockSize-position))
	}
	return slots
}

// measureScatteredReads returns how many reads of 4 to 256 KiB a group of clients makes in a second.
func (h *harness) measureScatteredReads(file storedFile) float64 {
	const clientCount, readCount = 32, 100
	start, group := time.Now(), sched.NewGroup(sched.System, 0)
	for range clientCount {
		client, _ := h.connectOverLink(10e9, 200*time.Microsecond)
		source := client.newSlotStream(file.Root, file.repeatBlocks(len(file.pointers)))
		random := rand.New(rand.NewPCG(h.random.Uint64(), 0))
		group.Go(func() (err error) {
			for i := 0; i < readCount && err == nil; i++ {
				length := int64(4<<10) << random.IntN(7)
				err = source.readFull(ctx, make([]byte, length), random.Int64N(file.Size-length), file.Size)
			}
			return err
		})
	}
	require.NoError(h.t, group.Wait())
	return clientCount * readCount / time.Since(start).Seconds()
}

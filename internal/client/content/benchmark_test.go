package content

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// discardingCaller acknowledges the puts that start with a whole data block without storing them, which leaves only the
// client's time and memory.
type discardingCaller struct {
	rpc.Caller
	blockSize int
}

func (c discardingCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method == protocol.PutBlocks.Descriptor && len(payload[0]) == c.blockSize {
		return rpc.Message{}, nil
	}
	return c.Caller.Call(ctx, address, method, body, payload)
}

func newDiscardingHarness(b *testing.B, blockSize int) *harness {
	h := newHarness(b, defaultMemoryLimits)
	h.Client = NewClient(sched.System, h.cluster.NewClient(blockio.Options{
		Caller: discardingCaller{h.cluster, blockSize},
	}))
	return h
}

// BenchmarkPublish overwrites 4 random blocks of a 2 GiB file of 64 KiB blocks.
func BenchmarkPublish(b *testing.B) {
	const blockSize, blockCount = 64 << 10, 32 << 10
	for _, fanout := range []int{16, 32, 64, 256} {
		b.Run(fmt.Sprintf("fanout=%d", fanout), func(b *testing.B) {
			h := newDiscardingHarness(b, blockSize)
			content, writer := h.generateBytes(blockSize), h.openWriter(h.newEmptyRoot(blockSize, fanout))
			for index := range int64(blockCount) {
				h.writeAt(writer, content, index*blockSize)
			}
			base, err := writer.Flush(ctx)
			require.NoError(b, err)
			b.ReportAllocs()
			traffic := h.measureTraffic(func() {
				for b.Loop() {
					writer := h.openWriter(base)
					for range 4 {
						binary.LittleEndian.PutUint64(content, rand.Uint64())
						h.writeAt(writer, content, rand.Int64N(blockCount)*blockSize)
					}
					_, err := writer.Flush(ctx)
					require.NoError(b, err)
					writer.Close()
				}
			})
			b.ReportMetric(float64(traffic.UploadedBytes)/float64(b.N)-4*blockSize, "node-B/op")
		})
	}
}

// BenchmarkStream appends to several files at once, and reports the memory that the process took from the system.
func BenchmarkStream(b *testing.B) {
	for _, test := range []struct{ blockSize, fileCount int }{
		{block.MinSize, 1}, {64 << 10, 1}, {4 << 20, 1}, {4 << 20, 64}, {block.MaxSize, 16},
	} {
		b.Run(fmt.Sprintf("block_size=%d/file_count=%d", test.blockSize, test.fileCount), func(b *testing.B) {
			h := newDiscardingHarness(b, test.blockSize)
			content := h.generateBytes(test.blockSize)
			b.SetBytes(int64(test.blockSize * test.fileCount))
			b.ResetTimer()
			var group sync.WaitGroup
			for range test.fileCount {
				writer := h.openWriter(h.newEmptyRoot(test.blockSize, tree.DefaultFanout))
				group.Go(func() {
					for range b.N {
						h.writeAt(writer, content, writer.Size())
					}
					_, err := writer.Flush(ctx)
					require.NoError(b, err)
				})
			}
			group.Wait()
			var memory runtime.MemStats
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(memory.Sys>>20), "process-MiB")
		})
	}
}

// BenchmarkReadBlock includes the in-memory server, which allocates a copy of the block.
func BenchmarkReadBlock(b *testing.B) {
	const blockSize, blockCount = 64 << 10, 512
	h := newHarness(b, defaultMemoryLimits)
	reader := h.openReader(
		h.patchFile(h.newEmptyRoot(blockSize, tree.DefaultFanout), h.generateBytes(blockCount*blockSize), 0))
	output := make([]byte, blockSize)
	b.ReportAllocs()
	for b.Loop() {
		_, err := reader.ReadAt(ctx, output, rand.Int64N(blockCount)*blockSize)
		require.NoError(b, err)
	}
}

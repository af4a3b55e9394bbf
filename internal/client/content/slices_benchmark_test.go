package content

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// writeExtents commits new bytes at extents, without the checks of flush.
func (h *harness) writeExtents(base *protocol.Root, extents ...Extent) *protocol.Root {
	writer := h.openWriter(base)
	defer writer.Close()
	for _, extent := range extents {
		h.writeAt(writer, h.generateBytes(int(extent.Length)), extent.Offset)
	}
	root, err := writer.Flush(ctx)
	require.NoError(h.t, err)
	return root
}

// BenchmarkAgedFile applies the patches of the studio workload to one full leaf, and reports the blocks that each
// moves. Its results do not depend on the machine: run it with -benchtime 1000x.
func BenchmarkAgedFile(b *testing.B) {
	const blockSize, size = 128 << 10, tree.DefaultFanout * 128 << 10
	h, random := newHarness(b, defaultMemoryLimits), rand.New(rand.NewPCG(1, 1))
	root := h.writeExtents(h.newEmptyRoot(blockSize, tree.DefaultFanout), Extent{0, size})
	publishPatch := func() {
		extents := make([]Extent, 1+random.IntN(6))
		for i := range extents {
			length := 1 + random.Int64N(2*blockSize/7)
			extents[i] = Extent{random.Int64N(size - length + 1), length}
		}
		if root = h.writeExtents(root, extents...); h.lastTransaction%100 == 0 {
			h.collectGarbage(root, 0)
		}
	}
	for range 2 * tree.DefaultFanout {
		publishPatch()
	}
	before := h.blocks.Statistics()
	for b.Loop() {
		publishPatch()
	}
	after, seekCount := h.blocks.Statistics(), 0
	for entry, err := range h.openReader(root).tree.Entries(ctx, 0) {
		require.NoError(b, err)
		seekCount += len(tree.GroupByBlock(entry.Slot.ListSlices()))
	}
	b.ReportMetric(float64(after.UploadedBytes-before.UploadedBytes)/blockSize/float64(b.N), "uploaded_blocks/op")
	b.ReportMetric(float64(after.DownloadedBytes-before.DownloadedBytes)/blockSize/float64(b.N), "downloaded_blocks/op")
	b.ReportMetric(float64(seekCount)/tree.DefaultFanout, "blocks/slot")
}

// BenchmarkTinyPatch writes 100 bytes at a time to the last block of a full leaf, each time from a client with empty
// caches. Run it with -benchtime 100x.
func BenchmarkTinyPatch(b *testing.B) {
	const blockSize, lastBlock = 4 << 20, (tree.DefaultFanout - 1) * 4 << 20
	for _, kind := range []string{"patch", "append"} {
		b.Run(kind, func(b *testing.B) {
			h, random := newHarness(b, defaultMemoryLimits), rand.New(rand.NewPCG(1, 1))
			root := h.writeExtents(h.newEmptyRoot(blockSize, tree.DefaultFanout), Extent{lastBlock, blockSize * 3 / 4})
			var uploadedBytes, downloadedBytes uint64
			for b.Loop() {
				h.Client = NewClient(sched.System, h.cluster.NewClient(blockio.Options{}))
				offset := int64(root.Size)
				if kind == "patch" {
					offset = lastBlock + random.Int64N(offset-lastBlock-100)
				}
				root = h.writeExtents(root, Extent{offset, 100})
				uploadedBytes += h.blocks.Statistics().UploadedBytes
				downloadedBytes += h.blocks.Statistics().DownloadedBytes
			}
			b.ReportMetric(float64(uploadedBytes)/float64(b.N), "uploaded_B/op")
			b.ReportMetric(float64(downloadedBytes)/float64(b.N), "downloaded_B/op")
		})
	}
}

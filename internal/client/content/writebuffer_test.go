package content

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// measureInterleavedWriters writes 40 files in turn, with memory for 8 blocks.
func measureInterleavedWriters(t *testing.T) (traffic blockio.Statistics, writtenBytes int) {
	const blockSize, writeLength, fileSize = 64 << 10, 5000, 150000
	roots := make([]*protocol.Root, 40)
	synctest.Test(t, func(t *testing.T) {
		limits := defaultMemoryLimits
		limits.write = 8 * blockSize
		h := newHarness(t, limits)
		content, writers := h.generateBytes(fileSize+len(roots)), make([]*Writer, len(roots))
		for i := range writers {
			writers[i] = h.openWriter(h.newEmptyRoot(blockSize, tree.DefaultFanout))
		}
		traffic = h.measureTraffic(func() {
			for offset := 0; offset < fileSize; offset += writeLength {
				for i, writer := range writers {
					h.writeAt(writer, content[i+offset:][:writeLength], int64(offset))
				}
			}
			flushes := sched.NewGroup(sched.System, 0)
			for i, writer := range writers {
				flushes.Go(func() (err error) {
					roots[i], err = writer.Flush(ctx)
					return err
				})
			}
			require.NoError(t, flushes.Wait())
		})
		for i, root := range roots {
			h.requireContent(content[i:][:fileSize], root)
		}
		require.Nil(t, h.swap.file)
	})
	return traffic, len(roots) * fileSize
}

func TestInterleavedWritersUploadEachByteOnce(t *testing.T) {
	traffic, writtenBytes := measureInterleavedWriters(t)
	require.Less(t, int(traffic.UploadedBytes), writtenBytes*101/100)
	require.Zero(t, traffic.GetCount)
}

func TestInterleavedWritersNeedNoTemporaryDirectory(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	traffic, _ := measureInterleavedWriters(t)
	require.NotZero(t, traffic.GetCount)
}

func TestSmallPatchesAreChargedByTheirLength(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, patchCount = 4 << 20, 200
		h := newHarness(t, defaultMemoryLimits)
		writer := h.openWriter(h.newEmptyRoot(blockSize, tree.DefaultFanout))
		for index := range int64(patchCount) {
			h.writeAt(writer, h.generateBytes(100), index*blockSize+1<<20)
		}
		require.Equal(t, patchCount*block.MinSize, defaultMemoryLimits.write-h.writeBudget.available)
		require.EqualValues(t, 1, h.measureTraffic(func() { h.flush(writer) }).PutCount)
	})
}

func TestZerosOfAnyLengthUploadNoData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		writer := h.openWriter(h.patchFile(h.createFile(h.generateBytes(9*testBlockSize)), []byte{1}, 1<<40))
		require.ErrorIs(t, writer.WriteZeros(ctx, 0, -1), errcode.InvalidArgument)
		require.ErrorIs(t, writer.WriteZeros(ctx, 1, tree.MaxFileSize), errcode.LimitExceeded)
		traffic := h.measureTraffic(func() { require.NoError(t, writer.WriteZeros(ctx, testBlockSize, 1<<40-testBlockSize)) })
		require.Zero(t, traffic.PutCount)
		require.Equal(t, extentSet{{0, testBlockSize}, {1 << 40, 1}},
			collectExtents(t, h.openReader(h.flush(writer)).Extents(ctx, 0)))
	})
}

package content

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// storedFile is a new file, from whose blocks a test builds slots.
type storedFile struct {
	tree.Root
	content  []byte
	pointers []block.Pointer
}

func (h *harness) storeFile(blockSize, blockCount int) storedFile {
	content := h.generateBytes(blockSize * blockCount)
	version, err := h.openTree(h.patchFile(h.newEmptyRoot(blockSize, tree.MaxFanout), content, 0))
	require.NoError(h.t, err)
	file := storedFile{Root: version.Root, content: content}
	for entry, err := range version.Entries(ctx, 0) {
		require.NoError(h.t, err)
		file.pointers = append(file.pointers, entry.Slot.Pointer)
	}
	return file
}

func (f storedFile) newSlice(position, blockIndex, offset, length int) tree.Slice {
	span := block.Span{Offset: uint32(offset), Length: uint32(length)}
	return tree.Slice{Position: uint32(position), Range: f.pointers[blockIndex].DeriveRange(span)}
}

func (c *Client) newSlotStream(geometry tree.Root, slots []tree.Slot) *stream {
	return c.newStream(geometry, func(_ context.Context, index uint64) (tree.Slot, error) { return slots[index], nil })
}

func TestReadsOfArbitrarySlicesMatchModel(t *testing.T) {
	const slotCount, size = 4, 4 * testBlockSize
	h := newHarness(t, defaultMemoryLimits)
	file := h.storeFile(testBlockSize, 3)
	rapid.Check(t, func(t *rapid.T) {
		slots, expected := make([]tree.Slot, slotCount), make([]byte, size)
		for index := range slots {
			// Coarse offsets make equal, adjacent and overlapping slices likely.
			const unit, unitCount = testBlockSize / 8, 8
			for position := 0; position < unitCount; {
				length := rapid.IntRange(1, unitCount-position).Draw(t, "length")
				if source := rapid.IntRange(-1, 2).Draw(t, "block"); source >= 0 {
					offset := rapid.IntRange(0, unitCount-length).Draw(t, "offset") * unit
					slots[index].Slices = append(slots[index].Slices, file.newSlice(position*unit, source, offset, length*unit))
					copy(expected[index*testBlockSize+position*unit:][:length*unit], file.content[source*testBlockSize+offset:])
				}
				position += length
			}
		}
		blocks := h.cluster.NewClient(blockio.Options{CacheSize: rapid.Int64Range(0, 5).Draw(t, "cache") * testBlockSize})
		defer blocks.Close()
		client := NewClient(sched.System, blocks)
		source := client.newSlotStream(file.Root, slots)
		for i, offset := 0, 0; i < 20; i++ {
			if offset == size || rapid.Bool().Draw(t, "seek") {
				offset = rapid.IntRange(0, size-1).Draw(t, "readOffset")
			}
			actual := make([]byte, rapid.IntRange(1, size-offset).Draw(t, "readLength"))
			require.NoError(t, source.readFull(ctx, actual, int64(offset), size))
			require.True(t, bytes.HasPrefix(expected[offset:], actual))
			offset += len(actual)
		}
		source.runs.releaseRuns()
		require.Zero(t, client.readAhead.size)
		require.Zero(t, blocks.GetPendingBytes())
	})
}

func TestShiftedFileTakesOneRequestPerBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockCount, shift = 32, 100
		h := newHarness(t, defaultMemoryLimits)
		file := h.storeFile(testBlockSize, blockCount)
		slots := make([]tree.Slot, blockCount-1)
		for index := range slots {
			slots[index].Slices = []tree.Slice{
				file.newSlice(0, index, shift, testBlockSize-shift), file.newSlice(testBlockSize-shift, index+1, 0, shift),
			}
		}
		actual := make([]byte, len(slots)*testBlockSize)
		traffic := h.measureTraffic(func() {
			source := h.newSlotStream(file.Root, slots)
			require.NoError(t, source.readRange(ctx, Extent{0, int64(len(actual))}, newCopier(actual)))
		})
		require.True(t, bytes.HasPrefix(file.content[shift:], actual))
		require.EqualValues(t, blockCount, traffic.GetCount)
	})
}

func TestScatteredReadsDownloadOnlyTheirBytesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		file := h.storeFile(1<<20, 1)
		blocks := h.cluster.NewClient(blockio.Options{CacheSize: 1 << 20})
		source := NewClient(sched.System, blocks).newSlotStream(file.Root, []tree.Slot{{Pointer: file.pointers[0]}})
		for _, read := range []Extent{{0, 5000}, {900_000, 10_000}, {300_000, 50_000}, {290_000, 70_000}, {1000, 10}} {
			actual := make([]byte, read.Length)
			require.NoError(t, source.readFull(ctx, actual, read.Offset, file.Size))
			require.True(t, bytes.HasPrefix(file.content[read.Offset:], actual))
		}
		require.EqualValues(t, 85_000, blocks.Statistics().DownloadedBytes)
		require.EqualValues(t, 4, blocks.Statistics().GetCount)
	})
}

// The pool holds a fifth of a block for each file, and a turn takes longer than readAheadIdleTimeout.
func TestFilesReadInTurnAreDownloadedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, blockSize, fileSize, readLength = 40, 256 << 10, 512 << 10, 4 << 10
		limits := defaultMemoryLimits
		limits.readAhead = 8 * blockSize
		h := newHarness(t, limits)
		files, readers := make([]storedFile, fileCount), make([]*Reader, fileCount)
		for i := range files {
			files[i] = h.storeFile(blockSize, fileSize/blockSize)
			readers[i] = h.openReader(files[i].Encode())
		}
		actual := make([]byte, readLength)
		for offset := int64(0); offset < fileSize; offset += readLength {
			for i, reader := range readers {
				_, err := reader.ReadAt(ctx, actual, offset)
				require.NoError(t, err)
				require.True(t, bytes.HasPrefix(files[i].content[offset:], actual))
				require.LessOrEqual(t, h.readAhead.size, int64(limits.readAhead))
				time.Sleep(2 * readAheadIdleTimeout / fileCount)
			}
		}
		require.Less(t, float64(h.blocks.Statistics().DownloadedBytes), 1.05*fileCount*fileSize)
		require.Less(t, int(h.blocks.Statistics().GetCount), fileCount*fileSize/readLength/4)
	})
}

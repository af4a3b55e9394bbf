package content

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

func TestSmallCommitIsOneBatchAtAnyCloneDepth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		root := h.createFile(h.generateBytes(64 * testBlockSize))
		var firstSize uint64
		for depth := range 50 {
			writer := h.openWriter(root)
			traffic := h.measureTraffic(func() {
				for _, index := range []int64{3, 20, 41, 60} {
					h.writeAt(writer, h.generateBytes(testBlockSize), index*testBlockSize)
				}
				root = h.flush(writer)
			})
			if depth == 0 {
				firstSize = traffic.UploadedBytes
			}
			require.EqualValues(t, 1, traffic.PutCount)
			require.Zero(t, traffic.GetCount)
			require.Equal(t, firstSize, traffic.UploadedBytes)
		}
	})
}

func TestLargeWriteSendsBatchesOfFourBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		content := h.generateBytes(400 * testBlockSize)
		traffic := h.measureTraffic(func() { h.createFile(content) })
		require.EqualValues(t, 400/4+1, traffic.PutCount)
	})
}

func TestLargestBlockSizeFitsInRequests(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	content := bytes.Repeat([]byte("abc"), (2*block.MaxSize+1000)/3)
	h.requireContent(content, h.patchFile(h.newEmptyRoot(block.MaxSize, tree.DefaultFanout), content, 0))
}

func TestRewriteUploadsOnlyChangedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		content := h.generateBytes(300*testBlockSize + 17)
		base := h.createFile(content)
		writer := h.openWriter(base)
		rewriteFile := func() {
			require.NoError(t, writer.Truncate(ctx, 0))
			count, err := writer.WriteFrom(ctx, iotest.DataErrReader(bytes.NewReader(content)), 0)
			require.NoError(t, err)
			require.EqualValues(t, len(content), count)
			h.requireContent(content, h.flush(writer))
		}
		require.Zero(t, h.measureTraffic(rewriteFile).UploadedBytes)
		require.Equal(t, base.Pointer, h.flush(writer).Pointer)

		content[100*testBlockSize]++
		require.Less(t, h.measureTraffic(rewriteFile).UploadedBytes, uint64(2*testBlockSize))
	})
}

func TestRebaseKeepsWholeBlocksOnlyInTheSameFamily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		base := h.createFile(h.generateBytes(16 * testBlockSize))
		loser := h.openWriter(base)
		h.writeAt(loser, h.generateBytes(8*testBlockSize), 0)
		h.flush(loser)
		sameFamily, otherFamily := h.patchFile(base, []byte{2}, 15*testBlockSize), h.createFile([]byte{2})
		measureRebase := func(winner *protocol.Root) int {
			return int(h.measureTraffic(func() {
				rebased, err := loser.Rebase(ctx, winner)
				require.NoError(t, err)
				h.flush(rebased)
			}).UploadedBytes)
		}
		require.Less(t, measureRebase(sameFamily), testBlockSize)
		require.Greater(t, measureRebase(otherFamily), 8*testBlockSize)
	})
}

// The loser rewrites a block with the base's content, so its tree has the base's pointer there. The winner replaces
// that block, which is collected with the old base.
func TestRebaseKeepsNoPointerOfTheOldBase(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	content := h.generateBytes(2 * testBlockSize)
	base := h.createFile(content)
	loser := h.openWriter(base)
	h.writeAt(loser, content[:testBlockSize], 0)
	winner := h.patchFile(base, h.generateBytes(testBlockSize), 0)
	rebased, err := loser.Rebase(ctx, winner)
	require.NoError(t, err)
	h.collectGarbage(winner, rebased.buffer.draft.upload.Transaction())
	h.requireContent(content, h.flush(rebased))
}

func TestSparseTerabyteFile(t *testing.T) {
	const size = 1 << 40
	h := newHarness(t, defaultMemoryLimits)
	writer := h.openWriter(h.newEmptyRoot(testBlockSize, tree.DefaultFanout))
	require.NoError(t, writer.Truncate(ctx, size))
	require.Empty(t, h.flush(writer).Pointer)
	require.Empty(t, h.cluster.ListBlocks())

	h.writeAt(writer, []byte("head"), 0)
	h.writeAt(writer, []byte("tail"), size-4)
	reader := h.openReader(h.flush(writer))
	require.Equal(t, extentSet{{1, testBlockSize - 1}, {size - testBlockSize, testBlockSize}},
		collectExtents(t, reader.Extents(ctx, 1)))
	var tail bytes.Buffer
	_, err := reader.WriteRange(ctx, &tail, size-6, 100)
	require.NoError(t, err)
	require.Equal(t, "\x00\x00tail", tail.String())
}

// Many more files have a partial block than the budget can hold, so each write must evict the block of an idle file.
func TestIdleFilesDoNotBlockOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := defaultMemoryLimits
		limits.write = 8 * testBlockSize
		h := newHarness(t, limits)
		content := h.generateBytes(3 * testBlockSize)
		writers := make([]*Writer, 50)
		for i := range writers {
			writers[i] = h.openWriter(h.newEmptyRoot(testBlockSize, 4))
			h.writeAt(writers[i], content[:100], 0)
		}
		group := sched.NewGroup(sched.System, 0)
		for _, writer := range writers {
			for _, extent := range []Extent{newExtent(100, 5000), newExtent(5000, int64(len(content)))} {
				group.Go(func() error {
					_, err := writer.WriteAt(ctx, content[extent.Offset:extent.End()], extent.Offset)
					return err
				})
			}
		}
		require.NoError(t, group.Wait())
		for _, writer := range writers {
			h.requireContent(content, h.flush(writer))
		}
		require.Equal(t, limits.write, h.writeBudget.available)
	})
}

func TestStalledUploadsBlockWritesAndCloseFreesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		defer h.blocks.Close()
		h.setFaults(blocklayer.Fault{Paused: true})
		writer := h.openWriter(h.newEmptyRoot(testBlockSize, 4))
		writeContext, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		count, err := writer.WriteFrom(writeContext, h.random, 0)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Less(t, count, int64(2*smallCommitSize))

		writer.Close()
		synctest.Wait()
		require.Equal(t, defaultMemoryLimits.write, h.writeBudget.available)
		_, err = writer.Flush(ctx)
		require.ErrorIs(t, err, fs.ErrClosed)
	})
}

func TestFailedUploadFailsEveryLaterCall(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createFile([]byte("old"))
	h.setFaults(blocklayer.Fault{Err: errcode.NoSpace})
	writer := h.openWriter(base)
	_, err := writer.WriteFrom(ctx, h.random, 0)
	require.ErrorIs(t, err, errcode.NoSpace)

	emptied := h.openWriter(base)
	require.NoError(t, emptied.Truncate(ctx, 0))
	h.requireContent(nil, h.flush(emptied))

	h.setFaults(blocklayer.Fault{})
	_, err = writer.Flush(ctx)
	require.ErrorIs(t, err, errcode.NoSpace)
}

func TestFragmentedPatchCommitsButCannotBeReplayed(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.newEmptyRoot(16*testBlockSize, 4)
	writer := h.openWriter(base)
	for i := range int64(maxWrittenExtents + 1) {
		h.writeAt(writer, []byte{1}, 2*i+1)
	}
	_, err := writer.Rebase(ctx, base)
	require.ErrorIs(t, err, errcode.LimitExceeded)
	_, err = writer.FlushPatch(ctx)
	require.ErrorIs(t, err, errcode.LimitExceeded)
	h.requireContent(bytes.Repeat([]byte{0, 1}, maxWrittenExtents+1), h.flush(writer))
}

func TestWriterRefusesInvalidInput(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	_, err := h.NewWriter(h.beginUpload(), nil)
	require.ErrorIs(t, err, errcode.InvalidArgument)

	writer := h.openWriter(h.newEmptyRoot(testBlockSize, 4))
	_, err = writer.WriteAt(ctx, []byte{1}, -1)
	require.ErrorIs(t, err, errcode.InvalidArgument)
	_, err = writer.WriteAt(ctx, []byte{1}, tree.MaxFileSize)
	require.ErrorIs(t, err, errcode.LimitExceeded)
	_, err = writer.ReadAt(ctx, []byte{1}, -1)
	require.ErrorIs(t, err, errcode.InvalidArgument)
	_, err = writer.WriteFrom(ctx, iotest.ErrReader(io.ErrUnexpectedEOF), 100)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorIs(t, writer.Truncate(ctx, -1), errcode.InvalidArgument)
	require.False(t, writer.IsModified())
	require.Zero(t, writer.Size())
}

func TestDamagedFileCanBeOverwrittenButNotPatched(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createFile(h.generateBytes(20 * testBlockSize))
	h.cluster.DeleteBlocks(h.cluster.ListBlocks()...)
	h.Client = NewClient(sched.System, h.cluster.NewClient(blockio.Options{}))

	patched := h.openWriter(base)
	h.writeAt(patched, []byte("new"), 0)
	_, err := patched.Flush(ctx)
	require.ErrorIs(t, err, errcode.Corrupt)

	replaced, content := h.openWriter(base), h.generateBytes(10*testBlockSize)
	require.NoError(t, replaced.Truncate(ctx, 0))
	h.writeAt(replaced, content, 0)
	root, err := replaced.Flush(ctx)
	require.NoError(t, err)
	h.requireContent(content, root)
}

func TestLongFileWhoseBlocksWereFreedIsNotAvailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		reader := h.openReader(h.createFile(h.generateBytes((maxQueriedBlockCount + 1) * testBlockSize)))
		for _, expected := range []bool{true, false} {
			isAvailable, err := reader.IsAvailable(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, isAvailable)
			h.cluster.DeleteBlocks(h.cluster.ListBlocks()...)
		}
	})
}

func TestUnresponsiveServersDelayTheRootQueryOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		reader := h.openReader(h.createFile(h.generateBytes((maxQueriedBlockCount + 1) * testBlockSize)))
		h.setFaults(blocklayer.Fault{Delay: time.Hour})
		startTime := time.Now()
		isAvailable, err := reader.IsAvailable(ctx)
		require.NoError(t, err)
		require.True(t, isAvailable)
		require.Equal(t, rootQueryTimeout, time.Since(startTime))
	})
}

func TestWritingEqualContentReplacesEachLostBlock(t *testing.T) {
	// 6 data blocks, 2 leaves and the root. The writer has the nodes in its cache.
	for lostIndex := range 9 {
		h := newHarness(t, defaultMemoryLimits)
		content := h.generateBytes(6 * testBlockSize)
		base := h.createFile(content)
		lost := slices.SortedFunc(maps.Keys(h.listReferences(base)), block.Key.Compare)[lostIndex]
		h.cluster.DeleteBlocks(lost)

		repaired := h.patchFile(base, content, 0)
		require.NotContains(t, h.listReferences(repaired), lost)
		for root, expected := range map[*protocol.Root]bool{base: false, repaired: true} {
			isIntact, err := h.openReader(root).IsIntact(ctx)
			require.NoError(t, err)
			require.Equal(t, expected, isIntact)
		}
		h.Client = NewClient(sched.System, h.cluster.NewClient(blockio.Options{}))
		h.requireContent(content, repaired)
	}
}

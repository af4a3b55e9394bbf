package content

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// A full leaf of slicedFanout test blocks may have 3.2 blocks of overhead, of which its pointers take 0.7.
const slicedFanout = 64

func (h *harness) createVersion(blockCount int) version {
	content := h.generateBytes(blockCount * testBlockSize)
	return version{h.patchFile(h.newEmptyRoot(testBlockSize, slicedFanout), content, 0), content}
}

func (h *harness) patchVersion(base version, offset, length int) version {
	m := mutation{offset, h.generateBytes(length)}
	return version{h.patchFile(base.root, m.content, int64(offset)), applyMutations(base.model, m)}
}

func (h *harness) lookupSlot(file version, index uint64) tree.Slot {
	slot, err := h.openReader(file.root).tree.Lookup(ctx, index)
	require.NoError(h.t, err)
	return slot
}

func TestSmallPatchesAndAppendsMoveFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, patchCount = 4 << 20, 100
		h, random := newHarness(t, defaultMemoryLimits), rand.New(rand.NewPCG(1, 1))
		for _, isAppend := range []bool{false, true} {
			model := h.generateBytes(blockSize * 3 / 4)
			root := h.patchFile(h.newEmptyRoot(blockSize, tree.DefaultFanout), model, 0)
			before := h.blocks.Statistics()
			for range patchCount {
				writer, offset, content := h.openWriter(root), random.IntN(len(model)-100), h.generateBytes(100)
				if isAppend {
					offset, model = len(model), append(model, content...)
				}
				copy(model[offset:], content)
				h.writeAt(writer, content, int64(offset))
				var err error
				root, err = writer.Flush(ctx)
				require.NoError(t, err)
			}
			after := h.blocks.Statistics()
			require.EqualValues(t, patchCount, after.PutCount-before.PutCount)
			require.Less(t, after.UploadedBytes-before.UploadedBytes, uint64(patchCount*8<<10))
			require.Less(t, after.DownloadedBytes-before.DownloadedBytes, uint64(patchCount*2<<10))
			h.requireContent(model, root)
		}
	})
}

func TestPatchOfManyBlocksIsOnePutWithoutGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blockSize, blockCount = 512 << 10, 12
		h := newHarness(t, defaultMemoryLimits)
		writer := h.openWriter(h.patchFile(h.newEmptyRoot(blockSize, 256), h.generateBytes(blockCount*blockSize), 0))
		traffic := h.measureTraffic(func() {
			for index := range int64(blockCount) {
				h.writeAt(writer, h.generateBytes(100), index*blockSize+50)
			}
			require.Len(t, h.listReferences(h.flush(writer)), blockCount+2, "expected one new data block and one leaf")
		})
		require.EqualValues(t, 1, traffic.PutCount)
		require.Zero(t, traffic.GetCount)
	})
}

// After the shift, two slots show each block. The patch then overwrites four bytes in one of them.
func TestOverwrittenBytesCannotBeReadOrJoined(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createVersion(4)
	writer, shift := h.openWriter(base.root), mutation{1000, base.model}
	h.showBase(writer, shift, 0)
	patched := h.patchVersion(version{h.flush(writer), applyMutations(base.model, shift)}, 2000, 4)

	original := h.lookupSlot(base, 0).Pointer
	visible := slices.DeleteFunc(slices.Concat(h.lookupSlot(patched, 0).Slices, h.lookupSlot(patched, 1).Slices),
		func(slice tree.Slice) bool { return slice.ID != original.ID })
	selection := tree.SelectSlices(block.FamilyID(base.root.Family), visible)
	_, err := h.blocks.DeriveRanges(ctx, selection)
	require.NoError(t, err)
	for _, span := range []block.Span{{Offset: 1003, Length: 1}, {Offset: 900, Length: 200}, {Length: testBlockSize}} {
		selection.Spans = []block.Span{span}
		_, err := h.blocks.DeriveRanges(ctx, selection)
		require.ErrorIs(t, err, errcode.PermissionDenied)
		for _, slice := range visible {
			require.Zero(t, slice.CRC)
			err := h.readPieces(ctx, selection.Family, []piece{{span: span, source: slice.Range}}, make([]byte, span.Length))
			require.ErrorIs(t, err, errcode.PermissionDenied)
		}
	}
}

// flush checks the bounds of every version.
func TestRepeatedPatchesStayWithinBounds(t *testing.T) {
	h, random := newHarness(t, defaultMemoryLimits), rand.New(rand.NewPCG(1, 1))
	for _, test := range []struct{ blockCount, maxLength int }{{1, 20}, {8, 20}, {8, testBlockSize}, {70, testBlockSize}} {
		file := h.createVersion(test.blockCount)
		for range 60 {
			file = h.patchVersion(file, random.IntN(len(file.model)-test.maxLength+1), 1+random.IntN(test.maxLength))
			leaf, err := h.openReader(file.root).tree.LoadLeaf(ctx, 0)
			require.NoError(t, err)
			require.LessOrEqual(t, len(leaf.Bytes()), slicedFanout*(block.PointerSize+1+maxSlotBlocks*tree.SliceSize))
		}
		h.requireContent(file.model, file.root)
	}
}

func TestTooManySlicesBecomeWholeBlocks(t *testing.T) {
	const blockSize = 512 << 10
	h := newHarness(t, defaultMemoryLimits)
	for blockCount, stride := range map[int]int{1: blockSize / 200, 24: blockSize / 100} {
		model := h.generateBytes(blockCount * blockSize)
		writer := h.openWriter(h.patchFile(h.newEmptyRoot(blockSize, tree.DefaultFanout), model, 0))
		for offset := 1; offset < len(model); offset += stride {
			model[offset] = 2
			h.writeAt(writer, []byte{2}, int64(offset))
		}
		root, err := writer.Flush(ctx)
		require.NoError(t, err)
		leaf, err := h.openReader(root).tree.LoadLeaf(ctx, 0)
		require.NoError(t, err)
		_, err = tree.DecodeNode(leaf.Bytes())
		require.NoError(t, err)
		h.requireContent(model, root)
	}
}

// The truncation writes no slot, but lowers the number of dead bytes that the remaining ones may keep.
func TestTruncationCompactsUnwrittenSlots(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.patchVersion(h.patchVersion(h.createVersion(slicedFanout), 10, 4000), testBlockSize+10, 4000)
	patch := h.createPatch(base.root, mutation{offset: 2 * testBlockSize})
	fold := h.openFold(base.root)
	require.NoError(t, applyPlainMerge(fold, base.root, patch))
	root, err := fold.Flush(ctx)
	require.NoError(t, err)
	h.requireValidSlices(root)
	h.requireContent(base.model[:2*testBlockSize], root)

	concurrent := h.patchVersion(base, int(patch.Changes[0].Index)*testBlockSize, 1)
	require.ErrorIs(t, applyPlainMerge(h.openFold(concurrent.root), base.root, patch), errcode.StalePatch)
}

// requireStaleMerge checks that writer's mutation m is stale on current, and commits it as a client then does.
func (h *harness) requireStaleMerge(writer *Writer, m mutation, current version) {
	patch, err := writer.FlushPatch(ctx)
	require.NoError(h.t, err)
	transaction := writer.buffer.draft.upload.Transaction()
	patch.Attempt = &protocol.Attempt{Transaction: uint64(transaction)}
	require.ErrorIs(h.t, applyPlainMerge(h.openFold(current.root), writer.buffer.base.Encode(), patch), errcode.StalePatch)
	conflicts, err := writer.ConflictsWith(ctx, current.root, false)
	require.NoError(h.t, err)
	require.False(h.t, conflicts)
	rebased, err := writer.Rebase(ctx, current.root)
	require.NoError(h.t, err)
	h.collectGarbage(current.root, transaction)
	h.requireContent(applyMutations(current.model, m), h.flush(rebased))
}

func TestMergeThatExceedsTheBoundIsStale(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createVersion(4)
	writer, m := h.openWriter(base.root), mutation{10, h.generateBytes(3000)}
	h.writeAt(writer, m.content, int64(m.offset))
	h.requireStaleMerge(writer, m, h.patchVersion(base, testBlockSize+10, 3000))
}

func TestMergeIntoACompactedSlotIsStale(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.patchVersion(h.createVersion(4), 10, 4000)
	current := base
	for offset := testBlockSize; h.lookupSlot(current, 0).Equal(h.lookupSlot(base, 0)); offset += testBlockSize {
		current = h.patchVersion(current, offset, 150)
	}
	writer, m := h.openWriter(base.root), mutation{20, []byte{2}}
	h.writeAt(writer, m.content, int64(m.offset))
	h.requireStaleMerge(writer, m, current)
}

// The patch shows slot 1's block in slot 5, after a slice of its own. The current version has dropped that block.
func TestMergeOfMovedBytesIsStale(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createVersion(8)
	writer, moved := h.openWriter(base.root), base.model[testBlockSize:][:testBlockSize-1]
	h.writeAt(writer, []byte{2}, 5*testBlockSize)
	h.showBase(writer, mutation{5*testBlockSize + 1, moved}, testBlockSize)
	m := mutation{5 * testBlockSize, slices.Concat([]byte{2}, moved)}
	h.requireStaleMerge(writer, m, h.patchVersion(base, testBlockSize, testBlockSize))
}

func TestWriteClearsTheChecksumOfASlot(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createVersion(4)
	writer, shift := h.openWriter(base.root), mutation{1, base.model}
	h.showBase(writer, shift, 0)
	shifted := version{h.flush(writer), applyMutations(base.model, shift)}
	require.NotZero(t, h.lookupSlot(shifted, 1).Checksum)
	patched := h.patchVersion(shifted, testBlockSize+9, 9)
	h.requireContent(patched.model, patched.root)
}

func TestSlotWithoutVisibleDataIsAHole(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	model := make([]byte, testBlockSize)
	model[2*probeLength], model[3*probeLength] = 1, 1
	root := h.patchFile(h.newEmptyRoot(testBlockSize, slicedFanout), model, 0)
	for _, offset := range []int64{3 * probeLength, 2 * probeLength} {
		root, model[offset] = h.patchFile(root, []byte{0}, offset), 0
		h.requireContent(model, root)
	}
	require.Empty(t, root.Pointer)
}

// A conflict depends on the content of the written blocks alone, however the versions store it.
func TestConflictsMatchModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		drawPatch := func(file version) mutation {
			offset := rapid.IntRange(0, len(file.model)-1).Draw(t, "offset")
			content := file.model[offset:min(len(file.model), offset+1+drawOffset(t, 0))]
			if rapid.Bool().Draw(t, "is_changed") {
				content = h.generateBytes(len(content))
			}
			return mutation{offset, content}
		}
		patchRandomly := func(file version) version {
			m := drawPatch(file)
			return version{h.patchFile(file.root, m.content, int64(m.offset)), applyMutations(file.model, m)}
		}
		base := patchRandomly(h.createVersion(3))
		current, writer, m := patchRandomly(patchRandomly(base)), h.openWriter(base.root), drawPatch(base)
		defer writer.Close()
		h.writeAt(writer, m.content, int64(m.offset))
		written := Extent{int64(m.offset), int64(len(m.content))}
		unchanged := listDifferences(base.model, current.model, testBlockSize).listGaps(written.Offset, written.End())
		conflicts, err := writer.ConflictsWith(ctx, current.root, false)
		require.NoError(t, err)
		require.Equal(t, !slices.Equal(unchanged, extentSet{written}), conflicts)
	})
}

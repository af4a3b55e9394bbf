package content

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const saveBlockSize = 256 << 10

// drawSave truncates the file and writes base again, with insertions, deletions and copied ranges.
func (h *harness) drawSave(t *rapid.T, writer *Writer, base []byte) []mutation {
	h.shiftCount++
	content := slices.Clone(base)
	for range rapid.IntRange(0, 3).Draw(t, "edit_count") {
		offset, source, length := min(drawOffset(t, 30), len(content)), min(drawOffset(t, 30), len(base)), drawOffset(t, 2)
		choices := [][]byte{nil, h.generateBytes(length), make([]byte, length), base[source:min(source+length, len(base))]}
		inserted := choices[rapid.IntRange(0, len(choices)-1).Draw(t, "insertion_kind")]
		content = slices.Replace(content, offset, min(offset+drawOffset(t, 1), len(content)), inserted...)
	}
	mutations := []mutation{{offset: min(drawOffset(t, 1), len(content))}}
	require.NoError(t, writer.Truncate(ctx, int64(mutations[0].offset)))
	writeLength := 1000 + drawOffset(t, 8)
	for offset := mutations[0].offset; offset < len(content); offset += writeLength {
		mutations = append(mutations, mutation{offset, content[offset:min(offset+writeLength, len(content))]})
	}
	if last := len(mutations) - 1; last > 0 && rapid.Bool().Draw(t, "writes_header_last") {
		mutations[1], mutations[last] = mutations[last], mutations[1]
	}
	writer.buffer.mutex.Lock()
	writer.buffer.isStreaming = len(content)%3 > 0
	writer.buffer.mutex.Unlock()
	for _, m := range mutations[1:] {
		h.writeAt(writer, m.content, int64(m.offset))
	}
	return mutations
}

func TestSavesMatchModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		current := version{model: h.generateBytes(1 + drawOffset(t, 60))}
		current.root = h.patchFile(h.drawEmptyVersion(t).root, current.model, 0)
		for range 4 {
			writer := h.openWriter(current.root)
			current.model = applyMutations(current.model, h.drawSave(t, writer, current.model)...)
			current.root = h.flush(writer)
			writer.Close()
			h.requireContent(current.model, current.root)
		}
	})
}

// saveFile replaces the content of base, and returns the traffic of that alone.
func (h *harness) saveFile(base *protocol.Root, content []byte) (root *protocol.Root, traffic blockio.Statistics) {
	writer := h.openWriter(base)
	defer writer.Close()
	traffic = h.measureTraffic(func() {
		require.NoError(h.t, writer.Truncate(ctx, 0))
		_, err := writer.WriteFrom(ctx, bytes.NewReader(content), 0)
		require.NoError(h.t, err)
		root = h.flush(writer)
	})
	h.requireContent(content, root)
	return root, traffic
}

func TestRepeatedShiftedSavesUploadOnlyTheirChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, random := newHarness(t, defaultMemoryLimits), rand.New(rand.NewPCG(1, 2))
		content := h.generateBytes(40*saveBlockSize + 123)
		root := h.patchFile(h.newEmptyRoot(saveBlockSize, tree.DefaultFanout), content, 0)
		var uploadedBytes uint64
		for range 20 {
			content = slices.Insert(content, random.IntN(len(content)), h.generateBytes(1+random.IntN(500))...)
			offset := random.IntN(len(content) - 500)
			content = slices.Delete(content, offset, offset+random.IntN(500))
			var traffic blockio.Statistics
			root, traffic = h.saveFile(root, content)
			require.Zero(t, traffic.GetCount)
			uploadedBytes += traffic.UploadedBytes
		}
		require.Less(t, uploadedBytes/20, uint64(24<<10))
	})
}

func TestSaveReusesTheBaseAtAnyOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		original, inserted := h.generateBytes(24*saveBlockSize+999), h.generateBytes(saveBlockSize+77)
		periodic := bytes.Repeat(h.generateBytes(1000), 2000)
		sparse := slices.Concat(original[:saveBlockSize*3/2], make([]byte, 3*saveBlockSize), original[20*saveBlockSize:])
		const middle = 9*saveBlockSize + 12345
		for name, test := range map[string]struct {
			base, saved []byte
			newBytes    int
		}{
			"longer header":       {original, slices.Concat(inserted[:100], original), 0},
			"one block":           {original[:200000], slices.Concat(inserted[:100], original[:200000]), 0},
			"small commit":        {original[:700000], original[33:700000], 0},
			"long insertion":      {original, slices.Concat(original[:middle], inserted, original[middle:]), len(inserted)},
			"long deletion":       {original, slices.Concat(original[:middle], original[2*middle:]), 0},
			"exchanged parts":     {original, slices.Concat(original[middle:], original[:middle]), 0},
			"every block changed": {original, bytes.Join(slices.Collect(slices.Chunk(original, 200000)), []byte{7}), 32 << 10},
			"periodic content":    {periodic, slices.Concat(periodic[:300000], inserted[:9], periodic[300000:]), 0},
			"holes":               {sparse, slices.Concat(inserted[:100], sparse), 0},
		} {
			base := h.patchFile(h.newEmptyRoot(saveBlockSize, tree.DefaultFanout), test.base, 0)
			_, traffic := h.saveFile(base, test.saved)
			require.Less(t, int(traffic.UploadedBytes), test.newBytes+12<<10, name)
			require.Zero(t, traffic.GetCount, name)
		}
	})
}

func TestSaveFindsASlotInEachSegmentOfTheSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		original, inserted := h.generateBytes(12*saveBlockSize), h.generateBytes(saveBlockSize)
		base := h.patchFile(h.newEmptyRoot(saveBlockSize, tree.DefaultFanout), original, 0)
		const segmentLength = saveBlockSize / searchSegmentCount
		for start := 0; start < saveBlockSize; start += segmentLength {
			for _, offset := range []int{start, start + 1, start + segmentLength - 1} {
				_, traffic := h.saveFile(base, slices.Concat(inserted[:offset], original[11*saveBlockSize:], inserted[offset:]))
				require.Less(t, int(traffic.UploadedBytes), len(inserted)+4<<10, "offset %d", offset)
			}
		}
	})
}

func TestSaveFindsAnIsolatedRunAmongNewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		original := h.generateBytes(saveBlockSize)
		base := h.patchFile(h.newEmptyRoot(saveBlockSize, tree.DefaultFanout), original, 0)
		const runLength = saveBlockSize / 24
		for offset := 0; offset+runLength <= saveBlockSize; offset += 12345 {
			content := h.generateBytes(saveBlockSize)
			copy(content[offset:], original[777:][:runLength])
			_, traffic := h.saveFile(base, content)
			require.Less(t, int(traffic.UploadedBytes), saveBlockSize-runLength/2, "offset %d", offset)
		}
	})
}

func TestSaveOfMostlyNewContentUploadsItOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, defaultMemoryLimits)
		original := h.generateBytes(64 * saveBlockSize)
		base := h.patchFile(h.newEmptyRoot(saveBlockSize, tree.DefaultFanout), original, 0)
		for _, keptLength := range []int{0, 20000} {
			content := h.generateBytes(len(original))
			for offset := 0; offset+keptLength < len(content); offset += 50000 {
				copy(content[offset:], original[offset:][:keptLength])
			}
			_, traffic := h.saveFile(base, content)
			require.Less(t, int(traffic.UploadedBytes), len(content)*102/100)
			require.LessOrEqual(t, traffic.GetCount, uint64(2))
		}
	})
}

func TestShiftedSaveReplacesEachLostBlock(t *testing.T) {
	// 6 data blocks, 2 leaves and at least one node above them.
	for _, size := range []int64{6 * testBlockSize, 64<<20 + 1} {
		for lostIndex := range 9 {
			h := newHarness(t, defaultMemoryLimits)
			content := h.generateBytes(6 * testBlockSize)
			writer := h.openWriter(h.createFile(content))
			require.NoError(t, writer.Truncate(ctx, size))
			base := h.flush(writer)
			h.cluster.DeleteBlocks(slices.SortedFunc(maps.Keys(h.listReferences(base)), block.Key.Compare)[lostIndex])

			content = slices.Insert(content, 10, 1, 2, 3)
			repaired, _ := h.saveFile(base, content)
			h.Client = NewClient(sched.System, h.cluster.NewClient(blockio.Options{}))
			h.requireContent(content, repaired)
		}
	}
}

func TestSignaturesRequireTheCapabilityToRead(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	content := h.generateBytes(testBlockSize)
	root, visible := h.openReader(h.createFile(content)).tree.Root, block.Span{Offset: 100, Length: 600}
	selection := block.SelectSpan(root.Family, root.Pointer.DeriveRange(visible), visible)
	checksums, err := h.blocks.ComputeSignatures(ctx, selection, 512)
	require.NoError(t, err)
	require.Len(t, checksums[visible], 2)
	require.Equal(t, block.ComputeDigest(content[612:700]), checksums[visible][1].Digest)

	_, err = h.blocks.ComputeSignatures(ctx, selection, 0)
	require.ErrorContains(t, err, "chunk_size")
	selection.Spans = []block.Span{{Offset: 99, Length: 600}}
	_, err = h.blocks.ComputeSignatures(ctx, selection, 512)
	require.ErrorContains(t, err, "no capability")
}

package content

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

const maxModelBlockSize = 4 * testBlockSize

// mutation is a write of content at offset or, without content, a truncation to offset.
type mutation struct {
	offset  int
	content []byte
}

// applyMutations is the model: a file is a byte slice.
func applyMutations(base []byte, mutations ...mutation) []byte {
	model := slices.Clone(base)
	for _, m := range mutations {
		end := m.offset + len(m.content)
		model = append(model, make([]byte, max(0, end-len(model)))...)
		if copy(model[m.offset:], m.content) == 0 {
			model = model[:end]
		}
	}
	return model
}

// version is a root with its expected content.
type version struct {
	root  *protocol.Root
	model []byte
}

// drawOffset favours the bytes around block boundaries.
func drawOffset(t *rapid.T, maxBlockCount int) int {
	blockOffset := rapid.OneOf(rapid.SampledFrom([]int{0, 0, 1, testBlockSize - 1}), rapid.IntRange(0, testBlockSize-1))
	return rapid.IntRange(0, maxBlockCount).Draw(t, "block_count")*testBlockSize + blockOffset.Draw(t, "block_offset")
}

// mutateWriter applies a random mutation: a truncation, or a write of new bytes, zeros or the bytes that base has.
func (h *harness) mutateWriter(t *rapid.T, writer *Writer, base []byte) mutation {
	m := mutation{offset: drawOffset(t, 40)}
	length := max(1, drawOffset(t, 12))
	if rapid.Bool().Draw(t, "is_small") {
		length = rapid.IntRange(1, 200).Draw(t, "length")
	}
	kinds := []string{"write", "write", "write", "append", "zeros", "unchanged", "truncate", "shift", "punch"}
	switch rapid.SampledFrom(kinds).Draw(t, "kind") {
	case "shift":
		if source := drawOffset(t, 20); source < len(base) {
			m.content = base[source:min(len(base), source+length)]
			h.showBase(writer, m, int64(source))
			return m
		}
		m.content = h.generateBytes(length)
	case "truncate":
		require.NoError(t, writer.Truncate(ctx, int64(m.offset)))
		return m
	case "punch":
		require.NoError(t, writer.WriteZeros(ctx, int64(m.offset), int64(length)))
		return mutation{m.offset, make([]byte, length)}
	case "append":
		m = mutation{int(writer.Size()), h.generateBytes(length)}
	case "zeros":
		m.content = make([]byte, length)
	case "unchanged":
		m.content = make([]byte, length)
		copy(m.content, base[min(m.offset, len(base)):])
	default:
		m.content = h.generateBytes(length)
	}
	h.writeAt(writer, m.content, int64(m.offset))
	return m
}

// showBase makes the write m, whose content the base has at source, without copying it.
func (h *harness) showBase(writer *Writer, m mutation, source int64) {
	base, draft := writer.buffer.base, writer.buffer.draft
	require.NoError(h.t, writer.buffer.flush(ctx, draft.putEdits))
	h.shiftCount++
	writer.buffer.showsKeptBytes.Store(true)
	written := extentSet{{int64(m.offset), int64(len(m.content))}}
	for index, extents := range written.splitByBlock(base.Root) {
		previous, err := draft.lookupSlot(ctx, index)
		require.NoError(h.t, err)
		edit, skippedBytes := newSlotEdit(index, previous), extents[0].Offset-int64(m.offset)
		position := uint32(extents[0].Offset - base.GetOffset(index))
		for sourceIndex, parts := range (extentSet{{source + skippedBytes, extents[0].Length}}).splitByBlock(base.Root) {
			slot, err := base.Lookup(ctx, sourceIndex)
			require.NoError(h.t, err)
			span := block.Span{Offset: uint32(parts[0].Offset - base.GetOffset(sourceIndex)), Length: uint32(parts[0].Length)}
			edit.showRange(position, slot, span)
			position += span.Length
		}
		if content := trimZeros(m.content[skippedBytes:][:extents[0].Length]); len(content) == base.BlockSize {
			edit.checksum, _ = tree.Slot{Pointer: block.NewPointer(block.ID{}, content)}.GetChecksum()
		}
		require.NoError(h.t, draft.putEdits(ctx, []*slotEdit{edit}))
	}
	writer.recordWrite(written[0].Offset, written[0].End())
}

func (h *harness) drawEmptyVersion(t *rapid.T) version {
	blockSize := rapid.SampledFrom([]int{testBlockSize, testBlockSize, maxModelBlockSize}).Draw(t, "block_size")
	return version{root: h.newEmptyRoot(blockSize, rapid.SampledFrom([]int{2, 3, 4, 20, 256}).Draw(t, "fanout"))}
}

func (h *harness) drawMutations(t *rapid.T, base version) (*Writer, []mutation) {
	writer := h.openWriter(base.root)
	mutations := make([]mutation, rapid.IntRange(1, 4).Draw(t, "mutation_count"))
	for i := range mutations {
		mutations[i] = h.mutateWriter(t, writer, base.model)
	}
	if rapid.IntRange(0, 7).Draw(t, "save_choice") == 7 {
		mutations = append(mutations, h.drawSave(t, writer, base.model)...)
	}
	return writer, mutations
}

func (h *harness) drawSuccessor(t *rapid.T, base version) version {
	writer, mutations := h.drawMutations(t, base)
	defer writer.Close()
	return version{h.flush(writer), applyMutations(base.model, mutations...)}
}

// drawOverwrite returns a successor of base that has its size.
func (h *harness) drawOverwrite(t *rapid.T, base version) version {
	offset := drawOffset(t, 40) % max(1, len(base.model))
	m := mutation{offset, h.generateBytes(min(1+drawOffset(t, 2), len(base.model)-offset))}
	return version{h.patchFile(base.root, m.content, int64(offset)), applyMutations(base.model, m)}
}

// drawRelative returns a successor of base, or a version of another family.
func (h *harness) drawRelative(t *rapid.T, base version) version {
	if rapid.Bool().Draw(t, "is_other_family") {
		base = h.drawEmptyVersion(t)
	}
	return h.drawSuccessor(t, base)
}

// drawFault makes one server misbehave and heals the others.
func (h *harness) drawFault(t *rapid.T) {
	faults := []blocklayer.Fault{
		{}, {Err: errcode.Unreachable}, {Err: errcode.NoSpace}, {Paused: true}, {Delay: time.Second}, {Corrupt: true},
	}
	h.setFaults(blocklayer.Fault{Delay: time.Millisecond})
	h.cluster.Servers[rapid.IntRange(0, 5).Draw(t, "server")].SetFault(rapid.SampledFrom(faults).Draw(t, "fault"))
}

// checkProperty runs property on a virtual clock, with the default memory limits or tiny ones, and checks that all
// memory is returned.
func checkProperty(t *testing.T, property func(*rapid.T, *harness)) {
	tinyLimits := memoryLimits{
		write: 2 * maxModelBlockSize, load: maxModelBlockSize, readAhead: maxModelBlockSize, draftChanges: 3,
		swappedBlocks: 5,
	}
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			limits := rapid.SampledFrom([]memoryLimits{defaultMemoryLimits, tinyLimits}).Draw(t, "limits")
			h := newHarness(t, limits)
			defer func() {
				h.blocks.Close()
				time.Sleep(time.Minute)
			}()
			h.drawFault(t)
			property(t, h)
			synctest.Wait()
			require.Equal(t, limits.write, h.writeBudget.available)
			require.Equal(t, limits.load, h.loadBudget.available)
			require.Zero(t, h.readAhead.size)
			require.Zero(t, h.buffers.Len())
			require.Zero(t, h.swap.areaCount)
		})
	})
}

// requireRead compares a random read with the model, including its count and io.EOF.
func requireRead(t *rapid.T, model []byte, offset int, readAt func(p []byte, offset int64) (int, error)) int {
	expected := make([]byte, max(1, drawOffset(t, 12)))
	actual := bytes.Repeat([]byte{0xff}, len(expected))
	expectedCount, expectedError := bytes.NewReader(model).ReadAt(expected, int64(offset))
	count, err := readAt(actual, int64(offset))
	require.Equal(t, expectedError, err)
	require.Equal(t, expectedCount, count)
	require.True(t, bytes.Equal(expected[:count], actual[:count]), "read at offset=%d differs from the model", offset)
	return offset + count
}

func TestWriterMatchesModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		base := h.drawSuccessor(t, h.drawEmptyVersion(t))
		writer, model := h.openWriter(base.root), base.model
		defer func() { writer.Close() }()
		var mutations []mutation
		mutate := func(t *rapid.T) {
			m := h.mutateWriter(t, writer, base.model)
			mutations, model = append(mutations, m), applyMutations(model, m)
		}
		evict := func(*rapid.T) { h.spillIdleBlocks(h.scheduler.Now()) }
		t.Repeat(map[string]func(*rapid.T){
			"mutate_1": mutate, "mutate_2": mutate, "mutate_3": mutate, "mutate_4": mutate,
			"evict_1": evict, "evict_2": evict,
			"adopt": func(t *rapid.T) {
				adopted := h.openWriter(base.root)
				require.NoError(t, writer.CopyPatch(ctx, adopted))
				writer.Close()
				writer = adopted
			},
			"save": func(t *rapid.T) {
				saved := h.drawSave(t, writer, base.model)
				mutations, model = append(mutations, saved...), applyMutations(model, saved...)
			},
			"fault": h.drawFault,
			"read": func(t *rapid.T) {
				requireRead(t, model, drawOffset(t, 40), func(p []byte, offset int64) (int, error) {
					return writer.ReadAt(ctx, p, offset)
				})
			},
			"flush": func(*rapid.T) { h.requireContent(model, h.flush(writer)) },
			"commit": func(*rapid.T) {
				committed := version{h.flush(writer), model}
				writer.Close()
				h.requireContent(base.model, base.root)
				base, writer, mutations = committed, h.openWriter(committed.root), nil
			},
			"rebase": func(t *rapid.T) {
				winner := h.drawRelative(t, base)
				rebased, err := writer.Rebase(ctx, winner.root)
				require.NoError(t, err)
				writer.Close()
				base, writer, model = winner, rebased, applyMutations(winner.model, mutations...)
				h.collectGarbage(winner.root, writer.buffer.draft.upload.Transaction())
			},
			"rebase_incrementally": func(t *rapid.T) {
				winner := h.drawSuccessor(t, h.drawOverwrite(t, base))
				if rapid.IntRange(0, 3).Draw(t, "winner_choice") < 3 {
					winner = h.drawOverwrite(t, h.drawOverwrite(t, base))
				}
				rebased, err := writer.RebaseIncrementally(ctx, winner.root)
				require.NoError(t, err)
				writer.Close()
				base, writer, model = winner, rebased, applyMutations(winner.model, mutations...)
				h.collectGarbage(winner.root, writer.buffer.draft.upload.Transaction())
				h.requireContent(model, h.flush(writer))
			},
			"": func(t *rapid.T) { require.EqualValues(t, len(model), writer.Size()) },
		})
		h.requireContent(model, h.flush(writer))
	})
}

// collectGarbage deletes every block that neither root nor the open transaction protects.
func (h *harness) collectGarbage(root *protocol.Root, open block.TransactionID) {
	live := h.listReferences(root)
	var garbage []block.Key
	for _, key := range h.cluster.ListBlocks() {
		if !live[key] && key.Transaction != open {
			garbage = append(garbage, key)
		}
	}
	h.cluster.DeleteBlocks(garbage...)
}

func TestReaderMatchesModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		file := h.drawSuccessor(t, h.drawSuccessor(t, h.drawEmptyVersion(t)))
		reader := h.openReader(file.root)
		defer reader.Close()
		offset := 0
		for range 30 {
			if rapid.IntRange(0, 4).Draw(t, "seek") == 4 {
				offset = drawOffset(t, 40)
			}
			offset = requireRead(t, file.model, offset, func(p []byte, offset int64) (int, error) {
				return reader.ReadAt(ctx, p, offset)
			})
		}

		blockSize := int(file.root.BlockSize)
		require.Equal(t, listDifferences(file.model, make([]byte, len(file.model)), blockSize),
			collectExtents(t, reader.Extents(ctx, 0)))
		for index, content := range slices.Collect(slices.Chunk(file.model, blockSize)) {
			digest, err := reader.GetDigest(ctx, uint64(index))
			require.NoError(t, err)
			require.Equal(t, ComputeDigest(content), digest)
		}
	})
}

func TestDiffMatchesModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		left := h.drawSuccessor(t, h.drawEmptyVersion(t))
		right := h.drawRelative(t, left)
		leftReader, rightReader := h.openReader(left.root), h.openReader(right.root)
		defer leftReader.Close()
		defer rightReader.Close()
		expected := listDifferences(left.model, right.model, int(min(left.root.BlockSize, right.root.BlockSize)))
		require.Equal(t, expected, collectExtents(t, leftReader.Diff(ctx, rightReader)))
	})
}

func listDifferences(left, right []byte, blockSize int) (differences extentSet) {
	commonSize, totalSize := min(len(left), len(right)), max(len(left), len(right))
	for start := 0; start < commonSize; start += blockSize {
		if end := min(start+blockSize, commonSize); !bytes.Equal(left[start:end], right[start:end]) {
			differences.add(int64(start), int64(end))
		}
	}
	if commonSize < totalSize {
		differences.add(int64(commonSize), int64(totalSize))
	}
	return differences
}

func collectExtents(t require.TestingT, extents iter.Seq2[Extent, error]) (collected extentSet) {
	for extent, err := range extents {
		require.NoError(t, err)
		collected = append(collected, extent)
	}
	return collected
}

// An accepted patch must have the effect of its mutations on the folded content, and must overwrite or remove no byte
// that has changed since its base. A patch on the current version must be accepted, unless it shifts content.
func TestFoldMatchesModel(t *testing.T) {
	checkProperty(t, func(t *rapid.T, h *harness) {
		content := h.generateBytes(drawOffset(t, 10) + 45*testBlockSize)
		history := []version{{h.patchFile(h.drawEmptyVersion(t).root, content, 0), content}}
		for range 3 {
			current := history[len(history)-1]
			fold := h.openFold(current.root)
			model, transactions := current.model, []block.TransactionID{fold.writer.buffer.draft.upload.Transaction()}
			for range 4 {
				base := history[rapid.IntRange(0, len(history)-1).Draw(t, "base")]
				shiftCount := h.shiftCount
				patch, mutations := h.drawPatch(t, base)
				patch.AllowsGrowth = patch.AllowsGrowth && rapid.IntRange(0, 3).Draw(t, "mode") < 3
				fold.Prefetch(ctx, []*protocol.MergeRequest{patch})
				shift, err := fold.Apply(ctx, base.root, patch)
				isFirst := base.root == current.root && len(transactions) == 1
				if IsMismatch(err) && (!isFirst || errors.Is(err, errcode.StalePatch) && h.shiftCount > shiftCount) {
					continue
				}
				require.NoError(t, err)
				if patch.AllowsGrowth && patch.Size > base.root.Size {
					require.EqualValues(t, len(model)-len(base.model), shift)
					for index := range mutations {
						mutations[index].offset += int(shift)
					}
				} else {
					require.True(t, len(model) == len(base.model) || len(model) > len(base.model) && patch.AllowsGrowth)
					requireNoLostUpdate(t, base.model, model, mutations)
				}
				model, transactions = applyMutations(model, mutations...), append(transactions,
					block.TransactionID(patch.Attempt.Transaction))
			}
			root, err := fold.Flush(ctx)
			require.NoError(t, err)
			h.requireProtected(root, current.root, transactions...)
			h.requireContent(model, root)
			history = append(history, version{root, model})
		}
	})
}

// drawPatch often restores the base's size, so that patches with truncations can be merged with later ones.
func (h *harness) drawPatch(t *rapid.T, base version) (*protocol.MergeRequest, []mutation) {
	if rapid.IntRange(0, 2).Draw(t, "kind") == 2 {
		appended := mutation{len(base.model), h.generateBytes(1 + drawOffset(t, 3))}
		if rapid.IntRange(0, 5).Draw(t, "size_choice") == 5 {
			zeroRun := make([]byte, maxMovedSize+drawOffset(t, 1))
			appended.content = slices.Concat(appended.content, zeroRun, h.generateBytes(drawOffset(t, 30)))
		}
		return h.createPatch(base.root, appended), []mutation{appended}
	}
	writer, mutations := h.drawMutations(t, base)
	if rapid.Bool().Draw(t, "restores_size") {
		require.NoError(t, writer.Truncate(ctx, int64(len(base.model))))
		mutations = append(mutations, mutation{offset: len(base.model)})
	}
	return h.closeWithPatch(writer), mutations
}

func (h *harness) closeWithPatch(writer *Writer) *protocol.MergeRequest {
	defer writer.Close()
	patch, err := writer.FlushPatch(ctx)
	require.NoError(h.t, err)
	patch.Attempt = &protocol.Attempt{Transaction: uint64(writer.buffer.draft.upload.Transaction())}
	return patch
}

func requireNoLostUpdate(t *rapid.T, base, current []byte, mutations []mutation) {
	for _, m := range mutations {
		start, end := min(m.offset, len(base)), min(m.offset+len(m.content), len(base))
		if m.content == nil {
			end = len(base)
		}
		require.True(t, bytes.Equal(base[start:end], current[start:end]), "bytes %d to %d had changed", start, end)
	}
}

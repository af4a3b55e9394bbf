package content

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (h *harness) createPatch(base *protocol.Root, mutations ...mutation) *protocol.MergeRequest {
	return h.closeWithPatch(h.openMutatedWriter(base, mutations))
}

func (h *harness) openMutatedWriter(base *protocol.Root, mutations []mutation) *Writer {
	writer := h.openWriter(base)
	for _, m := range mutations {
		if m.content == nil {
			require.NoError(h.t, writer.Truncate(ctx, int64(m.offset)))
		}
		h.writeAt(writer, m.content, int64(m.offset))
	}
	return writer
}

func (h *harness) openFold(current *protocol.Root) *Fold {
	fold, err := h.NewFold(h.beginUpload(), current)
	require.NoError(h.t, err)
	return fold
}

// applyPlainMerge applies patch without AllowsGrowth.
func applyPlainMerge(fold *Fold, base *protocol.Root, patch *protocol.MergeRequest) error {
	patch.AllowsGrowth = false
	_, err := fold.Apply(ctx, base, patch)
	return err
}

// requireFoldError accepts that a Fold leaves a conflict for the client to find.
func (h *harness) requireFoldError(err, expected error, name string) {
	if !errors.Is(expected, errcode.Conflict) || !errors.Is(err, errcode.StalePatch) {
		require.ErrorIs(h.t, err, expected, name)
	}
}

// Both patches have the same base. The first is either in the same fold or already committed.
func TestFoldDetectsConflicts(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	const size = 8 * testBlockSize
	content := h.generateBytes(size)
	clear(content[6*testBlockSize : 7*testBlockSize])
	base := h.createFile(content)
	writeBlock := func(index int) mutation { return mutation{index*testBlockSize + 100, []byte{2}} }
	cutAndExtend := func(offset int) []mutation { return []mutation{{offset: offset}, {offset: size}} }
	for _, test := range []struct {
		name          string
		first, second []mutation
		expected      error
	}{
		{"distinct blocks", []mutation{writeBlock(1)}, []mutation{writeBlock(2)}, nil},
		{"write then append", []mutation{writeBlock(1)}, []mutation{writeBlock(40)}, nil},
		{"write before a truncation point", []mutation{writeBlock(1)}, []mutation{{offset: 2 * testBlockSize}}, nil},
		{"same block", []mutation{writeBlock(1)}, []mutation{{testBlockSize, []byte{4}}}, errcode.Conflict},
		{"write of the old content", []mutation{writeBlock(0)}, []mutation{{0, content[:testBlockSize]}}, errcode.Conflict},
		{"append then write", []mutation{writeBlock(8)}, []mutation{writeBlock(1)}, errcode.Conflict},
		{"truncation of a written block", []mutation{writeBlock(5)}, []mutation{{offset: testBlockSize}}, errcode.Conflict},
		{"truncation of a filled hole", []mutation{writeBlock(6)}, []mutation{{offset: testBlockSize}}, errcode.Conflict},
		{
			"truncation within a filled hole", []mutation{writeBlock(6)}, []mutation{{offset: 6*testBlockSize + 1}},
			errcode.Conflict,
		},
		{"write of a removed block", cutAndExtend(4 * testBlockSize), []mutation{writeBlock(5)}, errcode.Conflict},
		{"two truncations", cutAndExtend(7 * testBlockSize), cutAndExtend(testBlockSize), errcode.Conflict},
	} {
		pending, flushed := h.openFold(base), h.openFold(base)
		first, second := h.createPatch(base, test.first...), h.createPatch(base, test.second...)
		require.NoError(t, applyPlainMerge(pending, base, first))
		require.NoError(t, applyPlainMerge(flushed, base, first))
		_, err := flushed.Flush(ctx)
		require.NoError(t, err)

		expected := applyMutations(content, test.first...)
		if test.expected == nil {
			expected = applyMutations(expected, test.second...)
		}
		for _, fold := range []*Fold{pending, flushed} {
			h.requireFoldError(applyPlainMerge(fold, base, second), test.expected, test.name)
			root, err := fold.Flush(ctx)
			require.NoError(t, err)
			h.requireContent(expected, root)
			if test.expected != nil {
				writer := h.openMutatedWriter(base, test.second)
				conflicts, err := writer.ConflictsWith(ctx, root, false)
				require.NoError(t, err)
				require.True(t, conflicts, "the client would rebase the stale patch: %s", test.name)
				writer.Close()
			}
		}
	}
}

func TestFoldRefusesPatchOfAnotherFamily(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createFile(nil)
	fold := h.openFold(h.createFile(nil))
	require.ErrorIs(t, applyPlainMerge(fold, base, h.createPatch(base, mutation{0, []byte{1}})), errcode.Conflict)
}

func TestFoldRefusesMalformedPatch(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	base := h.createFile(h.generateBytes(4 * testBlockSize))
	valid := h.createPatch(base, mutation{0, h.generateBytes(2 * testBlockSize)})
	fold := h.openFold(base)
	for name, damagePatch := range map[string]func(*protocol.MergeRequest){
		"foreign block":       func(p *protocol.MergeRequest) { p.Attempt.Transaction++ },
		"no attempt":          func(p *protocol.MergeRequest) { p.Attempt = nil },
		"unsorted":            func(p *protocol.MergeRequest) { slices.Reverse(p.Changes) },
		"index past the end":  func(p *protocol.MergeRequest) { p.Changes[1].Index = 4 },
		"block past the end":  func(p *protocol.MergeRequest) { p.Size, p.MinimumSize = testBlockSize+1, testBlockSize+1 },
		"short pointer":       func(p *protocol.MergeRequest) { p.Changes[0].Pointer = []byte{1} },
		"size over the limit": func(p *protocol.MergeRequest) { p.Size = 1 << 63 },
		"minimum above size":  func(p *protocol.MergeRequest) { p.MinimumSize++ },
		"cut block missing":   func(p *protocol.MergeRequest) { p.MinimumSize-- },
	} {
		patch := proto.CloneOf(valid)
		damagePatch(patch)
		expected := errcode.InvalidArgument
		if !proto.Equal(patch.Attempt, valid.Attempt) {
			expected = errcode.StalePatch
		}
		require.ErrorIs(t, applyPlainMerge(fold, base, patch), expected, name)
	}
	require.NoError(t, applyPlainMerge(fold, base, valid))
}

func TestFoldMovesOnlyPureAppends(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	const size = testBlockSize + 100
	content, first, second := h.generateBytes(size), h.generateBytes(50), h.generateBytes(2*testBlockSize)
	base := h.createFile(content)
	unreadable, large := h.createPatch(base, mutation{size, first}), h.generateBytes(maxMovedSize+1)
	h.collectGarbage(base, 0)
	fold := h.openFold(h.patchFile(base, first, size))
	for _, test := range []struct {
		name     string
		patch    *protocol.MergeRequest
		expected error
	}{
		{"unreadable append", unreadable, errcode.Corrupt},
		{"append", h.createPatch(base, mutation{size, second[:9]}, mutation{size + 9, second[9:]}), nil},
		{"large append", h.createPatch(base, mutation{size, large}), nil},
		{"write past the end", h.createPatch(base, mutation{size + 1, first}), errcode.Conflict},
		{"append with a gap", h.createPatch(base, mutation{size, first}, mutation{2 * size, first}), errcode.Conflict},
		{"write and append", h.createPatch(base, mutation{0, first}, mutation{size, first}), errcode.Conflict},
		{"extension by truncation", h.createPatch(base, mutation{offset: 2 * size}), errcode.Conflict},
		{"write of the last block", h.createPatch(base, mutation{testBlockSize, first}), errcode.Conflict},
		{"write of the first block", h.createPatch(base, mutation{0, first}), nil},
	} {
		_, err := fold.Apply(ctx, base, test.patch)
		h.requireFoldError(err, test.expected, test.name)
	}
	root, err := fold.Flush(ctx)
	require.NoError(t, err)
	h.requireContent(slices.Concat(first, content[len(first):], first, second, large), root)
}

func TestLargeAppendMovesWithoutACopy(t *testing.T) {
	h := newHarness(t, defaultMemoryLimits)
	header, large := h.generateBytes(100), h.generateBytes(8*maxMovedSize)
	base := h.patchFile(h.newEmptyRoot(64<<10, 64), header, 0)
	patch := h.createPatch(base, mutation{len(header), large})
	fold := h.openFold(h.patchFile(base, header, int64(len(header))))
	oversized := &protocol.MergeRequest{MinimumSize: patch.MinimumSize, Size: 1 << 30, AllowsGrowth: true}
	_, err := fold.Apply(ctx, base, oversized)
	require.ErrorIs(t, err, errcode.Conflict, "the work of a move must be bounded by its request")
	var root *protocol.Root
	traffic := h.measureTraffic(func() {
		_, err := fold.Apply(ctx, base, patch)
		require.NoError(t, err)
		root, err = fold.Flush(ctx)
		require.NoError(t, err)
	})
	h.requireContent(slices.Concat(header, header, large), root)
	require.Less(t, traffic.UploadedBytes, uint64(len(large)/20))
}

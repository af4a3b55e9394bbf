package mark

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const largeLimit = 1 << 20

// Versions are patched, resized and deleted between cycles, so the cache holds bases that are no longer live.
func TestLiveKeysEqualReachableBlocksAcrossCycles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		environment := newTestEnvironment(t)
		marker := NewMarker(rapid.SampledFrom([]int{0, 4000, largeLimit}).Draw(t, "cacheSize"),
			rapid.IntRange(1, 300).Draw(t, "maxKeys"))
		var roots []tree.Root
		drawIndex := func(t *rapid.T) int { return rapid.IntRange(0, len(roots)-1).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"patch": func(t *rapid.T) {
				base := roots[drawIndex(t)]
				blockCount := rapid.OneOf(rapid.Just(base.BlockCount()), rapid.Uint64Range(1, 90)).Draw(t, "blockCount")
				indexes := rapid.SliceOfN(rapid.Uint64Range(0, blockCount-1), 0, 5).Draw(t, "indexes")
				roots = append(roots, environment.patchTree(base, blockCount, indexes...))
			},
			"slice": func(t *rapid.T) { roots = append(roots, environment.drawSlicedPatch(t, roots[drawIndex(t)])) },
			"delete": func(t *rapid.T) {
				index := drawIndex(t)
				roots = slices.Delete(roots, index, index+1)
			},
			"": func(t *rapid.T) {
				for len(roots) < 2 {
					roots = append(roots,
						environment.createTree(rapid.IntRange(2, 8).Draw(t, "fanout"), rapid.Uint64Range(1, 70).Draw(t, "blockCount")))
				}
				roots = rapid.Permutation(roots).Draw(t, "order")
				slices.SortStableFunc(roots, func(left, right tree.Root) int { return cmp.Compare(left.Family, right.Family) })
				live, skipped := environment.markCycle(marker, roots...)
				require.Empty(t, skipped)
				require.Equal(t, environment.listReachable(roots...), live)
			},
		})
	})
}

// drawSlicedPatch gives one slot its old blocks, then those of another slot, then a new one.
func (e *testEnvironment) drawSlicedPatch(t *rapid.T, base tree.Root) tree.Root {
	indexes := rapid.SliceOfN(rapid.Uint64Range(0, base.BlockCount()-1), 1, 2).Draw(t, "indexes")
	var ids []block.ID
	for _, index := range indexes {
		slot, err := tree.Tree{Root: base, Loader: e}.Lookup(t.Context(), index)
		require.NoError(t, err)
		for _, slice := range slot.ListSlices() {
			ids = append(ids, slice.ID)
		}
	}
	changes := []tree.Entry{{Index: indexes[0], Slot: newSlicedSlot(append(ids[:min(len(ids), 12)], e.allocateID()))}}
	return e.applyEdit(base, tree.Edit{KeepCount: tree.KeepAll, Size: base.Size, Changes: changes})
}

func TestLargestLeafIsMarked(t *testing.T) {
	environment := newTestEnvironment(t)
	base := environment.createTree(tree.MaxFanout, tree.MaxFanout)
	edit := tree.Edit{Size: base.Size}
	for index := range base.BlockCount() {
		ids := make([]block.ID, tree.MaxLeafSlices/tree.MaxFanout)
		for i := range ids {
			ids[i] = environment.allocateID()
		}
		edit.Changes = append(edit.Changes, tree.Entry{Index: index, Slot: newSlicedSlot(ids)})
	}
	root := environment.applyEdit(base, edit)
	require.EqualValues(t, tree.MaxNodeLength, root.Pointer.Length)
	live, skipped := environment.markCycle(NewMarker(largeLimit, largeLimit), root)
	require.Empty(t, skipped)
	require.Len(t, live, 1+tree.MaxLeafSlices)
}

func TestNodesAreFetchedOnceAndEvictedWhenUnused(t *testing.T) {
	environment, marker := newTestEnvironment(t), NewMarker(largeLimit, largeLimit)
	original := environment.createTree(4, 64)
	first := environment.patchTree(original, 64, 0)
	for _, candidate := range []*Marker{NewMarker(0, largeLimit), marker} {
		environment.markCycle(candidate, original, original, first, first)
		require.Equal(t, 1+4+16+3, environment.fetchCount)
	}
	environment.markCycle(marker, original, first, environment.patchTree(first, 64, 63))
	require.Equal(t, 3, environment.fetchCount)

	environment.markCycle(marker)
	environment.markCycle(marker)
	require.Zero(t, marker.cache.size)
	require.Empty(t, marker.cache.bases)
}

// A malformed version comes first, and claims a sound version's top node in a way that would stop the descent.
func TestMalformedTreeHidesNoBlock(t *testing.T) {
	environment := newTestEnvironment(t)
	sound, unrelated := environment.createTree(4, 64), environment.createTree(4, 64)
	for name, test := range map[string]struct {
		modify         func(*tree.Root)
		expectedReason string
	}{
		"node as data block": {modify: func(root *tree.Root) { root.Size = block.MinSize }},
		"another family":     {modify: func(root *tree.Root) { root.Family = 1000 }},
		"node as leaf":       {func(root *tree.Root) { root.Size = 4 * block.MinSize }, "level=3, expected 1"},
		"wrong digest":       {func(root *tree.Root) { root.Pointer.Digest[0]++ }, "not found"},
		"oversized node": {func(
			root *tree.Root,
		) {
			root.Pointer.Length = block.MaxSize
		}, "exceeds the largest tree node"},
	} {
		for _, cacheSize := range []int{0, largeLimit} {
			malformed := sound
			test.modify(&malformed)
			live, skipped := environment.markCycle(NewMarker(cacheSize, largeLimit), malformed, sound, unrelated)
			require.Subset(t, live, environment.listReachable(sound, unrelated), name)
			if test.expectedReason == "" {
				require.Empty(t, skipped, name)
				continue
			}
			require.Len(t, skipped, 1, name)
			require.EqualValues(t, sound.Family, skipped[0].Family, name)
			require.Equal(t, []uint64{1}, skipped[0].Versions, name)
			require.Contains(t, skipped[0].Reason, test.expectedReason, name)
		}
	}
}

func TestR9UnreadableNodeNamesEveryVersionThatSharesIt(t *testing.T) {
	environment := newTestEnvironment(t)
	original := environment.createTree(4, 16)
	sharing, overwriting := environment.patchTree(original, 16, 15), environment.patchTree(original, 16, 0)
	top, err := environment.LoadNode(t.Context(), original.Family, original.Pointer)
	require.NoError(t, err)
	delete(environment.nodes, top.Slot(0).Pointer)

	_, skipped := environment.markCycle(NewMarker(largeLimit, largeLimit), original, overwriting, original, sharing)
	require.Len(t, skipped, 1)
	require.Equal(t, []uint64{1, 3, 4}, skipped[0].Versions)
}

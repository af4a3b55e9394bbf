package tree

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var ctx = context.Background()

// memoryStore holds the node with sequence number i at nodes[i].
type memoryStore struct {
	nodes     [][]byte
	mutex     sync.Mutex
	loadCount int
}

func (s *memoryStore) storeNode(node Node) block.Pointer {
	s.nodes = append(s.nodes, node.Bytes())
	return block.NewPointer(block.ID{Transaction: 1, Sequence: uint32(len(s.nodes) - 1), Partition: 1}, node.Bytes())
}

func (s *memoryStore) LoadNode(_ context.Context, _ block.FamilyID, pointer block.Pointer) (Node, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loadCount++
	return DecodeNode(s.nodes[pointer.ID.Sequence])
}

func (s *memoryStore) newTree(fanout int) Tree {
	return Tree{Root{BlockSize: block.MinSize, Fanout: fanout, Family: 1}, s}
}

func (s *memoryStore) applyEdit(t require.TestingT, base Tree, edit Edit) Tree {
	root, err := base.Apply(ctx, edit, s.storeNode)
	require.NoError(t, err)
	decoded, err := DecodeRoot(root.Encode())
	require.NoError(t, err)
	require.Equal(t, root, decoded)
	return Tree{root, s}
}

func (s *memoryStore) buildDenseTree(t require.TestingT, fanout, blockCount int) Tree {
	edit := Edit{Size: int64(blockCount) * block.MinSize}
	for index := range blockCount {
		edit.Changes = append(edit.Changes, Entry{uint64(index), Slot{Pointer: newDataPointer(index)}})
	}
	return s.applyEdit(t, s.newTree(fanout), edit)
}

func newDataPointer(sequence int) block.Pointer {
	return block.Pointer{ID: block.ID{Transaction: 2, Sequence: uint32(sequence), Partition: 1}, Length: 1}
}

// newSlot returns a pointer or up to 3 slices, with or without a checksum, as a function of seed.
func newSlot(seed int) (slot Slot) {
	if seed%4 == 0 {
		return Slot{Pointer: newDataPointer(seed)}
	}
	for i := range seed % 4 {
		slot.Slices = append(slot.Slices, Slice{uint32(i + 1), newDataPointer(i * (seed / 8)).GetWholeRange()})
	}
	slot.Checksum.Length = uint32(seed / 4 % 2)
	return slot
}

// drawEdit returns a random edit, and the slots that it leaves of model.
func drawEdit(t *rapid.T, model map[uint64]Slot) (Edit, map[uint64]Slot) {
	counts := rapid.OneOf(
		rapid.Just[uint64](1), rapid.Uint64Range(0, 100), rapid.Uint64Range(0, MaxFileSize/block.MinSize))
	blockCount := counts.Draw(t, "block_count")
	edit := Edit{
		Size:      int64(blockCount) * block.MinSize,
		KeepCount: rapid.OneOf(rapid.Just[uint64](KeepAll), counts).Draw(t, "keep_count"),
	}
	model = maps.Clone(model)
	maps.DeleteFunc(model, func(index uint64, _ Slot) bool { return index >= min(blockCount, edit.KeepCount) })
	if blockCount == 0 {
		return edit, model
	}
	changes := rapid.MapOf(rapid.Uint64Range(0, blockCount-1), rapid.IntRange(0, 1000)).Draw(t, "changes")
	for _, index := range slices.Sorted(maps.Keys(changes)) {
		if model[index] = newSlot(changes[index]); changes[index] == 0 {
			delete(model, index)
		}
		edit.Changes = append(edit.Changes, Entry{index, model[index]})
	}
	return edit, model
}

func TestTreeMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := new(memoryStore)
		base, baseModel := store.newTree(rapid.SampledFrom([]int{2, 3, 5, 256}).Draw(t, "fanout")), map[uint64]Slot{}
		for range 10 {
			edit, model := drawEdit(t, baseModel)
			firstNewNode := len(store.nodes)
			edited := store.applyEdit(t, base, edit)

			entries := map[uint64]Slot{}
			for entry, err := range edited.Entries(ctx, 0) {
				require.NoError(t, err)
				entries[entry.Index] = entry.Slot
			}
			require.Equal(t, model, entries)

			var dataCount, newNodeCount int
			require.NoError(t, edited.Walk(ctx, func(visible block.Range, level int) (bool, error) {
				if level == 0 {
					dataCount++
				} else if int(visible.ID.Sequence) >= firstNewNode {
					newNodeCount++
				}
				return true, nil
			}))
			for _, slot := range model {
				dataCount -= len(slot.ListSlices())
			}
			require.NoError(t, edited.VerifyNodes(ctx, sched.System, base))
			require.Equal(t, edited.BlockCount() > 1 || model[0].IsSliced(), edited.Height() > 0)
			require.Zero(t, dataCount, "a truncated block is still referenced")
			require.Equal(t, len(store.nodes)-firstNewNode, newNodeCount, "an unreferenced node was stored")

			requireDifferences(t, base, edited, baseModel, model)
			base, baseModel = edited, model
		}
	})
}

func requireDifferences(t *rapid.T, oldTree, newTree Tree, oldModel, newModel map[uint64]Slot) {
	first := rapid.Uint64Range(0, 100).Draw(t, "first")
	indexes := maps.Clone(oldModel)
	maps.Copy(indexes, newModel)
	var expected, actual []Difference
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		slot, err := newTree.Lookup(ctx, index)
		require.NoError(t, err)
		require.Equal(t, newModel[index], slot)
		if index >= first && !oldModel[index].Equal(newModel[index]) {
			expected = append(expected, Difference{index, oldModel[index], newModel[index]})
		}
	}
	for difference, err := range Diff(ctx, oldTree, newTree, first) {
		require.NoError(t, err)
		actual = append(actual, difference)
	}
	require.Equal(t, expected, actual)
}

func TestPatchAndDiffTouchOnlyOnePath(t *testing.T) {
	store := new(memoryStore)
	base := store.buildDenseTree(t, 4, 1024)
	require.Equal(t, 5, base.Height())
	nodeCount := len(store.nodes)
	patched := store.applyEdit(t, base, Edit{
		KeepCount: KeepAll, Size: base.Size, Changes: []Entry{{700, newSlot(5000)}},
	})
	require.Equal(t, 5, store.loadCount)
	require.Len(t, store.nodes, nodeCount+5)

	store.loadCount = 0
	var indexes []uint64
	for difference, err := range Diff(ctx, base, patched, 0) {
		require.NoError(t, err)
		indexes = append(indexes, difference.Index)
	}
	require.Equal(t, []uint64{700}, indexes)
	require.Equal(t, 2*5, store.loadCount)
}

func TestNodeThatContradictsItsRootIsCorrupt(t *testing.T) {
	valid := new(memoryStore).buildDenseTree(t, 4, 16)
	taller, narrower := valid, valid
	taller.Size++
	narrower.Fanout, narrower.Size = 3, 9*block.MinSize
	for _, malformed := range []Tree{taller, narrower} {
		_, err := malformed.Lookup(ctx, 0)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.ErrorIs(t, malformed.Walk(ctx, func(block.Range, int) (bool, error) { return true, nil }), errcode.Corrupt)
	}
}

func TestApplyRefusesInvalidChanges(t *testing.T) {
	store := new(memoryStore)
	for _, changes := range [][]Entry{{{Index: 2}}, {{Index: 1}, {Index: 0}}, {{Index: 1}, {Index: 1}}} {
		_, err := store.newTree(4).Apply(ctx, Edit{Size: 2 * block.MinSize, Changes: changes}, store.storeNode)
		require.ErrorIs(t, err, errcode.InvalidArgument)
	}
}

func TestDecodeRootRefusesInvalidGeometry(t *testing.T) {
	for expected, damageRoot := range map[string]func(*protocol.Root){
		"block_size=0":    func(r *protocol.Root) { r.BlockSize = 0 },
		"block_size=5000": func(r *protocol.Root) { r.BlockSize = 5000 },
		"fanout=1":        func(r *protocol.Root) { r.Fanout = 1 },
		"height=1":        func(r *protocol.Root) { r.Height = 1 },
		"the limit is":    func(r *protocol.Root) { r.Size = 1 << 63 },
		"no family":       func(r *protocol.Root) { r.Family = 0 },
		"length=1":        func(r *protocol.Root) { r.Pointer = newDataPointer(0).Encode() },
		"has 1 bytes":     func(r *protocol.Root) { r.Pointer = []byte{1} },
	} {
		root := NewRoot(1, block.MinSize).Encode()
		damageRoot(root)
		_, err := DecodeRoot(root)
		require.ErrorIs(t, err, errcode.InvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

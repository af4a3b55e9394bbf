package mark

import (
	"context"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// testEnvironment builds trees and serves their nodes from memory. It stores no data block, so reading one fails.
type testEnvironment struct {
	t              require.TestingT
	nodes          map[block.Pointer][]byte
	partitionCount uint64
	blockCount     uint64
	transaction    block.TransactionID
	fetchCount     int
	sendKeys       func([]block.Key)
}

func newTestEnvironment(t require.TestingT) *testEnvironment {
	return &testEnvironment{t: t, nodes: map[block.Pointer][]byte{}, partitionCount: 64}
}

func (e *testEnvironment) LoadNode(_ context.Context, _ block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	return tree.DecodeNode(e.nodes[pointer])
}

func (e *testEnvironment) FetchNodes(_ context.Context, references []Reference) ([]Content, error) {
	contents := make([]Content, len(references))
	for index, reference := range references {
		if contents[index].Bytes = e.nodes[reference.Pointer]; contents[index].Bytes == nil {
			contents[index].Err = errcode.NotFound
		}
	}
	e.fetchCount += len(references)
	return contents, nil
}

func (e *testEnvironment) SendKeys(_ context.Context, keys []block.Key) error {
	e.sendKeys(keys)
	return nil
}

func (e *testEnvironment) LimitRate(context.Context, int) error { return nil }

// allocateID changes to a pseudorandom partition every 4 blocks, as a client does.
func (e *testEnvironment) allocateID() block.ID {
	e.blockCount++
	partition := block.PartitionID(e.blockCount/4*2654435761%e.partitionCount + 1)
	return block.ID{Transaction: e.transaction, Sequence: uint32(e.blockCount), Partition: partition}
}

// patchTree resizes base to blockCount blocks, and writes a new block at each of the indexes.
func (e *testEnvironment) patchTree(base tree.Root, blockCount uint64, indexes ...uint64) tree.Root {
	e.transaction++
	edit := tree.Edit{KeepCount: tree.KeepAll, Size: base.GetOffset(blockCount)}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		slot := tree.Slot{Pointer: block.Pointer{ID: e.allocateID(), Length: 1}}
		edit.Changes = append(edit.Changes, tree.Entry{Index: index, Slot: slot})
	}
	return e.applyEdit(base, edit)
}

// newSlicedSlot shows one byte of each block. All such slots have the same checksum.
func newSlicedSlot(ids []block.ID) tree.Slot {
	slot := tree.Slot{Checksum: tree.Checksum{Length: 1}}
	for position, id := range ids {
		visible := block.Pointer{ID: id, Length: 2}.DeriveRange(block.Span{Length: 1})
		slot.Slices = append(slot.Slices, tree.Slice{Position: uint32(position), Range: visible})
	}
	return slot
}

func (e *testEnvironment) applyEdit(base tree.Root, edit tree.Edit) tree.Root {
	root, err := tree.Tree{Root: base, Loader: e}.Apply(context.Background(), edit, func(node tree.Node) block.Pointer {
		pointer := block.NewPointer(e.allocateID(), node.Bytes())
		e.nodes[pointer] = node.Bytes()
		return pointer
	})
	require.NoError(e.t, err)
	return root
}

func (e *testEnvironment) createTree(fanout int, blockCount uint64) tree.Root {
	empty := tree.Root{Family: block.FamilyID(e.transaction + 1), BlockSize: block.MinSize, Fanout: fanout}
	indexes := make([]uint64, blockCount)
	for index := range blockCount {
		indexes[index] = index
	}
	return e.patchTree(empty, blockCount, indexes...)
}

// listReachable is the reference implementation: a plain walk of each tree.
func (e *testEnvironment) listReachable(roots ...tree.Root) map[block.Key]bool {
	keys := map[block.Key]bool{}
	for _, root := range roots {
		require.NoError(e.t,
			tree.Tree{Root: root, Loader: e}.Walk(context.Background(), func(visible block.Range, _ int) (bool, error) {
				keys[block.Key{Family: root.Family, ID: visible.ID}] = true
				return true, nil
			}))
	}
	return keys
}

// encodeVersions numbers the roots from 1.
func encodeVersions(roots []tree.Root) []*protocol.VersionRoot {
	versions := make([]*protocol.VersionRoot, len(roots))
	for index, root := range roots {
		versions[index] = &protocol.VersionRoot{Version: uint64(index + 1), Root: root.Encode()}
	}
	return versions
}

func (e *testEnvironment) runPass(
	marker *Marker, versions []*protocol.VersionRoot, pageSize int,
) []*protocol.SkippedFamily {
	pass := marker.StartPass(marker.cycle+1, e)
	for page := range slices.Chunk(versions, pageSize) {
		require.NoError(e.t, pass.MarkRoots(context.Background(), page))
	}
	e.sendKeys(pass.TakeKeys())
	return pass.ListSkipped()
}

// markCycle marks roots as the only shard of the next cycle.
func (e *testEnvironment) markCycle(
	marker *Marker, roots ...tree.Root,
) (map[block.Key]bool, []*protocol.SkippedFamily) {
	live := map[block.Key]bool{}
	e.fetchCount = 0
	e.sendKeys = func(keys []block.Key) {
		for index, key := range keys {
			require.True(e.t, index == 0 || keys[index-1].Compare(key) < 0, "keys are not strictly ascending")
			live[key] = true
		}
	}
	return live, e.runPass(marker, encodeVersions(roots), 3)
}

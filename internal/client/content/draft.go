package content

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxLeavesPerBatch bounds the nodes of one put, and so their memory, however scattered the changes are.
const maxLeavesPerBatch = 128

// draft is a stored tree plus the pointer changes whose nodes have not been written. Every pointer in it is durable.
//
// Lookups and setPointer may run concurrently with anything. The owner does not run truncate and writeNodes together.
type draft struct {
	mutex  sync.Mutex
	stored tree.Tree
	// keepCount is the number of leading blocks of stored that have not been truncated away.
	keepCount uint64
	changes   map[uint64]block.Pointer
}

// newBlock is a data block that is ready to be uploaded.
type newBlock struct {
	index   uint64
	content blockio.Block
}

func newDraft(base tree.Tree) *draft {
	return &draft{stored: base, keepCount: tree.KeepAll, changes: map[uint64]block.Pointer{}}
}

func (d *draft) lookupPointer(ctx context.Context, index uint64) (block.Pointer, error) {
	d.mutex.Lock()
	pointer, isChanged := d.changes[index]
	stored, keepCount := d.stored, d.keepCount
	d.mutex.Unlock()
	if isChanged || index >= keepCount {
		return pointer, nil
	}
	slot, err := stored.Lookup(ctx, index)
	return slot.Pointer, err
}

func (d *draft) lookupSlot(ctx context.Context, index uint64) (tree.Slot, error) {
	pointer, err := d.lookupPointer(ctx, index)
	return tree.Slot{Pointer: pointer}, err
}

func (d *draft) setPointer(index uint64, pointer block.Pointer) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.changes[index] = pointer
}

// truncate turns the blocks from blockCount on into holes.
func (d *draft) truncate(blockCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.keepCount = min(d.keepCount, blockCount)
	maps.DeleteFunc(d.changes, func(index uint64, _ block.Pointer) bool { return index >= blockCount })
}

func (d *draft) countChanges() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.changes)
}

// getEdit returns the stored tree and the edit that turns it into the draft. Each of blocks gets a change, whose
// pointer the caller fills in.
func (d *draft) getEdit(size int64, blocks []newBlock) (tree.Tree, tree.Edit) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	changes := make([]tree.Entry, 0, len(d.changes)+len(blocks))
	for index, pointer := range d.changes {
		changes = append(changes, tree.Entry{Index: index, Slot: tree.Slot{Pointer: pointer}})
	}
	for _, added := range blocks {
		if _, ok := d.changes[added.index]; !ok {
			changes = append(changes, tree.Entry{Index: added.index})
		}
	}
	slices.SortFunc(changes, func(a, b tree.Entry) int { return compareIndex(a, b.Index) })
	return d.stored, tree.Edit{KeepCount: d.keepCount, Size: size, Changes: changes}
}

func compareIndex(entry tree.Entry, index uint64) int { return cmp.Compare(entry.Index, index) }

// writeNodes stores the tree of the draft with the given size and with blocks added. Each of blocks is uploaded in the
// same batch as its ancestors, so a small commit is one round trip.
func (d *draft) writeNodes(
	ctx context.Context, upload *blockio.Upload, size int64, blocks []newBlock,
) (tree.Root, error) {
	stored, edit := d.getEdit(size, blocks)
	for remaining := edit.Changes; ; edit.KeepCount = tree.KeepAll {
		count := countBatchChanges(remaining, uint64(stored.Fanout))
		edit.Changes, remaining = remaining[:count], remaining[count:]
		root, err := putEdit(ctx, upload, stored, edit, blocks)
		if err != nil {
			return tree.Root{}, err
		}
		stored.Root = root
		d.advanceStored(stored, edit.Changes, blocks)
		if len(remaining) == 0 {
			return root, nil
		}
	}
}

// countBatchChanges returns how many of the sorted changes fall in the first maxLeavesPerBatch leaves.
func countBatchChanges(changes []tree.Entry, fanout uint64) int {
	leafCount := 1
	for i := 1; i < len(changes); i++ {
		if changes[i].Index/fanout != changes[i-1].Index/fanout {
			leafCount++
		}
		if leafCount > maxLeavesPerBatch {
			return i
		}
	}
	return len(changes)
}

// putEdit uploads, as one batch, those of blocks that edit has a change for and the nodes of the edited tree. It sets
// the pointers of those changes.
func putEdit(
	ctx context.Context, upload *blockio.Upload, base tree.Tree, edit tree.Edit, blocks []newBlock,
) (root tree.Root, err error) {
	edit.IsNodeLost = func(pointer block.Pointer) bool { return !upload.HasIntactCopy(ctx, base.Family, pointer) }
	err = upload.Put(ctx, base.Family, func(batch *blockio.Batch) (err error) {
		for _, added := range blocks {
			if position, ok := slices.BinarySearchFunc(edit.Changes, added.index, compareIndex); ok {
				edit.Changes[position].Slot.Pointer = batch.Add(added.content)
			}
		}
		root, err = base.Apply(ctx, edit, batch.AddNode)
		return err
	})
	return root, err
}

// advanceStored replaces the stored tree with one that includes applied. A change made in the meantime stays.
func (d *draft) advanceStored(stored tree.Tree, applied []tree.Entry, blocks []newBlock) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stored, d.keepCount = stored, tree.KeepAll
	for _, change := range applied {
		if d.changes[change.Index] == change.Slot.Pointer {
			delete(d.changes, change.Index)
		}
	}
	for _, added := range blocks {
		delete(d.changes, added.index)
	}
}

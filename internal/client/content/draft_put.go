package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// The new bytes of a slot share a block with those of other slots if they are at most 1/packingDivisor of a block.
const packingDivisor = 64

// pack is a new block and the edits whose pending bytes it holds, in order.
type pack struct {
	content blockio.Block
	edits   []*slotEdit
}

// putEdits makes edits of distinct slots durable and moves them into the draft. It writes no node.
func (d *draft) putEdits(ctx context.Context, edits []*slotEdit) error {
	d.limitSlots(edits)
	return d.putBatches(ctx, edits, nil)
}

// putBatches uploads edits in as few puts as possible. addNodes, if not nil, runs in the last, once all have a result.
func (d *draft) putBatches(ctx context.Context, edits []*slotEdit, addNodes func(*blockio.Batch) error) error {
	first, size := 0, 0
	for i, edit := range edits {
		if size += edit.countPendingBytes(); size > maxBatchSize {
			if err := d.putBatch(ctx, edits[first:i], nil); err != nil {
				return err
			}
			first, size = i, edit.countPendingBytes()
		}
	}
	return d.putBatch(ctx, edits[first:], addNodes)
}

func (d *draft) putBatch(ctx context.Context, edits []*slotEdit, addNodes func(*blockio.Batch) error) error {
	offsets := make([]int, len(edits)+1)
	for i, edit := range edits {
		offsets[i+1] = offsets[i] + edit.countCopiedBytes()
	}
	var storage []byte
	if size := offsets[len(edits)]; size > 0 {
		if err := d.client.copyBudget.acquire(ctx, size); err != nil {
			return err
		}
		defer d.client.copyBudget.release(size)
		allocated := buffer.Get(size)
		defer allocated.Release()
		storage = allocated.Bytes
	}
	runTasks := d.client.runInParallel
	if areQuickToSeal(edits) {
		runTasks = runInOrder
	}
	err := runTasks(len(edits), func(i int) error {
		edit := edits[i]
		err := d.sealEdit(ctx, edit, storage[offsets[i]:offsets[i+1]])
		if err == nil && edit.content.IsEmpty() && len(edit.pending) > d.geometry.BlockSize/packingDivisor {
			edit.content = blockio.NewBlock(edit.pending)
		}
		return err
	})
	if err == nil {
		err = d.putPacks(ctx, d.packEdits(edits), addNodes)
	}
	if err == nil {
		d.recordEdits(edits)
	}
	return err
}

// areQuickToSeal reports whether edits have few bytes to hash, and need neither stored bytes nor a server's
// capabilities. Starting a goroutine for each would then take longer than sealing it.
func areQuickToSeal(edits []*slotEdit) bool {
	const maxHashedBytes = 128 << 10
	hashedBytes := 0
	for _, edit := range edits {
		for i := range edit.pieces {
			p := &edit.pieces[i]
			if p.data == nil && (p.isPending || p.span != p.source.Span && !p.source.IsWhole()) {
				return false
			}
		}
		if edit.content.IsEmpty() {
			hashedBytes += edit.countPendingBytes()
		}
	}
	return hashedBytes <= maxHashedBytes
}

// runInOrder is Client.runInParallel in the calling goroutine.
func runInOrder(count int, task func(i int) error) (err error) {
	for i := 0; i < count && err == nil; i++ {
		err = task(i)
	}
	return err
}

// packEdits assigns the pending bytes of sealed edits to blocks. A block is shared only within a leaf, because another
// leaf would count its bytes as dead.
func (d *draft) packEdits(edits []*slotEdit) []pack {
	packs := make([]pack, 0, len(edits))
	var shared []*slotEdit
	var data []byte
	closeShared := func() {
		if len(shared) > 0 {
			packs, shared, data = append(packs, pack{blockio.NewBlock(data), shared}), nil, nil
		}
	}
	for i, edit := range edits {
		if len(edit.pending) > 0 && edit.content.IsEmpty() && !edit.isSliced() {
			edit.content = blockio.NewBlock(edit.pending)
		}
		if len(edit.pending) == 0 || !edit.content.IsEmpty() {
			packs = append(packs, pack{edit.content, edits[i : i+1]})
			continue
		}
		if len(data)+len(edit.pending) > d.geometry.BlockSize ||
			len(shared) > 0 && d.getLeafStart(shared[0].index) != d.getLeafStart(edit.index) {
			closeShared()
		}
		shared, data = append(shared, edit), append(data, edit.pending...)
	}
	closeShared()
	return packs
}

func (d *draft) putPacks(ctx context.Context, packs []pack, addNodes func(*blockio.Batch) error) error {
	return d.upload.Put(ctx, d.geometry.Family, func(batch *blockio.Batch) error {
		for _, added := range packs {
			var pointer block.Pointer
			if !added.content.IsEmpty() {
				pointer = batch.Add(added.content)
			}
			var offset uint32
			for _, edit := range added.edits {
				edit.setResult(pointer, offset)
				offset += uint32(len(edit.pending))
			}
		}
		if addNodes == nil {
			return nil
		}
		return addNodes(batch)
	})
}

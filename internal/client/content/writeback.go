package content

import (
	"cmp"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxUploadWorkers bounds one file's batches in flight.
	maxUploadWorkers = 24
	// maxBatchSlots bounds the small patches in one batch.
	maxBatchSlots = 256
	// maxParallelTasks bounds the blocks that one call hashes or looks up at once.
	maxParallelTasks = 32
)

// startUploads uploads sealed blocks in the background. It requires the mutex.
func (b *writeBuffer) startUploads(sealed []*dirtyBlock) {
	b.queue = append(b.queue, sealed...)
	for remaining := len(sealed); remaining > 0 && b.workerCount < maxUploadWorkers; remaining -= b.getBatchLength() {
		b.workerCount++
		b.client.scheduler.Go(func() {
			for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
				_ = b.storeBlocks(b.lifetime, batch, b.draft.putEdits) // The next flush reports the error or retries.
			}
		})
	}
}

// takeBatch returns a worker's next blocks. If there are none, the worker must end.
func (b *writeBuffer) takeBatch() []*dirtyBlock {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := 0
	for size := 0; count < min(len(b.queue), maxBatchSlots); count++ {
		if size += len(b.queue[count].storage.Bytes); size > b.getBatchLength()*b.base.BlockSize {
			break
		}
	}
	if count == 0 {
		b.workerCount--
	}
	batch := slices.Clone(b.queue[:count])
	clear(b.queue[:count])
	b.queue = b.queue[count:]
	return batch
}

// flush empties the buffer. It calls put once, after every background upload has ended, with the blocks that are left
// to upload: all those of a small commit, and otherwise none.
func (b *writeBuffer) flush(ctx context.Context, put func(context.Context, []*slotEdit) error) error {
	b.setFlushing(true)
	defer b.setFlushing(false)
	if err := b.swapInBlocks(ctx); err != nil {
		// An upload that timed out after the return would fail a later call.
		if b.lockWhen(ctx, b.isIdle) == nil {
			b.mutex.Unlock()
		}
		return err
	}
	b.mutex.Lock()
	isIdle := b.isIdle()
	last := b.sealBlocks(b.listUnsealed())
	if !isIdle || !b.isSmallCommit(last) {
		b.queueBlocks(last)
		last = nil
	}
	b.isStreaming = false
	b.mutex.Unlock()

	if err := b.lockWhen(ctx, func() bool { return b.sealedCount == len(last) }); err != nil {
		if b.client.keepsBlocksAfter(err) {
			b.restoreBlocks(last, err)
		} else {
			b.finishBlocks(last, err)
		}
		return err
	}
	hasRestoredBlocks, refusal := len(b.blocks) > len(last), cmp.Or(b.refusal, b.cancellation)
	if hasRestoredBlocks {
		b.unsealBlocks(last...)
	}
	b.mutex.Unlock()
	if hasRestoredBlocks && refusal != nil {
		return refusal
	}
	if hasRestoredBlocks {
		return *b.client.lastTimeout.Load()
	}
	b.compareBlocks(ctx, last)
	return b.storeBlocks(ctx, last, put)
}

func (b *writeBuffer) setFlushing(isFlushing bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isFlushing = isFlushing
}

// storeBlocks moves sealed blocks into the draft. put uploads those with new content and records their slots.
func (b *writeBuffer) storeBlocks(
	ctx context.Context, sealed []*dirtyBlock, put func(context.Context, []*slotEdit) error,
) error {
	edits := make([]*slotEdit, len(sealed))
	err := b.draft.prefetchLeaves(ctx, sealed)
	if err == nil {
		err = b.client.runInParallel(len(sealed), func(i int) (err error) {
			edits[i], err = b.prepareBlock(ctx, sealed[i])
			return err
		})
	}
	if err == nil {
		err = put(ctx, slices.DeleteFunc(edits, func(edit *slotEdit) bool { return edit == nil }))
	}
	if b.client.keepsBlocksAfter(err) {
		b.restoreBlocks(sealed, err)
		return err
	}
	b.finishBlocks(sealed, err)
	return b.getError()
}

// prepareBlock returns the edit that a sealed block makes. Whole content of which the base or the draft has an intact
// copy at that index needs no upload: for that it records the slot and returns nil.
func (b *writeBuffer) prepareBlock(ctx context.Context, dirty *dirtyBlock) (*slotEdit, error) {
	previous, err := b.draft.lookupSlot(ctx, dirty.index)
	if err != nil {
		return nil, err
	}
	edit := newSlotEdit(dirty.index, previous)
	dirty.applyTo(edit)
	if len(edit.pieces) > 0 && len(dirty.matches) > 0 {
		return edit, b.reuseMatches(ctx, dirty, edit)
	}
	if len(edit.pieces) == 0 || edit.gainsFromSlices() {
		return edit, nil
	}
	if dirty.origin > 0 {
		edit.flatten()
		return edit, nil
	}
	data, err := b.fillGaps(ctx, dirty, edit)
	if len(data) == 0 {
		return newSlotEdit(dirty.index, tree.Slot{}), err
	}
	original, err := b.findReusableSlot(ctx, dirty.index)
	if err != nil {
		return nil, err
	}
	content := blockio.NewBlock(data)
	for _, existing := range slices.CompactFunc([]tree.Slot{original, previous}, tree.Slot.Equal) {
		if b.canReuseSlot(ctx, existing, content) {
			b.draft.setSlot(dirty.index, existing)
			return nil, nil
		}
	}
	return newBlockEdit(dirty.index, data, content), nil
}

// fillGaps completes the storage of dirty with the content that edit has, and returns it without trailing zeros.
func (b *writeBuffer) fillGaps(ctx context.Context, dirty *dirtyBlock, edit *slotEdit) ([]byte, error) {
	var end uint32
	pieces := appendClipped(nil, edit.pieces, 0, uint32(len(dirty.storage.Bytes)))
	for _, p := range pieces {
		clear(dirty.storage.Bytes[end:p.position])
		end = p.getEnd()
	}
	stored := slices.DeleteFunc(pieces, func(p piece) bool { return p.isPending })
	if err := b.client.readPieces(ctx, b.base.Family, stored, dirty.storage.Bytes); err != nil {
		return nil, err
	}
	return trimZeros(dirty.storage.Bytes[:end]), nil
}

// runInParallel calls task for each index below count, one of them in the calling goroutine. It starts no more after
// an error, which it returns.
func (c *Client) runInParallel(count int, task func(i int) error) error {
	switch count {
	case 0:
		return nil
	case 1:
		return task(0)
	}
	group := sched.NewGroup(c.scheduler, maxParallelTasks)
	for i := 1; i < count && group.Err() == nil; i++ {
		group.Go(func() error { return task(i) })
	}
	return cmp.Or(task(0), group.Wait())
}

package content

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// maxUploadWorkers bounds one file's batches in flight.
	maxUploadWorkers = 24
	// maxParallelTasks bounds the blocks that one call hashes or looks up at once.
	maxParallelTasks = 32
)

// queueBlocks uploads sealed blocks in the background. It requires the mutex.
func (b *writeBuffer) queueBlocks(sealed []*dirtyBlock) {
	b.queue = append(b.queue, sealed...)
	for remaining := len(sealed); remaining > 0 && b.workerCount < maxUploadWorkers; remaining -= b.getBatchLength() {
		b.workerCount++
		b.client.scheduler.Go(func() {
			for batch := b.takeBatch(); len(batch) > 0; batch = b.takeBatch() {
				_ = b.storeBlocks(b.lifetime, batch, b.putBlocks) // The next flush reports the error or retries.
			}
		})
	}
}

// takeBatch returns a worker's next blocks. If there are none, the worker must end.
func (b *writeBuffer) takeBatch() []*dirtyBlock {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := min(len(b.queue), b.getBatchLength())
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
func (b *writeBuffer) flush(ctx context.Context, put func(context.Context, []newBlock) error) error {
	b.mutex.Lock()
	isIdle := b.isIdle()
	last := b.sealBlocks(b.listUnsealed())
	if !isIdle || !b.isSmallCommit(len(last)) {
		b.queueBlocks(last)
		last = nil
	}
	b.isStreaming = false
	b.mutex.Unlock()

	if err := b.lockWhen(ctx, func() bool { return b.sealedCount == len(last) }); err != nil {
		b.finishBlocks(last, err)
		return err
	}
	hasRestoredBlocks := len(b.blocks) > len(last)
	b.mutex.Unlock()
	if hasRestoredBlocks {
		return *b.client.lastTimeout.Load()
	}
	return b.storeBlocks(ctx, last, put)
}

// storeBlocks moves sealed blocks into the draft. put uploads those with new content and records their pointers.
func (b *writeBuffer) storeBlocks(
	ctx context.Context, sealed []*dirtyBlock, put func(context.Context, []newBlock) error,
) error {
	blocks := make([]newBlock, len(sealed))
	err := b.client.runInParallel(len(sealed), func(i int) (err error) {
		blocks[i], err = b.prepareBlock(ctx, sealed[i])
		return err
	})
	if err == nil {
		err = put(ctx, slices.DeleteFunc(blocks, func(prepared newBlock) bool { return prepared.content.IsEmpty() }))
	}
	if b.client.IsResumable && errcode.IsTransient(err) {
		b.restoreBlocks(sealed, err)
		return err
	}
	b.finishBlocks(sealed, err)
	return b.getError()
}

// prepareBlock completes and hashes a sealed block. A hole needs no upload, nor does a block of which the base or the
// draft has an intact copy at its index. For those it records the pointer and returns an empty newBlock.
func (b *writeBuffer) prepareBlock(ctx context.Context, dirty *dirtyBlock) (newBlock, error) {
	original, err := b.findReusablePointer(ctx, dirty.index)
	if err != nil {
		return newBlock{}, err
	}
	previous, err := b.draft.lookupPointer(ctx, dirty.index)
	if err != nil {
		return newBlock{}, err
	}
	if gaps := dirty.written.listGaps(0, int64(min(int(previous.Length), len(dirty.storage.Bytes)))); len(gaps) > 0 {
		content, whole := buffer.Get(int(previous.Length)), previous.GetWholeRange()
		defer content.Release()
		err := b.client.readParts(ctx, b.base.Family, []blockio.Part{{Range: whole, Span: whole.Span}}, content.Bytes)
		if err != nil {
			return newBlock{}, err
		}
		dirty.fillGaps(gaps, content.Bytes)
	}
	// If the upload is retried, the draft may no longer have previous.
	dirty.written.add(0, int64(b.base.BlockSize))
	var content blockio.Block
	if stored := dirty.getContent(); len(stored) > 0 {
		content = blockio.NewBlock(stored)
	}
	for _, existing := range slices.Compact([]block.Pointer{{}, original, previous}) {
		if content.Matches(existing) && (existing.IsHole() || b.upload.HasIntactCopy(ctx, b.base.Family, existing)) {
			b.draft.setPointer(dirty.index, existing)
			return newBlock{}, nil
		}
	}
	return newBlock{dirty.index, content}, nil
}

// findReusablePointer returns the base's pointer at index. Once a node of the base is known to be lost it returns
// holes, so that a damaged file can be overwritten.
func (b *writeBuffer) findReusablePointer(ctx context.Context, index uint64) (block.Pointer, error) {
	if !b.isBaseDamaged.Load() {
		if slot, err := b.base.Lookup(ctx, index); !errors.Is(err, errcode.Corrupt) {
			return slot.Pointer, err
		}
		b.isBaseDamaged.Store(true)
	}
	return block.Pointer{}, nil
}

// putBlocks uploads data blocks as one batch, without nodes.
func (b *writeBuffer) putBlocks(ctx context.Context, blocks []newBlock) error {
	pointers := make([]block.Pointer, len(blocks))
	err := b.upload.Put(ctx, b.base.Family, func(batch *blockio.Batch) error {
		for i, added := range blocks {
			pointers[i] = batch.Add(added.content)
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, added := range blocks {
		b.draft.setPointer(added.index, pointers[i])
	}
	return nil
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

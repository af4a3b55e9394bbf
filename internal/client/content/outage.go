package content

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// restoreBlocks makes the blocks of an upload that timed out dirty again, so that the next flush or spill retries them.
// The queue is restored too, because each of its batches would take another timeout.
func (b *writeBuffer) restoreBlocks(sealed []*dirtyBlock, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err != nil {
		b.removeBlocks(sealed)
		return
	}
	b.client.lastTimeout.Store(&err)
	b.unsealBlocks(slices.Concat(sealed, b.takeQueuedBlocks())...)
}

// CopyPatch repeats w's writes and truncations on target, which has an equal base and may belong to another
// transaction. It uploads nothing for w, whose transaction may be closed: it reads w's buffer,
// and downloads w's uploaded blocks.
func (w *Writer) CopyPatch(ctx context.Context, target *Writer) error {
	if err := w.acquireLock(ctx); err != nil {
		return err
	}
	defer w.lock.Release()
	if err := w.replayTruncation(ctx, target); err != nil {
		return err
	}
	extents := w.written
	if w.isFragmented {
		extents = extentSet{newExtent(0, w.Size())}
	}
	chunk := buffer.Get(w.buffer.base.BlockSize)
	defer chunk.Release()
	for index, parts := range extents.splitByBlock(w.buffer.base.Root) {
		isHole, err := w.buffer.isHole(ctx, index)
		for i := 0; i < len(parts) && err == nil; i++ {
			offset, content := parts[i].Offset, chunk.Bytes[:parts[i].Length]
			if isHole {
				err = target.WriteZeros(ctx, offset, parts[i].Length)
			} else if _, err = w.readLocked(ctx, content, offset); err == nil {
				_, err = target.WriteAt(ctx, content, offset)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

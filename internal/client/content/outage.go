package content

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// keepsBlocksAfter reports whether a file may still be committed or copied after an upload has failed with err.
func (c *Client) keepsBlocksAfter(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.NoQuorum || code == errcode.Overloaded ||
		c.IsResumable && (code == errcode.Unavailable || code == errcode.Aborted || errors.Is(err, context.Canceled))
}

// recordWriteError returns err. Unless the client is resumable, a timeout is permanent: the write has left a gap.
func (w *Writer) recordWriteError(err error) error {
	if errcode.IsTransient(err) && !w.buffer.client.IsResumable {
		w.buffer.finishBlocks(nil, err)
	}
	return err
}

// HasFailed reports whether w has lost writes, so that every call fails.
func (w *Writer) HasFailed() bool { return w.buffer.getError() != nil }

// restoreBlocks makes the blocks of an upload that timed out dirty again, so that the next flush or spill retries them.
// The queue is restored too, because each of its batches would take another timeout.
func (b *writeBuffer) restoreBlocks(sealed []*dirtyBlock, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.err != nil {
		b.removeBlocks(sealed)
		return
	}
	b.cancellation = nil
	switch {
	case errors.Is(err, errcode.Aborted):
		b.refusal = err
	case errors.Is(err, context.Canceled):
		b.cancellation = err
	default:
		b.client.lastTimeout.Store(&err)
	}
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

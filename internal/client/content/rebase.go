package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Rebase returns a new Writer of the same transaction, with the content that w's writes and truncations produce on
// another base. The old base must stay readable until it returns. w is left as it was, and must still be closed.
//
// The result references nothing of the old base, which may be purged before the commit. It keeps an uploaded block only
// if every byte of it was written and the family is the same (R2); all other written bytes are written again.
func (w *Writer) Rebase(ctx context.Context, base *protocol.Root) (*Writer, error) {
	if err := w.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer w.lock.Release()
	target, err := w.buffer.client.NewWriter(w.buffer.upload, base)
	if err != nil {
		return nil, err
	}
	if err := w.replayPatch(ctx, target); err != nil {
		target.Close()
		return nil, err
	}
	return target, nil
}

func (w *Writer) replayPatch(ctx context.Context, target *Writer) error {
	if err := w.flushData(ctx); err != nil {
		return err
	}
	if err := w.replayTruncation(ctx, target); err != nil {
		return err
	}
	for _, extent := range w.written {
		if err := w.replayExtent(ctx, target, extent); err != nil {
			return err
		}
	}
	return nil
}

func (w *Writer) replayTruncation(ctx context.Context, target *Writer) error {
	if w.truncatedSize == notTruncated {
		return nil
	}
	if err := target.Truncate(ctx, w.truncatedSize); err != nil {
		return err
	}
	return target.Truncate(ctx, w.Size())
}

// replayExtent transfers the pointers of the whole blocks that target may reference, and copies the bytes between them.
func (w *Writer) replayExtent(ctx context.Context, target *Writer, extent Extent) error {
	geometry, offset := w.buffer.base.Root, extent.Offset
	for index := geometry.CountBlocks(offset); geometry.GetOffset(index+1) <= extent.End(); index++ {
		pointer, err := w.buffer.draft.lookupPointer(ctx, index)
		if err != nil {
			return err
		}
		// The block that the truncation cut is dirty in target, which would zero the tail of a pointer set under it.
		isCut := geometry.GetOffset(index) < w.truncatedSize && w.truncatedSize < geometry.GetOffset(index+1)
		if isCut || !w.isTransferable(pointer, target) {
			continue
		}
		if err := w.copyExtent(ctx, target, newExtent(offset, geometry.GetOffset(index))); err != nil {
			return err
		}
		if err := target.limitDraft(ctx); err != nil {
			return err
		}
		offset = geometry.GetOffset(index + 1)
		target.buffer.draft.setPointer(index, pointer)
		target.recordWrite(geometry.GetOffset(index), offset)
	}
	return w.copyExtent(ctx, target, newExtent(offset, extent.End()))
}

func (w *Writer) isTransferable(pointer block.Pointer, target *Writer) bool {
	from, to := w.buffer.base, target.buffer.base
	isOwn := pointer.ID.Transaction == w.buffer.upload.Transaction()
	return from.BlockSize == to.BlockSize && (pointer.IsHole() || (isOwn && from.Family == to.Family))
}

func (w *Writer) copyExtent(ctx context.Context, target *Writer, extent Extent) error {
	offset := extent.Offset
	return w.stream.readRange(ctx, extent, func(chunk []byte) error {
		count, err := target.WriteAt(ctx, chunk, offset)
		offset += int64(count)
		return err
	})
}

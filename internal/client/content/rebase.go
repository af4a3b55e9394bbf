package content

import (
	"cmp"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxRebasedEdits bounds the slots that a rebase edits at once.
const maxRebasedEdits = 256

// ConflictsWith reports whether current, which is nil if the path is no longer a file, differs from the base in its
// size or in a block that w writes or truncates away. It compares content, so current may belong to another family.
// With allowsGrowth, a patch that keeps the size accepts a larger file.
func (w *Writer) ConflictsWith(ctx context.Context, current *protocol.Root, allowsGrowth bool) (bool, error) {
	if err := w.acquireLock(ctx); err != nil {
		return false, err
	}
	defer w.lock.Release()
	base, blockSize := w.buffer.base, int64(w.buffer.base.BlockSize)
	allowsGrowth = allowsGrowth && w.truncatedSize == notTruncated && w.Size() == base.Size
	if size := int64(current.GetSize()); current == nil || size < base.Size || size > base.Size && !allowsGrowth {
		return true, nil
	}
	if err := w.requireWrittenExtents(); err != nil {
		return false, err
	}
	return w.findDifference(ctx, current, func(changed Extent) bool {
		next := w.written.findExtent(changed.Offset - changed.Offset%blockSize + 1)
		end := base.GetOffset(base.CountBlocks(changed.End()))
		isCut := w.truncatedSize < base.Size && w.truncatedSize < end
		return isCut || next < len(w.written) && w.written[next].Offset < end
	})
}

// DiffersFromBase reports whether root has other content than w's base.
func (w *Writer) DiffersFromBase(ctx context.Context, root *protocol.Root) (bool, error) {
	return w.findDifference(ctx, root, func(Extent) bool { return true })
}

func (w *Writer) findDifference(ctx context.Context, root *protocol.Root, isRelevant func(Extent) bool) (bool, error) {
	base, baseError := w.buffer.client.NewReader(w.buffer.base.Encode())
	other, otherError := w.buffer.client.NewReader(root)
	if err := cmp.Or(baseError, otherError); err != nil {
		return false, err
	}
	defer base.Close()
	defer other.Close()
	for _, err := range base.listDifferences(ctx, other, isRelevant) {
		return err == nil, err
	}
	return false, nil
}

// Rebase returns a new Writer of the same transaction, with the content that w's writes and truncations produce on
// another base. The old base must stay readable until it returns. w is left as it was, and must still be closed.
//
// The result references nothing of the old base, which may be purged before the commit. It keeps written bytes that
// are in a block of w's transaction, if the family is the same (R2). The other written bytes are written again.
func (w *Writer) Rebase(ctx context.Context, base *protocol.Root) (*Writer, error) {
	return w.buildRebased(ctx, base, w.replayPatch)
}

// buildRebased returns a new Writer on base, to which applyPatch has applied w's patch.
func (w *Writer) buildRebased(
	ctx context.Context, base *protocol.Root, applyPatch func(context.Context, *Writer) error,
) (*Writer, error) {
	if err := w.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer w.lock.Release()
	target, err := w.buffer.client.NewWriter(w.buffer.draft.upload, base)
	if err != nil {
		return nil, err
	}
	target.buffer.draft.headroom = w.buffer.draft.headroom
	if err := applyPatch(ctx, target); err != nil {
		target.Close()
		return nil, err
	}
	target.garbage = w.garbage
	target.buffer.draft.uploadedBytes.Add(w.buffer.draft.uploadedBytes.Load())
	return target, nil
}

func (w *Writer) replayPatch(ctx context.Context, target *Writer) error {
	if err := w.flushData(ctx, w.buffer.draft.putEdits); err != nil {
		return err
	}
	if err := w.replayTruncation(ctx, target); err != nil {
		return err
	}
	// The block that the truncation cut is dirty in target, which would zero the tail of a slot set under it.
	if err := target.buffer.flush(ctx, target.buffer.draft.putEdits); err != nil {
		return err
	}
	return w.replayWrites(ctx, target, w.written)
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

// replayWrites transfers the slices of each written slot if target may reference them all, or else copies its bytes.
func (w *Writer) replayWrites(ctx context.Context, target *Writer, written extentSet) error {
	var edits []*slotEdit
	for index, extents := range written.splitByBlock(w.buffer.base.Root) {
		edit, err := w.transferSlot(ctx, target, index, extents)
		for _, extent := range extents {
			if edit != nil {
				target.recordWrite(extent.Offset, extent.End())
			} else if err == nil {
				err = w.copyExtent(ctx, target, extent)
			}
		}
		if edit != nil {
			edits = append(edits, edit)
		}
		if len(edits) == maxRebasedEdits {
			edits, err = nil, cmp.Or(target.buffer.draft.putEdits(ctx, edits), target.limitDraft(ctx))
		}
		if err != nil {
			return err
		}
	}
	return target.buffer.draft.putEdits(ctx, edits)
}

// transferSlot returns the edit that shows the written extents of one slot in target, or nil if none may.
func (w *Writer) transferSlot(ctx context.Context, target *Writer, index uint64, extents []Extent) (*slotEdit, error) {
	from, to := w.buffer.draft, target.buffer.draft
	if from.geometry.BlockSize != to.geometry.BlockSize {
		return nil, nil
	}
	source, sourceError := from.lookupSlot(ctx, index)
	previous, previousError := to.lookupSlot(ctx, index)
	if err := cmp.Or(sourceError, previousError); err != nil {
		return nil, err
	}
	isForeign := func(p piece) bool {
		return p.source.ID.Transaction != to.upload.Transaction() || from.geometry.Family != to.geometry.Family
	}
	edit, pieces := newSlotEdit(index, previous), listPieces(source)
	for _, extent := range extents {
		span := block.Span{Offset: uint32(extent.Offset - from.geometry.GetOffset(index)), Length: uint32(extent.Length)}
		if slices.ContainsFunc(appendClipped(nil, pieces, span.Offset, span.End()), isForeign) {
			return nil, nil
		}
		edit.showRange(span.Offset, source, span)
	}
	return edit, nil
}

func (w *Writer) copyExtent(ctx context.Context, target *Writer, extent Extent) error {
	content := buffer.Get(int(extent.Length))
	defer content.Release()
	if err := w.stream.readFull(ctx, content.Bytes, extent.Offset, w.Size()); err != nil {
		return err
	}
	_, err := target.WriteAt(ctx, content.Bytes, extent.Offset)
	return err
}

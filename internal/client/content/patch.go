package content

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxPatchBlocks keeps a MergeRequest without slices within rpc.MaxMessageSize.
const maxPatchBlocks = 1 << 17

// FlushPatch makes the written data blocks durable, and returns the Changes, Size and MinimumSize of a merge. Blocks
// that were written with their old content are included, because a concurrent change to them is a conflict.
// AllowsGrowth is set if the patch is eligible for it.
func (w *Writer) FlushPatch(ctx context.Context) (*protocol.MergeRequest, error) {
	if err := w.acquireLock(ctx); err != nil {
		return nil, err
	}
	defer w.lock.Release()
	indexes, err := w.listWrittenBlocks()
	if err != nil {
		return nil, err
	}
	if err := w.flushData(ctx, w.buffer.draft.putPatch); err != nil {
		return nil, err
	}
	indexes = append(indexes, w.buffer.draft.listCompactedIndexes()...)
	slices.Sort(indexes)
	base := w.buffer.base
	patch := &protocol.MergeRequest{Size: uint64(w.Size()), MinimumSize: uint64(min(w.truncatedSize, base.Size))}
	patch.AllowsGrowth = w.isEligibleForGrowth()
	for _, index := range slices.Compact(indexes) {
		previous, baseError := base.Lookup(ctx, index)
		slot, draftError := w.buffer.draft.lookupSlot(ctx, index)
		if err := errors.Join(baseError, draftError); err != nil {
			return nil, err
		}
		patch.Changes = append(patch.Changes, &protocol.BlockChange{
			Index: index, Previous: previous.Encode(), Pointer: slot.Encode(),
		})
	}
	return patch, nil
}

// flushData moves every dirty block into the draft, for a merge or a rebase.
func (w *Writer) flushData(ctx context.Context, put func(context.Context, []*slotEdit) error) error {
	if err := w.requireWrittenExtents(); err != nil {
		return err
	}
	return w.buffer.flush(ctx, put)
}

func (w *Writer) requireWrittenExtents() error {
	if w.isFragmented {
		return errcode.LimitExceeded.Errorf("a patch of more than %d separate ranges cannot be merged or rebased",
			maxWrittenExtents)
	}
	return nil
}

// listWrittenBlocks returns the sorted indexes of the written blocks, and of the base block that a truncation cut.
func (w *Writer) listWrittenBlocks() ([]uint64, error) {
	base, written := w.buffer.base, w.written
	if _, offset := base.SplitOffset(w.truncatedSize); w.truncatedSize < base.Size && offset > 0 {
		written = slices.Clone(written)
		written.add(w.truncatedSize-1, w.truncatedSize)
	}
	var indexes []uint64
	for index := range written.splitByBlock(base.Root) {
		if len(indexes) == maxPatchBlocks {
			return nil, errcode.LimitExceeded.Errorf("a merge can write at most %d blocks: commit in strict mode",
				maxPatchBlocks)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

// IsMovableAppend reports whether the patch only appends, and a Fold can move it.
func (w *Writer) IsMovableAppend(ctx context.Context) bool {
	if w.acquireLock(ctx) != nil {
		return false
	}
	defer w.lock.Release()
	length := w.Size() - w.buffer.base.Size
	return length > 0 && !w.isFragmented && w.isEligibleForGrowth()
}

// isEligibleForGrowth reports whether the patch truncates nothing, and either keeps the size or only appends.
// A write that leaves a gap is not an append: its offset was chosen, so it must not move.
func (w *Writer) isEligibleForGrowth() bool {
	baseSize := w.buffer.base.Size
	return w.truncatedSize == notTruncated && (w.Size() == baseSize || w.written[0] == newExtent(baseSize, w.Size()))
}

package content

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

var errNeedsFullRebase = errors.New("the patch depends on a part of its base that the new base lacks")

// RebaseIncrementally has the result of Rebase. Where it can, it applies the differences of the bases to w's tree, so
// that its duration follows the other writers' changes and not the size of the patch.
func (w *Writer) RebaseIncrementally(ctx context.Context, base *protocol.Root) (*Writer, error) {
	flushed, err := w.Flush(ctx)
	if err != nil {
		return nil, err
	}
	target, err := w.buildRebased(ctx, base, func(ctx context.Context, target *Writer) (err error) {
		if target.buffer.draft.state.stored, err = w.buffer.client.openTree(flushed); err != nil {
			return err
		}
		return w.mergeBaseChanges(ctx, target)
	})
	if errors.Is(err, errNeedsFullRebase) {
		return w.Rebase(ctx, base)
	}
	return target, err
}

// mergeBaseChanges updates target, whose draft starts as w's tree, until it references nothing that only w's base has
// (R2). That holds for data because each slot that differs between the bases is replaced, and is checked for nodes.
func (w *Writer) mergeBaseChanges(ctx context.Context, target *Writer) error {
	oldBase, newBase := w.buffer.base, target.buffer.base
	growth, keepsSize := newBase.Size-oldBase.Size, w.truncatedSize == notTruncated && w.Size() == oldBase.Size
	if oldBase.Family != newBase.Family || growth < 0 || growth > 0 && !keepsSize || w.isFragmented ||
		w.buffer.showsKeptBytes.Load() {
		return errNeedsFullRebase
	}
	target.size.Store(w.Size() + growth)
	target.isModified.Store(w.IsModified())
	replaced, err := w.copyChangedSlots(ctx, target)
	if err != nil {
		return err
	}
	if err := w.replayWrites(ctx, target, replaced); err != nil {
		return err
	}
	target.truncatedSize, target.written = w.truncatedSize, slices.Clone(w.written)
	if _, err := target.Flush(ctx); err != nil {
		return err
	}
	keepsNode, err := target.buffer.draft.copyState().stored.KeepsReplacedNode(ctx, oldBase, newBase)
	if keepsNode {
		return errNeedsFullRebase
	}
	return err
}

// copyChangedSlots sets the slots in which target's base differs from w's, and returns w's written extents in them.
func (w *Writer) copyChangedSlots(ctx context.Context, target *Writer) (replaced extentSet, _ error) {
	base := w.buffer.base
	for difference, err := range tree.Diff(ctx, base, target.buffer.base, 0) {
		start, end := base.GetOffset(difference.Index), base.GetOffset(difference.Index+1)
		if err != nil || w.truncatedSize < min(end, base.Size) {
			return nil, cmp.Or(err, errNeedsFullRebase)
		}
		target.buffer.draft.setSlot(difference.Index, difference.New)
		for _, extent := range w.written.listGaps(start, end).listGaps(start, end) {
			replaced.add(extent.Offset, extent.End())
		}
		if err := target.limitDraft(ctx); err != nil {
			return nil, err
		}
	}
	return replaced, nil
}

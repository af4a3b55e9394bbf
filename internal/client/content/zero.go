package content

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// WriteZeros is WriteAt for length zeros. Its cost follows the number of stored blocks that it replaces.
func (w *Writer) WriteZeros(ctx context.Context, offset, length int64) error {
	if length < 0 {
		return errcode.InvalidArgument.Errorf("length %d is negative", length)
	}
	if err := checkExtent(offset, int(length)); err != nil {
		return err
	}
	if err := w.acquireLock(ctx); err != nil {
		return err
	}
	defer w.lock.Release()
	geometry, end := w.buffer.base.Root, offset+length
	holeStart := min(geometry.GetOffset(geometry.CountBlocks(offset)), end)
	holeEnd := max(end-end%int64(geometry.BlockSize), holeStart)
	for _, edge := range []Extent{newExtent(offset, holeStart), newExtent(holeEnd, end)} {
		if _, err := w.writeLocked(ctx, zeros[:edge.Length], edge.Offset); err != nil {
			return w.recordWriteError(err)
		}
	}
	if holeStart == holeEnd {
		return nil
	}
	// A failure leaves some slots cleared, which the patch must then include.
	w.recordWrite(holeStart, holeEnd)
	return w.recordWriteError(w.clearSlots(ctx, geometry.CountBlocks(holeStart), geometry.CountBlocks(holeEnd)))
}

// clearSlots turns the slots in [first, end) into holes.
func (w *Writer) clearSlots(ctx context.Context, first, end uint64) error {
	b := w.buffer
	if err := b.lockWhen(ctx, b.isIdle); err != nil {
		return err
	}
	b.discardBlocks(first, end)
	b.mutex.Unlock()
	stored, keepCount := b.draft.clearChanges(first, end)
	if first >= keepCount {
		return nil
	}
	end, loadedEnd := min(end, keepCount), first
	for entry, err := range stored.Entries(ctx, first) {
		if err != nil || entry.Index >= end {
			return err
		}
		if entry.Index >= loadedEnd {
			if loadedEnd, err = b.draft.loadLeaves(ctx, stored, entry.Index, end); err != nil {
				return err
			}
		}
		b.draft.setSlot(entry.Index, tree.Slot{})
		if err := w.limitDraft(ctx); err != nil {
			return err
		}
	}
	return nil
}

// loadLeaves caches the first leaves of the slots [first, end) in parallel, and returns the slot after them.
func (d *draft) loadLeaves(ctx context.Context, stored tree.Tree, first, end uint64) (uint64, error) {
	start, fanout := d.getLeafStart(first), uint64(d.geometry.Fanout)
	leafCount := min((end-start+fanout-1)/fanout, maxParallelTasks)
	return start + leafCount*fanout, d.client.runInParallel(int(leafCount), func(i int) error {
		_, err := stored.Lookup(ctx, start+uint64(i)*fanout)
		return err
	})
}

// clearChanges turns the changed slots in [first, end) into holes, and returns the tree that has the others.
func (d *draft) clearChanges(first, end uint64) (stored tree.Tree, keepCount uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range d.state.changes {
		if index >= first && index < end {
			d.state.setSlot(index, tree.Slot{})
		}
	}
	return d.state.stored, d.state.keepCount
}

// discardBlocks frees the dirty blocks in [first, end). It requires the mutex, and that none is sealed.
func (b *writeBuffer) discardBlocks(first, end uint64) {
	b.removeBlocks(b.sealBlocks(slices.DeleteFunc(b.listUnsealed(), func(dirty *dirtyBlock) bool {
		return dirty.index < first || dirty.index >= end
	})))
	b.discardSwapped(first, end)
}

// isHole reports whether the slot at index is known to have only zeros.
func (b *writeBuffer) isHole(ctx context.Context, index uint64) (bool, error) {
	b.mutex.Lock()
	isDirty := b.blocks[index] != nil || b.swapped[index] != nil
	b.mutex.Unlock()
	if isDirty {
		return false, nil
	}
	slot, err := b.draft.lookupSlot(ctx, index)
	return slot.IsHole() && b.getError() == nil, err
}

package content

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxMovedSize bounds the appends that a Fold copies, because their bytes pass through a catalog replica. It moves a
// larger one by slices.
const maxMovedSize = 1 << 20

func isResizing(patch *protocol.MergeRequest, baseSize int64) bool {
	return int64(patch.Size) != baseSize || int64(patch.MinimumSize) != baseSize
}

// isAppend is safe for a patch that has not been validated.
func isAppend(patch *protocol.MergeRequest) bool {
	return patch.AllowsGrowth && patch.MinimumSize < patch.Size && patch.Size <= tree.MaxFileSize
}

func isSmallAppend(patch *protocol.MergeRequest) bool {
	return isAppend(patch) && patch.Size-patch.MinimumSize <= maxMovedSize
}

// moveLargeAppend is moveAppend by slices of the patch's blocks. changes are those of the patch.
func (f *Fold) moveLargeAppend(ctx context.Context, patch *protocol.MergeRequest, changes []tree.Difference) error {
	moved := Extent{f.writer.Size(), int64(patch.Size - patch.MinimumSize)}
	if err := checkExtent(moved.Offset, int(moved.Length)); err != nil {
		return err
	}
	// The last block may have the bytes of an earlier append in the buffer.
	if err := f.writer.buffer.flush(ctx, f.draft.putEdits); err != nil {
		return err
	}
	first, _ := f.current.SplitOffset(moved.Offset)
	previous, err := f.draft.lookupSlot(ctx, first)
	if err != nil {
		return err
	}
	edits := []*slotEdit{newSlotEdit(first, previous)}
	for index := first + 1; index < f.current.CountBlocks(moved.End()); index++ {
		edits = append(edits, newSlotEdit(index, tree.Slot{}))
	}
	for _, change := range changes {
		f.showMovedSlot(edits, patch, change)
	}
	for batch := range slices.Chunk(edits, maxRebasedEdits) {
		if err := f.draft.putEdits(ctx, batch); err != nil {
			f.draft.setSlot(first, previous)
			f.draft.truncate(f.current.CountBlocks(moved.Offset))
			return err
		}
	}
	f.firstMovedIndex = min(f.firstMovedIndex, first)
	f.writer.recordWrite(moved.Offset, moved.End())
	return nil
}

// showMovedSlot adds the appended bytes of change to edits, which are consecutive from the end of the folded file.
func (f *Fold) showMovedSlot(edits []*slotEdit, patch *protocol.MergeRequest, change tree.Difference) {
	end := f.writer.Size()
	slotStart := f.current.GetOffset(change.Index) + end - int64(patch.MinimumSize)
	shown := newExtent(max(slotStart, end), slotStart+int64(change.New.GetLength()))
	if shown.Length <= 0 {
		return
	}
	for index, parts := range (extentSet{shown}).splitByBlock(f.current.Root) {
		edit, part := edits[index-edits[0].index], parts[0]
		span := block.Span{Offset: uint32(part.Offset - slotStart), Length: uint32(part.Length)}
		edit.showRange(uint32(part.Offset-f.current.GetOffset(index)), change.New, span)
		for _, p := range appendClipped(nil, listPieces(change.New), span.Offset, span.End()) {
			// The commit protects only the blocks of the patch's transaction (R6).
			if uint64(p.source.ID.Transaction) != patch.Attempt.GetTransaction() {
				edit.copyBlock(p.source.ID)
			}
		}
	}
}

// moveAppend copies the bytes that a valid patch appended to its base to the end of the folded file, in blocks of the
// Fold's own transaction. It reads them all first, so that a failed read leaves the Fold unchanged.
func (f *Fold) moveAppend(ctx context.Context, patch *protocol.MergeRequest) error {
	offset, length := f.writer.Size(), int(patch.Size-patch.MinimumSize)
	if err := checkExtent(offset, length); err != nil {
		return err
	}
	appended := buffer.Get(length)
	defer appended.Release()
	appended.Bytes = appended.Bytes[:0]
	err := f.readAppended(ctx, patch, func(chunk []byte) error {
		appended.Bytes = append(appended.Bytes, chunk...)
		return nil
	})
	if err != nil {
		return err
	}
	index, _ := f.current.SplitOffset(offset)
	f.firstMovedIndex = min(f.firstMovedIndex, index)
	if _, err := f.writer.WriteAt(ctx, appended.Bytes, offset); err != nil {
		// A part may have been written. This is a failure of the Fold and not of the patch, so Flush reports it.
		f.writer.buffer.finishBlocks(nil, err)
	}
	return nil
}

// readAppended passes the bytes that patch adds to its base to consume.
func (f *Fold) readAppended(ctx context.Context, patch *protocol.MergeRequest, consume func([]byte) error) error {
	source := f.client.newStream(f.current.Root, func(_ context.Context, index uint64) (tree.Slot, error) {
		position := slices.IndexFunc(patch.Changes, func(change *protocol.BlockChange) bool { return change.Index == index })
		if position < 0 {
			return tree.Slot{}, nil
		}
		return tree.DecodeSlot(patch.Changes[position].Pointer)
	})
	return source.readRange(ctx, newExtent(int64(patch.MinimumSize), int64(patch.Size)), consume)
}

// listRacingAppends predicts which of patches Apply will move, as far as their blocks fit in FoldCacheSize.
func (f *Fold) listRacingAppends(patches []*protocol.MergeRequest) (racing []*protocol.MergeRequest) {
	isResized, size := false, 0
	for _, patch := range patches {
		if isSmallAppend(patch) && (isResized || int64(patch.MinimumSize) < f.current.Size) {
			if size += int(patch.Size - patch.MinimumSize); size < FoldCacheSize/2 {
				racing = append(racing, patch)
			}
		}
		isResized = isResized || patch.Size > patch.MinimumSize
	}
	return racing
}

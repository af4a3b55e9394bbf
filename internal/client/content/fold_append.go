package content

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxMovedSize bounds the appends that a Fold moves, because their bytes pass through the catalog leader.
const maxMovedSize = 1 << 20

func isResizing(patch *protocol.MergeRequest, baseSize int64) bool {
	return int64(patch.Size) != baseSize || int64(patch.MinimumSize) != baseSize
}

// isMovableAppend is safe for a patch that has not been validated.
func isMovableAppend(patch *protocol.MergeRequest) bool {
	return patch.AllowsGrowth && patch.MinimumSize < patch.Size && patch.Size <= tree.MaxFileSize &&
		patch.Size-patch.MinimumSize <= maxMovedSize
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
		if isMovableAppend(patch) && (isResized || int64(patch.MinimumSize) < f.current.Size) {
			if size += int(patch.Size - patch.MinimumSize); !f.draft.allowsSlices() {
				size += f.current.BlockSize
			}
			if size < FoldCacheSize/2 {
				racing = append(racing, patch)
			}
		}
		isResized = isResized || patch.Size > patch.MinimumSize
	}
	return racing
}

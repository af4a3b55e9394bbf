package content

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// FoldCacheSize is the data cache that a Fold's client needs, so that Apply finds the blocks which Prefetch loaded.
const FoldCacheSize = 16 << 20

// notMoved is the firstMovedIndex of a Fold that has moved no append.
const notMoved = math.MaxUint64

// Fold combines merge patches into one new version of a file. It reads data blocks only to move an append. One
// goroutine at a time uses it.
type Fold struct {
	client  *Client
	current tree.Tree
	// writer holds the size and the moved appends. Other patches go straight into its draft.
	writer *Writer
	draft  *draft
	// From firstMovedIndex on, the writer may have blocks that are newer than the draft's slots.
	firstMovedIndex uint64
}

// NewFold starts from the file's current version. The caller closes the Fold.
func (c *Client) NewFold(upload *blockio.Upload, current *protocol.Root) (*Fold, error) {
	writer, err := c.NewWriter(upload, current)
	if err != nil {
		return nil, err
	}
	return &Fold{
		client: c, current: writer.buffer.base, writer: writer, draft: writer.buffer.draft, firstMovedIndex: notMoved,
	}, nil
}

// Prefetch loads the leaves that patches change and the appends to move, in parallel.
// Errors are left for Apply to report.
func (f *Fold) Prefetch(ctx context.Context, patches []*protocol.MergeRequest) {
	var firstIndexes []uint64
	for _, patch := range patches {
		for _, change := range patch.Changes {
			firstIndexes = append(firstIndexes, f.draft.getLeafStart(change.Index))
		}
	}
	slices.Sort(firstIndexes)
	firstIndexes = slices.Compact(firstIndexes)
	racing := f.listRacingAppends(patches)
	_ = f.client.runInParallel(len(racing)+len(firstIndexes), func(i int) error {
		if i < len(racing) {
			return f.readAppended(ctx, racing[i], func([]byte) error { return nil })
		}
		_, err := f.draft.lookupSlot(ctx, firstIndexes[i-len(racing)])
		return err
	})
}

// Apply adds a patch that was made on base. It fails with errcode.Conflict unless the family, the size and every block
// that the patch writes or removes are, in the version folded so far, as they are in base. It fails with
// errcode.StalePatch if only the content could tell that, or if the patch does not fit the folded version's slots and
// bounds. A malformed patch is errcode.InvalidArgument. After any error the Fold is unchanged.
//
// A patch with AllowsGrowth also applies to a larger file.
// If it is an append, its bytes move by appendShift to the end.
func (f *Fold) Apply(
	ctx context.Context, base *protocol.Root, patch *protocol.MergeRequest,
) (appendShift int64, err error) {
	baseTree, err := f.client.openTree(base)
	if err != nil {
		return 0, err
	}
	changes, err := f.decodePatch(baseTree.Root, patch)
	if err != nil {
		return 0, err
	}
	if baseTree.Family != f.current.Family || baseTree.BlockSize != f.current.BlockSize ||
		baseTree.Fanout != f.current.Fanout {
		return 0, errcode.Conflict.Errorf("the file has been replaced since the base version")
	}
	growth := f.writer.Size() - baseTree.Size
	err = f.applyInPlace(ctx, baseTree, patch, changes)
	switch {
	case !IsMismatch(err) || growth < 0:
	case isSmallAppend(patch):
		return growth, f.moveAppend(ctx, patch)
	case isAppend(patch) &&
		// An append lists each of its blocks, which bounds the work.
		f.current.CountBlocks(int64(patch.Size-patch.MinimumSize)) <= uint64(len(changes)):
		return growth, f.moveLargeAppend(ctx, patch, changes)
	}
	return 0, err
}

// IsMismatch reports whether an error of Apply depends on the version folded so far.
func IsMismatch(err error) bool {
	return errors.Is(err, errcode.Conflict) || errors.Is(err, errcode.StalePatch)
}

// Flush uploads the nodes and the moved appends of the folded version, and returns its root.
func (f *Fold) Flush(ctx context.Context) (*protocol.Root, error) { return f.writer.Flush(ctx) }

// Close frees the buffers of the moved appends.
func (f *Fold) Close() { f.writer.Close() }

func (f *Fold) applyInPlace(
	ctx context.Context, base tree.Tree, patch *protocol.MergeRequest, changes []tree.Difference,
) error {
	if err := f.checkSize(base.Size, patch); err != nil {
		return err
	}
	slots := make(map[uint64]tree.Slot, len(changes))
	for _, change := range changes {
		if id, ok := findUnprotectedBlock(patch, change); ok {
			return errcode.StalePatch.Errorf("the patch shows bytes of block %s that the file lacks at index=%d",
				id, change.Index)
		}
		if err := f.checkSlot(ctx, change.Index, change.Old); err != nil {
			return err
		}
		slots[change.Index] = change.New
	}
	keepCount := base.CountBlocks(int64(patch.MinimumSize))
	if keepCount == base.BlockCount() {
		keepCount = tree.KeepAll
	} else if err := f.checkRemovedBlocks(ctx, base, keepCount); err != nil {
		return err
	}
	if isWithinBounds, err := f.draft.isWithinBounds(ctx, keepCount, slots); !isWithinBounds {
		return cmp.Or(err, errcode.StalePatch.Errorf("the patch would exceed the bounds of a leaf"))
	}
	if keepCount != tree.KeepAll {
		f.draft.truncate(keepCount)
	}
	for _, change := range changes {
		f.draft.setSlot(change.Index, change.New)
	}
	f.writer.size.Add(int64(patch.Size) - base.Size)
	return nil
}

func (f *Fold) checkSize(baseSize int64, patch *protocol.MergeRequest) error {
	size := f.writer.Size()
	isAccepted := size == baseSize || (size > baseSize && patch.AllowsGrowth)
	if isResizing(patch, baseSize) {
		isAccepted = size == baseSize && f.firstMovedIndex == notMoved
	}
	if !isAccepted {
		return errcode.Conflict.Errorf("the file size has changed from %d to %d since the base version", baseSize, size)
	}
	return nil
}

// checkSlot reports a conflict only if expected is a whole block or a hole. A patch may change a slot with slices that
// its user did not write, to keep a leaf within its bounds.
func (f *Fold) checkSlot(ctx context.Context, index uint64, expected tree.Slot) error {
	actual, err := f.draft.lookupSlot(ctx, index)
	if err != nil || actual.Equal(expected) && index < f.firstMovedIndex {
		return err
	}
	code := errcode.Conflict
	mayBeEqual := index < f.firstMovedIndex && (actual.IsSliced() || actual.Pointer.Digest == expected.Pointer.Digest)
	if expected.IsSliced() || mayBeEqual {
		code = errcode.StalePatch
	}
	return code.Errorf("the block at offset %d has changed since the base version", f.current.GetOffset(index))
}

// checkRemovedBlocks compares the blocks from first on. The fold can differ from base only where its stored tree does,
// where an earlier patch truncated it, or where an earlier patch wrote.
func (f *Fold) checkRemovedBlocks(ctx context.Context, base tree.Tree, first uint64) error {
	checkBlock := func(index uint64, err error) error {
		if err != nil || index < first {
			return err
		}
		expected, err := base.Lookup(ctx, index)
		if err != nil {
			return err
		}
		return f.checkSlot(ctx, index, expected)
	}
	state := f.draft.copyState()
	for difference, err := range tree.Diff(ctx, base, state.stored, first) {
		if err := checkBlock(difference.Index, err); err != nil {
			return err
		}
	}
	for entry, err := range base.Entries(ctx, max(first, state.keepCount)) {
		if err := checkBlock(entry.Index, err); err != nil {
			return err
		}
	}
	for _, change := range state.listChanges() {
		if err := checkBlock(change.Index, nil); err != nil {
			return err
		}
	}
	return nil
}

// decodePatch validates a patch from an untrusted client.
func (f *Fold) decodePatch(base tree.Root, patch *protocol.MergeRequest) ([]tree.Difference, error) {
	isTruncation := patch.MinimumSize < uint64(base.Size)
	hasValidSizes := patch.Size <= tree.MaxFileSize && patch.MinimumSize <= min(patch.Size, uint64(base.Size))
	if !hasValidSizes || (isTruncation && patch.AllowsGrowth) {
		return nil, errcode.InvalidArgument.Errorf(
			"patch has invalid size=%d or minimum_size=%d for a base of size=%d", patch.Size, patch.MinimumSize, base.Size)
	}
	cutIndex, cutOffset := base.SplitOffset(int64(patch.MinimumSize))
	needsCutBlock := cutOffset > 0 && isTruncation
	changes := make([]tree.Difference, len(patch.Changes))
	for i, message := range patch.Changes {
		if message.Index >= base.CountBlocks(int64(patch.Size)) || (i > 0 && message.Index <= changes[i-1].Index) {
			return nil, errcode.InvalidArgument.Errorf("patch change with index=%d is out of order or past size=%d",
				message.Index, patch.Size)
		}
		var err error
		if changes[i], err = f.decodeChange(base, patch, message); err != nil {
			return nil, err
		}
		needsCutBlock = needsCutBlock && message.Index != cutIndex
	}
	if needsCutBlock {
		return nil, errcode.InvalidArgument.Errorf("patch with minimum_size=%d does not replace block %d",
			patch.MinimumSize, cutIndex)
	}
	return changes, nil
}

func (f *Fold) decodeChange(
	base tree.Root, patch *protocol.MergeRequest, message *protocol.BlockChange,
) (tree.Difference, error) {
	previous, previousError := tree.DecodeSlot(message.Previous)
	slot, slotError := tree.DecodeSlot(message.Pointer)
	change := tree.Difference{Index: message.Index, Old: previous, New: slot}
	switch err := errors.Join(previousError, slotError); {
	case err != nil:
		return change, err
	case int64(slot.GetLength()) > min(int64(base.BlockSize), int64(patch.Size)-base.GetOffset(message.Index)):
		return change, errcode.InvalidArgument.Errorf(
			"patch block with index=%d length=%d does not fit in size=%d", message.Index, slot.GetLength(), patch.Size)
	}
	return change, nil
}

// findUnprotectedBlock returns a block of which change shows bytes that the commit may not protect. The commit names
// only the patch's transaction and the folded version (R6), against which change.Old is checked.
func findUnprotectedBlock(patch *protocol.MergeRequest, change tree.Difference) (block.ID, bool) {
	previous := change.Old.ListSlices()
	for _, slice := range change.New.ListSlices() {
		if uint64(slice.ID.Transaction) != patch.Attempt.GetTransaction() &&
			!slices.ContainsFunc(previous, func(outer tree.Slice) bool {
				return outer.ID == slice.ID && outer.BlockLength == slice.BlockLength && outer.Contains(slice.Span)
			}) {
			return slice.ID, true
		}
	}
	return block.ID{}, false
}

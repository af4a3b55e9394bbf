package content

import (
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
	// From firstMovedIndex on, the writer may have blocks that are newer than the draft's pointers.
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
			firstIndexes = append(firstIndexes, change.Index-change.Index%uint64(f.current.Fanout))
		}
	}
	slices.Sort(firstIndexes)
	firstIndexes = slices.Compact(firstIndexes)
	racing := f.listRacingAppends(patches)
	_ = f.client.runInParallel(len(racing)+len(firstIndexes), func(i int) error {
		if i < len(racing) {
			return f.readAppended(ctx, racing[i], func([]byte) error { return nil })
		}
		_, err := f.draft.lookupPointer(ctx, firstIndexes[i-len(racing)])
		return err
	})
}

// Apply adds a patch that was made on base. It fails with errcode.Conflict unless the family, the size and every block
// that the patch writes or removes are, in the version folded so far, as they are in base. A malformed patch is
// errcode.InvalidArgument. After any error the Fold is unchanged.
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
	changes, err := decodePatch(baseTree.Root, patch)
	if err != nil {
		return 0, err
	}
	if baseTree.Family != f.current.Family || baseTree.BlockSize != f.current.BlockSize ||
		baseTree.Fanout != f.current.Fanout {
		return 0, errcode.Conflict.Errorf("the file has been replaced since the base version")
	}
	growth := f.writer.Size() - baseTree.Size
	err = f.applyInPlace(ctx, baseTree, patch, changes)
	if errors.Is(err, errcode.Conflict) && growth >= 0 && isMovableAppend(patch) {
		return growth, f.moveAppend(ctx, patch)
	}
	return 0, err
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
	for _, change := range changes {
		if err := f.checkPointer(ctx, change.Index, change.Old.Pointer); err != nil {
			return err
		}
	}
	if keepCount := base.CountBlocks(int64(patch.MinimumSize)); keepCount < base.BlockCount() {
		if err := f.checkRemovedBlocks(ctx, base, keepCount); err != nil {
			return err
		}
		f.draft.truncate(keepCount)
	}
	for _, change := range changes {
		f.draft.setPointer(change.Index, change.New.Pointer)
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

func (f *Fold) checkPointer(ctx context.Context, index uint64, expected block.Pointer) error {
	actual, err := f.draft.lookupPointer(ctx, index)
	if err == nil && (actual != expected || index >= f.firstMovedIndex) {
		return errcode.Conflict.Errorf("the block at offset %d has changed since the base version",
			f.current.GetOffset(index))
	}
	return err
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
		return f.checkPointer(ctx, index, expected.Pointer)
	}
	stored, edit := f.draft.getEdit(f.writer.Size(), nil)
	for difference, err := range tree.Diff(ctx, base, stored, first) {
		if err := checkBlock(difference.Index, err); err != nil {
			return err
		}
	}
	for entry, err := range base.Entries(ctx, max(first, edit.KeepCount)) {
		if err := checkBlock(entry.Index, err); err != nil {
			return err
		}
	}
	for _, change := range edit.Changes {
		if err := checkBlock(change.Index, nil); err != nil {
			return err
		}
	}
	return nil
}

// decodePatch validates a patch from an untrusted client.
func decodePatch(base tree.Root, patch *protocol.MergeRequest) ([]tree.Difference, error) {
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
		if changes[i], err = decodeChange(base, patch, message); err != nil {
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

func decodeChange(
	base tree.Root, patch *protocol.MergeRequest, message *protocol.BlockChange,
) (tree.Difference, error) {
	previous, previousError := block.DecodePointer(message.Previous)
	pointer, pointerError := block.DecodePointer(message.Pointer)
	transaction := block.TransactionID(patch.Attempt.GetTransaction())
	switch err := errors.Join(previousError, pointerError); {
	case err != nil:
		return tree.Difference{}, err
	case !pointer.IsHole() && pointer != previous && pointer.ID.Transaction != transaction:
		// Only the patch's own transaction is protected by the commit (R6). previous is checked against the fold.
		return tree.Difference{}, errcode.InvalidArgument.Errorf("patch of transaction %d references block %s",
			transaction, pointer.ID)
	case int64(pointer.Length) > min(int64(base.BlockSize), int64(patch.Size)-base.GetOffset(message.Index)):
		return tree.Difference{}, errcode.InvalidArgument.Errorf(
			"patch block with index=%d length=%d does not fit in size=%d", message.Index, pointer.Length, patch.Size)
	}
	return tree.Difference{Index: message.Index, Old: tree.Slot{Pointer: previous}, New: tree.Slot{Pointer: pointer}}, nil
}

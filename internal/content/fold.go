package content

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/block"
	"github.com/timbrel-animation/cowstore/internal/blockio"
	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/tree"
)

// Fold combines merge patches into one new version of a file. It reads no data block. One goroutine at a time uses it.
type Fold struct {
	client  *Client
	current tree.Tree
	draft   *draft
	size    int64
}

// NewFold starts from the file's current version.
func (c *Client) NewFold(current *protocol.Root) (*Fold, error) {
	version, err := c.openTree(current)
	if err != nil {
		return nil, err
	}
	return &Fold{client: c, current: version, draft: newDraft(version), size: version.Size}, nil
}

// Prefetch loads the leaves that patches change, in parallel. Errors are left for Apply to report.
func (f *Fold) Prefetch(ctx context.Context, patches []*protocol.MergeRequest) {
	var firstIndexes []uint64
	for _, patch := range patches {
		for _, change := range patch.Changes {
			firstIndexes = append(firstIndexes, change.Index-change.Index%uint64(f.current.Fanout))
		}
	}
	slices.Sort(firstIndexes)
	firstIndexes = slices.Compact(firstIndexes)
	_ = f.client.runInParallel(len(firstIndexes), func(i int) error {
		_, err := f.draft.lookupPointer(ctx, firstIndexes[i])
		return err
	})
}

// Apply adds a patch that was made on base. It fails with errcode.Conflict unless the family, the size and every block
// that the patch writes or removes are, in the version folded so far, as they are in base. A malformed patch is
// errcode.InvalidArgument. After any error the Fold is unchanged.
func (f *Fold) Apply(ctx context.Context, base *protocol.Root, patch *protocol.MergeRequest) error {
	baseTree, err := f.client.openTree(base)
	if err != nil {
		return err
	}
	changes, err := decodePatch(baseTree.Root, patch)
	if err != nil {
		return err
	}
	if err := f.checkChanges(ctx, baseTree, changes); err != nil {
		return err
	}
	if keepCount := baseTree.CountBlocks(int64(patch.MinimumSize)); keepCount < baseTree.BlockCount() {
		if err := f.checkRemovedBlocks(ctx, baseTree, keepCount); err != nil {
			return err
		}
		f.draft.truncate(keepCount)
	}
	for _, change := range changes {
		f.draft.setPointer(change.Index, change.New)
	}
	f.size = int64(patch.Size)
	return nil
}

// Flush uploads the nodes of the folded version and returns its root.
func (f *Fold) Flush(ctx context.Context, upload *blockio.Upload) (*protocol.Root, error) {
	root, err := f.draft.writeNodes(ctx, upload, f.size, nil)
	if err != nil {
		return nil, err
	}
	return root.Encode(), nil
}

func (f *Fold) checkChanges(ctx context.Context, base tree.Tree, changes []tree.Difference) error {
	if base.Family != f.current.Family || base.BlockSize != f.current.BlockSize || base.Fanout != f.current.Fanout {
		return errcode.Conflict.Errorf("the file has been replaced since the base version")
	}
	if base.Size != f.size {
		return errcode.Conflict.Errorf("the file size has changed from %d to %d since the base version", base.Size, f.size)
	}
	for _, change := range changes {
		if err := f.checkPointer(ctx, change.Index, change.Old); err != nil {
			return err
		}
	}
	return nil
}

func (f *Fold) checkPointer(ctx context.Context, index uint64, expected block.Pointer) error {
	actual, err := f.draft.lookupPointer(ctx, index)
	if err == nil && actual != expected {
		return errcode.Conflict.Errorf("the block at offset %d has changed since the base version", f.current.GetOffset(index))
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
		return f.checkPointer(ctx, index, expected)
	}
	stored, edit := f.draft.getEdit(f.size, nil)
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
	if patch.Size > tree.MaxFileSize || patch.MinimumSize > min(patch.Size, uint64(base.Size)) {
		return nil, errcode.InvalidArgument.Errorf(
			"patch has invalid size=%d or minimum_size=%d for a base of size=%d", patch.Size, patch.MinimumSize, base.Size)
	}
	cutIndex, cutOffset := base.SplitOffset(int64(patch.MinimumSize))
	needsCutBlock := cutOffset > 0 && int64(patch.MinimumSize) < base.Size
	changes := make([]tree.Difference, len(patch.Changes))
	for i, message := range patch.Changes {
		if message.Index >= base.CountBlocks(int64(patch.Size)) || (i > 0 && message.Index <= changes[i-1].Index) {
			return nil, errcode.InvalidArgument.Errorf("patch change with index=%d is out of order or past size=%d", message.Index, patch.Size)
		}
		var err error
		if changes[i], err = decodeChange(base, patch, message); err != nil {
			return nil, err
		}
		needsCutBlock = needsCutBlock && message.Index != cutIndex
	}
	if needsCutBlock {
		return nil, errcode.InvalidArgument.Errorf("patch with minimum_size=%d does not replace block %d", patch.MinimumSize, cutIndex)
	}
	return changes, nil
}

func decodeChange(base tree.Root, patch *protocol.MergeRequest, message *protocol.BlockChange) (tree.Difference, error) {
	previous, previousError := block.DecodePointer(message.Previous)
	pointer, pointerError := block.DecodePointer(message.Pointer)
	transaction := block.TransactionID(patch.Attempt.GetTransaction())
	switch err := errors.Join(previousError, pointerError); {
	case err != nil:
		return tree.Difference{}, err
	case !pointer.IsHole() && pointer != previous && pointer.ID.Transaction != transaction:
		// Only the patch's own transaction is protected by the commit (R6). previous is checked against the fold.
		return tree.Difference{}, errcode.InvalidArgument.Errorf("patch of transaction %d references block %s", transaction, pointer.ID)
	case int64(pointer.Length) > min(int64(base.BlockSize), int64(patch.Size)-base.GetOffset(message.Index)):
		return tree.Difference{}, errcode.InvalidArgument.Errorf(
			"patch block with index=%d length=%d does not fit in size=%d", message.Index, pointer.Length, patch.Size)
	}
	return tree.Difference{Index: message.Index, Old: previous, New: pointer}, nil
}

package cowstore

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// rebase waits for the file's turn after a conflict and moves its edit onto the current version. It returns false, and
// changes nothing, if that would overwrite another writer's change.
func (f *File) rebase(ctx context.Context) (bool, error) {
	t := f.transaction
	request := &protocol.WaitForTurnRequest{Path: f.options.path, Transaction: uint64(t.ID())}
	current, err := t.client.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) {
		return catalogclient.Call(ctx, t.client.catalog, protocol.WaitForTurn, request)
	})
	if errors.Is(err, errcode.NotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer current.Release()
	if current.File.Version == f.base.File.Version {
		// The conflict is with an earlier operation of this transaction, and would recur.
		return false, nil
	}
	if conflicts, err := f.conflictsWith(ctx, current.File.Root); conflicts || err != nil {
		return false, err
	}
	writer, err := f.writer.Rebase(ctx, current.File.Root)
	if err != nil {
		return false, err
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.releaseResources()
	f.writer, f.base = writer, t.client.session.PinVersion(current.File)
	f.options.expectedVersion = Version(current.File.Version)
	return true, nil
}

// conflictsWith reports whether current, which is nil if the path is no longer a file, differs from the file's base in
// its size or in a block that the edit writes. It compares content, so current may belong to another family.
func (f *File) conflictsWith(ctx context.Context, current *protocol.Root) (bool, error) {
	base := f.base.File.Root
	if current == nil || current.Size != base.Size {
		return true, nil
	}
	patch, err := f.writer.FlushPatch(ctx)
	if err != nil {
		return false, err
	}
	return f.transaction.client.findDifference(ctx, base, current, func(changed content.Extent) bool {
		blockSize, end := uint64(base.BlockSize), uint64(changed.Offset+changed.Length)
		next, _ := slices.BinarySearchFunc(patch.Changes, uint64(changed.Offset)/blockSize,
			func(change *protocol.BlockChange, index uint64) int { return cmp.Compare(change.Index, index) })
		isWritten := next < len(patch.Changes) && patch.Changes[next].Index*blockSize < end
		return isWritten || end > patch.MinimumSize
	})
}

// findDifference reports whether two versions differ in a range for which matches returns true.
func (c *Client) findDifference(
	ctx context.Context, first, second *protocol.Root, matches func(content.Extent) bool,
) (bool, error) {
	firstReader, err := c.content.NewReader(first)
	if err != nil {
		return false, err
	}
	defer firstReader.Close()
	secondReader, err := c.content.NewReader(second)
	if err != nil {
		return false, err
	}
	defer secondReader.Close()
	for extent, err := range firstReader.Diff(ctx, secondReader) {
		if err != nil {
			return false, err
		}
		if matches(extent) {
			return true, nil
		}
	}
	return false, nil
}

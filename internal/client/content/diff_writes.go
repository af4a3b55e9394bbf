package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// ListWrites returns the data of r that was written after earlier, a previous version of its file. A patch shares
// exactly the bytes that it did not write. A replacement shares those that it wrote again, and only it gives a slot
// with slices a checksum. If whole slots alone have changed, either is possible, and the error is errcode.Conflict.
func (r *Reader) ListWrites(ctx context.Context, earlier *Reader) ([]Extent, error) {
	wholeFile := []Extent{{Length: r.Size()}}
	if r.tree.Family != earlier.tree.Family {
		return wholeFile, nil
	}
	var written extentSet
	var isPatch bool
	var changedCount uint64
	for difference, err := range tree.Diff(ctx, earlier.tree, r.tree, 0) {
		if err != nil {
			return nil, err
		}
		offset, length := r.tree.GetOffset(difference.Index), int64(difference.New.GetLength())
		if offset >= r.Size() {
			break
		}
		_, hasChecksum := difference.New.GetChecksum()
		if hasChecksum && difference.New.IsSliced() {
			return wholeFile, nil
		}
		isPatch, changedCount = isPatch || length > 0 && !hasChecksum, changedCount+1
		for _, gap := range listSharedPositions(difference.Old, difference.New).listGaps(0, length) {
			written.add(offset+gap.Offset, offset+gap.End())
		}
	}
	switch {
	case isPatch || changedCount == 0:
		return written, nil
	case changedCount == r.tree.CountBlocks(r.Size()):
		return wholeFile, nil
	}
	return nil, errcode.Conflict.Errorf("%d whole blocks have changed: it is unknown whether the others were written",
		changedCount)
}

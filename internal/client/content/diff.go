package content

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxComparedBytes bounds the blocks that a comparison may read at once.
const maxComparedBytes = 32 << 20

// comparison finds the blocks in which two files differ.
type comparison struct {
	left, right *Reader
	// isRelevant selects the blocks to compare. It accepts any extent that contains one which it accepts.
	isRelevant func(Extent) bool
	yield      func(Extent, error) bool
}

// Diff yields the maximal runs of blocks in which two files differ, and the bytes that only one of them has. Files with
// the same block size and fanout are compared by digest, skipping shared subtrees. Other files are read, and so are the
// parts that two slots without digests do not share.
func (r *Reader) Diff(ctx context.Context, other *Reader) iter.Seq2[Extent, error] {
	return coalesceExtents(r.listDifferences(ctx, other, func(Extent) bool { return true }))
}

func (r *Reader) listDifferences(
	ctx context.Context, other *Reader, isRelevant func(Extent) bool,
) iter.Seq2[Extent, error] {
	commonSize, totalSize := min(r.Size(), other.Size()), max(r.Size(), other.Size())
	return func(yield func(Extent, error) bool) {
		c := comparison{r, other, isRelevant, yield}
		compareBlocks := c.compareBytes
		if r.tree.BlockSize == other.tree.BlockSize && r.tree.Fanout == other.tree.Fanout {
			compareBlocks = c.compareSlots
		}
		tail := newExtent(commonSize, totalSize)
		if compareBlocks(ctx, commonSize) && tail.Length > 0 && isRelevant(tail) {
			yield(tail, nil)
		}
	}
}

// compareSlots yields the blocks before end that differ. It returns false if yield did. Its batches start small,
// because many callers need only the first difference.
func (c *comparison) compareSlots(ctx context.Context, end int64) bool {
	var batch []tree.Difference
	batchLength := 1
	isSelected := func(startIndex, endIndex uint64) bool {
		extent := newExtent(c.left.tree.GetOffset(startIndex), min(c.left.tree.GetOffset(endIndex), end))
		return extent.Length > 0 && c.isRelevant(extent)
	}
	for difference, err := range tree.DiffSelected(ctx, c.left.tree, c.right.tree, isSelected) {
		if err != nil {
			return c.yield(Extent{}, err)
		}
		if batch = append(batch, difference); len(batch) == batchLength {
			if !c.compareBatch(ctx, batch, end) {
				return false
			}
			batch, batchLength = batch[:0], min(2*batchLength, maxParallelTasks, maxComparedBytes/c.left.tree.BlockSize)
		}
	}
	return c.compareBatch(ctx, batch, end)
}

func (c *comparison) getExtent(index uint64, end int64) Extent {
	return newExtent(c.left.tree.GetOffset(index), min(c.left.tree.GetOffset(index+1), end))
}

func (c *comparison) compareBatch(ctx context.Context, batch []tree.Difference, end int64) bool {
	areEqual := make([]bool, len(batch))
	err := c.left.stream.client.runInParallel(len(batch), func(i int) (err error) {
		areEqual[i], err = c.hasEqualSlots(ctx, batch[i], c.getExtent(batch[i].Index, end))
		return err
	})
	for i, difference := range batch {
		if (!areEqual[i] || err != nil) && !c.yield(c.getExtent(difference.Index, end), err) {
			return false
		}
	}
	return true
}

// hasEqualSlots compares the part of a block that both files have.
func (c *comparison) hasEqualSlots(ctx context.Context, slots tree.Difference, extent Extent) (bool, error) {
	length := int64(max(slots.Old.GetLength(), slots.New.GetLength()))
	left, isLeftKnown := slots.Old.GetChecksum()
	right, isRightKnown := slots.New.GetChecksum()
	// A checksum says nothing about a part of its slot. Only a hole is all zeros.
	if length <= extent.Length && (isLeftKnown && isRightKnown || slots.Old.IsHole() || slots.New.IsHole()) {
		return isLeftKnown == isRightKnown && left == right, nil
	}
	for _, gap := range listSharedPositions(slots.Old, slots.New).listGaps(0, min(length, extent.Length)) {
		probe := Extent{extent.Offset + gap.Offset, min(gap.Length, probeLength)}
		for _, part := range []Extent{probe, {probe.End(), gap.Length - probe.Length}} {
			if isEqual, err := c.left.hasEqualBytes(ctx, c.right, part); !isEqual {
				return false, err
			}
		}
	}
	return true, nil
}

// listSharedPositions returns the positions at which two slots show the same byte of the same block.
func listSharedPositions(first, second tree.Slot) (shared extentSet) {
	for left, right := first.ListSlices(), second.ListSlices(); len(left) > 0 && len(right) > 0; left = left[1:] {
		if left[0].GetEndPosition() > right[0].GetEndPosition() {
			left, right = right, left
		}
		a, b := left[0], right[0]
		start := max(a.Position, b.Position)
		if a.ID == b.ID && a.Position-a.Offset == b.Position-b.Offset && start < a.GetEndPosition() {
			shared.add(int64(start), int64(a.GetEndPosition()))
		}
	}
	return shared
}

// compareBytes yields the blocks before end whose bytes differ, skipping common holes. It returns false if yield did.
func (c *comparison) compareBytes(ctx context.Context, end int64) bool {
	step := int64(min(c.left.tree.BlockSize, c.right.tree.BlockSize))
	for offset := int64(0); offset < end; {
		left, leftError := c.left.findData(ctx, offset)
		right, rightError := c.right.findData(ctx, offset)
		start := min(left, right)
		extent := newExtent(start, min(start+step, end))
		err := errors.Join(leftError, rightError)
		isEqual := err == nil
		if isEqual && c.isRelevant(extent) {
			isEqual, err = c.left.hasEqualBytes(ctx, c.right, extent)
		}
		if !isEqual && !c.yield(extent, err) {
			return false
		}
		offset = extent.End()
	}
	return true
}

// findData returns the first offset from offset on that is not in a hole, or the file size.
func (r *Reader) findData(ctx context.Context, offset int64) (int64, error) {
	first, _ := r.tree.SplitOffset(offset)
	for entry, err := range r.tree.Entries(ctx, first) {
		return max(offset, r.tree.GetOffset(entry.Index)), err
	}
	return r.Size(), nil
}

func (r *Reader) hasEqualBytes(ctx context.Context, other *Reader, extent Extent) (bool, error) {
	both := buffer.Get(2 * int(extent.Length))
	defer both.Release()
	left, right := both.Bytes[:extent.Length], both.Bytes[extent.Length:]
	_, leftError := r.ReadAt(ctx, left, extent.Offset)
	_, rightError := other.ReadAt(ctx, right, extent.Offset)
	err := errors.Join(leftError, rightError)
	return err == nil && bytes.Equal(left, right), err
}

package content

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Diff yields the maximal runs of blocks in which two files differ, and the bytes that only one of them has. Files with
// the same block size and fanout are compared by digest, skipping shared subtrees; others are read.
func (r *Reader) Diff(ctx context.Context, other *Reader) iter.Seq2[Extent, error] {
	commonSize, totalSize := min(r.Size(), other.Size()), max(r.Size(), other.Size())
	return coalesceExtents(func(yield func(Extent, error) bool) {
		var digestEnd int64
		if r.tree.BlockSize == other.tree.BlockSize && r.tree.Fanout == other.tree.Fanout {
			// The digests of a block that only one file has in full say nothing about the common part.
			if digestEnd = commonSize; commonSize < totalSize {
				digestEnd -= commonSize % int64(r.tree.BlockSize)
			}
			if !r.compareDigests(ctx, other, digestEnd, yield) {
				return
			}
		}
		if r.compareBytes(ctx, other, digestEnd, commonSize, yield) {
			yield(newExtent(commonSize, totalSize), nil)
		}
	})
}

// compareDigests yields the blocks before end whose digests differ. It returns false if yield did.
func (r *Reader) compareDigests(ctx context.Context, other *Reader, end int64, yield func(Extent, error) bool) bool {
	for difference, err := range tree.Diff(ctx, r.tree, other.tree, 0) {
		extent := newExtent(r.tree.GetOffset(difference.Index), min(r.tree.GetOffset(difference.Index+1), end))
		if err == nil && extent.Offset >= end {
			break
		}
		if (err != nil || difference.Old.Pointer.Digest != difference.New.Pointer.Digest) && !yield(extent, err) {
			return false
		}
	}
	return true
}

// compareBytes yields the blocks of [offset, end) whose bytes differ, skipping common holes.
// It returns false if yield did.
func (r *Reader) compareBytes(
	ctx context.Context, other *Reader, offset, end int64, yield func(Extent, error) bool,
) bool {
	step := int64(min(r.tree.BlockSize, other.tree.BlockSize))
	for offset < end {
		left, leftError := r.findData(ctx, offset)
		right, rightError := other.findData(ctx, offset)
		start := min(left, right)
		extent := newExtent(start, min(start+step, end))
		isEqual, err := false, errors.Join(leftError, rightError)
		if err == nil {
			isEqual, err = r.hasEqualBytes(ctx, other, extent)
		}
		if !isEqual && !yield(extent, err) {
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

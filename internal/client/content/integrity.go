package content

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxQueriedBlockCount is the length of the longest file of which IsAvailable asks about every block.
const maxQueriedBlockCount = 256

// rootQueryTimeout bounds isRootLost, because the clone of a long file needs no block server.
const rootQueryTimeout = 2 * time.Second

// IsIntact reports whether the servers have an intact copy of each data block and tree node.
func (r *Reader) IsIntact(ctx context.Context) (bool, error) {
	return r.checkEachBlock(ctx, func(visible block.Range) error {
		return r.stream.client.blocks.VerifyRange(ctx, r.tree.Family, visible)
	})
}

// IsAvailable is IsIntact from the servers' indexes. For a long file it asks only about the partitions that the catalog
// reports as damaged, which are normally none, and about the root.
func (r *Reader) IsAvailable(ctx context.Context) (_ bool, err error) {
	blocks, isLong := r.stream.client.blocks, r.tree.CountBlocks(r.Size()) > maxQueriedBlockCount
	var damaged []uint32
	if isLong {
		if r.isRootLost(ctx) {
			return false, nil
		}
		if damaged, err = blocks.ListDamagedPartitions(ctx); len(damaged) == 0 {
			return err == nil, err
		}
	}
	return r.checkEachBlock(ctx, func(visible block.Range) error {
		if _, isDamaged := slices.BinarySearch(damaged, uint32(visible.ID.Partition)); isLong && !isDamaged {
			return nil
		}
		return blocks.VerifyIndexedRange(ctx, r.tree.Family, visible)
	})
}

// isRootLost detects a version that was freed after the backup of a restored catalog. That damages no partition.
func (r *Reader) isRootLost(ctx context.Context) bool {
	ctx, cancel := r.stream.client.scheduler.WithTimeout(ctx, rootQueryTimeout)
	defer cancel()
	root, blocks := r.tree.Pointer, r.stream.client.blocks
	return !root.IsHole() &&
		errors.Is(blocks.VerifyIndexedRange(ctx, r.tree.Family, root.GetWholeRange()), errcode.Corrupt)
}

// checkEachBlock reports whether verify passes each data block and tree node.
func (r *Reader) checkEachBlock(ctx context.Context, verify func(block.Range) error) (bool, error) {
	checks := sched.NewGroup(r.stream.client.scheduler, maxParallelTasks)
	err := r.tree.Walk(ctx, func(visible block.Range, _ int) (descend bool, err error) {
		checks.Go(func() error { return verify(visible) })
		return true, checks.Err()
	})
	if err = cmp.Or(checks.Wait(), err); errors.Is(err, errcode.Corrupt) {
		return false, ctx.Err()
	}
	return err == nil, err
}

package tree

import (
	"cmp"
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Difference is a block index at which two trees have different slots. Their content may still be equal.
type Difference struct {
	Index    uint64
	Old, New Slot
}

// Diff yields the differences from index first on, in order. It loads no subtree that the trees share, so its cost is
// proportional to what changed. An error ends the sequence.
func Diff(ctx context.Context, oldTree, newTree Tree, first uint64) iter.Seq2[Difference, error] {
	return DiffSelected(ctx, oldTree, newTree, func(_, end uint64) bool { return end > first })
}

// DiffSelected is Diff for the slots and subtrees whose block indexes [start, end) isSelected accepts. It loads no
// other subtree.
func DiffSelected(
	ctx context.Context, oldTree, newTree Tree, isSelected func(start, end uint64) bool,
) iter.Seq2[Difference, error] {
	return func(yield func(Difference, error) bool) {
		if oldTree.Fanout != newTree.Fanout {
			yield(Difference{}, errcode.InvalidArgument.Errorf(
				"cannot compare a tree of fanout=%d with one of fanout=%d", oldTree.Fanout, newTree.Fanout))
			return
		}
		c := comparison{oldTree, newTree, isSelected, max(oldTree.BlockCount(), newTree.BlockCount()), yield}
		c.compareSubtrees(ctx, oldTree.getTop(), newTree.getTop(), max(oldTree.Height(), newTree.Height(), 1), 0)
	}
}

// Entries yields the slots from index first on, in order, skipping holes. An error ends the sequence.
func (t Tree) Entries(ctx context.Context, first uint64) iter.Seq2[Entry, error] {
	empty := t
	empty.Pointer = block.Pointer{}
	return func(yield func(Entry, error) bool) {
		for difference, err := range Diff(ctx, empty, t, first) {
			if !yield(Entry{difference.Index, difference.New}, err) {
				return
			}
		}
	}
}

type comparison struct {
	oldTree, newTree Tree
	isSelected       func(start, end uint64) bool
	end              uint64
	yield            func(Difference, error) bool
}

// compareSubtrees compares the subtrees whose first block index is start. It returns false once the sequence has ended.
func (c *comparison) compareSubtrees(ctx context.Context, oldSide, newSide subtree, level int, start uint64) bool {
	if oldSide.pointer == newSide.pointer || start >= c.end ||
		!c.isSelected(start, min(start+c.oldTree.computeSpan(level), c.end)) {
		return true
	}
	oldBranch, err := c.oldTree.loadBranch(ctx, oldSide, level)
	var newBranch branch
	if err == nil {
		newBranch, err = c.newTree.loadBranch(ctx, newSide, level)
	}
	if err != nil {
		c.yield(Difference{}, err)
		return false
	}
	if level == 1 {
		return c.compareLeaves(oldBranch.getLeaf(), newBranch.getLeaf(), start)
	}
	span := c.oldTree.computeSpan(level - 1)
	for slot := range max(1, oldBranch.node.Len(), newBranch.node.Len()) {
		if !c.compareSubtrees(ctx, oldBranch.getChild(slot), newBranch.getChild(slot), level-1, start+uint64(slot)*span) {
			return false
		}
	}
	return true
}

func (c *comparison) compareLeaves(oldLeaf, newLeaf Node, start uint64) bool {
	end := min(c.end, start+uint64(max(oldLeaf.Len(), newLeaf.Len())))
	for index := start; index < end; index++ {
		slot := int(index - start)
		if !oldLeaf.HasSameSlot(newLeaf, slot) && c.isSelected(index, index+1) &&
			!c.yield(Difference{index, oldLeaf.Slot(slot), newLeaf.Slot(slot)}, nil) {
			return false
		}
	}
	return true
}

// KeepsReplacedNode reports whether t, an edit of oldTree, shares a node with it that newTree lacks at that position.
// It loads only the positions at which oldTree and newTree differ.
func (t Tree) KeepsReplacedNode(ctx context.Context, oldTree, newTree Tree) (bool, error) {
	level := max(t.Height(), oldTree.Height(), newTree.Height())
	return t.keepsReplacedSubtree(ctx, t.getTop(), oldTree.getTop(), newTree.getTop(), level)
}

func (t Tree) keepsReplacedSubtree(ctx context.Context, edited, oldSide, newSide subtree, level int) (bool, error) {
	if level == 0 || edited.pointer.IsHole() || oldSide.pointer.IsHole() || oldSide == newSide {
		return false, nil
	}
	if edited == oldSide && oldSide.level == level {
		return true, nil
	}
	editedBranch, editedError := t.loadBranch(ctx, edited, level)
	oldBranch, oldError := t.loadBranch(ctx, oldSide, level)
	newBranch, newError := t.loadBranch(ctx, newSide, level)
	isKept, err := false, cmp.Or(editedError, oldError, newError)
	for slot := 0; !isKept && err == nil && slot < max(1, oldBranch.node.Len()); slot++ {
		isKept, err = t.keepsReplacedSubtree(
			ctx, editedBranch.getChild(slot), oldBranch.getChild(slot), newBranch.getChild(slot), level-1)
	}
	return isKept, err
}

package tree

import "context"

// VerifyNodes loads every node of t that base does not have at the same position. Like a GC mark, and unlike Diff, it
// also follows pointers beyond the file's size.
func (t Tree) VerifyNodes(ctx context.Context, base Tree) error {
	v := verification{base, t, map[subtree]bool{}}
	return v.verifySubtree(ctx, base.getTop(), t.getTop(), max(base.Height(), t.Height()))
}

type verification struct {
	oldTree, newTree Tree
	visited          map[subtree]bool
}

func (v *verification) verifySubtree(ctx context.Context, oldSide, newSide subtree, level int) error {
	if level == 0 || newSide.pointer.IsHole() || newSide == oldSide || v.visited[newSide] {
		return nil
	}
	v.visited[newSide] = newSide.level == level
	newBranch, err := v.newTree.loadBranch(ctx, newSide, level)
	if err != nil || level == 1 {
		return err
	}
	oldBranch, err := v.oldTree.loadBranch(ctx, oldSide, level)
	for slot := 0; err == nil && slot < max(1, newBranch.node.Len()); slot++ {
		err = v.verifySubtree(ctx, oldBranch.getChild(slot), newBranch.getChild(slot), level-1)
	}
	return err
}

package tree

import (
	"cmp"
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// verifiedLeafConcurrency bounds the leaves that one verification loads at once.
const verifiedLeafConcurrency = 32

// VerifyNodes loads every node of t that base does not have at the same position. Like a GC mark, and unlike Diff, it
// also follows pointers beyond the file's size.
func (t Tree) VerifyNodes(ctx context.Context, scheduler sched.Scheduler, base Tree) error {
	v := verification{base, t, map[subtree]bool{}, sched.NewGroup(scheduler, verifiedLeafConcurrency)}
	err := v.verifySubtree(ctx, base.getTop(), t.getTop(), max(base.Height(), t.Height()))
	return cmp.Or(v.leafLoads.Wait(), err)
}

type verification struct {
	oldTree, newTree Tree
	visited          map[subtree]bool
	leafLoads        *sched.Group
}

func (v *verification) verifySubtree(ctx context.Context, oldSide, newSide subtree, level int) error {
	if level == 0 || newSide.pointer.IsHole() || newSide == oldSide || v.visited[newSide] {
		return nil
	}
	v.visited[newSide] = newSide.level == level
	if level == 1 {
		v.leafLoads.Go(func() error {
			_, err := v.newTree.loadBranch(ctx, newSide, level)
			return err
		})
		return v.leafLoads.Err()
	}
	newBranch, err := v.newTree.loadBranch(ctx, newSide, level)
	if err != nil {
		return err
	}
	oldBranch, err := v.oldTree.loadBranch(ctx, oldSide, level)
	if errors.Is(err, errcode.Corrupt) {
		// A damaged base vouches for nothing, and must not prevent its own replacement.
		oldBranch, err = branch{level: level}, nil
	}
	for slot := 0; err == nil && slot < max(1, newBranch.node.Len()); slot++ {
		err = v.verifySubtree(ctx, oldBranch.getChild(slot), newBranch.getChild(slot), level-1)
	}
	return err
}

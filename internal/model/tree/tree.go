package tree

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Loader reads and decodes tree nodes.
type Loader interface {
	LoadNode(ctx context.Context, family block.FamilyID, pointer block.Pointer) (Node, error)
}

// Tree is a root with access to its nodes. It is immutable.
type Tree struct {
	Root
	Loader Loader
}

// LoadNode loads the node at pointer and checks it against its level in the tree. A hole loads as the zero Node.
// Levels strictly decrease along every path, so no traversal of a malformed tree can loop.
func (t Tree) LoadNode(ctx context.Context, pointer block.Pointer, level int) (Node, error) {
	if pointer.IsHole() {
		return Node{}, nil
	}
	node, err := t.Loader.LoadNode(ctx, t.Family, pointer)
	if err != nil {
		return Node{}, err
	}
	if node.Level() != level || node.Len() > t.Fanout {
		return Node{}, errcode.Corrupt.Errorf(
			"tree node %s has level=%d pointer_count=%d, expected level=%d and at most %d pointers",
			pointer.ID, node.Level(), node.Len(), level, t.Fanout)
	}
	return node, nil
}

// Lookup returns the pointer of the data block at index. Indexes past the end of the file are holes.
func (t Tree) Lookup(ctx context.Context, index uint64) (block.Pointer, error) {
	if index >= t.BlockCount() {
		return block.Pointer{}, nil
	}
	pointer, level := t.Pointer, t.Height()
	for span := t.computeSpan(level); level > 0; level-- {
		node, err := t.LoadNode(ctx, pointer, level)
		if err != nil {
			return block.Pointer{}, err
		}
		span /= uint64(t.Fanout)
		pointer, index = node.Pointer(int(index/span)), index%span
	}
	return pointer, nil
}

// Walk calls visit in pre-order for each node and each data block (level 0). It loads a node only if visit returns
// descend for it.
func (t Tree) Walk(ctx context.Context, visit func(pointer block.Pointer, level int) (descend bool, err error)) error {
	return t.walkSubtree(ctx, t.Pointer, t.Height(), visit)
}

func (t Tree) walkSubtree(
	ctx context.Context, pointer block.Pointer, level int, visit func(block.Pointer, int) (bool, error),
) error {
	if pointer.IsHole() {
		return nil
	}
	if descend, err := visit(pointer, level); err != nil || !descend || level == 0 {
		return err
	}
	node, err := t.LoadNode(ctx, pointer, level)
	for slot := 0; err == nil && slot < node.Len(); slot++ {
		err = t.walkSubtree(ctx, node.Pointer(slot), level-1, visit)
	}
	return err
}

// subtree is a pointer with its level. At a higher level it stands for a chain of virtual nodes that have it in slot
// 0, which aligns trees of different heights.
type subtree struct {
	pointer block.Pointer
	level   int
}

// branch holds the children of a stored or virtual node.
type branch struct {
	node  Node
	level int
	first subtree
}

func (t Tree) getTop() subtree { return subtree{t.Pointer, t.Height()} }

func (t Tree) loadBranch(ctx context.Context, parent subtree, level int) (branch, error) {
	if parent.level < level {
		return branch{level: level, first: parent}, nil
	}
	node, err := t.LoadNode(ctx, parent.pointer, level)
	return branch{node: node, level: level, first: subtree{node.Pointer(0), level - 1}}, err
}

func (b *branch) getChild(slot int) subtree {
	if slot == 0 {
		return b.first
	}
	return subtree{b.node.Pointer(slot), b.level - 1}
}

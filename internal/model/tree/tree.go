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
	return t.checkNode(node, err, pointer, level)
}

// PathLoader is a Loader that can get the further nodes of a path together with its next one.
type PathLoader interface {
	LoadNodeOfPath(ctx context.Context, root Root, path Path) (Node, error)
}

func (t Tree) loadNodeOfPath(ctx context.Context, path Path) (Node, error) {
	loader, ok := t.Loader.(PathLoader)
	if !ok || path.HasEnded() {
		return t.LoadNode(ctx, path.Pointer, path.Level)
	}
	node, err := loader.LoadNodeOfPath(ctx, t.Root, path)
	return t.checkNode(node, err, path.Pointer, path.Level)
}

// checkNode takes the result of a Loader for pointer.
func (t Tree) checkNode(node Node, err error, pointer block.Pointer, level int) (Node, error) {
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

// Lookup returns the slot at index. Indexes past the end of the file are holes.
func (t Tree) Lookup(ctx context.Context, index uint64) (Slot, error) {
	leaf, err := t.LoadLeaf(ctx, index)
	return leaf.Slot(int(index % uint64(t.Fanout))), err
}

// LoadLeaf returns the leaf that has the slot at index. For a tree of height 0, it builds one.
func (t Tree) LoadLeaf(ctx context.Context, index uint64) (Node, error) {
	pointer, level := t.Pointer, t.Height()
	if index >= t.BlockCount() || pointer.IsHole() {
		return Node{}, nil
	}
	if level == 0 {
		return newSingleSlotLeaf(Slot{Pointer: pointer}), nil
	}
	for span := t.computeSpan(level); ; level-- {
		node, err := t.loadNodeOfPath(ctx, Path{pointer, level, index})
		if err != nil || level == 1 {
			return node, err
		}
		span /= uint64(t.Fanout)
		pointer, index = node.getPointer(int(index/span)), index%span
	}
}

// Walk calls visit in pre-order for each node, and for each data block or slice (level 0). It loads a node only if
// visit returns descend for it.
func (t Tree) Walk(ctx context.Context, visit func(visible block.Range, level int) (descend bool, err error)) error {
	return t.walkSlot(ctx, Slot{Pointer: t.Pointer}, t.Height(), visit)
}

func (t Tree) walkSlot(ctx context.Context, parent Slot, level int, visit func(block.Range, int) (bool, error)) error {
	for _, slice := range parent.Slices {
		if _, err := visit(slice.Range, level); err != nil {
			return err
		}
	}
	if parent.Pointer.IsHole() {
		return nil
	}
	if descend, err := visit(parent.Pointer.GetWholeRange(), level); err != nil || !descend || level == 0 {
		return err
	}
	node, err := t.LoadNode(ctx, parent.Pointer, level)
	for slot := 0; err == nil && slot < node.Len(); slot++ {
		err = t.walkSlot(ctx, node.Slot(slot), level-1, visit)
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
	return branch{node: node, level: level, first: subtree{node.getPointer(0), level - 1}}, err
}

func (b *branch) getChild(slot int) subtree {
	if slot == 0 {
		return b.first
	}
	return subtree{b.node.getPointer(slot), b.level - 1}
}

// getLeaf returns the node of a branch of level 1. For a virtual one, it builds it.
func (b *branch) getLeaf() Node {
	if b.node.Len() > 0 || b.first.pointer.IsHole() {
		return b.node
	}
	return newSingleSlotLeaf(Slot{Pointer: b.first.pointer})
}

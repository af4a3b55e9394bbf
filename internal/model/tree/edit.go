package tree

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// KeepAll is the Edit.KeepCount of an edit that truncates nothing.
const KeepAll = math.MaxUint64

// Entry is the slot at Index.
type Entry struct {
	Index uint64
	Slot  Slot
}

// Edit describes a new version in terms of its base.
type Edit struct {
	// KeepCount is the number of leading base blocks that remain. The others become holes before Changes apply.
	KeepCount uint64
	// Size is the new file size.
	Size int64
	// Changes have strictly increasing indexes within Size.
	Changes []Entry
	// IsNodeLost, if not nil, is asked about each base node that the edit recreates. A lost one is stored again, since
	// the Loader may have returned it from a cache.
	IsNodeLost func(block.Pointer) bool
}

// Apply returns the root of the edited tree, which shares every unchanged subtree with t. It passes each new node to
// store, children first, and uses the pointer that store returns.
func (t Tree) Apply(ctx context.Context, edit Edit, store func(Node) block.Pointer) (Root, error) {
	result := t.Root
	result.Size, result.hasExtraLeaf = edit.Size, false
	if err := checkChanges(edit.Changes, result.BlockCount()); err != nil {
		return Root{}, err
	}
	e := editor{base: t, keepCount: min(edit.KeepCount, result.BlockCount()), store: store, isNodeLost: edit.IsNodeLost}
	if e.keepCount >= t.BlockCount() {
		e.keepCount = KeepAll
	}
	if result.Height() == 0 {
		only, err := e.findOnlySlot(ctx, edit.Changes)
		if result.Pointer, result.hasExtraLeaf = only.Pointer, only.IsSliced(); !only.IsSliced() {
			return result, err
		}
	}
	top := t.getTop()
	for top.level > result.Height() {
		children, err := e.loadBranch(ctx, top, top.level, 0)
		if err != nil {
			return Root{}, err
		}
		top = children.getChild(0)
	}
	var err error
	result.Pointer, err = e.rewriteSubtree(ctx, top, result.Height(), 0, edit.Changes)
	return result, err
}

func checkChanges(changes []Entry, blockCount uint64) error {
	var next uint64
	for _, change := range changes {
		if change.Index < next || change.Index >= blockCount {
			return errcode.InvalidArgument.Errorf("change has index=%d, expected at least %d and below %d",
				change.Index, next, blockCount)
		}
		next = change.Index + 1
	}
	return nil
}

type editor struct {
	base       Tree
	keepCount  uint64
	store      func(Node) block.Pointer
	isNodeLost func(block.Pointer) bool
}

// findOnlySlot returns slot 0 of an edited tree that has no other.
func (e *editor) findOnlySlot(ctx context.Context, changes []Entry) (Slot, error) {
	switch {
	case len(changes) > 0:
		return changes[0].Slot, nil
	case e.keepCount == 0:
		return Slot{}, nil
	}
	return e.base.Lookup(ctx, 0)
}

// rewriteSubtree returns the pointer of the given level that replaces old, whose first block index is start.
func (e *editor) rewriteSubtree(
	ctx context.Context, old subtree, level int, start uint64, changes []Entry,
) (block.Pointer, error) {
	switch {
	case len(changes) > 0:
	case start >= e.keepCount || old.pointer.IsHole():
		return block.Pointer{}, nil
	case old.level == level && start+e.base.computeSpan(level) <= e.keepCount:
		return old.pointer, nil
	}
	children, err := e.loadBranch(ctx, old, level, start)
	if err != nil {
		return block.Pointer{}, err
	}
	builder, err := e.rewriteChildren(ctx, &children, start, changes)
	if err != nil {
		return block.Pointer{}, err
	}
	switch node, ok := builder.buildNode(level); {
	case !ok:
		return block.Pointer{}, nil
	case bytes.Equal(node.encoded, children.node.encoded) && (e.isNodeLost == nil || !e.isNodeLost(old.pointer)):
		return old.pointer, nil
	default:
		return e.store(node), nil
	}
}

// loadBranch accepts the loss of a node that the edit removes. It is loaded only in case the changes recreate it.
func (e *editor) loadBranch(ctx context.Context, old subtree, level int, start uint64) (branch, error) {
	children, err := e.base.loadBranch(ctx, old, level)
	if start >= e.keepCount && errors.Is(err, errcode.Corrupt) {
		return branch{level: level}, nil
	}
	return children, err
}

// rewriteChildren copies the slots that the truncation leaves whole, and descends only into those with changes and the
// one after them, which is cut by the truncation or is the old top of a tree that grows.
func (e *editor) rewriteChildren(
	ctx context.Context, children *branch, start uint64, changes []Entry,
) (nodeBuilder, error) {
	span := e.base.computeSpan(children.level - 1)
	findSlot := func(index uint64) int { return int((index - start) / span) }
	copyCount := findSlot(min(max(e.keepCount, start), start+uint64(children.node.Len())*span))
	slotCount := copyCount + 1
	if len(changes) > 0 {
		slotCount = max(slotCount, findSlot(changes[len(changes)-1].Index)+1)
	}
	builder := newNodeBuilder(children.node, copyCount, slotCount)
	for slot := range slotCount {
		end := start + uint64(slot+1)*span
		if slot != copyCount && (len(changes) == 0 || changes[0].Index >= end) {
			continue
		}
		changeCount := sort.Search(len(changes), func(i int) bool { return changes[i].Index >= end })
		if children.level == 1 && changeCount > 0 {
			builder.setSlot(slot, changes[0].Slot)
			changes = changes[1:]
			continue
		}
		pointer, err := e.rewriteSubtree(ctx, children.getChild(slot), children.level-1, end-span, changes[:changeCount])
		if err != nil {
			return nodeBuilder{}, err
		}
		builder.setSlot(slot, Slot{Pointer: pointer})
		changes = changes[changeCount:]
	}
	return builder, nil
}

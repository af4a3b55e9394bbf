package survey

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Up to maxBatchNodeCount nodes of about maxBatchNodeBytes in all are read at a time. That is a few for each
// of 1,200 servers, so they share requests.
const maxBatchNodeCount, maxBatchNodeBytes = 16384, 32 << 20

// subtreeKey holds everything that a subtree's content depends on, so a malformed tree shares no result with a sound
// one.
type subtreeKey struct {
	family                   block.FamilyID
	pointer                  block.Pointer
	level, fanout, blockSize int
}

// subtree is a tree node, or at level 0 the only block of a file. Its versions share it.
type subtree struct {
	subtreeKey
	children []child
	// failure is the check of a node that is unreadable or malformed.
	failure *check
	// damage is what the walk's user knows of the subtree.
	damage
}

type child struct {
	slot int
	*subtree
}

// leaf is a subtree that references data blocks.
type leaf struct {
	*subtree
	node tree.Node
}

// visitSlots omits the holes.
func (l leaf) visitSlots(visit func(index int, slot tree.Slot)) {
	if l.level == 0 {
		visit(0, tree.Slot{Pointer: l.pointer})
	}
	for index := range l.node.Len() {
		if slot := l.node.Slot(index); !slot.IsHole() {
			visit(index, slot)
		}
	}
}

// walker reads each node of some trees once, depth first and in batches.
type walker struct {
	*Service
	depth    protocol.CheckDepth
	subtrees map[subtreeKey]*subtree
	stack    []*subtree
	// isSkipped, if not nil, ends the walk of a family.
	isSkipped func(block.FamilyID) bool
}

func (s *Service) newWalker(depth protocol.CheckDepth) *walker {
	return &walker{Service: s, depth: depth, subtrees: map[subtreeKey]*subtree{}}
}

// addRoot returns nil for a file that is one hole.
func (w *walker) addRoot(root tree.Root) *subtree {
	if root.Pointer.IsHole() {
		return nil
	}
	return w.addSubtree(subtreeKey{root.Family, root.Pointer, root.Height(), root.Fanout, root.BlockSize})
}

func (w *walker) addSubtree(key subtreeKey) *subtree {
	added := w.subtrees[key]
	if added == nil {
		added = &subtree{subtreeKey: key}
		w.subtrees[key], w.stack = added, append(w.stack, added)
	}
	return added
}

// readBatch reads the next nodes, and returns their checks and the leaves among them.
func (w *walker) readBatch(ctx context.Context) (checks []*check, leaves []leaf, err error) {
	var nodes []*subtree
	for byteCount := 0; len(w.stack) > 0 && len(nodes)+len(leaves) < maxBatchNodeCount && byteCount < maxBatchNodeBytes; {
		next := w.stack[len(w.stack)-1]
		switch w.stack = w.stack[:len(w.stack)-1]; {
		case w.isSkipped != nil && w.isSkipped(next.family):
		case next.level == 0:
			leaves = append(leaves, leaf{subtree: next})
		default:
			nodes, byteCount = append(nodes, next), byteCount+int(next.pointer.Length)
			checks = append(checks, &check{selection: block.SelectBlock(next.family, next.pointer), isNode: true})
		}
	}
	if err := w.runChecks(ctx, checks, w.depth); err != nil {
		return nil, nil, err
	}
	for index, parent := range nodes {
		node, err := tree.DecodeNode(checks[index].content)
		switch {
		case checks[index].content == nil || err != nil || node.Level() != parent.level || node.Len() > parent.fanout:
			parent.failure, checks[index].content = checks[index], nil
		case parent.level == 1:
			leaves = append(leaves, leaf{parent, node})
		default:
			w.addChildren(parent, node)
		}
	}
	return checks, leaves, nil
}

func (w *walker) addChildren(parent *subtree, node tree.Node) {
	key := parent.subtreeKey
	key.level--
	for slot := range node.Len() {
		if key.pointer = node.Slot(slot).Pointer; !key.pointer.IsHole() {
			parent.children = append(parent.children, child{slot, w.addSubtree(key)})
		}
	}
}

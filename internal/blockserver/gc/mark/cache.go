package mark

import (
	"cmp"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// summaryOverhead and changeSize approximate the memory of a cached summary with its map entry, and of a change.
	summaryOverhead = 144
	changeSize      = 48
	// maxBaseCount exceeds the nodes of a 300 GB file in 4 MiB blocks several times.
	maxBaseCount = 1024
	// A node that differs from its base in more than 1/maxChangeDivisor of its slots becomes the new base.
	maxChangeDivisor = 2
)

// position is where a node was first seen in its family's trees. Nodes at one position are usually copies of each
// other with a few slots changed. It only selects a base, so a collision costs memory and never a wrong result.
type position struct {
	family block.FamilyID
	level  int
	index  uint64
}

func (p position) getChild(slot int) position {
	return position{p.family, p.level - 1, p.index*tree.MaxFanout + uint64(slot)}
}

// baseNode is a complete node against which summaries of the same family and level are stored. The node itself may
// be dead: only the slots that a live summary shares with it are marked.
type baseNode struct {
	node tree.Node
	// unmarkedSlots are those that no summary has shared so far in pass.
	pass          uint64
	unmarkedSlots []uint16
	// summaryCount counts the cached summaries that refer to the base.
	summaryCount int
}

type change struct {
	slot    int
	pointer block.Pointer
}

// summary is the exact content of a node, as its differences from a base. The leaf of a one-block patch takes about
// 200 bytes instead of 10 KB, and marking it takes one step instead of 256.
type summary struct {
	base *baseNode
	// changes are sorted by slot. A slot with slices has one for each of its blocks.
	changes []change
	// pass is the last pass that visited the node.
	pass uint64
}

func (s *summary) findChange(slot int) (int, bool) {
	return slices.BinarySearchFunc(s.changes, slot, func(c change, slot int) int { return cmp.Compare(c.slot, slot) })
}

// visitChildren calls visit for every block of every slot of the node. It may pass holes.
func (s *summary) visitChildren(visit func(slot int, pointer block.Pointer)) {
	for slot := range s.base.node.Len() {
		if _, isChanged := s.findChange(slot); !isChanged {
			s.base.node.VisitBlocks(slot, visit)
		}
	}
	for _, change := range s.changes {
		visit(change.slot, change.pointer)
	}
}

// visitUnmarkedChildren is visitChildren without the base's slots that were already visited in pass.
func (s *summary) visitUnmarkedChildren(pass uint64, visit func(slot int, pointer block.Pointer)) {
	base := s.base
	if base.pass != pass {
		base.pass, base.unmarkedSlots = pass, base.unmarkedSlots[:0]
		for _, change := range s.changes {
			base.unmarkedSlots = append(base.unmarkedSlots, uint16(change.slot))
		}
		s.visitChildren(visit)
		return
	}
	base.unmarkedSlots = slices.DeleteFunc(base.unmarkedSlots, func(slot uint16) bool {
		_, isChanged := s.findChange(int(slot))
		if !isChanged {
			base.node.VisitBlocks(int(slot), visit)
		}
		return !isChanged
	})
	for _, change := range s.changes {
		visit(change.slot, change.pointer)
	}
}

// cache keeps summaries from one cycle to the next. Every cycle visits them in the same order, which would defeat LRU
// eviction, so a full cache admits nothing, and evicts only what a whole cycle did not use.
type cache struct {
	sizeLimit, size int
	summaries       map[Reference]*summary
	bases           map[position]*baseNode
}

// summarizeNode does not retain node's memory, which is usually part of a large response.
func (c *cache) summarizeNode(node tree.Node, at position) *summary {
	if base := c.bases[at]; base != nil {
		if changes, ok := findChanges(base.node, node); ok {
			return &summary{base: base, changes: changes}
		}
	}
	if len(c.bases) >= maxBaseCount {
		clear(c.bases)
	}
	c.bases[at] = &baseNode{node: node.Clone()}
	return &summary{base: c.bases[at]}
}

// findChanges returns false if node differs from base in too many slots.
func findChanges(base, node tree.Node) ([]change, bool) {
	slots := make([]int, 0, tree.DefaultFanout/maxChangeDivisor)
	for slot := range max(base.Len(), node.Len()) {
		if !node.HasSameSlot(base, slot) {
			if len(slots) >= node.Len()/maxChangeDivisor {
				return nil, false
			}
			slots = append(slots, slot)
		}
	}
	changes := make([]change, 0, len(slots))
	for _, slot := range slots {
		node.VisitBlocks(slot, func(slot int, pointer block.Pointer) { changes = append(changes, change{slot, pointer}) })
	}
	return changes, true
}

// admitSummary reports whether it added entry.
func (c *cache) admitSummary(reference Reference, entry *summary) bool {
	if c.size >= c.sizeLimit || c.summaries[reference] != nil {
		return false
	}
	c.summaries[reference] = entry
	c.size += entry.measureSize()
	entry.base.summaryCount++
	return true
}

// evictUnused drops the summaries that were last visited before firstPass.
func (c *cache) evictUnused(firstPass uint64) {
	maps.DeleteFunc(c.summaries, func(_ Reference, entry *summary) bool {
		if entry.pass >= firstPass {
			return false
		}
		entry.base.summaryCount--
		c.size -= entry.measureSize()
		return true
	})
	maps.DeleteFunc(c.bases, func(_ position, base *baseNode) bool { return base.summaryCount == 0 })
	if len(c.summaries) == 0 {
		// A map keeps its capacity, which an idle server should return.
		c.summaries = map[Reference]*summary{}
	}
}

// measureSize includes the base if no other cached summary refers to it.
func (s *summary) measureSize() int {
	size := summaryOverhead + changeSize*cap(s.changes)
	if s.base.summaryCount == 0 {
		size += len(s.base.node.Bytes())
	}
	return size
}

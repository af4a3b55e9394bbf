package tree

import "github.com/timbrel-animation/cowstore/internal/model/block"

// Path is the rest of the way to one slot. It lets a lookup stop at any node, and continue in another process.
type Path struct {
	// Pointer addresses the next node, which has Level. At level 0, or at a hole, the path has ended.
	Pointer block.Pointer
	Level   int
	// Index is that of the slot below the next node.
	Index uint64
}

// StartPath returns the whole path to the slot at index.
func (r Root) StartPath(index uint64) Path {
	if index >= r.BlockCount() {
		return Path{}
	}
	return Path{r.Pointer, r.Height(), index}
}

// HasEnded reports whether the path has no further node.
func (p Path) HasEnded() bool { return p.Level == 0 || p.Pointer.IsHole() }

// Descend returns the path after node, which is the one at p.Pointer, and the slot if node is its leaf. A node of
// another level than p.Level ends the path. Tree.LoadNode reports that as an error.
func (p Path) Descend(node Node, fanout int) (Path, Slot) {
	span := Root{Fanout: fanout}.computeSpan(p.Level - 1)
	if node.Level() != p.Level || span == 0 || p.Index/span >= uint64(fanout) {
		return Path{}, Slot{}
	}
	if p.Level == 1 {
		return Path{}, node.Slot(int(p.Index))
	}
	return Path{node.getPointer(int(p.Index / span)), p.Level - 1, p.Index % span}, Slot{}
}

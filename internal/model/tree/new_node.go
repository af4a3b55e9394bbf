package tree

// NewNode returns the node of level that has slots. It returns false if all are holes, which no node encodes.
func NewNode(level int, slots []Slot) (Node, bool) {
	builder := newNodeBuilder(Node{}, 0, len(slots))
	for index, slot := range slots {
		builder.setSlot(index, slot)
	}
	return builder.buildNode(level)
}

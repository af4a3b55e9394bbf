package tree

import (
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// nodeBuilder is a private copy of a node that is being edited.
type nodeBuilder struct {
	// fields is the header and the field of each slot.
	fields []byte
	// slices has the encoded slices of each slot. It is nil until a slot has any.
	slices [][]byte
}

// newNodeBuilder returns slotCount slots, of which the first copyCount are those of source and the others are holes.
func newNodeBuilder(source Node, copyCount, slotCount int) nodeBuilder {
	builder := nodeBuilder{fields: make([]byte, getSlotOffset(slotCount))}
	copy(builder.fields[:getSlotOffset(copyCount)], source.encoded)
	if source.HasSlices() {
		builder.slices = make([][]byte, slotCount)
		for slot := range copyCount {
			builder.slices[slot] = source.getSlices(slot)
		}
	}
	return builder
}

func newSingleSlotLeaf(content Slot) Node {
	builder := newNodeBuilder(Node{}, 0, 1)
	builder.setSlot(0, content)
	leaf, _ := builder.buildNode(1)
	return leaf
}

func (b *nodeBuilder) countSlots() int { return len(b.fields) / block.PointerSize }

func (b *nodeBuilder) getField(slot int) []byte { return Node{b.fields}.getField(slot) }

func (b *nodeBuilder) setSlot(slot int, content Slot) {
	field := content.Pointer
	if content.IsSliced() {
		field = block.Pointer{Length: content.Checksum.Length, CRC: content.Checksum.CRC, Digest: content.Checksum.Digest}
		if b.slices == nil {
			b.slices = make([][]byte, b.countSlots())
		}
	}
	field.Append(b.getField(slot)[:0])
	if b.slices != nil {
		b.slices[slot] = encodeSlices(content.Slices)
	}
}

// buildNode drops trailing holes and writes the header. A node with only holes has no encoding: it returns false.
func (b *nodeBuilder) buildNode(level int) (Node, bool) {
	sliceCount := 0
	for slot, encoded := range b.slices {
		if len(encoded) > 0 {
			binary.LittleEndian.PutUint32(b.getField(slot)[firstSliceOffset:], uint32(sliceCount))
			binary.LittleEndian.PutUint32(b.getField(slot)[sliceCountOffset:], uint32(len(encoded)/SliceSize))
			sliceCount += len(encoded) / SliceSize
		}
	}
	count := b.countSlots()
	for count > 0 && isHoleField(b.getField(count-1)) {
		count--
	}
	encoded := b.fields[:getSlotOffset(count)]
	encoded[0], encoded[1] = pointerFormat, byte(level)
	binary.LittleEndian.PutUint16(encoded[2:], uint16(count))
	if sliceCount > 0 {
		encoded[0] = sliceFormat
		encoded = slices.Grow(encoded, sliceCount*SliceSize)
		for _, list := range b.slices {
			encoded = append(encoded, list...)
		}
	}
	return Node{encoded}, count > 0
}

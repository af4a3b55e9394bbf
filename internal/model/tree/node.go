package tree

import (
	"bytes"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	formatVersion = 1
	// The header is the format version (1 byte), the level (1 byte) and the pointer count (2 bytes).
	headerSize = 4
)

// Node is an immutable view of an encoded tree node. The zero Node has only holes.
type Node struct{ encoded []byte }

// DecodeNode validates encoded, which the Node aliases. Only the canonical encoding is accepted, so equal nodes have
// equal bytes.
func DecodeNode(encoded []byte) (Node, error) {
	if len(encoded) < headerSize {
		return Node{}, errcode.Corrupt.Errorf("tree node has %d bytes, shorter than its %d-byte header",
			len(encoded), headerSize)
	}
	if encoded[0] != formatVersion {
		return Node{}, errcode.UnsupportedVersion.Errorf(
			"tree node has format version %d, this build reads version %d", encoded[0], formatVersion)
	}
	node := Node{encoded}
	count := int(binary.LittleEndian.Uint16(encoded[2:]))
	if node.Level() == 0 || count == 0 || count > MaxFanout || len(encoded) != getSlotOffset(count) {
		return Node{}, errcode.Corrupt.Errorf(
			"tree node of %d bytes has an invalid header: level=%d pointer_count=%d", len(encoded), node.Level(), count)
	}
	for slot := range count {
		field := node.getField(slot)
		if slot < count-1 && [block.PointerSize]byte(field) == [block.PointerSize]byte{} {
			continue
		}
		if _, err := block.DecodePointer(field); err != nil {
			return Node{}, errcode.Corrupt.Errorf("tree node slot %d: %s", slot, err.Error())
		}
	}
	return node, nil
}

// Bytes returns the encoded node, which must not be modified.
func (n Node) Bytes() []byte { return n.encoded }

// Clone returns a Node that shares no memory with n.
func (n Node) Clone() Node { return Node{bytes.Clone(n.encoded)} }

// Level returns the distance to the data blocks: the pointers of a level 1 node address data.
func (n Node) Level() int { return int(n.encoded[1]) }

// Len returns the number of slots up to the last one that is not a hole.
func (n Node) Len() int { return len(n.encoded) / block.PointerSize }

// Pointer returns the pointer in slot. Slots from Len on are holes.
func (n Node) Pointer(slot int) block.Pointer {
	if slot >= n.Len() {
		return block.Pointer{}
	}
	return block.ReadPointer(n.getField(slot))
}

// ID returns Pointer(slot).ID without decoding the rest. slot must be below Len.
func (n Node) ID(slot int) block.ID { return block.ReadID(n.encoded[getSlotOffset(slot):]) }

// HasSamePointer reports whether n.Pointer(slot) equals other.Pointer(slot), without decoding them.
func (n Node) HasSamePointer(other Node, slot int) bool {
	if slot >= n.Len() || slot >= other.Len() {
		return n.Pointer(slot) == other.Pointer(slot)
	}
	return bytes.Equal(n.getField(slot), other.getField(slot))
}

func (n Node) getField(slot int) []byte { return n.encoded[getSlotOffset(slot):][:block.PointerSize] }

func getSlotOffset(slot int) int { return headerSize + slot*block.PointerSize }

// nodeBuilder is a private copy of a node that is being edited.
type nodeBuilder struct{ Node }

// newNodeBuilder returns slotCount slots, of which the first copyCount are those of source and the others are holes.
func newNodeBuilder(source Node, copyCount, slotCount int) nodeBuilder {
	encoded := make([]byte, getSlotOffset(slotCount))
	copy(encoded[:getSlotOffset(copyCount)], source.encoded)
	return nodeBuilder{Node{encoded}}
}

func (b nodeBuilder) setPointer(slot int, pointer block.Pointer) {
	pointer.Append(b.getField(slot)[:0])
}

// buildNode drops trailing holes and writes the header. A node with only holes has no encoding: it returns false.
func (b nodeBuilder) buildNode(level int) (Node, bool) {
	count := b.Len()
	for count > 0 && b.Pointer(count-1).IsHole() {
		count--
	}
	b.encoded[0], b.encoded[1] = formatVersion, byte(level)
	binary.LittleEndian.PutUint16(b.encoded[2:], uint16(count))
	return Node{b.encoded[:getSlotOffset(count)]}, count > 0
}

package tree

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// A leaf has sliceFormat if it has a slice. Every other node has pointerFormat.
	pointerFormat = 1
	sliceFormat   = 2
	// The header is the format version (1 byte), the level (1 byte) and the slot count (2 bytes).
	headerSize = 4
	// The field of a slot with slices has transaction 0, then the index of its first slice and their number.
	firstSliceOffset = 8
	sliceCountOffset = 12
	// MaxNodeLength is the length of the largest valid node.
	MaxNodeLength = headerSize + MaxFanout*block.PointerSize + MaxLeafSlices*SliceSize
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
	if encoded[0] != pointerFormat && encoded[0] != sliceFormat {
		return Node{}, errcode.UnsupportedVersion.Errorf(
			"tree node has format version %d, this build reads versions %d and %d", encoded[0], pointerFormat, sliceFormat)
	}
	node := Node{encoded}
	count := node.Len()
	sliceBytes := len(encoded) - getSlotOffset(count)
	if node.Level() == 0 || count == 0 || count > MaxFanout || sliceBytes < 0 || sliceBytes > MaxLeafSlices*SliceSize ||
		node.HasSlices() != (sliceBytes > 0) || node.HasSlices() && node.Level() != 1 {
		return Node{}, errcode.Corrupt.Errorf(
			"tree node of %d bytes has an invalid header: level=%d pointer_count=%d", len(encoded), node.Level(), count)
	}
	if err := node.checkSlots(); err != nil {
		return Node{}, err
	}
	return node, nil
}

func (n Node) checkSlots() (err error) {
	count, usedCount := n.Len(), 0
	sliceBytes := len(n.encoded) - getSlotOffset(count)
	for slot := range count {
		field := n.getField(slot)
		switch first, sliceCount := locateSlices(field); {
		case block.IsValidPointer(field) || slot < count-1 && isHoleField(field):
		case sliceCount == 0:
			_, err = block.DecodePointer(field)
		case first != usedCount || sliceCount > MaxSlotSlices || (first+sliceCount)*SliceSize > sliceBytes:
			err = errcode.Corrupt.Errorf("first_slice=%d slice_count=%d is invalid", first, sliceCount)
		default:
			usedCount += sliceCount
			err = checkSlices(n.getSlices(slot), n.getChecksum(slot))
		}
		if err != nil {
			return errcode.Corrupt.Errorf("tree node slot %d: %s", slot, err.Error())
		}
	}
	if usedCount*SliceSize != sliceBytes {
		return errcode.Corrupt.Errorf("tree node has %d bytes of slices, expected %d", sliceBytes, usedCount*SliceSize)
	}
	return nil
}

// Bytes returns the encoded node, which must not be modified.
func (n Node) Bytes() []byte { return n.encoded }

// Clone returns a Node that shares no memory with n.
func (n Node) Clone() Node { return Node{bytes.Clone(n.encoded)} }

// Level returns the distance to the data blocks: the pointers of a level 1 node address data.
func (n Node) Level() int { return int(n.encoded[1]) }

// Len returns the number of slots up to the last one that is not a hole.
func (n Node) Len() int {
	if len(n.encoded) < headerSize {
		return 0
	}
	return int(binary.LittleEndian.Uint16(n.encoded[2:]))
}

// HasSlices reports whether any slot has slices.
func (n Node) HasSlices() bool { return len(n.encoded) > 0 && n.encoded[0] == sliceFormat }

// Slot returns the content of slot. Slots from Len on are holes.
func (n Node) Slot(slot int) Slot {
	encoded := n.getSlices(slot)
	if len(encoded) == 0 {
		return Slot{Pointer: n.getPointer(slot)}
	}
	list := make([]Slice, len(encoded)/SliceSize)
	for i := range list {
		list[i] = readSlice(encoded[i*SliceSize:])
	}
	return Slot{Slices: list, Checksum: n.getChecksum(slot)}
}

// VisitBlocks calls visit with the pointer in slot, which may be a hole, or else once for each distinct block of the
// slot's slices. The pointer of such a block has only its ID.
func (n Node) VisitBlocks(slot int, visit func(slot int, pointer block.Pointer)) {
	if n.HasSlices() && len(n.getSlices(slot)) > 0 {
		n.visitSlicedBlocks(slot, visit)
	} else {
		visit(slot, n.getPointer(slot))
	}
}

func (n Node) visitSlicedBlocks(slot int, visit func(slot int, pointer block.Pointer)) {
	visited := make([]block.ID, 0, 8)
	for encoded := n.getSlices(slot); len(encoded) > 0; encoded = encoded[SliceSize:] {
		if id := block.ReadID(encoded); !slices.Contains(visited, id) {
			visited = append(visited, id)
			visit(slot, block.Pointer{ID: id})
		}
	}
}

// HasSameSlot reports whether n.Slot(slot) equals other.Slot(slot), without decoding them.
func (n Node) HasSameSlot(other Node, slot int) bool {
	if slot >= n.Len() || slot >= other.Len() {
		return n.Slot(slot).Equal(other.Slot(slot))
	}
	if !n.HasSlices() || len(n.getSlices(slot)) == 0 {
		return bytes.Equal(n.getField(slot), other.getField(slot))
	}
	return bytes.Equal(n.getSlices(slot), other.getSlices(slot)) && n.getChecksum(slot) == other.getChecksum(slot)
}

// getPointer requires a slot without slices.
func (n Node) getPointer(slot int) block.Pointer {
	if slot >= n.Len() {
		return block.Pointer{}
	}
	return block.ReadPointer(n.getField(slot))
}

func (n Node) getChecksum(slot int) Checksum {
	field := block.ReadPointer(n.getField(slot))
	return Checksum{field.Length, field.CRC, field.Digest}
}

// getSlices returns the encoded slices of slot.
func (n Node) getSlices(slot int) []byte {
	if !n.HasSlices() || slot >= n.Len() {
		return nil
	}
	first, count := locateSlices(n.getField(slot))
	return n.encoded[getSlotOffset(n.Len())+first*SliceSize:][:count*SliceSize]
}

func (n Node) getField(slot int) []byte { return n.encoded[getSlotOffset(slot):][:block.PointerSize] }

func getSlotOffset(slot int) int { return headerSize + slot*block.PointerSize }

func isHoleField(field []byte) bool {
	return [block.PointerSize]byte(field) == [block.PointerSize]byte{}
}

// locateSlices returns zeros for the field of a pointer or a hole.
func locateSlices(field []byte) (first, count int) {
	if binary.LittleEndian.Uint64(field) != 0 {
		return 0, 0
	}
	return int(binary.LittleEndian.Uint32(field[firstSliceOffset:])),
		int(binary.LittleEndian.Uint32(field[sliceCountOffset:]))
}

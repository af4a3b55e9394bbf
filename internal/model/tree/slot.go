package tree

import (
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// SliceSize is the length of an encoded Slice.
	SliceSize = block.RangeSize + 4
	// MaxSlotSlices and MaxLeafSlices bound the slices of one slot and of one leaf.
	MaxSlotSlices = 256
	MaxLeafSlices = 4096
)

// Slice shows a range of a stored block at Position in a slot. Its capability covers no other byte.
type Slice struct {
	Position uint32
	block.Range
}

// GetEndPosition returns the position after the slice's last byte.
func (s Slice) GetEndPosition() uint32 { return s.Position + s.Length }

// GroupByBlock returns the slices of each block, in the order of their first slices.
func GroupByBlock(list []Slice) (groups [][]Slice) {
	for _, slice := range list {
		if index := slices.IndexFunc(groups, func(group []Slice) bool { return group[0].ID == slice.ID }); index >= 0 {
			groups[index] = append(groups[index], slice)
		} else {
			groups = append(groups, []Slice{slice})
		}
	}
	return groups
}

// SelectSlices selects the bytes that some slices of one block show.
func SelectSlices(family block.FamilyID, group []Slice) block.Selection {
	selection := block.Selection{Family: family}
	for _, slice := range group {
		selection.Ranges, selection.Spans = append(selection.Ranges, slice.Range), append(selection.Spans, slice.Span)
	}
	selection.Spans = block.JoinSpans(selection.Spans)
	return selection
}

// Checksum describes the content of a slot without its trailing zeros. That of a hole is zero.
type Checksum struct {
	Length, CRC uint32
	Digest      block.Digest
}

// Slot is the content of one block index: a hole, one whole block, or slices. Bytes that it does not cover are zeros.
type Slot struct {
	// Pointer is zero if the slot has slices.
	Pointer block.Pointer
	// Slices are sorted by Position, do not overlap, and must not be modified.
	Slices []Slice
	// Checksum is set only if the slot has slices, and its writer knew all of its content.
	Checksum Checksum
}

// NewSlot returns the canonical slot with the given slices: one whole block at position 0 is a pointer.
func NewSlot(list []Slice, checksum Checksum) Slot {
	switch {
	case len(list) == 0:
		return Slot{}
	case len(list) == 1 && list[0].Position == 0 && list[0].IsWhole():
		return Slot{Pointer: list[0].GetPointer()}
	}
	return Slot{Slices: list, Checksum: checksum}
}

// IsHole reports whether s references no block.
func (s Slot) IsHole() bool { return s.Pointer.IsHole() && !s.IsSliced() }

// IsSliced reports whether s has slices.
func (s Slot) IsSliced() bool { return len(s.Slices) > 0 }

// Equal reports whether two slots have the same encoding. Slots that differ may still have equal content.
func (s Slot) Equal(other Slot) bool {
	return s.Pointer == other.Pointer && s.Checksum == other.Checksum && slices.Equal(s.Slices, other.Slices)
}

// ListSlices returns the slices of s, or its pointer as one slice.
func (s Slot) ListSlices() []Slice {
	if s.Pointer.IsHole() {
		return s.Slices
	}
	return []Slice{{Range: s.Pointer.GetWholeRange()}}
}

// GetLength returns the position after the last stored byte.
func (s Slot) GetLength() uint32 {
	if s.IsSliced() {
		return s.Slices[len(s.Slices)-1].GetEndPosition()
	}
	return s.Pointer.Length
}

// GetChecksum returns false if only reading the content can tell its checksum.
func (s Slot) GetChecksum() (Checksum, bool) {
	if s.IsSliced() {
		return s.Checksum, s.Checksum.Length > 0
	}
	return Checksum{s.Pointer.Length, s.Pointer.CRC, s.Pointer.Digest}, true
}

// Encode returns s as a message field: an encoded pointer, or else the leaf whose only slot is s.
func (s Slot) Encode() []byte {
	if s.IsSliced() {
		return newSingleSlotLeaf(s).encoded
	}
	return s.Pointer.Encode()
}

// DecodeSlot is the inverse of Encode, for untrusted input. Its errors are errcode.InvalidArgument.
func DecodeSlot(field []byte) (Slot, error) {
	if len(field) <= block.PointerSize {
		pointer, err := block.DecodePointer(field)
		return Slot{Pointer: pointer}, err
	}
	leaf, err := DecodeNode(field)
	if err != nil {
		return Slot{}, errcode.InvalidArgument.Errorf("decode slot: %s", err.Error())
	}
	if leaf.Len() != 1 || !leaf.HasSlices() {
		return Slot{}, errcode.InvalidArgument.Errorf("field of %d bytes is not one slot with slices", len(field))
	}
	return leaf.Slot(0), nil
}

func encodeSlices(list []Slice) []byte {
	encoded := make([]byte, 0, len(list)*SliceSize)
	for _, slice := range list {
		encoded = binary.LittleEndian.AppendUint32(slice.Append(encoded), slice.Position)
	}
	return encoded
}

func readSlice(input []byte) Slice {
	return Slice{binary.LittleEndian.Uint32(input[block.RangeSize:]), block.ReadRange(input)}
}

// checkSlices validates the encoded slices of one slot.
func checkSlices(encoded []byte, checksum Checksum) error {
	var end uint32
	for field := range slices.Chunk(encoded, SliceSize) {
		if _, err := block.DecodeRange(field[:block.RangeSize]); err != nil {
			return err
		}
		slice := readSlice(field)
		if slice.Position < end || slice.Position > block.MaxSize-slice.Length {
			return errcode.Corrupt.Errorf("slice with position=%d length=%d is out of order or out of bounds",
				slice.Position, slice.Length)
		}
		if len(encoded) == SliceSize && slice.Position == 0 && slice.IsWhole() {
			return errcode.Corrupt.Errorf("block %s is encoded as a slice, expected a pointer", slice.ID)
		}
		end = slice.GetEndPosition()
	}
	if checksum.Length > end || checksum.Length == 0 && checksum != (Checksum{}) {
		return errcode.Corrupt.Errorf("checksum with length=%d is invalid for slices that end at %d", checksum.Length, end)
	}
	return nil
}

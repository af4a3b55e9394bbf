// Package record encodes the self-describing records of a segment file. docs/internals/formats/store.md gives the
// layout.
package record

import (
	"bytes"
	"encoding/binary"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// HeaderSize is the number of bytes that precede a record's content.
const HeaderSize = 66

const (
	familyOffset        = 4
	pointerOffset       = familyOffset + 8
	durableLengthOffset = pointerOffset + block.PointerSize
	paddingOffset       = durableLengthOffset + 8
	checksumOffset      = paddingOffset + 2
)

// magic is followed by one of the formats.
var magic = []byte{0xc0, 'w', 'R'}

const (
	plainFormat   = 1
	chunkedFormat = 2
)

// Position is where a record starts. It is part of the header's checksum, so that block content which looks like a
// record, such as a copy of a segment file, is not taken for one.
type Position struct {
	// Salt is the store's secret random number.
	Salt    uint64
	Segment uint64
	Offset  int64
}

// Header describes the block in a record.
type Header struct {
	Family  block.FamilyID
	Pointer block.Pointer
	// DurableLength is the length of the segment's prefix that was durable before this record was written.
	DurableLength int64
	// Padding is the number of unused bytes after the content.
	Padding uint16
	// IsChunked means that CRCs are interleaved with the content.
	IsChunked bool
}

// Size returns the length of the whole record, padding included.
func (h Header) Size() int64 { return h.GetUsedSize() + int64(h.Padding) }

// Append appends the HeaderSize bytes that encode h at position.
func (h Header) Append(output []byte, position Position) []byte {
	start := len(output)
	format := byte(plainFormat)
	if h.IsChunked {
		format = chunkedFormat
	}
	output = append(append(output, magic...), format)
	output = binary.LittleEndian.AppendUint64(output, uint64(h.Family))
	output = h.Pointer.Append(output)
	output = binary.LittleEndian.AppendUint64(output, uint64(h.DurableLength))
	output = binary.LittleEndian.AppendUint16(output, h.Padding)
	return binary.LittleEndian.AppendUint32(output, computeChecksum(output[start:], position))
}

// DecodeHeader decodes the start of input. It returns false unless that is a header that was written at position.
func DecodeHeader(input []byte, position Position) (Header, bool) {
	if len(input) < HeaderSize || !bytes.HasPrefix(input, magic) ||
		binary.LittleEndian.Uint32(input[checksumOffset:]) != computeChecksum(input[:checksumOffset], position) {
		return Header{}, false
	}
	pointer, err := block.DecodePointer(input[pointerOffset:durableLengthOffset])
	format := input[len(magic)]
	return Header{
		Family:        block.FamilyID(binary.LittleEndian.Uint64(input[familyOffset:])),
		Pointer:       pointer,
		DurableLength: int64(binary.LittleEndian.Uint64(input[durableLengthOffset:])),
		Padding:       binary.LittleEndian.Uint16(input[paddingOffset:]),
		IsChunked:     format == chunkedFormat,
	}, err == nil && (format == plainFormat || format == chunkedFormat)
}

func computeChecksum(fields []byte, position Position) uint32 {
	var suffix [24]byte
	binary.LittleEndian.PutUint64(suffix[0:], position.Salt)
	binary.LittleEndian.PutUint64(suffix[8:], position.Segment)
	binary.LittleEndian.PutUint64(suffix[16:], uint64(position.Offset))
	return block.ExtendCRC(block.ComputeCRC(fields), suffix[:])
}

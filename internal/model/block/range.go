package block

import (
	"cmp"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// RangeSize is the length of an encoded Range.
const RangeSize = PointerSize + 8

// macContext separates the input of a MAC from other uses of the hash function.
const macContext = "cowstore range 1"

// Span is a run of bytes in a block.
type Span struct{ Offset, Length uint32 }

// End returns the offset after the last byte.
func (s Span) End() uint32 { return s.Offset + s.Length }

// Contains reports whether part is not empty and lies within s. part may be untrusted.
func (s Span) Contains(part Span) bool {
	return part.Length > 0 && part.Offset >= s.Offset && uint64(part.Offset)+uint64(part.Length) <= uint64(s.End())
}

// JoinSpans sorts spans in place and merges those that overlap or are adjacent.
func JoinSpans(spans []Span) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Offset, b.Offset) })
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.Offset <= joined[last].End() {
			joined[last].Length = max(joined[last].End(), span.End()) - joined[last].Offset
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// SumLengths returns the number of bytes in spans.
func SumLengths(spans []Span) (length int) {
	for _, span := range spans {
		length += int(span.Length)
	}
	return length
}

// Range is the capability to read one span of a stored block.
type Range struct {
	ID          ID
	BlockLength uint32
	Span
	// CRC and Capability are the CRC and digest of the block if the span is all of it. Otherwise CRC is 0, because four
	// hidden bytes can be solved from it, and Capability is a MAC keyed by the digest.
	CRC        uint32
	Capability Digest
}

// GetWholeRange returns the Range of all of p's block.
func (p Pointer) GetWholeRange() Range {
	return Range{ID: p.ID, BlockLength: p.Length, Span: Span{0, p.Length}, CRC: p.CRC, Capability: p.Digest}
}

// DeriveRange returns the Range of span, which must lie within p's block.
func (p Pointer) DeriveRange(span Span) Range {
	derived := Range{ID: p.ID, BlockLength: p.Length, Span: span, Capability: p.Digest}
	if derived.IsWhole() {
		return p.GetWholeRange()
	}
	// BLAKE3 resists length extension, so the hash of a fixed-length message that includes the key is a MAC.
	var message [len(macContext) + RangeSize]byte
	derived.Capability = ComputeDigest(derived.Append(append(message[:0], macContext...)))
	return derived
}

// Authorize returns errcode.PermissionDenied unless every held Range was derived from p, and they cover all of spans.
func (p Pointer) Authorize(held []Range, spans []Span) error {
	granted := make([]Span, 0, 4)
	for _, r := range held {
		expected := p.DeriveRange(r.Span)
		if r.BlockLength != p.Length || subtle.ConstantTimeCompare(r.Capability[:], expected.Capability[:]) != 1 {
			return errcode.PermissionDenied.Errorf("the request does not have the digest or a MAC of block %s", p.ID)
		}
		granted = append(granted, r.Span)
	}
	granted = JoinSpans(granted)
	for _, span := range spans {
		index, _ := slices.BinarySearchFunc(granted, span.Offset, func(candidate Span, offset uint32) int {
			return cmp.Compare(candidate.End(), offset)
		})
		if index == len(granted) || !granted[index].Contains(span) {
			return errcode.PermissionDenied.Errorf("the request has no capability for offset=%d length=%d of block %s",
				span.Offset, span.Length, p.ID)
		}
	}
	return nil
}

// IsWhole reports whether r covers its block.
func (r Range) IsWhole() bool { return r.Offset == 0 && r.Length == r.BlockLength }

// GetPointer returns the pointer to r's block. Its CRC and digest are valid only if r.IsWhole().
func (r Range) GetPointer() Pointer {
	return Pointer{ID: r.ID, Length: r.BlockLength, CRC: r.CRC, Digest: r.Capability}
}

// Append appends the RangeSize bytes that encode r. ReadID decodes their start.
func (r Range) Append(output []byte) []byte {
	output = binary.LittleEndian.AppendUint32(r.GetPointer().Append(output), r.Offset)
	return binary.LittleEndian.AppendUint32(output, r.Length)
}

// ReadRange decodes the first RangeSize bytes of input, which must be at least that long.
func ReadRange(input []byte) Range {
	r := ReadPointer(input).GetWholeRange()
	r.Span = Span{binary.LittleEndian.Uint32(input[PointerSize:]), binary.LittleEndian.Uint32(input[PointerSize+4:])}
	return r
}

// DecodeRange is the inverse of Append, for untrusted input.
func DecodeRange(field []byte) (Range, error) {
	if len(field) != RangeSize {
		return Range{}, errcode.InvalidArgument.Errorf("block range has %d bytes, expected %d", len(field), RangeSize)
	}
	r := ReadRange(field)
	if r.ID.Transaction == 0 || r.BlockLength > MaxSize || !(Span{0, r.BlockLength}).Contains(r.Span) ||
		!r.IsWhole() && r.CRC != 0 {
		return Range{}, errcode.InvalidArgument.Errorf(
			"block range with id=%s block_length=%d offset=%d length=%d crc=%08x is invalid",
			r.ID, r.BlockLength, r.Offset, r.Length, r.CRC)
	}
	return r, nil
}

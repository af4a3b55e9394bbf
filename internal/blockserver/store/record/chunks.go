package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// In a chunked record, each ChunkSize bytes of content are followed by a trailer: the CRC of the content up to there.
// A run of chunks is therefore verified by one contiguous read, which starts at the preceding trailer.
const (
	ChunkSize   = 64 << 10
	TrailerSize = 4
	chunkStride = ChunkSize + TrailerSize
)

// computeTrailerMask ties a trailer to its block and chunk, so that a misdirected read or write fails the check.
func computeTrailerMask(pointer block.Pointer, chunkIndex int) uint32 {
	return binary.LittleEndian.Uint32(pointer.Digest[:]) + uint32(chunkIndex)*0x9e3779b9
}

// ComputeTrailers verifies content against pointer. In the same pass it computes the concatenated trailers of the
// chunks, or nil if there is only one chunk.
func ComputeTrailers(pointer block.Pointer, content []byte) (trailers []byte, err error) {
	if len(content) <= ChunkSize || len(content) != int(pointer.Length) {
		return nil, pointer.Verify(content)
	}
	var crc uint32
	for chunk := range slices.Chunk(content, ChunkSize) {
		crc = block.ExtendCRC(crc, chunk)
		trailers = binary.LittleEndian.AppendUint32(trailers, crc^computeTrailerMask(pointer, len(trailers)/TrailerSize))
	}
	if crc != pointer.CRC {
		return nil, pointer.Verify(content)
	}
	return trailers, nil
}

// AppendContent appends the parts that follow h in its record, other than the padding.
func (h Header) AppendContent(parts [][]byte, content, trailers []byte) [][]byte {
	if !h.IsChunked {
		return append(parts, content)
	}
	for chunk := range slices.Chunk(content, ChunkSize) {
		parts, trailers = append(parts, chunk, trailers[:TrailerSize]), trailers[TrailerSize:]
	}
	return parts
}

// GetUsedSize returns the length of the record without its padding.
func (h Header) GetUsedSize() int64 {
	length := int64(h.Pointer.Length)
	if h.IsChunked {
		length += (length + ChunkSize - 1) / ChunkSize * TrailerSize
	}
	return HeaderSize + length
}

// LocateSpans returns the offsets in the record of the bytes that ExtractSpans needs. spans must be ascending.
func (h Header) LocateSpans(spans []block.Span) (start, end int64) {
	if !h.IsChunked {
		return 0, h.GetUsedSize()
	}
	if firstChunk := int64(spans[0].Offset / ChunkSize); firstChunk > 0 {
		start = HeaderSize + firstChunk*chunkStride - TrailerSize
	}
	lastChunk := int64((spans[len(spans)-1].End() - 1) / ChunkSize)
	return start, min(HeaderSize+(lastChunk+1)*chunkStride, h.GetUsedSize())
}

// ExtractSpans verifies stored, the bytes that LocateSpans names, and concatenates the content of spans within it.
func (h Header) ExtractSpans(stored []byte, spans []block.Span) (extracted []byte, err error) {
	if !h.IsChunked {
		if err := h.Pointer.Verify(stored[HeaderSize:]); err != nil {
			return nil, err
		}
		return block.ExtractSpans(stored[HeaderSize:], 0, spans), nil
	}
	firstChunk := int(spans[0].Offset / ChunkSize)
	var crc uint32
	if firstChunk == 0 {
		stored = stored[HeaderSize:]
	} else {
		crc, stored = h.decodeTrailer(stored, firstChunk-1), stored[TrailerSize:]
	}
	content, chunkIndex := stored[:0], firstChunk
	for stride := range slices.Chunk(stored, chunkStride) {
		chunk := stride[:len(stride)-TrailerSize]
		if crc = block.ExtendCRC(crc, chunk); crc != h.decodeTrailer(stride[len(chunk):], chunkIndex) {
			return nil, fmt.Errorf("chunk %d does not match its CRC", chunkIndex)
		}
		content = append(content, chunk...)
		chunkIndex++
	}
	return block.ExtractSpans(content, uint32(firstChunk*ChunkSize), spans), nil
}

func (h Header) decodeTrailer(trailer []byte, chunkIndex int) uint32 {
	return binary.LittleEndian.Uint32(trailer) ^ computeTrailerMask(h.Pointer, chunkIndex)
}

package content

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// dirtyBlock holds the bytes written to one block since it was last uploaded. Its other bytes are those of the slot
// that the draft has at its index.
type dirtyBlock struct {
	index uint64
	// storage is charged to the write budget. It holds the positions from origin on.
	// While the block is swapped, storage is nil and area has its bytes.
	storage *buffer.Buffer
	origin  int
	area    swapArea
	// length is the end of the last written byte. The bytes that were not written are undefined.
	length int
	// written has offsets within the block. What it covers past length is zeros, left by a truncation.
	written   extentSet
	writtenAt time.Duration
	// isSealed means that an upload owns the block. Whoever needs it waits until it is in the draft.
	isSealed bool
	// matches are sorted and disjoint, and lie within the written bytes.
	matches    []match
	comparison comparisonStage
}

func (b *dirtyBlock) write(p []byte, offset int) {
	for _, extent := range b.written[b.written.findExtent(int64(b.length)):] {
		if start, end := max(int(extent.Offset), b.length), min(int(extent.End()), offset); start < end {
			clear(b.storage.Bytes[start-b.origin : end-b.origin])
		}
	}
	b.recordWrite(offset, offset+copy(b.storage.Bytes[offset-b.origin:], p))
}

func (b *dirtyBlock) recordWrite(start, end int) {
	b.length = max(b.length, end)
	b.recordChange(start, end)
}

func (b *dirtyBlock) recordChange(start, end int) {
	b.written.add(int64(start), int64(end))
	b.matches, b.comparison = nil, notCompared
}

// truncate zeroes the block from offset on.
func (b *dirtyBlock) truncate(offset, blockSize int) {
	b.length = min(b.length, offset)
	b.recordChange(offset, blockSize)
}

// read fills p from offset, with undefined bytes where nothing was written.
func (b *dirtyBlock) read(p []byte, offset int) error {
	hull := b.getHull()
	start, end := max(offset, int(hull.Offset)), min(offset+len(p), b.length)
	clear(p[max(0, end-offset):])
	switch {
	case start >= end:
	case b.storage == nil:
		return b.area.readFull(p[start-offset:end-offset], start)
	default:
		copy(p[start-offset:], b.storage.Bytes[start-b.origin:end-b.origin])
	}
	return nil
}

// getHull returns the positions from the first written byte to the last.
func (b *dirtyBlock) getHull() Extent {
	if len(b.written) == 0 {
		return Extent{}
	}
	return newExtent(b.written[0].Offset, max(b.written[0].Offset, int64(b.length)))
}

// extendHull returns the hull after a write to positions. b may be nil.
func (b *dirtyBlock) extendHull(positions Extent) Extent {
	if b == nil {
		return positions
	}
	hull := b.getHull()
	return newExtent(min(hull.Offset, positions.Offset), max(hull.End(), positions.End()))
}

// hasStorageFor accepts a nil block.
func (b *dirtyBlock) hasStorageFor(positions Extent) bool {
	return b != nil && b.storage != nil && int(positions.Offset) >= b.origin &&
		int(positions.End()) <= b.origin+len(b.storage.Bytes)
}

// isFinished reports whether every byte of the block has been written.
func (b *dirtyBlock) isFinished(blockSize int) bool {
	return b.length == blockSize && b.written[0].Length == int64(blockSize)
}

// getBytes returns the bytes of a written extent, without the zeros of a truncation at its end.
func (b *dirtyBlock) getBytes(extent Extent) []byte {
	if int(extent.Offset) >= b.length {
		return nil
	}
	return b.storage.Bytes[int(extent.Offset)-b.origin : min(int(extent.End()), b.length)-b.origin]
}

// findWrittenBytes returns the bytes in the positions of p, or nil unless all of them were written.
func (b *dirtyBlock) findWrittenBytes(p piece) []byte {
	extent := Extent{int64(p.position), int64(p.span.Length)}
	if int(extent.End()) > b.length || len(b.written.listGaps(extent.Offset, extent.End())) > 0 {
		return nil
	}
	return b.getBytes(extent)
}

func (b *dirtyBlock) countWrittenBytes() (count int) {
	for _, extent := range b.written {
		count += len(b.getBytes(extent))
	}
	return count
}

// applyTo repeats the block's writes on edit.
func (b *dirtyBlock) applyTo(edit *slotEdit) {
	for _, extent := range b.written {
		edit.replacePieces(uint32(extent.Offset), uint32(extent.End()))
		edit.writeBytes(uint32(extent.Offset), b.getBytes(extent))
	}
}

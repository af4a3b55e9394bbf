package content

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// dirtyBlock holds the bytes written to one block since it was last uploaded. Its other bytes are those of the slot
// that the draft has at its index.
type dirtyBlock struct {
	index uint64
	// storage is charged to the write budget. It is at least as long as the part of the block that is within the file.
	storage *buffer.Buffer
	// length is the end of the last written byte in storage. The bytes that were not written are undefined.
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
			clear(b.storage.Bytes[start:end])
		}
	}
	b.length = max(b.length, offset+copy(b.storage.Bytes[offset:], p))
	b.recordChange(offset, offset+len(p))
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
func (b *dirtyBlock) read(p []byte, offset int) {
	clear(p[copy(p, b.storage.Bytes[min(offset, b.length):b.length]):])
}

// isFinished reports whether every byte of the block has been written.
func (b *dirtyBlock) isFinished(blockSize int) bool {
	return b.length == blockSize && b.written[0].Length == int64(blockSize)
}

// getBytes returns the bytes of a written extent, without the zeros of a truncation at its end.
func (b *dirtyBlock) getBytes(extent Extent) []byte {
	return b.storage.Bytes[min(int(extent.Offset), b.length):min(int(extent.End()), b.length)]
}

// findWrittenBytes returns the bytes in the positions of p, or nil unless all of them were written.
func (b *dirtyBlock) findWrittenBytes(p piece) []byte {
	if int(p.getEnd()) > b.length || len(b.written.listGaps(int64(p.position), int64(p.getEnd()))) > 0 {
		return nil
	}
	return b.storage.Bytes[p.position:p.getEnd()]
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

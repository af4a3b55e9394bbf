package content

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// dirtyBlock holds the bytes written to one block since it was last uploaded. Its other bytes are those of the block
// that the draft has at its index, which is read only at upload, and only if any are left.
type dirtyBlock struct {
	index uint64
	// storage is charged to the write budget. It is at least as long as the part of the block that is within the file.
	storage *buffer.Buffer
	// storage.Bytes[:length] is initialized, with zeros where nothing was written.
	length int
	// written has offsets within the block. What it covers past length is zeros, left by a truncation.
	written   extentSet
	writtenAt time.Duration
	// isSealed means that an upload owns the block. Whoever needs it waits until it is in the draft.
	isSealed bool
}

func (b *dirtyBlock) write(p []byte, offset int) {
	b.storeBytes(p, offset)
	b.written.add(int64(offset), int64(offset+len(p)))
}

func (b *dirtyBlock) storeBytes(p []byte, offset int) {
	if offset > b.length {
		clear(b.storage.Bytes[b.length:offset])
	}
	b.length = max(b.length, offset+copy(b.storage.Bytes[offset:], p))
}

// truncate zeroes the block from offset on.
func (b *dirtyBlock) truncate(offset, blockSize int) {
	b.length = min(b.length, offset)
	b.written.add(int64(offset), int64(blockSize))
}

// read fills p from offset, with zeros where nothing was written.
func (b *dirtyBlock) read(p []byte, offset int) {
	clear(p[copy(p, b.storage.Bytes[min(offset, b.length):b.length]):])
}

// isFinished reports whether every byte of the block has been written.
func (b *dirtyBlock) isFinished(blockSize int) bool {
	return b.length == blockSize && b.written[0].Length == int64(blockSize)
}

// fillGaps copies the given ranges from the block's previous content.
func (b *dirtyBlock) fillGaps(gaps extentSet, previous []byte) {
	for _, gap := range gaps {
		b.storeBytes(previous[gap.Offset:gap.End()], int(gap.Offset))
	}
}

// getContent returns the stored form of the block, once its gaps are filled.
func (b *dirtyBlock) getContent() []byte { return trimZeros(b.storage.Bytes[:b.length]) }

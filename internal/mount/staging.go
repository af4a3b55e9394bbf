package mount

import (
	"slices"

	"golang.org/x/sync/semaphore"
)

const (
	// A draft stages this many blocks or bytes, whichever is more. The first block alone is a poor sample, because it
	// usually holds a header that changes with each save.
	stagedBlockCount = 4
	minStagedSize    = 1 << 20
	// stagingBudgetSize bounds the staged bytes of all drafts.
	stagingBudgetSize = 64 << 20
)

// stagingBuffer holds the leading bytes of a new file. The bytes after them are zeros.
type stagingBuffer struct {
	budget    *semaphore.Weighted
	blockSize int
	content   []byte
	// chargedSize is the buffer's share of budget.
	chargedSize int64
}

// tryWrite returns false, having written nothing, if the write does not fit.
func (b *stagingBuffer) tryWrite(p []byte, offset int64) bool {
	end, limit := offset+int64(len(p)), int64(max(stagedBlockCount*b.blockSize, minStagedSize))
	if end > b.chargedSize {
		capacity := min(max(end, 4*b.chargedSize), limit)
		if end > limit || !b.budget.TryAcquire(capacity-b.chargedSize) {
			return false
		}
		b.content, b.chargedSize = slices.Grow(b.content, int(capacity)-len(b.content)), capacity
	}
	if length := int64(len(b.content)); end > length {
		b.content = b.content[:end]
		clear(b.content[length:max(length, offset)])
	}
	copy(b.content[offset:], p)
	return true
}

// ReadAt implements io.ReaderAt.
func (b *stagingBuffer) ReadAt(p []byte, offset int64) (int, error) {
	clear(p[copy(p, b.content[min(offset, int64(len(b.content))):]):])
	return len(p), nil
}

func (b *stagingBuffer) truncate(size int64) {
	b.content = b.content[:min(size, int64(len(b.content)))]
}

func (b *stagingBuffer) zeroRange(start, end int64) {
	length := int64(len(b.content))
	clear(b.content[min(start, length):min(end, length)])
}

func (b *stagingBuffer) release() {
	b.budget.Release(b.chargedSize)
	b.content, b.chargedSize = nil, 0
}

package content

import "context"

const (
	// A Writer's uploads are excessive above maxHeldPercent of the blocks that it has written, and above minExcessBytes.
	maxHeldPercent = 275
	minExcessBytes = 1 << 20
)

// HasExcessGarbage reports whether w has overwritten so many of its uploads that CopyPatch to a new transaction would
// free most of them. Uploads in progress count.
func (w *Writer) HasExcessGarbage(ctx context.Context) (bool, error) {
	if err := w.acquireLock(ctx); err != nil {
		return false, err
	}
	defer w.lock.Release()
	heldBytes := w.buffer.countHeldBytes()
	isExcessive := func() bool { return heldBytes > max(minExcessBytes, w.minLiveBytes/100*maxHeldPercent) }
	if isExcessive() {
		w.minLiveBytes = w.countLiveBytes()
	}
	return isExcessive(), nil
}

// countLiveBytes counts whole blocks, because a write of one byte can upload its block.
func (w *Writer) countLiveBytes() int64 {
	if w.isFragmented {
		return w.Size()
	}
	geometry := w.buffer.base.Root
	var count, next uint64
	for _, extent := range w.written {
		first, _ := geometry.SplitOffset(extent.Offset)
		end := geometry.CountBlocks(extent.End())
		count, next = count+end-max(first, next), end
	}
	return min(w.Size(), geometry.GetOffset(count))
}

func (b *writeBuffer) countHeldBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	count := b.draft.uploadedBytes.Load()
	if b.isIdle() {
		return count
	}
	for _, dirty := range b.blocks {
		if dirty.isSealed {
			count += int64(dirty.countWrittenBytes())
		}
	}
	return count
}

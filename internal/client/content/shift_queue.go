package content

import "context"

// needsComparison reports whether dirty replaces bytes that were truncated away, as in a save of the whole file. A
// patch is not compared, because its writer has said which bytes it changes.
func (b *writeBuffer) needsComparison(dirty *dirtyBlock) bool {
	return b.finder != nil && dirty.index >= b.firstComparedIndex && dirty.comparison != chunksCompared
}

// enableComparison records a truncation to size. It requires the mutex.
func (b *writeBuffer) enableComparison(size int64) {
	if size >= b.base.Size || b.base.Pointer.IsHole() {
		return
	}
	index, _ := b.base.SplitOffset(size)
	if b.finder == nil || index < b.firstComparedIndex {
		b.firstComparedIndex = index
	}
	b.finder = &shiftFinder{draft: b.draft, base: b.base, chunks: map[uint64][]signature{}}
	// If the first block shares nothing with the base, the second is not worth a server's read.
	b.finder.chunkBackoff.interval = 1
}

// queueBlocks uploads sealed blocks in the background, after their comparison with the base. It requires the mutex.
func (b *writeBuffer) queueBlocks(sealed []*dirtyBlock) {
	ready := sealed[:0]
	for _, dirty := range sealed {
		if b.needsComparison(dirty) {
			b.comparisonQueue = append(b.comparisonQueue, dirty)
		} else {
			ready = append(ready, dirty)
		}
	}
	b.startUploads(ready)
	if len(b.comparisonQueue) > 0 && !b.isComparing {
		b.isComparing = true
		b.client.scheduler.Go(b.runComparisons)
	}
}

// runComparisons empties comparisonQueue in order, because each block's shift predicts that of the next.
//
// A shifted slot of the base spans two dirty blocks. The first is unsealed until the second has been written, so that
// it can be read, written or evicted in the meantime.
func (b *writeBuffer) runComparisons() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var previous *dirtyBlock
	var ready []*dirtyBlock
	for len(b.comparisonQueue) > 0 || previous != nil {
		var current *dirtyBlock
		if len(b.comparisonQueue) > 0 {
			current, b.comparisonQueue = b.comparisonQueue[0], b.comparisonQueue[1:]
		}
		if previous != nil && !previous.precedes(current) && !b.isFlushing && b.err == nil {
			b.unsealBlocks(previous)
			previous = nil
		}
		if previous == nil && current != nil {
			previous = b.sealPredecessor(current)
		} else if previous == nil {
			break
		}
		b.mutex.Unlock()
		ready, previous = b.finder.compareBlock(b.lifetime, ready, previous, current)
		b.mutex.Lock()
		if count := len(ready) - len(ready)%b.getBatchLength(); count > 0 {
			b.startUploads(ready[:count])
			ready = ready[count:]
		}
	}
	b.startUploads(ready)
	b.isComparing = false
}

// sealPredecessor returns the unsealed block that waits for current, or nil.
func (b *writeBuffer) sealPredecessor(current *dirtyBlock) *dirtyBlock {
	if dirty, ok := b.blocks[current.index-1]; ok && !dirty.isSealed && dirty.comparison == slotsCompared {
		return b.sealBlocks([]*dirtyBlock{dirty})[0]
	}
	return nil
}

// compareBlocks compares the sorted blocks of a small commit. No other block may be sealed.
func (b *writeBuffer) compareBlocks(ctx context.Context, sealed []*dirtyBlock) {
	var previous *dirtyBlock
	for _, dirty := range sealed {
		if previous == nil && dirty.comparison == slotsCompared {
			previous = dirty
		} else if b.needsComparison(dirty) {
			_, previous = b.finder.compareBlock(ctx, nil, previous, dirty)
		}
	}
	if previous != nil {
		b.finder.matchChunks(ctx, previous)
	}
}

func (b *dirtyBlock) precedes(next *dirtyBlock) bool {
	return b != nil && next != nil && b.index+1 == next.index
}

// compareBlock completes the comparison of previous and advances that of current. Either may be nil. It appends the
// blocks that it has completed to ready, and returns current as waiting if that needs its successor.
func (f *shiftFinder) compareBlock(
	ctx context.Context, ready []*dirtyBlock, previous, current *dirtyBlock,
) (_ []*dirtyBlock, waiting *dirtyBlock) {
	isNew := current != nil && current.comparison == notCompared
	if isNew && previous.precedes(current) {
		f.matchSlots(ctx, previous, current)
	}
	if previous != nil {
		f.matchChunks(ctx, previous)
		ready = append(ready, previous)
	}
	if current == nil {
		return ready, nil
	}
	if current.comparison == notCompared {
		f.matchSlots(ctx, nil, current)
	}
	if isNew && f.needsSuccessor(current) {
		return ready, current
	}
	f.matchChunks(ctx, current)
	return append(ready, current), nil
}

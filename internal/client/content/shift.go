package content

import (
	"cmp"
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxIndexedSlots bounds the slots around the expected offset among which a moved one is found. One search of a 4 MiB
	// block then meets 16 CRC collisions.
	maxIndexedSlots = 1 << 14
	// maxSkippedBlocks bounds the blocks between two searches of unrelated content.
	maxSkippedBlocks = 128
	// maxInsertedBlocks is how many new blocks after a matched slot count as an insertion, and are all searched.
	maxInsertedBlocks = 16
	// A search for chunks backs off faster than one for slots, because it makes a server read the base.
	slotBackoffFactor  = 2
	chunkBackoffFactor = 4
	// searchSegmentCount parts of a block are searched in parallel, because a rolling CRC takes 10 ms for 4 MiB.
	searchSegmentCount = 8
)

// searchBackoff spaces the searches of consecutive blocks exponentially while they fail.
type searchBackoff struct{ toleratedFailures, interval, remainingSkips int }

func (b *searchBackoff) isDue() bool { return b.remainingSkips == 0 }

// tryStart reports whether the next block is to be searched.
func (b *searchBackoff) tryStart() bool {
	isDue := b.isDue()
	b.remainingSkips = max(0, b.remainingSkips-1)
	return isDue
}

func (b *searchBackoff) recordFailure(factor int) {
	if b.toleratedFailures > 0 {
		b.toleratedFailures--
		return
	}
	b.interval = min(max(1, b.interval*factor), maxSkippedBlocks)
	b.remainingSkips = b.interval - 1
}

// shiftFinder finds the bytes of dirty blocks in the base, at any offset. It compares whole slots of the base by the
// checksums in its leaves, and the rest by chunk signatures from the servers. It downloads no content, and an error
// only costs uploads. It is not safe for concurrent use.
type shiftFinder struct {
	draft *draft
	base  tree.Tree
	// hasFailed means that a node of the base could not be loaded.
	hasFailed bool
	// last is the latest match, and lastCompared the latest in a block whose comparison is complete.
	last, lastCompared match

	slotIndex *signatureIndex
	// indexCenter is the slot around which slotIndex was built.
	indexCenter               int64
	slotBackoff, chunkBackoff searchBackoff

	// chunks has the chunk signatures of recently searched slots.
	chunks map[uint64][]signature
	// changedRunLength counts the consecutive blocks in which chunks were found.
	changedRunLength int
	// overhead estimates the dead bytes that matches have added to the leaf at leafStart.
	overhead  int64
	leafStart uint64
}

func (f *shiftFinder) lookupSlot(ctx context.Context, index uint64) tree.Slot {
	if f.hasFailed {
		return tree.Slot{}
	}
	slot, err := f.base.Lookup(ctx, index)
	f.hasFailed = err != nil || ctx.Err() != nil || int(slot.GetLength()) > f.base.BlockSize
	if f.hasFailed {
		return tree.Slot{}
	}
	return slot
}

// listSourceIndexes returns the slots of the base that hold extent of the new file, if it has moved by shift.
func (f *shiftFinder) listSourceIndexes(extent Extent, shift int64) (indexes []uint64) {
	if source := newExtent(max(0, extent.Offset-shift), min(f.base.Size, extent.End()-shift)); source.Length > 0 {
		for index := range (extentSet{source}).splitByBlock(f.base.Root) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// matchSlots finds the whole slots of the base that end in current. previous is nil, or the block before it.
func (f *shiftFinder) matchSlots(ctx context.Context, previous, current *dirtyBlock) {
	current.comparison = slotsCompared
	start := f.base.GetOffset(current.index)
	if f.last.Offset > start {
		// The writer has gone back, typically to a header. Shifts accumulate from the start of the file.
		f.last = match{Extent{Offset: start}, int64(float64(f.last.shift) * float64(start) / float64(f.last.Offset))}
		f.lastCompared = f.last
	}
	if current.written[0].Offset > 0 {
		return
	}
	input := searchInput{offset: start, head: current.getBytes(current.written[0])}
	if previous != nil {
		input = searchInput{f.base.GetOffset(previous.index), previous.getBytes(previous.written[0]), input.head}
	}
	matches := f.matchExpectedSlots(ctx, input, start)
	if len(matches) == 0 && len(input.head) == f.base.BlockSize && !f.hasFailed && f.slotBackoff.tryStart() {
		f.slotBackoff.recordFailure(slotBackoffFactor)
		if found, ok := f.findMovedSlot(f.loadSlotIndex(ctx, start-f.last.shift), input); ok {
			f.last = found
			matches = append(f.matchExpectedSlots(ctx, input, found.End()), found)
		}
	}
	for _, found := range matches {
		f.slotBackoff = searchBackoff{toleratedFailures: maxInsertedBlocks}
		f.chunkBackoff, f.changedRunLength = searchBackoff{}, 0
		current.addMatch(f.base.Root, found)
		if previous != nil {
			previous.addMatch(f.base.Root, found)
		}
	}
}

// findMovedSlot returns the first match of a slot of index in input.
func (f *shiftFinder) findMovedSlot(index *signatureIndex, input searchInput) (match, bool) {
	segmentLength := f.base.BlockSize / searchSegmentCount
	matches := make([]match, max(1, (len(input.tail)+segmentLength-1)/segmentLength))
	_ = f.draft.client.runInParallel(len(matches), func(i int) error {
		incoming := input.tail[:min(len(input.tail), (i+1)*segmentLength)]
		if found, ok := index.findMatch(input, incoming, i*segmentLength, f.last.shift); ok {
			matches[i] = found
		}
		return nil
	})
	first := cmp.Or(matches...)
	return first, first.Length > 0
}

// matchExpectedSlots returns the slots that end after offset in input, if the shift is that of the latest match.
func (f *shiftFinder) matchExpectedSlots(ctx context.Context, input searchInput, offset int64) (matches []match) {
	for _, index := range f.listSourceIndexes(newExtent(offset, input.getEnd()), f.last.shift) {
		checksum, _ := f.lookupSlot(ctx, index).GetChecksum()
		if found, ok := input.matchSignature(signature{f.base.GetOffset(index), checksum}, f.last.shift); ok {
			f.last, matches = found, append(matches, found)
		}
	}
	return matches
}

// loadSlotIndex returns an index of the slots around baseOffset.
func (f *shiftFinder) loadSlotIndex(ctx context.Context, baseOffset int64) *signatureIndex {
	center := min(baseOffset, f.base.Size) / int64(f.base.BlockSize)
	if f.slotIndex != nil && max(center-f.indexCenter, f.indexCenter-center) < maxIndexedSlots/4 {
		return f.slotIndex
	}
	var signatures []signature
	for entry, err := range f.base.Entries(ctx, uint64(max(0, center-maxIndexedSlots/2))) {
		if f.hasFailed = err != nil; f.hasFailed || len(signatures) == maxIndexedSlots {
			break
		}
		checksum, _ := entry.Slot.GetChecksum()
		signatures = append(signatures, signature{f.base.GetOffset(entry.Index), checksum})
	}
	f.slotIndex, f.indexCenter = newSignatureIndex(signatures, f.base.BlockSize), center
	return f.slotIndex
}

// needsSuccessor reports whether the next block is likely to complete a slot of the base that starts in dirty.
func (f *shiftFinder) needsSuccessor(dirty *dirtyBlock) bool {
	if f.hasFailed || !dirty.isFinished(f.base.BlockSize) || !f.slotBackoff.isDue() && !f.chunkBackoff.isDue() {
		return false
	}
	unmatched := dirty.listUnmatched(f.base.Root)
	return len(unmatched) > 0 &&
		(len(dirty.matches) == 0 || unmatched[len(unmatched)-1].offset > dirty.matches[len(dirty.matches)-1].Offset)
}

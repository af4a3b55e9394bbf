package content

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	chunksPerBlock = 1024
	// Uploading fewer than minSearchedChunks costs less than searching for them.
	minSearchedChunks = 4
	// Uploading a file of fewer than minBaseChunks takes less time than the seek and the round trip for its signatures.
	minBaseChunks = 32
	// Until a file has its first match, a range is searched only if one of probeCount samples of it matches.
	probeCount = 32
	// maxSearchPasses bounds how often the matches in one block lead the search to further slots of the base.
	maxSearchPasses = 3
	// These bound the slots whose signatures one pass searches, and those that it loads for later blocks.
	maxSearchedSlots   = 6
	maxPrefetchedSlots = 8
	// maxSlotMatches leaves a slice for the new bytes after each match, and some for the slices of the base.
	maxSlotMatches = tree.MaxSlotSlices * 2 / 5
)

func (f *shiftFinder) getChunkSize() int {
	return max(block.MinSignatureChunkSize, f.base.BlockSize/chunksPerBlock)
}

// matchChunks completes the comparison of dirty, by searching the bytes that are in no whole slot of the base.
func (f *shiftFinder) matchChunks(ctx context.Context, dirty *dirtyBlock) {
	dirty.comparison = chunksCompared
	if leafStart := f.draft.getLeafStart(dirty.index); leafStart != f.leafStart {
		f.overhead, f.leafStart = 0, leafStart
	}
	if len(f.listSearchInputs(dirty)) > 0 && f.chunkBackoff.tryStart() {
		slotMatches := slices.Clone(dirty.matches)
		f.searchBlock(ctx, dirty)
		if !slices.Equal(slotMatches, dirty.matches) && f.tryChargeOverhead(dirty) {
			f.chunkBackoff = searchBackoff{}
			f.changedRunLength++
		} else {
			f.chunkBackoff.recordFailure(chunkBackoffFactor)
			dirty.matches, f.changedRunLength = slotMatches, 0
		}
	}
	if len(dirty.matches) > 0 {
		if f.lastCompared = dirty.matches[len(dirty.matches)-1]; f.lastCompared.End() > f.last.End() {
			f.last = f.lastCompared
		}
	}
}

func (f *shiftFinder) listSearchInputs(dirty *dirtyBlock) []searchInput {
	return slices.DeleteFunc(dirty.listUnmatched(f.base.Root), func(input searchInput) bool {
		return len(input.head) < minSearchedChunks*f.getChunkSize() || f.base.Size < int64(minBaseChunks*f.getChunkSize())
	})
}

// searchBlock searches each unmatched range of dirty in the slots to which the matches on both sides of it lead.
func (f *shiftFinder) searchBlock(ctx context.Context, dirty *dirtyBlock) {
	var indexes []uint64
	for range maxSearchPasses {
		inputs, searchedCount := f.listSearchInputs(dirty), len(indexes)
		for _, input := range inputs {
			for _, index := range f.listLikelySources(dirty, newExtent(input.offset, input.getEnd())) {
				if len(indexes) < maxSearchedSlots && !slices.Contains(indexes, index) {
					indexes = append(indexes, index)
				}
			}
		}
		if len(indexes) == searchedCount {
			break
		}
		signatures := f.loadSignatures(ctx, slices.Sorted(slices.Values(indexes)))
		search := chunkSearch{signatures, newSignatureIndex(signatures, f.getChunkSize()), f.getChunkSize()}
		for _, input := range inputs {
			before, after := f.getAdjacentMatches(dirty, input.offset)
			if before.Length > 0 || after.Length > 0 || search.mayMatch(input) {
				search.findMatches(input, before.shift, func(found match) { dirty.addMatch(f.base.Root, found) })
			}
		}
	}
	dirty.keepLongestMatches(maxSlotMatches)
}

// listLikelySources returns the slots of the base that hold an unmatched extent after a small change, after a long
// insertion, or after a deletion of up to a block.
func (f *shiftFinder) listLikelySources(dirty *dirtyBlock, extent Extent) (indexes []uint64) {
	before, after := f.getAdjacentMatches(dirty, extent.Offset)
	shifts := []int64{before.shift, after.shift}
	if before.Length > 0 {
		shifts = append(shifts, before.shift+extent.Offset-before.End())
	}
	if before.End() == extent.Offset && before.Length > 0 && after.Offset < extent.Offset {
		shifts = append(shifts, before.shift-int64(f.base.BlockSize))
	}
	for _, shift := range shifts {
		indexes = append(indexes, f.listSourceIndexes(extent, shift)...)
	}
	return indexes
}

// getAdjacentMatches returns the matches before and after an unmatched offset, or else the latest ones.
func (f *shiftFinder) getAdjacentMatches(dirty *dirtyBlock, offset int64) (before, after match) {
	before = f.lastCompared
	for _, found := range dirty.matches {
		if found.Offset > offset {
			return before, found
		}
		before = found
	}
	return before, f.last
}

// tryChargeOverhead reports whether a leaf is likely to stay within its bounds with the slices of dirty's matches and
// the dead bytes between them. Otherwise the flush would download the matched bytes to upload them again.
func (f *shiftFinder) tryChargeOverhead(dirty *dirtyBlock) bool {
	blockSize, previous := int64(f.base.BlockSize), f.lastCompared
	unmatchedBytes, skippedBytes := int64(dirty.countWrittenBytes()), int64(0)
	for _, found := range dirty.matches {
		skippedBytes += max(0, found.Offset-found.shift-(previous.End()-previous.shift)) % blockSize
		unmatchedBytes, previous = unmatchedBytes-found.Length, found
	}
	// The leaf's two bounds are reached together if a slice counts as this many dead bytes.
	sliceCost := int64(f.base.Fanout) * blockSize / overheadDivisor / int64(f.draft.getMaxLeafSlices())
	cost := max(min(unmatchedBytes, skippedBytes), 2*sliceCost*int64(len(dirty.matches)))
	if f.overhead+cost > blockSize+min(f.base.Size, int64(f.base.Fanout)*blockSize)/overheadDivisor*3/4 {
		return false
	}
	f.overhead += cost
	return true
}

// loadSignatures returns the chunk signatures of the slots at the ascending indexes, by offset. In a run of changed
// blocks it also loads those of the following slots, so that their disks work in parallel.
func (f *shiftFinder) loadSignatures(ctx context.Context, indexes []uint64) (signatures []signature) {
	last := indexes[len(indexes)-1]
	maps.DeleteFunc(f.chunks, func(index uint64, _ []signature) bool {
		return !slices.Contains(indexes, index) && (index < last || index > last+maxPrefetchedSlots)
	})
	isLoaded := func(index uint64) bool { _, ok := f.chunks[index]; return ok }
	missing := slices.Clone(indexes)
	for i := 1; !isLoaded(last) && i <= min(f.changedRunLength/3, maxPrefetchedSlots); i++ {
		missing = append(missing, last+uint64(i))
	}
	missing = slices.DeleteFunc(missing, isLoaded)
	slots, loaded := make([]tree.Slot, len(missing)), make([][]signature, len(missing))
	for i, index := range missing {
		slots[i] = f.lookupSlot(ctx, index)
	}
	_ = f.draft.client.runInParallel(len(missing), func(i int) error {
		// A chunk without a signature is uploaded.
		loaded[i], _ = f.draft.client.requestSignatures(ctx, f.base.Root, missing[i], slots[i], f.getChunkSize())
		return nil
	})
	for i, index := range missing {
		f.chunks[index] = loaded[i]
	}
	for _, index := range indexes {
		signatures = append(signatures, f.chunks[index]...)
	}
	return signatures
}

// requestSignatures returns the chunk signatures of slot by offset, and an error if some are missing.
func (c *Client) requestSignatures(
	ctx context.Context, root tree.Root, index uint64, slot tree.Slot, chunkSize int,
) (signatures []signature, err error) {
	offset := root.GetOffset(index)
	for _, group := range tree.GroupByBlock(slot.ListSlices()) {
		selection := block.Selection{Family: root.Family}
		slices.SortFunc(group, func(a, b tree.Slice) int { return cmp.Compare(a.Offset, b.Offset) })
		for _, slice := range group {
			selection.Ranges, selection.Spans = append(selection.Ranges, slice.Range), append(selection.Spans, slice.Span)
		}
		checksums := map[block.Span][]tree.Checksum{}
		for remaining := slices.Compact(selection.Spans); len(remaining) > 0; {
			selection.Spans, remaining = takeDisjointSpans(remaining)
			computed, computeError := c.blocks.ComputeSignatures(ctx, selection, uint32(chunkSize))
			if computeError != nil {
				err = computeError
				break
			}
			maps.Copy(checksums, computed)
		}
		for _, slice := range group {
			for i, checksum := range checksums[slice.Span] {
				signatures = append(signatures, signature{offset + int64(slice.Position) + int64(i*chunkSize), checksum})
			}
		}
	}
	slices.SortFunc(signatures, func(a, b signature) int { return cmp.Compare(a.offset, b.offset) })
	return signatures, err
}

// chunkSearch finds the chunks of some slots of the base.
type chunkSearch struct {
	// signatures are sorted by offset.
	signatures []signature
	index      *signatureIndex
	chunkSize  int
}

// mayMatch returns true if input is short, or shares a run longer than the distance between two samples with the base.
// A sample covers chunkSize positions, at one of which a chunk of such a run starts.
func (s chunkSearch) mayMatch(input searchInput) bool {
	incoming := input.head[s.chunkSize:]
	if len(incoming) <= probeCount*s.chunkSize {
		return true
	}
	for i := range probeCount {
		start := (len(incoming) - s.chunkSize) * i / (probeCount - 1)
		if _, ok := s.index.findMatch(input, incoming[:start+s.chunkSize], start, 0); ok {
			return true
		}
	}
	return false
}

// findMatches passes disjoint matches in input, which has no tail, to record. It follows each shift for as long as the
// chunks match, in both directions, which also finds those that the index omits.
func (s chunkSearch) findMatches(input searchInput, shift int64, record func(match)) {
	for start := input.offset; len(s.signatures) > 0; {
		next := sort.Search(len(s.signatures), func(i int) bool { return s.signatures[i].offset >= start-shift })
		end := input.offset
		for _, direction := range []struct{ first, step int }{{next - 1, -1}, {next, 1}} {
			for i := direction.first; i >= 0 && i < len(s.signatures); i += direction.step {
				found, ok := input.matchSignature(s.signatures[i], shift)
				if !ok {
					break
				}
				record(found)
				end = max(end, found.End())
			}
		}
		if input = (searchInput{offset: end, head: input.head[end-input.offset:]}); len(input.head) < s.chunkSize {
			return
		}
		found, ok := s.index.findMatch(input, input.head[s.chunkSize:], 0, shift)
		if !ok {
			return
		}
		start, shift = found.Offset, found.shift
	}
}

package content

import (
	"cmp"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// comparisonStage is how far a dirty block has been compared with the base since its last write.
type comparisonStage int

const (
	notCompared comparisonStage = iota
	slotsCompared
	chunksCompared
)

// addMatch records the first part of added that lies in the block and in no earlier match.
func (b *dirtyBlock) addMatch(geometry tree.Root, added match) {
	start, end := max(added.Offset, geometry.GetOffset(b.index)), min(added.End(), geometry.GetOffset(b.index+1))
	next := sort.Search(len(b.matches), func(i int) bool { return b.matches[i].Offset > start })
	if next > 0 {
		start = max(start, b.matches[next-1].End())
	}
	if next < len(b.matches) {
		end = min(end, b.matches[next].Offset)
	}
	if start >= end {
		return
	}
	first := next
	if first > 0 && b.matches[first-1].End() == start && b.matches[first-1].shift == added.shift {
		first, start = first-1, b.matches[first-1].Offset
	}
	if next < len(b.matches) && b.matches[next].Offset == end && b.matches[next].shift == added.shift {
		next, end = next+1, b.matches[next].End()
	}
	b.matches = slices.Replace(b.matches, first, next, match{newExtent(start, end), added.shift})
}

func (b *dirtyBlock) keepLongestMatches(count int) {
	slices.SortStableFunc(b.matches, func(left, right match) int { return cmp.Compare(right.Length, left.Length) })
	b.matches = b.matches[:min(count, len(b.matches))]
	slices.SortFunc(b.matches, func(left, right match) int { return cmp.Compare(left.Offset, right.Offset) })
}

// listUnmatched returns the written ranges that are in no match, without their trailing zeros.
func (b *dirtyBlock) listUnmatched(geometry tree.Root) (inputs []searchInput) {
	var matched extentSet
	start := geometry.GetOffset(b.index)
	for _, found := range b.matches {
		matched.add(found.Offset-start, found.End()-start)
	}
	for _, written := range b.written {
		for _, gap := range matched.listGaps(written.Offset, written.End()) {
			if content := trimZeros(b.getBytes(gap)); len(content) > 0 {
				inputs = append(inputs, searchInput{offset: start + gap.Offset, head: content})
			}
		}
	}
	return inputs
}

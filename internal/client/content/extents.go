package content

import (
	"iter"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Extent is a range of bytes.
type Extent struct{ Offset, Length int64 }

func newExtent(start, end int64) Extent { return Extent{start, end - start} }

// End returns the offset after the last byte.
func (e Extent) End() int64 { return e.Offset + e.Length }

// extentSet is a sorted list of extents that are not empty, and neither overlap nor touch.
type extentSet []Extent

// findExtent returns the position of the first extent that ends at or after offset.
func (s extentSet) findExtent(offset int64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].End() >= offset })
}

// add requires start < end.
func (s *extentSet) add(start, end int64) {
	first := s.findExtent(start)
	next := first
	for ; next < len(*s) && (*s)[next].Offset <= end; next++ {
		start, end = min(start, (*s)[next].Offset), max(end, (*s)[next].End())
	}
	*s = slices.Replace(*s, first, next, newExtent(start, end))
}

// truncate removes the bytes from end on.
func (s *extentSet) truncate(end int64) {
	count := s.findExtent(end)
	if count < len(*s) && (*s)[count].Offset < end {
		(*s)[count] = newExtent((*s)[count].Offset, end)
		count++
	}
	*s = (*s)[:count]
}

// listGaps returns the parts of [start, end) that are not in the set.
func (s extentSet) listGaps(start, end int64) extentSet {
	var gaps extentSet
	for _, extent := range s[s.findExtent(start):] {
		if extent.Offset >= end {
			break
		}
		if extent.Offset > start {
			gaps = append(gaps, newExtent(start, extent.Offset))
		}
		start = extent.End()
	}
	if start < end {
		gaps = append(gaps, newExtent(start, end))
	}
	return gaps
}

// splitByBlock yields the index of each block that the set touches, with the set's extents in it.
func (s extentSet) splitByBlock(geometry tree.Root) iter.Seq2[uint64, []Extent] {
	return func(yield func(uint64, []Extent) bool) {
		var next uint64
		for _, extent := range s {
			first, _ := geometry.SplitOffset(extent.Offset)
			for next = max(next, first); next < geometry.CountBlocks(extent.End()); next++ {
				start, end := geometry.GetOffset(next), geometry.GetOffset(next+1)
				if !yield(next, s.listGaps(start, end).listGaps(start, end)) {
					return
				}
			}
		}
	}
}

// coalesceExtents joins the extents that touch or overlap in a sequence sorted by offset, and drops empty ones.
func coalesceExtents(extents iter.Seq2[Extent, error]) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		var run Extent
		for extent, err := range extents {
			switch {
			case err != nil:
				yield(Extent{}, err)
				return
			case extent.Length <= 0:
			case extent.Offset <= run.End():
				run = newExtent(run.Offset, max(run.End(), extent.End()))
			case run.Length > 0 && !yield(run, nil):
				return
			default:
				run = extent
			}
		}
		if run.Length > 0 {
			yield(run, nil)
		}
	}
}

// Package frontier represents the set of closed transactions and the range tombstone that a sweep derives from it.
package frontier

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Range is the half-open interval [First, End).
type Range struct{ First, End block.TransactionID }

// Set is a set of transaction IDs. The zero value is empty. Copies are independent.
type Set struct {
	// Sorted, non-empty and not adjacent. The array is never modified, so copies of a Set can share it.
	ranges []Range
}

// NewSet returns the union of ranges, which may overlap and be in any order.
func NewSet(ranges ...Range) Set { return Set{}.Union(ranges...) }

// Union returns the union of s and ranges, which may overlap and be in any order.
func (s Set) Union(ranges ...Range) Set {
	compareFirst := func(a, b Range) int { return cmp.Compare(a.First, b.First) }
	sorted := append(make([]Range, 0, len(s.ranges)+len(ranges)), s.ranges...)
	if len(ranges) == 1 {
		// Each commit adds one range, for which a sort would take several times as long.
		index, _ := slices.BinarySearchFunc(sorted, ranges[0], compareFirst)
		sorted = slices.Insert(sorted, index, ranges[0])
	} else {
		sorted = append(sorted, ranges...)
		slices.SortFunc(sorted, compareFirst)
	}
	merged := sorted[:0]
	for _, next := range sorted {
		switch last := len(merged) - 1; {
		case next.First >= next.End:
		case last >= 0 && next.First <= merged[last].End:
			merged[last].End = max(merged[last].End, next.End)
		default:
			merged = append(merged, next)
		}
	}
	if len(merged) == 0 {
		return Set{}
	}
	return Set{merged}
}

// Add inserts [first, end). It copies the set, so build a large one with NewSet.
func (s *Set) Add(first, end block.TransactionID) { *s = s.Union(Range{first, end}) }

// Contains reports whether id is in the set.
func (s Set) Contains(id block.TransactionID) bool {
	index := sort.Search(len(s.ranges), func(i int) bool { return s.ranges[i].End > id })
	return index < len(s.ranges) && s.ranges[index].First <= id
}

// Ranges returns the maximal ranges in ascending order. The caller must not modify them.
func (s Set) Ranges() []Range { return s.ranges }

// Encode returns the range count followed by each range's gap and length, all as unsigned varints.
func (s Set) Encode() []byte {
	return s.appendEncoding(make([]byte, 0, binary.MaxVarintLen64+4*len(s.ranges)))
}

func (s Set) appendEncoding(output []byte) []byte {
	output = binary.AppendUvarint(output, uint64(len(s.ranges)))
	var previousEnd block.TransactionID
	for _, current := range s.ranges {
		output = binary.AppendUvarint(output, uint64(current.First-previousEnd))
		output = binary.AppendUvarint(output, uint64(current.End-current.First))
		previousEnd = current.End
	}
	return output
}

// Decode is the inverse of Set.Encode. Empty input, as in an unset message field, is the empty set.
func Decode(input []byte) (Set, error) {
	if len(input) == 0 {
		return Set{}, nil
	}
	reader := decoder{input: input}
	set := reader.readSet()
	return set, reader.finish()
}

// Package segment manages a store's append-only segment files and accounts for the space in them.
package segment

import (
	"cmp"
	"slices"
)

// PageSize is the unit of direct writes and of holes.
const PageSize = 4096

// ID numbers the segments of a store in order of creation, from 1.
type ID uint64

// Extent is a half-open range of offsets.
type Extent struct{ Start, End int64 }

// Length returns the number of bytes in e.
func (e Extent) Length() int64 { return e.End - e.Start }

// RoundUp returns the first multiple of PageSize at or after offset.
func RoundUp(offset int64) int64 { return (offset + PageSize - 1) &^ (PageSize - 1) }

// TrimToPages returns the whole pages inside e. Its length is not positive if there are none.
func (e Extent) TrimToPages() Extent { return Extent{RoundUp(e.Start), e.End &^ (PageSize - 1)} }

// DeadExtent is an extent that no index row references.
type DeadExtent struct {
	Extent
	// PunchedBytes is how much of the extent has been returned to the file system.
	PunchedBytes int64
}

// Space describes what one segment's bytes are used for.
type Space struct {
	// Length is the length of the prefix that the index accounts for. Recovery replays an unsealed segment from here.
	Length int64
	// UsedBytes counts the headers and content, but not the padding, of the records that index rows reference.
	UsedBytes int64
	// IsSealed means that the file holds nothing beyond Length and never will.
	IsSealed bool
	// Dead is sorted, and no two of its extents touch.
	Dead []DeadExtent
}

// CountAllocatedBytes returns the space that the segment takes in the file system.
func (s *Space) CountAllocatedBytes() int64 {
	allocated := RoundUp(s.Length)
	for _, dead := range s.Dead {
		allocated -= dead.PunchedBytes
	}
	return allocated
}

// findDead returns the index of the first dead extent that ends at or after offset.
func (s *Space) findDead(offset int64) int {
	index, _ := slices.BinarySearchFunc(s.Dead, offset, func(dead DeadExtent, offset int64) int {
		return cmp.Compare(dead.End, offset)
	})
	return index
}

// MarkDead adds extents that overlap neither each other nor a dead one, and merges those that touch.
func (s *Space) MarkDead(extents ...Extent) {
	for _, extent := range extents {
		s.Dead = append(s.Dead, DeadExtent{Extent: extent})
	}
	slices.SortFunc(s.Dead, func(a, b DeadExtent) int { return cmp.Compare(a.Start, b.Start) })
	merged := s.Dead[:0]
	for _, dead := range s.Dead {
		if last := len(merged) - 1; last >= 0 && merged[last].End == dead.Start {
			merged[last].End = dead.End
			merged[last].PunchedBytes += dead.PunchedBytes
		} else {
			merged = append(merged, dead)
		}
	}
	s.Dead = merged
}

// ListHolesToPunch returns the whole pages of each dead extent that still has an allocated one, if they
// span at least minLength bytes.
func (s *Space) ListHolesToPunch(minLength int64) []Extent {
	var holes []Extent
	for _, dead := range s.Dead {
		if hole := dead.TrimToPages(); hole.Length() > dead.PunchedBytes && hole.Length() >= minLength {
			holes = append(holes, hole)
		}
	}
	return holes
}

// MarkPunched records that the holes which previous listed have been punched. previous is an earlier Clone of s, and no
// other holes were punched since.
func (s *Space) MarkPunched(previous Space, minLength int64) {
	for _, dead := range previous.Dead {
		if length := dead.TrimToPages().Length(); length >= minLength {
			s.Dead[s.findDead(dead.End)].PunchedBytes += max(length-dead.PunchedBytes, 0)
		}
	}
}

// ListLiveExtents returns the extents that are not dead. Each consists of whole records.
func (s *Space) ListLiveExtents() []Extent {
	var live []Extent
	var start int64
	for _, dead := range s.Dead {
		live = append(live, Extent{start, dead.Start})
		start = dead.End
	}
	live = append(live, Extent{start, s.Length})
	return slices.DeleteFunc(live, func(extent Extent) bool { return extent.Length() == 0 })
}

// Clone returns a copy that shares no memory with s.
func (s *Space) Clone() Space {
	clone := *s
	clone.Dead = slices.Clone(s.Dead)
	return clone
}

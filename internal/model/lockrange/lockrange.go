// Package lockrange implements the POSIX rules for byte-range locks. Ranges and their slices are immutable.
package lockrange

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// MaxEnd is the end of a range that extends past the end of any file.
const MaxEnd = 1 << 63

// MinPrivateIdentity is the lowest identity that clients choose for themselves.
const MinPrivateIdentity = 1 << 63

// Range is one lock.
type Range = protocol.LockRange

// AreIncompatible reports whether different owners cannot hold a and b at the same time.
func AreIncompatible(a, b *Range) bool {
	return (a.IsExclusive || b.IsExclusive) && overlaps(a, b) &&
		(a.Kind == b.Kind || a.Kind == protocol.LockRange_LIBRARY || b.Kind == protocol.LockRange_LIBRARY)
}

func overlaps(a, b *Range) bool { return a.Start < b.End && b.Start < a.End }

// Covers reports whether one range of held grants its owner everything that requested does.
func Covers(held []*Range, requested *Range) bool {
	return slices.ContainsFunc(held, func(r *Range) bool {
		return r.Owner == requested.Owner && r.Kind == requested.Kind && (r.IsExclusive || !requested.IsExclusive) &&
			r.Start <= requested.Start && requested.End <= r.End
	})
}

// Filter returns the ranges that satisfy matches.
func Filter(ranges []*Range, matches func(*Range) bool) []*Range {
	return slices.DeleteFunc(slices.Clone(ranges), func(r *Range) bool { return !matches(r) })
}

// FilterExclusive returns the exclusive ranges.
func FilterExclusive(ranges []*Range) []*Range { return Filter(ranges, (*Range).GetIsExclusive) }

// Remove returns held without the bytes of removed, for its owner.
func Remove(held []*Range, removed *Range) (remaining []*Range) {
	for _, r := range held {
		if r.Owner != removed.Owner || !overlaps(r, removed) {
			remaining = append(remaining, r)
			continue
		}
		if r.Start < removed.Start {
			remaining = append(remaining, copyWithBounds(r, r.Start, removed.Start))
		}
		if removed.End < r.End {
			remaining = append(remaining, copyWithBounds(r, removed.End, r.End))
		}
	}
	return remaining
}

// Add returns held with added, which replaces its owner's locks on those bytes and absorbs adjacent ones of its mode.
func Add(held []*Range, added *Range) []*Range {
	var result []*Range
	for _, r := range Remove(held, added) {
		if r.Owner == added.Owner && r.IsExclusive == added.IsExclusive && (r.End == added.Start || r.Start == added.End) {
			added = copyWithBounds(added, min(r.Start, added.Start), max(r.End, added.End))
		} else {
			result = append(result, r)
		}
	}
	return append(result, added)
}

// Downgrade is Add for only those bytes of shared that its owner holds already.
func Downgrade(held []*Range, shared *Range) []*Range {
	for _, r := range FilterExclusive(held) {
		if r.Owner == shared.Owner && overlaps(r, shared) {
			held = Add(held, copyWithBounds(shared, max(r.Start, shared.Start), min(r.End, shared.End)))
		}
	}
	return held
}

func copyWithBounds(original *Range, start, end uint64) *Range {
	copied := proto.CloneOf(original)
	copied.Start, copied.End = start, end
	return copied
}

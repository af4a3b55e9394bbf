package content

import (
	"cmp"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxCollisionCount bounds the digests that one search computes for windows of which only the CRC matches.
const maxCollisionCount = 64

// signature identifies the bytes that the base has at offset.
type signature struct {
	offset int64
	tree.Checksum
}

// match is an extent of the new file whose bytes the base has at Offset-shift.
type match struct {
	Extent
	shift int64
}

// searchInput is the concatenation of head and tail, at offset in the new file.
type searchInput struct {
	offset     int64
	head, tail []byte
}

func (in searchInput) getEnd() int64 { return in.offset + int64(len(in.head)+len(in.tail)) }

// matchSignature reports whether the input has the bytes of expected, moved by shift.
func (in searchInput) matchSignature(expected signature, shift int64) (match, bool) {
	found := match{Extent{expected.offset + shift, int64(expected.Length)}, shift}
	if found.Length == 0 || found.Offset < in.offset || found.End() > in.getEnd() {
		return found, false
	}
	start, end, split := int(found.Offset-in.offset), int(found.End()-in.offset), len(in.head)
	head, tail := in.head[min(start, split):min(end, split)], in.tail[max(start-split, 0):max(end-split, 0)]
	return found, block.ExtendCRC(block.ComputeCRC(head), tail) == expected.CRC &&
		block.ComputeJoinedDigest(head, tail) == expected.Digest
}

// signatureIndex finds signatures by the CRC of a window that starts with their bytes and continues with zeros.
type signatureIndex struct {
	rolling *block.RollingCRC
	filter  block.CRCFilter
	// entries are sorted by windowCRC, and then by offset.
	entries []indexEntry
}

type indexEntry struct {
	windowCRC uint32
	signature
}

// newSignatureIndex omits the signatures that are much shorter than a window, and those of zeros.
func newSignatureIndex(signatures []signature, windowLength int) *signatureIndex {
	zeroWindow := zeros[:windowLength]
	index := &signatureIndex{rolling: block.GetRollingCRC(zeroWindow), filter: block.NewCRCFilter(len(signatures))}
	zeroCRC := block.ComputeCRC(zeroWindow)
	for _, s := range signatures {
		if padding := windowLength - int(s.Length); padding >= 0 && padding <= windowLength/8 && s.CRC != zeroCRC {
			entry := indexEntry{block.ExtendCRC(s.CRC, zeros[:padding]), s}
			index.entries = append(index.entries, entry)
			index.filter.Add(entry.windowCRC)
		}
	}
	slices.SortFunc(index.entries, func(a, b indexEntry) int {
		return cmp.Or(cmp.Compare(a.windowCRC, b.windowCRC), cmp.Compare(a.offset, b.offset))
	})
	return index
}

// findNearest returns the signature with windowCRC that is closest to offset, so that repetitive content keeps its
// order.
func (x *signatureIndex) findNearest(windowCRC uint32, offset int64) (nearest signature, isFound bool) {
	next := sort.Search(len(x.entries), func(i int) bool {
		entry := &x.entries[i]
		return entry.windowCRC > windowCRC || entry.windowCRC == windowCRC && entry.offset >= offset
	})
	for _, entry := range x.entries[max(next-1, 0):min(next+1, len(x.entries))] {
		if entry.windowCRC == windowCRC && (!isFound || entry.offset-offset < offset-nearest.offset) {
			nearest, isFound = entry.signature, true
		}
	}
	return nearest, isFound
}

// findMatch returns the first match of an indexed signature at a position of input from start to len(incoming).
// incoming is a prefix of the bytes of input after its first window.
func (x *signatureIndex) findMatch(input searchInput, incoming []byte, start int, expectedShift int64) (match, bool) {
	collisionCount := 0
	for position, crc := range x.rolling.FindWindows(input.head, incoming, start, x.filter) {
		offset := input.offset + int64(position)
		candidate, isFound := x.findNearest(crc, offset-expectedShift)
		if !isFound {
			continue
		}
		if found, ok := input.matchSignature(candidate, offset-candidate.offset); ok {
			return found, true
		}
		if collisionCount++; collisionCount == maxCollisionCount {
			break
		}
	}
	return match{}, false
}

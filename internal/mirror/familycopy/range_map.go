package familycopy

import (
	"cmp"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// copiedRange tells where the destination has a span of a source's block.
type copiedRange struct {
	source block.Span
	// held has the first byte of source at offset. The bytes past its end are zeros, and all are if it is zero.
	held   block.Range
	offset uint32
}

// locateSpan returns the stored bytes of span, which lies within r.source. Its length is 0 if there are none.
func (r copiedRange) locateSpan(span block.Span) block.Span {
	start := min(r.offset+span.Offset-r.source.Offset, r.held.End())
	return block.Span{Offset: start, Length: min(span.Length, r.held.End()-start)}
}

// rangeMap translates ranges of the source's blocks.
type rangeMap struct {
	byBlock map[block.ID][]copiedRange
	// byDigest has the whole blocks of references whose source is unknown.
	byDigest map[block.Digest]block.Range
}

func newRangeMap() rangeMap {
	return rangeMap{byBlock: map[block.ID][]copiedRange{}, byDigest: map[block.Digest]block.Range{}}
}

func (m rangeMap) addRange(id block.ID, added copiedRange) {
	if known := m.byBlock[id]; !slices.Contains(known, added) {
		m.byBlock[id] = append(known, added)
	}
}

// addEqualSlots records that two slots have the same content. source is a hole if it is unknown.
func (m rangeMap) addEqualSlots(source, destination tree.Slot) {
	remaining := destination.ListSlices()
	if source.IsHole() {
		for _, slice := range remaining {
			if slice.IsWhole() {
				m.byDigest[slice.Capability] = slice.Range
			}
		}
	}
	for _, slice := range source.ListSlices() {
		for len(remaining) > 0 && remaining[0].GetEndPosition() <= slice.Position {
			remaining = remaining[1:]
		}
		overlapsSlice := func(index int) bool {
			return index < len(remaining) && remaining[index].Position < slice.GetEndPosition()
		}
		// A slice that the destination has in several pieces is not recorded, so a copy has no more slices than its source.
		switch {
		case !overlapsSlice(0):
			m.addRange(slice.ID, copiedRange{source: slice.Span})
		case !overlapsSlice(1) && remaining[0].Position <= slice.Position:
			held := remaining[0]
			m.addRange(slice.ID, copiedRange{slice.Span, held.Range, held.Offset + slice.Position - held.Position})
		}
	}
}

// findRange prefers a result whose capability needs no request.
func (m rangeMap) findRange(source block.Range) (found copiedRange, isFound bool) {
	for _, candidate := range m.byBlock[source.ID] {
		if candidate.source.Contains(source.Span) {
			if found, isFound = candidate, true; !needsDerivation(found, source.Span) {
				return found, true
			}
		}
	}
	if held, exists := m.byDigest[source.Capability]; exists && source.IsWhole() && held.BlockLength == source.Length {
		return copiedRange{source: source.Span, held: held}, true
	}
	return found, isFound
}

// needsDerivation reports whether only a server can give the capability of span's copy.
func needsDerivation(copied copiedRange, span block.Span) bool {
	located := copied.locateSpan(span)
	return located.Length > 0 && located != copied.held.Span && !copied.held.IsWhole()
}

// missingBlock is the bytes of a source's block that the destination lacks. They become one block there.
type missingBlock struct {
	id block.ID
	// parts are sorted and disjoint. Their positions are in the new block.
	parts  []blockio.Part
	length uint32
}

// listMissingBlocks returns them in the order of their first use, so that a put has neighbouring blocks.
func (m rangeMap) listMissingBlocks(slots iter.Seq[tree.Slot]) []missingBlock {
	var ids []block.ID
	rangesByBlock := map[block.ID][]block.Range{}
	for slot := range slots {
		for _, slice := range slot.ListSlices() {
			if _, isFound := m.findRange(slice.Range); isFound {
				continue
			}
			if known := rangesByBlock[slice.ID]; !slices.Contains(known, slice.Range) {
				if rangesByBlock[slice.ID] = append(known, slice.Range); known == nil {
					ids = append(ids, slice.ID)
				}
			}
		}
	}
	missing := make([]missingBlock, len(ids))
	for index, id := range ids {
		missing[index] = newMissingBlock(id, rangesByBlock[id])
	}
	return missing
}

func newMissingBlock(id block.ID, ranges []block.Range) missingBlock {
	slices.SortFunc(ranges, func(a, b block.Range) int {
		return cmp.Or(cmp.Compare(a.Offset, b.Offset), cmp.Compare(b.Length, a.Length))
	})
	missing, end := missingBlock{id: id}, uint32(0)
	for _, held := range ranges {
		if start := max(held.Offset, end); start < held.End() {
			span := block.Span{Offset: start, Length: held.End() - start}
			missing.parts = append(missing.parts, blockio.Part{Position: missing.length, Range: held, Span: span})
			missing.length, end = missing.length+span.Length, span.End()
		}
	}
	return missing
}

// addCopiedBlock records the new block of missing. pointer is a hole if its bytes are all zeros.
func (m rangeMap) addCopiedBlock(missing missingBlock, pointer block.Pointer) {
	var runs []copiedRange
	for _, part := range missing.parts {
		if last := len(runs) - 1; last >= 0 && runs[last].source.End() == part.Span.Offset {
			runs[last].source.Length += part.Span.Length
		} else {
			runs = append(runs, copiedRange{part.Span, pointer.GetWholeRange(), part.Position})
		}
	}
	m.byBlock[missing.id] = append(runs, m.byBlock[missing.id]...)
}

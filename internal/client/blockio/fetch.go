package blockio

import (
	"context"
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Part shows Span, which lies within Range, at Position in a slot.
type Part struct {
	Position uint32
	Range    block.Range
	Span     block.Span
}

// AppendParts appends the stored bytes within a span of slot.
func AppendParts(parts []Part, slot tree.Slot, span block.Span) []Part {
	for _, slice := range slot.ListSlices() {
		if first, end := max(slice.Position, span.Offset), min(slice.GetEndPosition(), span.End()); first < end {
			stored := block.Span{Offset: slice.Offset + first - slice.Position, Length: end - first}
			parts = append(parts, Part{Position: first, Range: slice.Range, Span: stored})
		}
	}
	return parts
}

// Fetch references the loads that hold some Parts. Its fragments are in the order of those.
type Fetch []Fragment

// Fragment is the bytes of a Part that one Load holds.
type Fragment struct {
	Position uint32
	loadedSpan
}

// StartFetch starts to get the bytes of parts that are neither cached nor loading, with one request for each block.
// scanLength is the expected length of the sequential read that they belong to, or 0. A scan that does not fit in the
// data cache bypasses it. gate may be nil. The loads outlive ctx. The caller must release the Fetch.
func (c *Client) StartFetch(
	ctx context.Context, family block.FamilyID, parts []Part, scanLength int64, gate *Gate,
) Fetch {
	builder := fetchBuilder{table: c.loads, family: family, isCacheable: scanLength <= c.loads.cacheSize}
	c.loads.mutex.Lock()
	defer c.loads.mutex.Unlock()
	for _, part := range parts {
		for span := part.Span; span.Length > 0; {
			found := builder.findOrAddSpan(part.Range, span)
			c.loads.addReference(found.load)
			builder.fetch = append(builder.fetch, Fragment{part.Position + span.Offset - part.Span.Offset, found})
			span = block.Span{Offset: found.End(), Length: span.Length - found.Length}
		}
	}
	if gate != nil {
		gate.loads = builder.newLoads
	}
	for _, load := range builder.newLoads {
		load.download.selection.Spans = block.JoinSpans(load.download.selection.Spans)
		load.download.gate, load.download.isBulk = gate, scanLength > burstSize
		c.loads.startLoad(ctx, load)
	}
	return builder.fetch
}

// fetchBuilder is the state of StartFetch. It requires the table's mutex.
type fetchBuilder struct {
	table       *loadTable
	family      block.FamilyID
	isCacheable bool
	fetch       Fetch
	// newLoads has at most one Load of each block.
	newLoads []*Load
}

// findOrAddSpan returns the longest prefix of span that is either in one existing Load or in none. It adds the latter
// to a new Load.
func (b *fetchBuilder) findOrAddSpan(visible block.Range, span block.Span) loadedSpan {
	key := rangeKey{b.family, visible}
	known := b.table.spans[key]
	index := findFirstEndingAfter(known, span.Offset)
	if index < len(known) {
		next := known[index]
		if next.Offset <= span.Offset {
			span.Length = min(span.Length, next.End()-span.Offset)
			return loadedSpan{span, next.load}
		}
		span.Length = min(span.Length, next.Offset-span.Offset)
	}
	added := loadedSpan{span, b.findOrAddLoad(visible)}
	added.load.download.selection.Spans = append(added.load.download.selection.Spans, span)
	b.table.spans[key] = slices.Insert(known, index, added)
	return added
}

func findFirstEndingAfter(known []loadedSpan, offset uint32) int {
	return sort.Search(len(known), func(i int) bool { return known[i].End() > offset })
}

func (b *fetchBuilder) findOrAddLoad(visible block.Range) *Load {
	for _, load := range b.newLoads {
		selection := &load.download.selection
		// The ranges of a malformed leaf may disagree about the length.
		if first := selection.Ranges[0]; first.ID == visible.ID && first.BlockLength == visible.BlockLength {
			selection.Ranges = append(selection.Ranges, visible)
			return load
		}
	}
	load := b.table.newLoad(block.Selection{Family: b.family, Ranges: []block.Range{visible}}, b.isCacheable)
	b.newLoads = append(b.newLoads, load)
	return load
}

// Wait is Load.Wait for the fragment's bytes.
func (f Fragment) Wait(ctx context.Context) ([]byte, error) {
	content, err := f.load.Wait(ctx)
	if err != nil {
		return nil, err
	}
	spans := f.load.download.selection.Spans
	for ; !spans[0].Contains(f.Span); spans = spans[1:] {
		content = content[spans[0].Length:]
	}
	return content[f.Offset-spans[0].Offset:][:f.Length], nil
}

// Release drops the references.
func (f Fetch) Release() {
	for _, fragment := range f {
		fragment.load.Release()
	}
}

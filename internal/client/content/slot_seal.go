package content

import (
	"cmp"
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// probeLength is how many bytes are read first when one byte can settle a question about a long range.
const probeLength = 512

// countCopiedBytes returns the length of the storage that sealEdit needs.
func (e *slotEdit) countCopiedBytes() int {
	count := e.countPendingBytes()
	if slices.ContainsFunc(e.pieces, func(p piece) bool { return p.data != nil && int(p.span.Length) == count }) {
		return 0
	}
	return count
}

// sealEdit collects the pending bytes of an edit, and leaves one piece for each slice, with its exact capability.
func (d *draft) sealEdit(ctx context.Context, e *slotEdit, storage []byte) error {
	if err := d.collectPending(ctx, e, storage); err != nil {
		return err
	}
	e.trimPending()
	if isZero, err := d.hasOnlyZeros(ctx, e); isZero || err != nil {
		e.pieces = nil
		return err
	}
	return d.narrowSources(ctx, e)
}

func (d *draft) collectPending(ctx context.Context, e *slotEdit, storage []byte) error {
	var stored []piece
	var offset uint32
	e.pending = storage
	for _, p := range e.pieces {
		switch {
		case !p.isPending:
			continue
		case p.data == nil:
			p.position = offset
			stored = append(stored, p)
		case len(storage) == 0:
			e.pending = p.data[p.span.Offset:p.span.End()]
		default:
			copy(storage[offset:], p.data[p.span.Offset:p.span.End()])
		}
		offset += p.span.Length
	}
	return d.client.readPieces(ctx, d.geometry.Family, stored, storage)
}

// trimPending drops the zeros at the end of the pending bytes, because no stored block ends in one.
func (e *slotEdit) trimPending() {
	e.pending = trimZeros(e.pending)
	remaining := uint32(len(e.pending))
	for i := range e.pieces {
		if p := &e.pieces[i]; p.isPending {
			p.span.Length = min(p.span.Length, remaining)
			remaining -= p.span.Length
		}
	}
	e.pieces = slices.DeleteFunc(e.pieces, func(p piece) bool { return p.span.Length == 0 })
}

// hasOnlyZeros reports whether the slot must be a hole. It reads only if the slot shows the end of no block.
func (d *draft) hasOnlyZeros(ctx context.Context, e *slotEdit) (bool, error) {
	showsBlockEnd := func(p piece) bool { return p.isPending || p.span.End() == p.source.BlockLength }
	if len(e.pieces) == 0 || e.checksum.Length > 0 || slices.ContainsFunc(e.pieces, showsBlockEnd) {
		return len(e.pieces) == 0, nil
	}
	for _, p := range slices.Concat(appendClipped(nil, e.pieces[:1], 0, e.pieces[0].position+probeLength), e.pieces) {
		content := buffer.Get(int(p.span.Length))
		p.position = 0
		err := d.client.readPieces(ctx, d.geometry.Family, []piece{p}, content.Bytes)
		isZero := len(trimZeros(content.Bytes)) == 0
		content.Release()
		if err != nil || !isZero {
			return false, err
		}
	}
	return true, nil
}

// narrowSources joins the pieces, and gives each stored one the capability of exactly its bytes, so that the new
// version does not reveal those that it overwrote. It asks a server only about blocks whose digest the edit lacks.
func (d *draft) narrowSources(ctx context.Context, e *slotEdit) error {
	held := e.pieces
	e.pieces = e.joinPieces()
	var ids []block.ID
	for i := range e.pieces {
		switch p := &e.pieces[i]; {
		case p.isPending || p.span == p.source.Span:
		case p.source.IsWhole():
			p.source = p.source.GetPointer().DeriveRange(p.span)
		case !slices.Contains(ids, p.source.ID):
			ids = append(ids, p.source.ID)
		}
	}
	derived := make([][]block.Range, len(ids))
	err := d.client.runInParallel(len(ids), func(i int) (err error) {
		derived[i], err = d.deriveRanges(ctx, ids[i], held, e.pieces)
		return err
	})
	for i := 0; err == nil && i < len(e.pieces); i++ {
		if p := &e.pieces[i]; !p.isPending && p.span != p.source.Span {
			p.source, err = findRange(derived[slices.Index(ids, p.source.ID)], p.span)
		}
	}
	return err
}

// deriveRanges returns the Ranges that the pieces of one block lack. Spans that overlap take separate requests.
func (d *draft) deriveRanges(ctx context.Context, id block.ID, held, pieces []piece) ([]block.Range, error) {
	var spans []block.Span
	for _, p := range pieces {
		if !p.isPending && p.source.ID == id && p.span != p.source.Span {
			spans = append(spans, p.span)
		}
	}
	slices.SortFunc(spans, func(a, b block.Span) int { return cmp.Compare(a.Offset, b.Offset) })
	var sources, derived []block.Range
	for _, p := range held {
		if p.source.ID == id && !slices.Contains(sources, p.source) &&
			slices.ContainsFunc(spans, func(span block.Span) bool { return span.Contains(p.span) }) {
			sources = append(sources, p.source)
		}
	}
	for len(spans) > 0 {
		selection := block.Selection{Family: d.geometry.Family, Ranges: sources}
		selection.Spans, spans = takeDisjointSpans(slices.Compact(spans))
		ranges, err := d.client.blocks.DeriveRanges(ctx, selection)
		if err != nil {
			return nil, err
		}
		derived = append(derived, ranges...)
	}
	return derived, nil
}

func takeDisjointSpans(sorted []block.Span) (disjoint, remaining []block.Span) {
	for _, span := range sorted {
		if len(disjoint) == 0 || disjoint[len(disjoint)-1].End() <= span.Offset {
			disjoint = append(disjoint, span)
		} else {
			remaining = append(remaining, span)
		}
	}
	return disjoint, remaining
}

func findRange(ranges []block.Range, span block.Span) (block.Range, error) {
	if index := slices.IndexFunc(ranges, func(r block.Range) bool { return r.Span == span }); index >= 0 {
		return ranges[index], nil
	}
	return block.Range{}, errcode.Internal.Errorf("a server derived no range for offset=%d length=%d",
		span.Offset, span.Length)
}

// readPieces copies the bytes of stored pieces to their positions in destination. It leaves the other bytes alone.
func (c *Client) readPieces(ctx context.Context, family block.FamilyID, pieces []piece, destination []byte) error {
	if len(pieces) == 0 {
		return nil
	}
	read := slotRead{family: family}
	for _, p := range pieces {
		read.parts = append(read.parts, blockio.Part{Position: read.end, Range: p.source, Span: p.span})
		read.end += p.span.Length
	}
	var remaining []byte
	return c.consumeParts(ctx, read, func(chunk []byte) error {
		if len(remaining) == 0 {
			remaining, pieces = destination[pieces[0].position:pieces[0].getEnd()], pieces[1:]
		}
		remaining = remaining[copy(remaining, chunk):]
		return nil
	})
}

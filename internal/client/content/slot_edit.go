package content

import (
	"slices"
	"sort"

	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// piece is a run of bytes at position in a slot that is being edited: the span of data, or else of source's block.
type piece struct {
	position uint32
	span     block.Span
	source   block.Range
	data     []byte
	// isPending means that the bytes go into a new block. It is set for data, and for stored bytes that are copied.
	isPending bool
}

func newDataPiece(position uint32, data []byte) piece {
	return piece{position: position, span: block.Span{Length: uint32(len(data))}, data: data, isPending: true}
}

func listPieces(slot tree.Slot) []piece {
	pieces := make([]piece, 0, len(slot.Slices)+1)
	for _, slice := range slot.ListSlices() {
		pieces = append(pieces, piece{position: slice.Position, span: slice.Span, source: slice.Range})
	}
	return pieces
}

func (p *piece) getEnd() uint32 { return p.position + p.span.Length }

// isContinuedBy reports whether p and next will be stored as one slice.
func (p *piece) isContinuedBy(next *piece) bool {
	return p.getEnd() == next.position && p.isPending == next.isPending &&
		(p.isPending || p.source.ID == next.source.ID && p.span.End() == next.span.Offset)
}

// appendClipped appends the parts of pieces that lie in the positions [start, end).
func appendClipped(output, pieces []piece, start, end uint32) []piece {
	for _, p := range pieces {
		if low, high := max(start, p.position), min(end, p.getEnd()); low < high {
			p.position, p.span = low, block.Span{Offset: p.span.Offset + low - p.position, Length: high - low}
			output = append(output, p)
		}
	}
	return output
}

// slotEdit is the next content of one slot. Its methods do no I/O. draft.putEdits or draft.writeNodes consumes it.
type slotEdit struct {
	index uint64
	// pieces are sorted by position and do not overlap. The bytes between them are zeros.
	pieces []piece
	// checksum is cleared by every change. A caller that knows the whole content sets it last.
	checksum tree.Checksum
	// compacted is set if the edit only stores the content of that slot in another form.
	compacted *tree.Slot

	// pending is the bytes of the pending pieces, and content their block unless they share one with other slots.
	pending []byte
	content blockio.Block
	result  tree.Slot
}

// newSlotEdit starts with the content of previous.
func newSlotEdit(index uint64, previous tree.Slot) *slotEdit {
	return &slotEdit{index: index, pieces: listPieces(previous), checksum: previous.Checksum}
}

// newBlockEdit replaces a slot with data, which does not end in a zero, and from which content was made.
func newBlockEdit(index uint64, data []byte, content blockio.Block) *slotEdit {
	return &slotEdit{index: index, pieces: []piece{newDataPiece(0, data)}, content: content}
}

// writeBytes writes data at position. It does not copy data, which must not change until the edit is consumed.
func (e *slotEdit) writeBytes(position uint32, data []byte) {
	written := newDataPiece(position, data)
	if len(trimZeros(data)) == 0 {
		e.replacePieces(position, written.getEnd())
	} else {
		e.replacePieces(position, written.getEnd(), written)
	}
}

// showRange shows the bytes that source has in the positions of span at position, without copying them. source is a
// slot of the writer's base or of its draft (R2, R6).
func (e *slotEdit) showRange(position uint32, source tree.Slot, span block.Span) {
	shown := appendClipped(nil, listPieces(source), span.Offset, span.End())
	for i := range shown {
		shown[i].position += position - span.Offset
	}
	e.replacePieces(position, position+span.Length, shown...)
}

// replacePieces replaces the positions [start, end) with replacement and zeros.
func (e *slotEdit) replacePieces(start, end uint32, replacement ...piece) {
	first := sort.Search(len(e.pieces), func(i int) bool { return e.pieces[i].getEnd() > start })
	next := sort.Search(len(e.pieces), func(i int) bool { return e.pieces[i].position >= end })
	overlapped := e.pieces[first:next]
	replacement = append(appendClipped(nil, overlapped, 0, start), replacement...)
	e.pieces = slices.Replace(e.pieces, first, next, appendClipped(replacement, overlapped, end, block.MaxSize)...)
	e.checksum = tree.Checksum{}
}

// copyBlock makes the slot independent of one block.
func (e *slotEdit) copyBlock(id block.ID) {
	for i := range e.pieces {
		e.pieces[i].isPending = e.pieces[i].isPending || e.pieces[i].source.ID == id
	}
}

// flatten makes the slot one new block.
func (e *slotEdit) flatten() {
	flat := make([]piece, 0, len(e.pieces))
	var end uint32
	for _, p := range e.pieces {
		if p.position > end {
			flat = append(flat, newDataPiece(end, zeros[:p.position-end]))
		}
		p.isPending = true
		flat, end = append(flat, p), p.getEnd()
	}
	e.pieces = flat
}

func (e *slotEdit) countSlices() (count int) {
	for i := range e.pieces {
		if i == 0 || !e.pieces[i-1].isContinuedBy(&e.pieces[i]) {
			count++
		}
	}
	return count
}

func (e *slotEdit) countPendingBytes() (count int) {
	for i := range e.pieces {
		if e.pieces[i].isPending {
			count += int(e.pieces[i].span.Length)
		}
	}
	return count
}

// isSliced reports whether the result will have slices.
func (e *slotEdit) isSliced() bool {
	if len(e.pieces) == 0 {
		return false
	}
	first, end := &e.pieces[0], e.pieces[len(e.pieces)-1].getEnd()
	return first.position > 0 || !first.isPending && end != first.source.BlockLength || e.countSlices() > 1
}

// gainsFromSlices reports whether one whole block would need stored bytes, or many zeros that were not written.
func (e *slotEdit) gainsFromSlices() bool {
	return slices.ContainsFunc(e.pieces, func(p piece) bool { return !p.isPending }) ||
		int(e.pieces[len(e.pieces)-1].getEnd()) > 2*e.countPendingBytes()+block.MinSize
}

// joinPieces returns one piece for each slice. The source of a joined piece covers only its start.
func (e *slotEdit) joinPieces() []piece {
	joined := make([]piece, 0, len(e.pieces))
	for _, p := range e.pieces {
		if last := len(joined) - 1; last >= 0 && joined[last].isContinuedBy(&p) {
			joined[last].span.Length += p.span.Length
		} else {
			joined = append(joined, p)
		}
	}
	return joined
}

// setResult builds the slot of a sealed edit, whose pending bytes are at offset in the block of pointer.
func (e *slotEdit) setResult(pointer block.Pointer, offset uint32) {
	list := make([]tree.Slice, len(e.pieces))
	for i, p := range e.pieces {
		if p.isPending {
			p.source = pointer.DeriveRange(block.Span{Offset: offset, Length: p.span.Length})
			offset += p.span.Length
		}
		list[i] = tree.Slice{Position: p.position, Range: p.source}
	}
	e.result = tree.NewSlot(list, e.checksum)
}

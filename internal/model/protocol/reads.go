package protocol

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// maxSpanCount bounds the ranges and the spans of a request. It exceeds the number of slices in a leaf.
const maxSpanCount = 16384

// NewGetBlockRequest encodes selection.
func NewGetBlockRequest(store uint64, selection block.Selection) *GetBlockRequest {
	request := &GetBlockRequest{Store: store, Family: uint64(selection.Family)}
	if first := selection.Ranges[0]; first.IsWhole() {
		request.Pointer = first.GetPointer().Encode()
	} else {
		request.Ranges = EncodeRanges(selection.Ranges)
	}
	if !selection.IsWhole() {
		for _, span := range selection.Spans {
			request.Spans = append(request.Spans, span.Offset, span.Length)
		}
	}
	return request
}

// NewGetBlockResponse returns the message that accompanies the selected content. It is nil for a whole block.
func NewGetBlockResponse(selection block.Selection, content *buffer.Buffer) *GetBlockResponse {
	if selection.IsWhole() {
		return nil
	}
	crc := block.ComputeCRC(content.Bytes)
	return &GetBlockResponse{SpanCrc: &crc}
}

// DecodeSelection is the inverse of NewGetBlockRequest, for untrusted input. It does not check the capability.
func (r *GetBlockRequest) DecodeSelection() (selection block.Selection, err error) {
	if len(r.Ranges) > maxSpanCount || len(r.Spans) > 2*maxSpanCount || len(r.Spans)%2 != 0 {
		return selection, errcode.InvalidArgument.Errorf(
			"request has %d ranges and %d span values, expected at most %d ranges and as many pairs",
			len(r.Ranges), len(r.Spans), maxSpanCount)
	}
	selection.Family = block.FamilyID(r.Family)
	if selection.Ranges, err = r.decodeCapability(); err != nil {
		return selection, err
	}
	remaining := block.Span{Length: selection.Ranges[0].BlockLength}
	if len(r.Spans) == 0 {
		selection.Spans = []block.Span{remaining}
	}
	for pair := range slices.Chunk(r.Spans, 2) {
		span := block.Span{Offset: pair[0], Length: pair[1]}
		if !remaining.Contains(span) {
			return selection, errcode.InvalidArgument.Errorf(
				"span with offset=%d length=%d is empty, out of order or outside the block", span.Offset, span.Length)
		}
		selection.Spans = append(selection.Spans, span)
		remaining = block.Span{Offset: span.End(), Length: remaining.End() - span.End()}
	}
	return selection, nil
}

func (r *GetBlockRequest) decodeCapability() ([]block.Range, error) {
	if len(r.Ranges) > 0 {
		return DecodeRanges(r.Ranges)
	}
	pointer, err := block.DecodePointer(r.Pointer)
	if err == nil && pointer.IsHole() {
		err = errcode.InvalidArgument.Errorf("request has neither a block pointer nor ranges")
	}
	return []block.Range{pointer.GetWholeRange()}, err
}

// EncodeRanges returns ranges as a message field.
func EncodeRanges(ranges []block.Range) [][]byte {
	field := make([][]byte, len(ranges))
	for i, r := range ranges {
		field[i] = r.Append(make([]byte, 0, block.RangeSize))
	}
	return field
}

// DecodeRanges is the inverse of EncodeRanges, for untrusted ranges of one block.
func DecodeRanges(field [][]byte) (ranges []block.Range, err error) {
	ranges = make([]block.Range, len(field))
	for i, encoded := range field {
		if ranges[i], err = block.DecodeRange(encoded); err != nil {
			return nil, err
		}
		if ranges[i].ID != ranges[0].ID {
			return nil, errcode.InvalidArgument.Errorf("ranges name blocks %s and %s, expected one", ranges[0].ID, ranges[i].ID)
		}
	}
	return ranges, nil
}

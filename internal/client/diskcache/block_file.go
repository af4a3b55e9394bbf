package diskcache

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// maxChunkSize bounds the bytes that a small read verifies.
	maxChunkSize = 64 << 10
	recordSize   = block.RangeSize + 16
	// maxRecordCount is one for each page of the largest block, and as many again. A file with more starts anew.
	maxRecordCount = 2 * block.MaxSize / pageSize
	pageSize       = 4 << 10
	// useResolution is how long the modification time of a file may lag behind its last read.
	useResolution = time.Minute
)

// record says that a server has accepted capability, and has served the bytes of chunk with crc. chunk may be empty.
type record struct {
	capability block.Range
	chunk      block.Span
	crc        uint32
}

func (r record) appendEncoded(output []byte, family block.FamilyID) []byte {
	start := len(output)
	output = r.capability.Append(output)
	for _, field := range []uint32{r.chunk.Offset, r.chunk.Length, r.crc} {
		output = binary.LittleEndian.AppendUint32(output, field)
	}
	return binary.LittleEndian.AppendUint32(output, computeRecordCRC(output[start:], family))
}

func computeRecordCRC(fields []byte, family block.FamilyID) uint32 {
	return block.ExtendCRC(block.ComputeCRC(binary.LittleEndian.AppendUint64(nil, uint64(family))), fields)
}

func decodeRecord(encoded []byte, family block.FamilyID) (_ record, isIntact bool) {
	getField := func(index int) uint32 { return binary.LittleEndian.Uint32(encoded[block.RangeSize+4*index:]) }
	return record{block.ReadRange(encoded), block.Span{Offset: getField(0), Length: getField(1)}, getField(2)},
		getField(3) == computeRecordCRC(encoded[:recordSize-4], family)
}

// blockFile is a sparse copy of one block, followed by the records of what it has.
type blockFile struct {
	*os.File
	blockLength int64
	modifiedAt  time.Time
	// records are the intact ones of recordCount, by the offset of their chunks.
	records     []record
	recordCount int64
}

func openBlockFile(path string, selection block.Selection, flags int) (*blockFile, error) {
	file, stat, err := openOwnFile(path, flags)
	if err != nil {
		return nil, err
	}
	first := selection.Ranges[0]
	f := &blockFile{File: file, blockLength: int64(first.BlockLength), modifiedAt: time.Unix(stat.Mtim.Unix())}
	f.recordCount = min(max(0, stat.Size-f.blockLength)/recordSize, maxRecordCount)
	index := make([]byte, f.recordCount*recordSize)
	// The records that an error leaves unread are not intact.
	_, _ = file.ReadAt(index, f.blockLength)
	for encoded := range slices.Chunk(index, recordSize) {
		if r, isIntact := decodeRecord(encoded, selection.Family); isIntact && r.capability.ID == first.ID {
			f.records = append(f.records, r)
		}
	}
	slices.SortFunc(f.records, func(a, b record) int { return cmp.Compare(a.chunk.Offset, b.chunk.Offset) })
	return f, nil
}

// findPointer returns the block's pointer, if a server has accepted its digest.
func (f *blockFile) findPointer() (_ block.Pointer, isKnown bool) {
	for _, r := range f.records {
		if r.capability.IsWhole() {
			return r.capability.GetPointer(), true
		}
	}
	return block.Pointer{}, false
}

// isOtherBlock reports whether one of capabilities contradicts the digest of the cached block.
func (f *blockFile) isOtherBlock(capabilities []block.Range) bool {
	pointer, isKnown := f.findPointer()
	return isKnown && pointer.Authorize(capabilities, nil) != nil
}

func (f *blockFile) hasCapability(capability block.Range) bool {
	return slices.ContainsFunc(f.records, func(r record) bool { return r.capability == capability })
}

// authorizes reports whether a server is known to accept selection. Without the digest, a MAC can only be recognized.
func (f *blockFile) authorizes(selection block.Selection) bool {
	if pointer, isKnown := f.findPointer(); isKnown {
		return pointer.Authorize(selection.Ranges, selection.Spans) == nil
	}
	var granted []block.Span
	for _, capability := range selection.Ranges {
		if !f.hasCapability(capability) {
			return false
		}
		granted = append(granted, capability.Span)
	}
	return len(subtractSpans(selection.Spans, block.JoinSpans(granted))) == 0
}

// listSpans returns the bytes that the file has, as ascending and disjoint spans.
func (f *blockFile) listSpans() (spans []block.Span) {
	for _, r := range f.records {
		if r.chunk.Length > 0 {
			spans = append(spans, r.chunk)
		}
	}
	return block.JoinSpans(spans)
}

// readSpans copies those bytes of spans that the file has to their positions in output.
func (f *blockFile) readSpans(spans []block.Span, output []byte) error {
	for _, span := range spans {
		for _, r := range f.records {
			if start, end := max(span.Offset, r.chunk.Offset), min(span.End(), r.chunk.End()); start < end {
				if err := f.readChunk(r, start, output[start-span.Offset:end-span.Offset]); err != nil {
					return err
				}
			}
		}
		output = output[span.Length:]
	}
	return nil
}

// readChunk verifies the chunk of r, and fills output with its bytes from the block's offset start on.
func (f *blockFile) readChunk(r record, start uint32, output []byte) error {
	chunk := output
	if len(output) < int(r.chunk.Length) {
		whole := buffer.Get(int(r.chunk.Length))
		defer whole.Release()
		chunk = whole.Bytes
		defer copy(output, chunk[start-r.chunk.Offset:])
	}
	if _, err := f.ReadAt(chunk, int64(r.chunk.Offset)); err != nil {
		return err
	}
	if crc := block.ComputeCRC(chunk); crc != r.crc {
		return fmt.Errorf("offset=%d length=%d has crc=%08x, expected %08x", r.chunk.Offset, r.chunk.Length, crc, r.crc)
	}
	return nil
}

// recordUse delays the file's eviction.
func (f *blockFile) recordUse() {
	if now := time.Now(); now.Sub(f.modifiedAt) > useResolution {
		// A failure only makes the eviction earlier.
		_ = os.Chtimes(f.Name(), now, now)
	}
}

// addSelection writes the bytes and the capabilities of selection that the locked file lacks.
func (f *blockFile) addSelection(selection block.Selection, content []byte) error {
	if f.recordCount == maxRecordCount || f.isOtherBlock(selection.Ranges) {
		if err := f.Truncate(0); err != nil {
			return err
		}
		f.records, f.recordCount = nil, 0
	}
	var index []byte
	for _, capability := range selection.Ranges[1:] {
		if !f.hasCapability(capability) {
			index = record{capability: capability}.appendEncoded(index, selection.Family)
		}
	}
	isRecorded, present := f.hasCapability(selection.Ranges[0]), f.listSpans()
	for _, span := range selection.Spans {
		for _, added := range subtractSpans([]block.Span{span}, present) {
			data := content[added.Offset-span.Offset:][:added.Length]
			if _, err := f.WriteAt(data, int64(added.Offset)); err != nil {
				return err
			}
			index, isRecorded = appendChunkRecords(index, selection, added.Offset, data), true
		}
		content = content[span.Length:]
	}
	if !isRecorded {
		index = record{capability: selection.Ranges[0]}.appendEncoded(index, selection.Family)
	}
	_, err := f.WriteAt(index, f.blockLength+f.recordCount*recordSize)
	return err
}

// appendChunkRecords divides data, which is at offset, at the multiples of maxChunkSize.
func appendChunkRecords(index []byte, selection block.Selection, offset uint32, data []byte) []byte {
	for len(data) > 0 {
		chunk := block.Span{Offset: offset, Length: min(uint32(len(data)), maxChunkSize-offset%maxChunkSize)}
		added := record{selection.Ranges[0], chunk, block.ComputeCRC(data[:chunk.Length])}
		index = added.appendEncoded(index, selection.Family)
		offset, data = chunk.End(), data[chunk.Length:]
	}
	return index
}

// estimateAllocation returns at least the disk space that addSelection takes.
func estimateAllocation(selection block.Selection) int64 {
	size, recordCount := 0, len(selection.Ranges)
	for _, span := range selection.Spans {
		size += int((span.End()+pageSize-1)/pageSize-span.Offset/pageSize) * pageSize
		recordCount += 2 + int(span.Length/maxChunkSize)
	}
	return int64(size + (1+recordCount*recordSize/pageSize)*pageSize)
}

// subtractSpans returns the parts of spans that are not in removed. All three lists are ascending and disjoint.
func subtractSpans(spans, removed []block.Span) (remaining []block.Span) {
	for _, span := range spans {
		offset := span.Offset
		for _, other := range removed {
			if other.Offset < span.End() && other.End() > offset {
				if other.Offset > offset {
					remaining = append(remaining, block.Span{Offset: offset, Length: other.Offset - offset})
				}
				offset = other.End()
			}
		}
		if offset < span.End() {
			remaining = append(remaining, block.Span{Offset: offset, Length: span.End() - offset})
		}
	}
	return remaining
}

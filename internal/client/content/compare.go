package content

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// comparedChunkCount is the number of chunks into which CompareBlock divides a slot without a checksum.
const comparedChunkCount = 128

// CompareBlock returns ascending extents of the file outside of which the block at index equals content. Missing bytes
// of content count as zeros. It downloads no data: servers compute the signatures of a slot that has no checksum.
func (r *Reader) CompareBlock(ctx context.Context, index uint64, content []byte) ([]Extent, error) {
	slot, err := r.tree.Lookup(ctx, index)
	if err != nil {
		return nil, err
	}
	offset, length := r.tree.GetOffset(index), max(int64(len(content)), int64(slot.GetLength()))
	var equal extentSet
	if checksum, isKnown := slot.GetChecksum(); isKnown && checksum.Digest == ComputeDigest(content) {
		return nil, nil
	} else if !isKnown && length == int64(len(content)) && len(trimZeros(content)) > 0 {
		equal = r.listEqualPositions(ctx, index, slot, content)
	}
	differences := equal.listGaps(0, length)
	for i := range differences {
		differences[i].Offset += offset
	}
	return differences, ctx.Err()
}

// listEqualPositions omits the slices whose signatures are unavailable. A read of them then reports the cause.
func (r *Reader) listEqualPositions(ctx context.Context, index uint64, slot tree.Slot, content []byte) extentSet {
	var equal, covered extentSet
	input := searchInput{offset: r.tree.GetOffset(index), head: content}
	chunkSize := max(r.tree.BlockSize/comparedChunkCount, block.MinSignatureChunkSize)
	for _, chunk := range r.stream.client.requestSignatures(ctx, r.tree.Root, index, slot, chunkSize) {
		if found, isEqual := input.matchSignature(chunk, 0); isEqual {
			equal.add(found.Offset-input.offset, found.End()-input.offset)
		}
	}
	for _, slice := range slot.Slices {
		covered.add(int64(slice.Position), int64(slice.GetEndPosition()))
	}
	for _, gap := range covered.listGaps(0, int64(len(content))) {
		if len(trimZeros(content[gap.Offset:gap.End()])) == 0 {
			equal.add(gap.Offset, gap.End())
		}
	}
	return equal
}

package content

import (
	"bytes"
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// comparedChunkCount is the number of chunks into which CompareBlock divides a slot without a checksum.
const comparedChunkCount = 128

// CompareBlock returns ascending extents of the file outside of which the block at index equals content. Missing bytes
// of content count as zeros. Servers compute the signatures of a slot that has no checksum.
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
		if equal, err = r.listEqualPositions(ctx, index, slot, content); err != nil {
			return r.compareDownloaded(ctx, offset, content)
		}
	}
	differences := equal.listGaps(0, length)
	for i := range differences {
		differences[i].Offset += offset
	}
	return differences, ctx.Err()
}

// compareDownloaded serves a slot without signatures. Unlike their request, a read waits for a server that is down.
func (r *Reader) compareDownloaded(ctx context.Context, offset int64, content []byte) ([]Extent, error) {
	stored := buffer.Get(int(min(int64(r.tree.BlockSize), r.Size()-offset)))
	defer stored.Release()
	err := r.stream.readFull(ctx, stored.Bytes, offset, r.Size())
	if err != nil || bytes.Equal(trimZeros(stored.Bytes), trimZeros(content)) {
		return nil, err
	}
	return []Extent{{offset, int64(len(content))}}, nil
}

func (r *Reader) listEqualPositions(
	ctx context.Context, index uint64, slot tree.Slot, content []byte,
) (extentSet, error) {
	var equal, covered extentSet
	input := searchInput{offset: r.tree.GetOffset(index), head: content}
	chunkSize := max(r.tree.BlockSize/comparedChunkCount, block.MinSignatureChunkSize)
	chunks, err := r.stream.client.requestSignatures(ctx, r.tree.Root, index, slot, chunkSize)
	for _, chunk := range chunks {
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
	return equal, err
}

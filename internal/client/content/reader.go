package content

import (
	"context"
	"io"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// Reader reads one version. It follows only immutable pointers, so it returns that version's bytes or an error. It is
// safe for concurrent use.
type Reader struct {
	tree   tree.Tree
	stream *stream
}

// NewReader validates root. It does no I/O.
func (c *Client) NewReader(root *protocol.Root) (*Reader, error) {
	version, err := c.openTree(root)
	if err != nil {
		return nil, err
	}
	reader := &Reader{tree: version, stream: c.newStream(version.Root, version.Lookup)}
	reader.stream.isImmutable = true
	return reader, nil
}

// Size returns the file size.
func (r *Reader) Size() int64 { return r.tree.Size }

// ReadAt has the semantics of io.ReaderAt. It reads ahead for a caller that reads sequentially.
func (r *Reader) ReadAt(ctx context.Context, p []byte, offset int64) (int, error) {
	p, endError := clipRead(p, offset, r.Size())
	if len(p) == 0 {
		return 0, endError
	}
	if err := r.stream.readFull(ctx, p, offset, r.Size()); err != nil {
		return 0, err
	}
	return len(p), endError
}

// WriteRange writes length bytes from offset, or as many as the file has, straight from the network buffers to w.
func (r *Reader) WriteRange(ctx context.Context, w io.Writer, offset, length int64) (written int64, err error) {
	if offset < 0 || length < 0 {
		return 0, errcode.InvalidArgument.Errorf("read offset=%d and length=%d must not be negative", offset, length)
	}
	extent := Extent{offset, min(length, r.Size()-offset)}
	err = r.stream.readRange(ctx, extent, func(chunk []byte) error {
		count, err := w.Write(chunk)
		written += int64(count)
		if err == nil && count < len(chunk) {
			return io.ErrShortWrite
		}
		return err
	})
	return written, err
}

// Extents yields the maximal runs of blocks that are not holes, clipped to [offset, Size). It reads no data block.
func (r *Reader) Extents(ctx context.Context, offset int64) iter.Seq2[Extent, error] {
	first, _ := r.tree.SplitOffset(max(offset, 0))
	return coalesceExtents(func(yield func(Extent, error) bool) {
		for entry, err := range r.tree.Entries(ctx, first) {
			if !yield(
				newExtent(max(r.tree.GetOffset(entry.Index), offset), min(r.tree.GetOffset(entry.Index+1), r.Size())), err) {
				return
			}
		}
	})
}

// CountDataBlocks counts the slots that are not holes, up to limit.
func (r *Reader) CountDataBlocks(ctx context.Context, limit int) (count int, err error) {
	if limit <= 0 {
		return 0, errcode.InvalidArgument.Errorf("limit=%d must be positive", limit)
	}
	for _, err = range r.tree.Entries(ctx, 0) {
		if count++; err != nil || count == limit {
			break
		}
	}
	return count, err
}

// GetDigest returns what ComputeDigest returns for the content of a block. It reads only a slot that has no
// checksum.
func (r *Reader) GetDigest(ctx context.Context, blockIndex uint64) (block.Digest, error) {
	slot, err := r.tree.Lookup(ctx, blockIndex)
	if checksum, isKnown := slot.GetChecksum(); isKnown {
		return checksum.Digest, err
	}
	content := buffer.Get(min(int(slot.GetLength()), r.tree.BlockSize))
	defer content.Release()
	if err := r.stream.readFull(ctx, content.Bytes, r.tree.GetOffset(blockIndex), r.Size()); err != nil {
		return block.Digest{}, err
	}
	return ComputeDigest(content.Bytes), nil
}

// Close releases the blocks that were read ahead.
func (r *Reader) Close() { r.stream.runs.releaseRuns() }

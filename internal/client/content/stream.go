package content

import (
	"context"
	"io"
	"math"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// A stream loads at most this far ahead.
	maxWindowBlocks = 64
	maxWindowSize   = 32 << 20
)

// stream reads byte ranges of a file, loading its blocks in parallel. It is safe for concurrent use.
type stream struct {
	client *Client
	// geometry supplies the family and the block size.
	geometry tree.Root
	lookup   func(ctx context.Context, index uint64) (block.Pointer, error)
	runs     runTable
}

func (c *Client) newStream(geometry tree.Root, lookup func(context.Context, uint64) (block.Pointer, error)) *stream {
	return &stream{client: c, geometry: geometry, lookup: lookup, runs: runTable{pool: c.readAhead}}
}

// clipRead returns the part of p that a file of the given size fills from offset, with the error of io.ReaderAt.
func clipRead(p []byte, offset, size int64) ([]byte, error) {
	if offset < 0 {
		return nil, errcode.InvalidArgument.Errorf("read offset %d is negative", offset)
	}
	if remaining := max(0, size-offset); remaining < int64(len(p)) {
		return p[:remaining], io.EOF
	}
	return p, nil
}

// readFull fills p from offset. If the read continues earlier ones, it leaves the following blocks loading.
func (s *stream) readFull(ctx context.Context, p []byte, offset int64) error {
	extent := Extent{offset, int64(len(p))}
	current, predictedEnd := s.runs.beginRead(extent)
	defer s.runs.endRead(current)
	return s.readBlocks(ctx, &current.window, extent, predictedEnd, func(chunk []byte) error {
		p = p[copy(p, chunk):]
		return nil
	})
}

// readRange passes the bytes of extent to consume, in order. A chunk is read-only and valid until consume returns.
func (s *stream) readRange(ctx context.Context, extent Extent, consume func(chunk []byte) error) error {
	var held window
	defer s.client.readAhead.releaseWindow(&held)
	return s.readBlocks(ctx, &held, extent, extent.End(), consume)
}

// readBlocks slides held over the blocks of extent, extending it as far as predictedEnd.
func (s *stream) readBlocks(
	ctx context.Context, held *window, extent Extent, predictedEnd int64, consume func([]byte) error,
) error {
	pool, blockSize := s.client.readAhead, s.geometry.BlockSize
	windowLength := uint64(min(maxWindowBlocks, maxWindowSize/blockSize))
	var reorderLength uint64
	if predictedEnd > extent.End() {
		reorderLength = min(s.geometry.CountBlocks(computeReorderDistance(extent)), 2*maxWindowBlocks)
	}
	var prefetched uint64
	for offset := extent.Offset; offset < extent.End(); {
		index, start := s.geometry.SplitOffset(offset)
		end := int(min(int64(blockSize), extent.End()-s.geometry.GetOffset(index)))
		pointer, err := s.lookup(ctx, index)
		if err != nil {
			return err
		}
		windowEnd := min(index+1+windowLength, s.geometry.CountBlocks(predictedEnd))
		pool.trimWindow(held, index-min(index, reorderLength), windowEnd+reorderLength)
		// A block that is read in part stays loaded for the next read. One that precedes others starts to load first.
		if end < blockSize || windowEnd > index+1 {
			pool.holdBlock(held, s.geometry.Family, index, pointer)
			prefetched = s.prefetchBlocks(ctx, held, max(prefetched, index+1), windowEnd)
		}
		err = s.client.readBlock(ctx, s.geometry, pointer, func(content []byte) error {
			return consumePadded(content, start, end, consume)
		})
		if err != nil {
			return err
		}
		offset += int64(end - start)
	}
	return nil
}

// prefetchBlocks starts to load the blocks [index, end), and returns the first index that it did not start. A lookup
// error ends prefetching for the current read, and is left for the read of that block to report.
func (s *stream) prefetchBlocks(ctx context.Context, held *window, index, end uint64) uint64 {
	for index = s.client.readAhead.skipHeldBlocks(held, index); index < end; index++ {
		pointer, err := s.lookup(ctx, index)
		if err != nil {
			return math.MaxUint64
		}
		if !s.client.readAhead.holdBlock(held, s.geometry.Family, index, pointer) {
			break
		}
	}
	return index
}

// consumePadded passes on the bytes [start, end) of content followed by zeros.
func consumePadded(content []byte, start, end int, consume func([]byte) error) error {
	boundary := min(max(len(content), start), end)
	if start < boundary {
		if err := consume(content[start:boundary]); err != nil {
			return err
		}
	}
	if boundary < end {
		return consume(zeros[:end-boundary])
	}
	return nil
}

// readBlock calls use with the stored bytes of a data block. It returns the load budget before that, because use may
// block on another stream of the same Client.
func (c *Client) readBlock(
	ctx context.Context, geometry tree.Root, pointer block.Pointer, use func(content []byte) error,
) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case pointer.IsHole():
		return use(nil)
	case int(pointer.Length) > geometry.BlockSize:
		return errcode.Corrupt.Errorf("data block %s has length=%d, above block_size=%d",
			pointer.ID, pointer.Length, geometry.BlockSize)
	}
	if err := c.loadBudget.acquire(ctx, int(pointer.Length)); err != nil {
		return err
	}
	load := c.blocks.StartLoad(geometry.Family, pointer)
	defer load.Release()
	content, err := load.Wait(ctx)
	c.loadBudget.release(int(pointer.Length))
	if err != nil {
		return err
	}
	return use(content)
}

package content

import (
	"context"
	"io"
	"math"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/block"
	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/tree"
)

const (
	// A stream loads at most this far ahead.
	maxWindowBlocks = 64
	maxWindowSize   = 32 << 20
	// minSequentialReads is how many reads must each start where the previous one ended before read-ahead begins.
	minSequentialReads = 2
	// reorderTolerance is how many read lengths from the expected offset a read may start without ending a sequential
	// run. The kernel sends the concurrent reads of a mount in no fixed order.
	reorderTolerance = 8
)

// stream reads byte ranges of a file, loading its blocks in parallel. It is safe for concurrent use.
type stream struct {
	client *Client
	// geometry supplies the family and the block size.
	geometry tree.Root
	lookup   func(ctx context.Context, index uint64) (block.Pointer, error)
	window   window

	mutex sync.Mutex
	// The current sequential run covers [runStart, runEnd).
	runStart, runEnd int64
	sequentialCount  int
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

// predictEnd records a read of [start, end), and returns the offset up to which loading ahead is likely to be useful.
// The distance equals the length of the sequential run, so at most half of what is loaded can be wasted.
func (s *stream) predictEnd(start, end int64) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch distance := max(start-s.runEnd, s.runEnd-start); {
	case distance == 0:
		s.sequentialCount++
	case distance > reorderTolerance*(end-start) || s.sequentialCount < minSequentialReads:
		s.runStart, s.runEnd, s.sequentialCount = start, end, 0
	}
	s.runEnd = max(s.runEnd, end)
	if s.sequentialCount < minSequentialReads {
		return end
	}
	return 2*s.runEnd - s.runStart
}

// readFull fills p from offset, and leaves blocks up to predictedEnd loading.
func (s *stream) readFull(ctx context.Context, p []byte, offset, predictedEnd int64) error {
	return s.readRange(ctx, Extent{offset, int64(len(p))}, predictedEnd, func(chunk []byte) error {
		p = p[copy(p, chunk):]
		return nil
	})
}

// readRange passes the bytes of extent to consume, in order. A chunk is read-only and valid until consume returns.
func (s *stream) readRange(ctx context.Context, extent Extent, predictedEnd int64, consume func(chunk []byte) error) error {
	pool, blockSize := s.client.readAhead, s.geometry.BlockSize
	windowLength := uint64(min(maxWindowBlocks, maxWindowSize/blockSize))
	var reorderLength uint64
	if predictedEnd > extent.End() {
		reorderLength = min(s.geometry.CountBlocks(reorderTolerance*extent.Length), windowLength/4)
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
		pool.trimWindow(&s.window, index-min(index, reorderLength), windowEnd+reorderLength)
		// A block that is read in part stays loaded for the next read. One that precedes others starts to load first.
		if end < blockSize || windowEnd > index+1 {
			pool.holdBlock(&s.window, s.geometry.Family, index, pointer)
			prefetched = s.prefetchBlocks(ctx, max(prefetched, index+1), windowEnd)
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
func (s *stream) prefetchBlocks(ctx context.Context, index, end uint64) uint64 {
	for index = s.client.readAhead.skipHeldBlocks(&s.window, index); index < end; index++ {
		pointer, err := s.lookup(ctx, index)
		if err != nil {
			return math.MaxUint64
		}
		if !s.client.readAhead.holdBlock(&s.window, s.geometry.Family, index, pointer) {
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
func (c *Client) readBlock(ctx context.Context, geometry tree.Root, pointer block.Pointer, use func(content []byte) error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case pointer.IsHole():
		return use(nil)
	case int(pointer.Length) > geometry.BlockSize:
		return errcode.Corrupt.Errorf("data block %s has length=%d, above block_size=%d", pointer.ID, pointer.Length, geometry.BlockSize)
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

func (s *stream) releaseWindow() { s.client.readAhead.trimWindow(&s.window, 0, 0) }

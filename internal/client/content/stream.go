package content

import (
	"context"
	"io"
	"slices"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// stream reads byte ranges of a file, loading its blocks in parallel. It is safe for concurrent use.
type stream struct {
	client *Client
	// geometry supplies the family and the block size.
	geometry tree.Root
	lookup   func(ctx context.Context, index uint64) (tree.Slot, error)
	// isImmutable means that lookup reads the tree of geometry.
	isImmutable bool
	runs        runTable
}

func (c *Client) newStream(geometry tree.Root, lookup func(context.Context, uint64) (tree.Slot, error)) *stream {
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

// readFull fills p from offset, in a file of fileSize bytes. If the read continues earlier ones, it leaves the
// following bytes loading.
func (s *stream) readFull(ctx context.Context, p []byte, offset, fileSize int64) error {
	extent := Extent{offset, int64(len(p))}
	current, expected := s.runs.beginRead(extent, fileSize)
	defer s.runs.endRead(current)
	return s.readSlots(ctx, &current.window, extent, expected, newCopier(p))
}

// newCopier returns a function that fills destination with consecutive chunks.
func newCopier(destination []byte) func(chunk []byte) error {
	return func(chunk []byte) error {
		destination = destination[copy(destination, chunk):]
		return nil
	}
}

// readRange passes the bytes of extent to consume, in order. A chunk is read-only and valid until consume returns.
func (s *stream) readRange(ctx context.Context, extent Extent, consume func(chunk []byte) error) error {
	var held window
	defer s.client.readAhead.releaseWindow(&held)
	return s.readSlots(ctx, &held, extent, prediction{Extent: extent, isFinal: true}, consume)
}

// readSlots slides held over the slots of extent, extending it up to the end of expected.
func (s *stream) readSlots(
	ctx context.Context, held *window, extent Extent, expected prediction, consume func([]byte) error,
) error {
	if s.isImmutable {
		prefetched, err := s.client.blocks.PrefetchRange(ctx, s.geometry, extent.Offset, expected.End()-extent.Offset)
		defer prefetched.Release()
		if err != nil {
			return err
		}
	}
	for offset := extent.Offset; offset < extent.End(); {
		index, start := s.geometry.SplitOffset(offset)
		current := newExtent(offset, min(extent.End(), s.geometry.GetOffset(index+1)))
		parts, err := s.listParts(ctx, current)
		if err != nil {
			return err
		}
		s.client.readAhead.advanceWindow(held, offset-expected.reorderDistance)
		isLast := expected.End() <= current.End()
		if !isLast {
			s.extendWindow(ctx, held, offset, expected)
		}
		read := slotRead{
			family: s.geometry.Family, parts: parts, start: uint32(start), end: uint32(start) + uint32(current.Length),
			scanLength: expected.Length, isSingle: isLast && offset == extent.Offset,
		}
		if err := s.client.consumeParts(ctx, read, consume); err != nil {
			return err
		}
		offset = current.End()
	}
	return nil
}

// extendWindow starts to load as much from offset on as the pool permits. It leaves a lookup error for the read of
// that slot to report.
func (s *stream) extendWindow(ctx context.Context, held *window, offset int64, expected prediction) {
	pool := s.client.readAhead
	for range maxWindowBlocks {
		extent := pool.planExtension(held, offset, expected, int64(s.geometry.BlockSize))
		if extent.Length == 0 {
			return
		}
		parts, err := s.listParts(ctx, extent)
		if err != nil {
			return
		}
		parts = s.addPartsOfSameBlocks(ctx, parts, extent, expected.End())
		pool.holdExtent(held, extent, func() blockio.Fetch {
			return s.client.blocks.StartFetch(ctx, s.geometry.Family, parts, expected.Length, nil)
		})
	}
}

// addPartsOfSameBlocks extends the parts of a whole slot by those of the next slot, up to end, that are in the same
// blocks. After a shift every block spans two slots, and would otherwise cost two seeks.
func (s *stream) addPartsOfSameBlocks(
	ctx context.Context, parts []blockio.Part, slot Extent, end int64,
) []blockio.Part {
	isPartial := func(part blockio.Part) bool { return !part.Range.IsWhole() }
	if slot.Length < int64(s.geometry.BlockSize) || slot.End() >= end || !slices.ContainsFunc(parts, isPartial) {
		return parts
	}
	// The read of the next slot reports an error.
	following, _ := s.listParts(ctx, Extent{slot.End(), min(slot.Length, end-slot.End())})
	return append(parts, slices.DeleteFunc(following, func(next blockio.Part) bool {
		return !slices.ContainsFunc(parts, func(part blockio.Part) bool { return part.Range.ID == next.Range.ID })
	})...)
}

// listParts returns the stored bytes of an extent that lies within one slot.
func (s *stream) listParts(ctx context.Context, extent Extent) ([]blockio.Part, error) {
	index, start := s.geometry.SplitOffset(extent.Offset)
	slot, err := s.lookup(ctx, index)
	if int(slot.GetLength()) > s.geometry.BlockSize {
		return nil, errcode.Corrupt.Errorf("the block at index %d has length=%d, above block_size=%d",
			index, slot.GetLength(), s.geometry.BlockSize)
	}
	return blockio.AppendParts(nil, slot, block.Span{Offset: uint32(start), Length: uint32(extent.Length)}), err
}

// slotRead is the positions [start, end) of a slot, with the ascending parts within them. The other bytes are zeros.
type slotRead struct {
	family     block.FamilyID
	parts      []blockio.Part
	start, end uint32
	// scanLength is that of blockio.Client.StartFetch.
	scanLength int64
	// isSingle means that the read is a whole operation, whose refusal wastes no other work.
	isSingle bool
}

// consumeParts passes the bytes of read to consume. It returns the load budget before that, because consume may block
// on another stream of the same Client.
func (c *Client) consumeParts(ctx context.Context, read slotRead, consume func([]byte) error) error {
	length := int(read.end - read.start)
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := c.loadBudget.acquire(ctx, length); err != nil {
		return err
	}
	var gate *blockio.Gate
	var unreleasedLength atomic.Int64
	unreleasedLength.Store(int64(length))
	releaseBudget := func() { c.loadBudget.release(int(unreleasedLength.Swap(0))) }
	if read.isSingle {
		gate = c.blocks.NewGate(releaseBudget)
	}
	fetch := c.blocks.StartFetch(ctx, read.family, read.parts, read.scanLength, gate)
	defer gate.Open()
	defer fetch.Release()
	chunks, err := read.appendChunks(ctx, make([][]byte, 0, 3), fetch)
	releaseBudget()
	for _, chunk := range chunks {
		if err == nil && len(chunk) > 0 {
			err = consume(chunk)
		}
	}
	return err
}

// appendChunks waits for fetch, and appends its bytes and the zeros around them.
func (r slotRead) appendChunks(ctx context.Context, chunks [][]byte, fetch blockio.Fetch) ([][]byte, error) {
	position := r.start
	for _, fragment := range fetch {
		content, err := fragment.Wait(ctx)
		if err != nil {
			return nil, err
		}
		chunks, position = append(chunks, zeros[:fragment.Position-position], content), fragment.Position+fragment.Length
	}
	return append(chunks, zeros[:r.end-position]), nil
}

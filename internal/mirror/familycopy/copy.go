package familycopy

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// maxBlocksPerPut bounds a put of small blocks, and the gets that it waits for.
	maxBlocksPerPut = 256
	// maxMixedPutSize bounds a put with nodes of several levels.
	maxMixedPutSize = 512 << 10
)

// planCopy is one run of Plan.Copy.
type planCopy struct {
	*Plan
	upload *blockio.Upload
	// countSent is called with the planned size of each put that has succeeded.
	countSent func(int64)
	// derivedRanges has the capabilities that servers have narrowed.
	derivedRanges map[derivation]block.Range
}

type derivation struct {
	held block.Range
	span block.Span
}

// Copy uploads what the destination lacks, and returns the copy of each root. family is that of the references, if
// there are any. countSent is told of the progress, concurrently. Copy may be called once.
func (p *Plan) Copy(
	ctx context.Context, upload *blockio.Upload, family block.FamilyID, countSent func(int64),
) (map[tree.Root]tree.Root, error) {
	p.destination.Family = family
	c := &planCopy{Plan: p, upload: upload, countSent: countSent, derivedRanges: map[derivation]block.Range{}}
	pointers := make([]block.Pointer, len(p.missing))
	group := sched.NewGroup(p.copier.scheduler, 0)
	group.Go(func() error { return c.copyBlocks(ctx, pointers) })
	if err := cmp.Or(c.deriveRanges(ctx), group.Wait()); err != nil {
		return nil, err
	}
	for index, missing := range p.missing {
		p.ranges.addCopiedBlock(missing, pointers[index])
	}
	copies, err := c.putSingleSlotRoots(ctx)
	if err == nil {
		err = c.putNodes(ctx)
	}
	for _, root := range p.roots {
		copied := root
		copied.Pointer, copied.Family = p.copiedNodes[root.Pointer.ID], family
		copies[root] = copied
	}
	return copies, err
}

// runBatches divides count items into puts, and calls put concurrently with the range of each, within the Budget.
func (c *planCopy) runBatches(
	ctx context.Context, count int, getSize func(int) int, put func(start, end int) error,
) error {
	budget, group := c.copier.buffer, sched.NewGroup(c.copier.scheduler, 0)
	for next := 0; next < count && group.Err() == nil; {
		start, size := next, int64(getSize(next))
		for next++; next < min(count, start+maxBlocksPerPut) && size+int64(getSize(next)) <= budget.getBatchSize(); next++ {
			size += int64(getSize(next))
		}
		if err := budget.acquireBytes(ctx, size); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		end := next
		group.Go(func() error {
			defer budget.releaseBytes(size)
			err := put(start, end)
			if err == nil {
				c.countSent(size)
			}
			return err
		})
	}
	return group.Wait()
}

// copyBlocks sets the pointer of each missing block.
func (c *planCopy) copyBlocks(ctx context.Context, pointers []block.Pointer) error {
	getSize := func(index int) int { return int(c.missing[index].length) }
	return c.runBatches(ctx, len(c.missing), getSize, func(start, end int) error {
		storage, err := c.downloadBlocks(ctx, c.missing[start:end])
		defer storage.Release()
		if err != nil {
			return err
		}
		contents, remaining := make([]blockio.Block, end-start), storage.Bytes
		for index := range contents {
			length := getSize(start + index)
			// No stored block ends in a zero.
			if stored := bytes.TrimRight(remaining[:length], "\x00"); len(stored) > 0 {
				contents[index] = blockio.NewBlock(stored)
			}
			remaining = remaining[length:]
		}
		return c.upload.Put(ctx, c.destination.Family, func(batch *blockio.Batch) error {
			for index, content := range contents {
				if !content.IsEmpty() {
					pointers[start+index] = batch.Add(content)
				}
			}
			return nil
		})
	})
}

// downloadBlocks returns the bytes of blocks in order. The caller releases the buffer, also after an error.
func (c *planCopy) downloadBlocks(ctx context.Context, blocks []missingBlock) (*buffer.Buffer, error) {
	var parts []blockio.Part
	var size uint32
	for _, missing := range blocks {
		for _, part := range missing.parts {
			part.Position += size
			parts = append(parts, part)
		}
		size += missing.length
	}
	storage := buffer.Get(int(size))
	fetch := c.copier.source.StartFetch(ctx, c.source.Family, parts, c.source.Size, nil)
	defer fetch.Release()
	for _, fragment := range fetch {
		content, err := fragment.Wait(ctx)
		if err != nil {
			return storage, err
		}
		copy(storage.Bytes[fragment.Position:], content)
	}
	return storage, nil
}

// deriveRanges has servers narrow the references' slices, so that a copy does not reveal the bytes that it overwrites.
func (c *planCopy) deriveRanges(ctx context.Context) error {
	var requests []derivation
	for slot := range c.scanSlots {
		for _, slice := range slot.ListSlices() {
			if copied, isFound := c.ranges.findRange(slice.Range); isFound && needsDerivation(copied, slice.Span) {
				request := derivation{copied.held, copied.locateSpan(slice.Span)}
				if _, exists := c.derivedRanges[request]; !exists {
					c.derivedRanges[request], requests = block.Range{}, append(requests, request)
				}
			}
		}
	}
	results := make([]block.Range, len(requests))
	err := c.copier.runRequests(ctx, len(requests), func(index int) error {
		request := requests[index]
		ranges, err := c.copier.destination.DeriveRanges(ctx, block.Selection{
			Family: c.destination.Family, Ranges: []block.Range{request.held}, Spans: []block.Span{request.span},
		})
		if err == nil {
			results[index] = ranges[0]
		}
		return err
	})
	for index, request := range requests {
		c.derivedRanges[request] = results[index]
	}
	return err
}

func (c *planCopy) translateSlot(source tree.Slot) (tree.Slot, error) {
	var translated []tree.Slice
	for _, slice := range source.ListSlices() {
		copied, isFound := c.ranges.findRange(slice.Range)
		held, span := copied.held, copied.locateSpan(slice.Span)
		switch {
		case isFound && span.Length == 0:
			continue
		case needsDerivation(copied, slice.Span):
			held, isFound = c.derivedRanges[derivation{held, span}]
		case isFound && span != held.Span:
			held = held.GetPointer().DeriveRange(span)
		}
		if !isFound {
			return tree.Slot{}, errcode.Internal.Errorf("offset=%d length=%d of block %s has no copy",
				slice.Offset, slice.Length, slice.ID)
		}
		translated = append(translated, tree.Slice{Position: slice.Position, Range: held})
	}
	checksum, _ := source.GetChecksum()
	return tree.NewSlot(translated, checksum), nil
}

func (c *planCopy) putSingleSlotRoots(ctx context.Context) (map[tree.Root]tree.Root, error) {
	copies := map[tree.Root]tree.Root{}
	for singles := range slices.Chunk(c.singleSlots, maxBlocksPerPut) {
		err := c.upload.Put(ctx, c.destination.Family, func(batch *blockio.Batch) error {
			empty := tree.Tree{Root: tree.Root{BlockSize: c.source.BlockSize, Fanout: c.source.Fanout}}
			empty.Family = c.destination.Family
			for _, single := range singles {
				slot, err := c.translateSlot(single.slot)
				edit := tree.Edit{Size: single.root.Size}
				if !slot.IsHole() {
					edit.Changes = []tree.Entry{{Slot: slot}}
				}
				if err == nil {
					copies[single.root], err = empty.Apply(ctx, edit, batch.AddNode)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return copies, err
		}
	}
	return copies, nil
}

// putNodes stores the new nodes from the leaves up. The highest levels share a put if they are small, which saves the
// round trips of each.
func (c *planCopy) putNodes(ctx context.Context) error {
	remaining := slices.Concat(c.newNodes...)
	for level := 0; len(remaining) > 0; level++ {
		// The nodes of one unit go in one put.
		units := [][]sourceNode{remaining}
		if measureNodes(remaining) > maxMixedPutSize {
			units = slices.Collect(slices.Chunk(c.newNodes[level], 1))
		}
		var mutex sync.Mutex
		stored := map[block.ID]block.Pointer{}
		getSize := func(index int) int { return measureNodes(units[index]) }
		err := c.runBatches(ctx, len(units), getSize, func(start, end int) error {
			pointers, err := c.putNodeBatch(ctx, slices.Concat(units[start:end]...))
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(stored, pointers)
			return err
		})
		if err != nil {
			return err
		}
		maps.Copy(c.copiedNodes, stored)
		remaining = remaining[len(stored):]
	}
	return nil
}

func measureNodes(nodes []sourceNode) (size int) {
	for _, original := range nodes {
		size += len(original.node.Bytes())
	}
	return size
}

// putNodeBatch takes nodes whose children have a copy, or precede them.
func (c *planCopy) putNodeBatch(ctx context.Context, originals []sourceNode) (map[block.ID]block.Pointer, error) {
	pointers := map[block.ID]block.Pointer{}
	return pointers, c.upload.Put(ctx, c.destination.Family, func(batch *blockio.Batch) error {
		for _, original := range originals {
			node, err := c.translateNode(original, pointers)
			if err != nil {
				return err
			}
			pointers[original.id] = batch.AddNode(node)
		}
		return nil
	})
}

func (c *planCopy) translateNode(
	original sourceNode, batchPointers map[block.ID]block.Pointer,
) (_ tree.Node, err error) {
	level, slots := original.node.Level(), make([]tree.Slot, original.node.Len())
	for index := range slots {
		switch {
		case level > 1:
			child := original.node.Slot(index).Pointer.ID
			slots[index].Pointer = cmp.Or(batchPointers[child], c.copiedNodes[child])
		case original.hasBaseSlot(index):
			slots[index] = original.baseCopy.Slot(index)
		default:
			if slots[index], err = c.translateSlot(original.node.Slot(index)); err != nil {
				return tree.Node{}, err
			}
		}
	}
	node, hasSlots := tree.NewNode(level, slots)
	if !hasSlots {
		return node, errcode.Corrupt.Errorf("tree node %s has only zeros below it", original.id)
	}
	return node, nil
}

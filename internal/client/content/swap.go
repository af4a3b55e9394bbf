package content

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

var errSwapFull = errors.New("the swap file is full")

// swapFile is an unlinked temporary file for partly written blocks. It exists only while it holds one.
type swapFile struct {
	maxAreaCount int

	mutex       sync.Mutex
	file        *os.File
	areaCount   int
	freeOffsets []int64
}

// swapArea holds one block at offset in file.
type swapArea struct {
	file   *os.File
	offset int64
}

func (s *swapFile) allocateArea() (area swapArea, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.areaCount == s.maxAreaCount {
		return area, errSwapFull
	}
	if s.areaCount == 0 {
		if s.file, err = os.CreateTemp("", "cowstore-swap-"); err != nil {
			return area, err
		}
		if err := os.Remove(s.file.Name()); err != nil {
			return area, errors.Join(err, s.file.Close())
		}
	}
	area = swapArea{s.file, int64(s.areaCount) * block.MaxSize}
	if last := len(s.freeOffsets) - 1; last >= 0 {
		area.offset, s.freeOffsets = s.freeOffsets[last], s.freeOffsets[:last]
	}
	s.areaCount++
	return area, nil
}

func (s *swapFile) releaseArea(area swapArea) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freeOffsets = append(s.freeOffsets, area.offset)
	if s.areaCount--; s.areaCount == 0 {
		s.file.Close()
		s.file, s.freeOffsets = nil, nil
	}
}

func (a swapArea) tryWrite(p []byte, position int) bool {
	_, err := a.file.WriteAt(p, a.offset+int64(position))
	return err == nil
}

func (a swapArea) readFull(p []byte, position int) error {
	if _, err := a.file.ReadAt(p, a.offset+int64(position)); err != nil {
		return fmt.Errorf("read a buffered block from the temporary directory: %s", err.Error())
	}
	return nil
}

// trySwapOut moves an unsealed block that a sequential writer is likely to finish to the swap file. Uploading it in
// parts would cost every reader a seek for each. It requires the mutex.
func (b *writeBuffer) trySwapOut(dirty *dirtyBlock) bool {
	isSequential := dirty.written[0].Offset == 0 || dirty.countWrittenBytes() >= b.base.BlockSize/packingDivisor
	isTruncated := dirty.written[len(dirty.written)-1].End() > int64(dirty.length)
	if b.isFlushing || !isSequential || isTruncated || dirty.isFinished(b.base.BlockSize) {
		return false
	}
	area, err := b.client.swap.allocateArea()
	if err != nil {
		return false
	}
	if hull := dirty.getHull(); !area.tryWrite(dirty.getBytes(hull), int(hull.Offset)) {
		b.client.swap.releaseArea(area)
		return false
	}
	b.removeBlocks(b.sealBlocks([]*dirtyBlock{dirty}))
	dirty.storage, dirty.area, dirty.isSealed, b.swapped[dirty.index] = nil, area, false, dirty
	return true
}

// tryWriteSwapped writes to the block at index in the swap file, unless it is not there or the write finishes it.
func (b *writeBuffer) tryWriteSwapped(index uint64, p []byte, position int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	dirty, ok := b.swapped[index]
	remainsUnwritten := func(gap Extent) bool { return int(gap.Offset) < position || int(gap.End()) > position+len(p) }
	if !ok || len(dirty.written) >= maxExtentsPerBlock ||
		!slices.ContainsFunc(dirty.written.listGaps(0, int64(b.base.BlockSize)), remainsUnwritten) ||
		!dirty.area.tryWrite(p, position) {
		return false
	}
	dirty.recordWrite(position, position+len(p))
	return true
}

// swapInBlocks moves every swapped block back to memory. It requires isFlushing.
func (b *writeBuffer) swapInBlocks(ctx context.Context) error {
	b.mutex.Lock()
	indexes := slices.Sorted(maps.Keys(b.swapped))
	b.mutex.Unlock()
	for _, index := range indexes {
		if err := b.modifyBlock(ctx, index, Extent{}, b.base.GetOffset(index+1), func(*dirtyBlock) {}); err != nil {
			return err
		}
	}
	return nil
}

// discardSwapped frees the swapped blocks in [first, end). It requires the mutex.
func (b *writeBuffer) discardSwapped(first, end uint64) {
	for index, dirty := range b.swapped {
		if index >= first && index < end {
			b.client.swap.releaseArea(dirty.area)
			delete(b.swapped, index)
		}
	}
}

package content

import (
	"cmp"
	"context"
	"math/bits"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// storageGrowthFactor keeps the bytes that are copied while a block fills below a tenth of it.
const storageGrowthFactor = 16

func roundCapacity(length int64) int {
	return max(block.MinSize, 1<<bits.Len64(uint64(max(length, 1)-1)))
}

// writeBytes writes p, which lies within one block, at offset in a file of fileSize bytes.
func (b *writeBuffer) writeBytes(ctx context.Context, p []byte, offset, fileSize int64) error {
	index, position := b.base.SplitOffset(offset)
	if b.tryWriteSwapped(index, p, position) {
		return nil
	}
	return b.modifyBlock(ctx, index, Extent{int64(position), int64(len(p))}, fileSize, func(dirty *dirtyBlock) {
		dirty.write(p, position)
	})
}

// modifyBlock runs modify on the dirty block at index, in a file of fileSize bytes, with storage for positions.
func (b *writeBuffer) modifyBlock(
	ctx context.Context, index uint64, positions Extent, fileSize int64, modify func(*dirtyBlock),
) error {
	maxCapacity := min(b.base.BlockSize, roundCapacity(fileSize))
	sealedLimit := min(maxSealedBlocks, maxSealedSize/b.base.BlockSize)
	var storage *buffer.Buffer
	for {
		if err := b.lockWhen(ctx, func() bool {
			return b.isUnsealed(index) && (storage != nil || b.sealedCount < sealedLimit)
		}); err != nil {
			b.client.releaseStorage(storage)
			return err
		}
		if refusal := b.refusal; refusal != nil {
			b.mutex.Unlock()
			b.client.releaseStorage(storage)
			return refusal
		}
		dirty := cmp.Or(b.blocks[index], b.swapped[index])
		hull := dirty.extendHull(positions)
		var err error
		if storage != nil {
			if dirty, err = b.attachStorage(cmp.Or(dirty, &dirtyBlock{index: index}), hull, storage); err != nil {
				b.mutex.Unlock()
				b.finishBlocks(nil, err)
				return err
			}
		}
		if dirty.hasStorageFor(hull) {
			modify(dirty)
			b.recordWrite(dirty)
			b.mutex.Unlock()
			return nil
		}
		capacity := max(int(hull.Length), min(maxCapacity, b.chooseCapacity(dirty, hull)))
		b.mutex.Unlock()
		if storage, err = b.client.allocateStorage(ctx, capacity); err != nil {
			return err
		}
	}
}

// chooseCapacity charges a patch or a small file by its length, so that thousands of them fit in the budget. dirty may
// be nil.
func (b *writeBuffer) chooseCapacity(dirty *dirtyBlock, hull Extent) int {
	switch {
	case hull.Offset == 0 && (b.isStreaming || len(b.finished) > 0):
		return b.base.BlockSize
	case dirty != nil && dirty.storage != nil:
		return max(roundCapacity(hull.Length), storageGrowthFactor*len(dirty.storage.Bytes))
	}
	return roundCapacity(hull.Length)
}

// attachStorage moves a new, swapped or smaller block to storage, which is long enough for the positions of hull.
func (b *writeBuffer) attachStorage(dirty *dirtyBlock, hull Extent, storage *buffer.Buffer) (_ *dirtyBlock, err error) {
	origin := 0
	if int(hull.End()) > len(storage.Bytes) {
		origin = min(int(hull.Offset), b.base.BlockSize-len(storage.Bytes))
	}
	if held := dirty.getHull(); held.Length > 0 {
		err = dirty.read(storage.Bytes[int(held.Offset)-origin:][:held.Length], int(held.Offset))
	}
	b.client.releaseStorage(dirty.storage)
	if b.swapped[dirty.index] != nil {
		b.discardSwapped(dirty.index, dirty.index+1)
	}
	if len(b.blocks) == 0 {
		b.element = b.client.registerBuffer(b)
	}
	dirty.storage, dirty.origin, b.blocks[dirty.index] = storage, origin, dirty
	return dirty, err
}

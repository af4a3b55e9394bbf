package checker

import (
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// content is the model of a file's bytes. Only its checksums change after it is built.
type content struct {
	blockSize, size int64
	// blocks has, for each block that was written, the parts of the writes that fall in it.
	blocks map[int64]*blockContent
}

// blockContent is shared by all versions that inherit the block.
type blockContent struct {
	writes synthetic.Content
	// checksum caches that of the first checksumSize bytes.
	checksumSize int64
	checksum     uint32
}

func (b *blockContent) getWrites() synthetic.Content {
	if b == nil {
		return nil
	}
	return b.writes
}

// applyChange returns the content after change, and the indexes of the blocks that it wrote or truncated.
func (c *content) applyChange(change *history.Change) (result *content, changedBlocks []int64) {
	if change.Splice != nil {
		return c.applySplice(change.Splice)
	}
	result = &content{blockSize: c.blockSize, size: c.size, blocks: map[int64]*blockContent{}}
	maps.Copy(result.blocks, c.blocks)
	if change.TruncatedSize > 0 {
		changedBlocks = result.truncateBlocks(change.TruncatedSize)
	}
	for _, write := range change.Writes {
		end := write.Offset + write.Length
		result.size = max(result.size, end)
		for index := write.Offset / c.blockSize; index*c.blockSize < end; index++ {
			part := clipWrites(synthetic.Content{write}, index*c.blockSize, (index+1)*c.blockSize)
			result.blocks[index] = &blockContent{
				writes: slices.Concat(dropCoveredWrites(result.blocks[index].getWrites(), write), part),
			}
			changedBlocks = append(changedBlocks, index)
		}
	}
	return result, changedBlocks
}

func (c *content) applySplice(splice *history.Splice) (result *content, changedBlocks []int64) {
	var writes synthetic.Content
	for _, block := range c.blocks {
		writes = append(writes, block.writes...)
	}
	empty := &content{blockSize: c.blockSize, size: c.size + splice.Inserted.Length - splice.RemovedLength}
	return empty.applyChange(&history.Change{Writes: writes.Splice(splice.Inserted, splice.RemovedLength)})
}

func (c *content) truncateBlocks(size int64) (changedBlocks []int64) {
	for index := size / c.blockSize; size < c.size && index*c.blockSize < c.size; index++ {
		c.blocks[index] = &blockContent{writes: clipWrites(c.blocks[index].getWrites(), 0, size)}
		changedBlocks = append(changedBlocks, index)
	}
	c.size = size
	return changedBlocks
}

func clipWrites(writes synthetic.Content, start, end int64) (clipped synthetic.Content) {
	for _, write := range writes {
		offset := max(write.Offset, start)
		if length := min(write.Offset+write.Length, end) - offset; length > 0 {
			write.Offset, write.Length = offset, length
			clipped = append(clipped, write)
		}
	}
	return clipped
}

// dropCoveredWrites keeps the list of a block that is patched for a whole run short.
func dropCoveredWrites(writes synthetic.Content, cover synthetic.Write) synthetic.Content {
	return slices.DeleteFunc(slices.Clone(writes), func(write synthetic.Write) bool {
		return write.Offset >= cover.Offset && write.Offset+write.Length <= cover.Offset+cover.Length
	})
}

func (c *content) getBlockLength(blockIndex int64) int64 {
	return min(max(c.size-blockIndex*c.blockSize, 0), c.blockSize)
}

// generateBlock returns a block's bytes, which the caller releases.
func (c *content) generateBlock(blockIndex int64) *buffer.Buffer {
	data := buffer.Get(int(c.getBlockLength(blockIndex)))
	_, _ = c.blocks[blockIndex].getWrites().ReadAt(data.Bytes, blockIndex*c.blockSize)
	return data
}

// computeChecksum returns what a read of the block must record.
func (c *content) computeChecksum(blockIndex int64) (size int64, checksum uint32) {
	block := c.blocks[blockIndex]
	if block == nil {
		block = &blockContent{}
	}
	if size = c.getBlockLength(blockIndex); block.checksumSize != size {
		data := c.generateBlock(blockIndex)
		defer data.Release()
		block.checksumSize, block.checksum = size, history.ComputeChecksum(data.Bytes)
	}
	return size, block.checksum
}

// listDataBlocks returns the indexes of the blocks that have a nonzero byte.
func (c *content) listDataBlocks() []int64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.blocks)), func(blockIndex int64) bool {
		data := c.generateBlock(blockIndex)
		defer data.Release()
		return !slices.ContainsFunc(data.Bytes, func(value byte) bool { return value != 0 })
	})
}

func (c *content) hasEqualBlock(other *content, blockIndex int64) bool {
	if c.blocks[blockIndex] == other.blocks[blockIndex] {
		return true
	}
	_, checksum := c.computeChecksum(blockIndex)
	_, otherChecksum := other.computeChecksum(blockIndex)
	return checksum == otherChecksum
}

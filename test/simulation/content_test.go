package simulation

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// fileContent models the bytes of one version. It is immutable.
type fileContent struct {
	size int64
	// blocks holds each block by index, without its trailing zeros. A block of zeros has no entry.
	blocks map[int64]string
}

// edit writes data at offset. Without data, it truncates the file to offset.
type edit struct {
	offset int64
	data   []byte
}

func (c fileContent) equals(other fileContent) bool {
	return c.size == other.size && maps.Equal(c.blocks, other.blocks)
}

func (c fileContent) listIndexes() []int64 { return slices.Sorted(maps.Keys(c.blocks)) }

// readBlock returns the block at index, which ends where the file does.
func (c fileContent) readBlock(index int64) []byte {
	data := make([]byte, min(max(c.size-index*blockSize, 0), blockSize))
	copy(data, c.blocks[index])
	return data
}

// setBlock is only for a fileContent under construction.
func (c fileContent) setBlock(index int64, data []byte) {
	if c.blocks[index] = string(bytes.TrimRight(data, "\x00")); c.blocks[index] == "" {
		delete(c.blocks, index)
	}
}

func (c fileContent) applyEdits(edits []edit) fileContent {
	result := fileContent{size: c.size, blocks: map[int64]string{}}
	maps.Copy(result.blocks, c.blocks)
	for _, next := range edits {
		if next.data == nil {
			result.size = next.offset
			maps.DeleteFunc(result.blocks, func(index int64, _ string) bool { return index > next.offset/blockSize })
			result.setBlock(next.offset/blockSize, result.readBlock(next.offset/blockSize))
			continue
		}
		result.size = max(result.size, next.offset+int64(len(next.data)))
		for offset, data := next.offset, next.data; len(data) > 0; {
			updated := result.readBlock(offset / blockSize)
			count := copy(updated[offset%blockSize:], data)
			result.setBlock(offset/blockSize, updated)
			offset, data = offset+int64(count), data[count:]
		}
	}
	return result
}

// touchesBlock reports whether the edit writes or removes any part of the block at index, in a file of the given size.
func (e edit) touchesBlock(index, size int64) bool {
	end := e.offset + int64(len(e.data))
	if e.data == nil {
		end = size
	}
	return max(e.offset, index*blockSize) < min(end, (index+1)*blockSize)
}

// canMerge is the precondition of a merge or a rebase.
func canMerge(base, current fileContent, edits []edit) bool {
	for _, index := range slices.Concat(base.listIndexes(), current.listIndexes()) {
		isTouched := slices.ContainsFunc(edits, func(next edit) bool { return next.touchesBlock(index, base.size) })
		if isTouched && base.blocks[index] != current.blocks[index] {
			return false
		}
	}
	return base.size == current.size
}

// drawOffset returns an offset that needs a tree of up to the given height. It uses only the first slots of each node,
// so that nodes are small and writers collide.
func drawOffset(random *rand.Rand, height int) int64 {
	var index int64
	for range height - 1 {
		index = (index + random.Int64N(2)) * tree.DefaultFanout
	}
	if height > 0 {
		index += random.Int64N(10)
	}
	return index*blockSize + pickRandom(random, 0, random.Int64N(64), random.Int64N(blockSize))
}

// drawEdits returns writes and truncations, of which most preserve a nonzero size.
func drawEdits(random *rand.Rand, size int64) []edit {
	edits := make([]edit, pickRandom(random, 1, 1, 1, 2, 5))
	for index := range edits {
		offset := drawOffset(random, pickRandom(random, 0, 1, 1, 2, 2, 3, 4))
		if size > 0 && random.IntN(5) > 0 {
			offset %= size
		}
		if edits[index].offset = offset; random.IntN(8) == 0 {
			continue
		}
		edits[index].data = drawData(random)
	}
	return edits
}

func drawData(random *rand.Rand) []byte {
	pattern := binary.LittleEndian.AppendUint64(nil,
		pickRandom(random, 0, random.Uint64(), random.Uint64(), random.Uint64()))
	return bytes.Repeat(pattern, pickRandom(random, 1, 2, 4, 8, blockSize/8, 1+random.IntN(6*blockSize/8)))
}

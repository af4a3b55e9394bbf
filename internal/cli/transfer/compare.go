package transfer

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

// scanBlocks yields, in order, the file range of each block of reader that overlaps one of extents.
func scanBlocks(reader *cowstore.Reader, extents []cowstore.Range) iter.Seq[cowstore.Range] {
	size, blockSize := reader.Size(), int64(reader.Info().BlockSize)
	slices.SortFunc(extents, func(a, b cowstore.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	return func(yield func(cowstore.Range) bool) {
		var offset int64
		for _, extent := range extents {
			offset = max(offset, extent.Offset/blockSize*blockSize)
			for ; offset < extent.Offset+extent.Length; offset += blockSize {
				if !yield(cowstore.Range{Offset: offset, Length: min(blockSize, size-offset)}) {
					return
				}
			}
		}
	}
}

// listExtentsOfBoth returns the ranges that are not holes in both file and reader.
func listExtentsOfBoth(file *os.File, reader *cowstore.Reader) ([]cowstore.Range, error) {
	localExtents, localErr := listLocalExtents(file, reader.Size())
	storedExtents, storedErr := reader.ListExtents()
	return append(localExtents, storedExtents...), cmp.Or(localErr, storedErr)
}

// compareBlock returns the ranges in which content differs from the block of reader at offset.
func compareBlock(reader *cowstore.Reader, offset int64, content []byte) ([]cowstore.Range, error) {
	return reader.CompareBlock(offset/int64(reader.Info().BlockSize), content)
}

func getBlockBuffer(reader *cowstore.Reader) *buffer.Buffer {
	return buffer.Get(int(min(int64(reader.Info().BlockSize), reader.Size())))
}

// isContentEqual compares a local file with a version by block digests. Sizes and times would be cheaper, but a tool
// that preserves times would then get a changed file skipped.
func (c *Copier) isContentEqual(localPath string, reader *cowstore.Reader) (bool, error) {
	if local, err := os.Lstat(localPath); err != nil || !local.Mode().IsRegular() || local.Size() != reader.Size() {
		return false, nil
	}
	file, err := os.Open(localPath)
	if err != nil {
		return false, err
	}
	defer file.Close()
	extents, err := listExtentsOfBoth(file, reader)
	if err != nil {
		return false, err
	}
	blockBuffer := getBlockBuffer(reader)
	defer blockBuffer.Release()
	for block := range scanBlocks(reader, extents) {
		content := blockBuffer.Bytes[:block.Length]
		if _, err := file.ReadAt(content, block.Offset); errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if differences, err := compareBlock(reader, block.Offset, content); err != nil || len(differences) > 0 {
			return false, err
		}
		// The comparison may stop at any block, so it is announced one block at a time.
		c.progress.AddTotal(block.Length)
		c.progress.Advance(block.Length)
	}
	return true, nil
}

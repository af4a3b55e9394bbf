package transfer

import (
	"bytes"
	"os"
	"slices"
	"syscall"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// maxComparedBlocks bounds the blocks of one file that are compared at once, within maxFileMemory.
const maxComparedBlocks = 8

// maxRepairedRanges bounds the reads that complete one local block. Each costs a seek and a round trip.
const maxRepairedRanges = 32

// reuseLocalBlocks gives partial every block of reader that is on the local disk already: in partial itself, left by a
// killed download, or in the file that it replaces. It returns the ranges to download, which read as zeros.
func (c *Copier) reuseLocalBlocks(reader *cowstore.Reader, partial partialFile) (missing []cowstore.Range, err error) {
	replaced := openRegularFile(partial.localPath, os.O_RDONLY)
	defer replaced.Close()
	if replaced == nil && !partial.isResumed {
		return c.listSelectedExtents(reader, cowstore.Range{Length: reader.Size()})
	}
	extents, err := listExtentsOfBoth(partial.File, reader)
	if err != nil {
		return nil, err
	}
	blocks := slices.Collect(scanBlocks(reader, extents))
	areReused, holeBytes := make([]bool, len(blocks)), reader.Size()
	group := sched.NewGroup(sched.System, maxComparedBlocks)
	for index := 0; index < len(blocks) && group.Err() == nil; index++ {
		holeBytes -= blocks[index].Length
		group.Go(func() (err error) {
			if areReused[index], err = partial.reuseBlock(reader, replaced, blocks[index]); areReused[index] {
				c.progress.Advance(blocks[index].Length)
			}
			return err
		})
	}
	err = group.Wait()
	for index, block := range blocks {
		switch last := len(missing) - 1; {
		case areReused[index]:
		case last >= 0 && missing[last].Offset+missing[last].Length == block.Offset:
			missing[last].Length += block.Length
		default:
			missing = append(missing, block)
		}
	}
	c.progress.Advance(holeBytes)
	return missing, err
}

// reuseBlock gives p the block of reader, or else zeros there. The bytes that it copies are those that it compared, so
// replaced may change meanwhile. replaced may be nil.
func (p partialFile) reuseBlock(reader *cowstore.Reader, replaced *os.File, block cowstore.Range) (bool, error) {
	blockBuffer := getBlockBuffer(reader)
	defer blockBuffer.Release()
	content := blockBuffer.Bytes[:block.Length]
	if p.isResumed {
		if isEqual, err := p.keepOrClearBlock(reader, block.Offset, content); isEqual || err != nil {
			return isEqual, err
		}
	}
	count, _ := replaced.ReadAt(content, block.Offset)
	if count == 0 {
		return false, nil
	}
	clear(content[count:])
	differences, err := compareBlock(reader, block.Offset, content)
	isUnrelated := len(differences) > 0 && differences[0].Length >= block.Length
	if err != nil || isUnrelated || len(differences) > maxRepairedRanges {
		return false, err
	}
	for _, changed := range differences {
		if _, err := reader.ReadAt(content[changed.Offset-block.Offset:][:changed.Length], changed.Offset); err != nil {
			return false, err
		}
	}
	_, err = (&sparseWriter{file: p.File, offset: block.Offset}).Write(content)
	return true, err
}

// keepOrClearBlock reports whether p has the block of reader at offset, and otherwise zeroes it. It overwrites content.
func (p partialFile) keepOrClearBlock(reader *cowstore.Reader, offset int64, content []byte) (bool, error) {
	if _, err := p.ReadAt(content, offset); err != nil {
		return false, err
	}
	differences, err := compareBlock(reader, offset, content)
	if err == nil && len(differences) > 0 && bytes.Count(content, []byte{0}) < len(content) {
		clear(content)
		_, err = p.WriteAt(content, offset)
	}
	return len(differences) == 0, err
}

// openRegularFile returns nil if localPath is not a regular file, or cannot be opened with flag.
func openRegularFile(localPath string, flag int) *os.File {
	if info, err := os.Lstat(localPath); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, _ := os.OpenFile(localPath, flag|syscall.O_NOFOLLOW, 0)
	return file
}

package transfer

import (
	"os"
	"syscall"

	"github.com/timbrel-animation/cowstore"
)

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
	blockBuffer := getBlockBuffer(reader)
	defer blockBuffer.Release()
	holeBytes := reader.Size()
	for block := range scanBlocks(reader, extents) {
		holeBytes -= block.Length
		digest, err := readBlockDigest(reader, block)
		if err != nil {
			return nil, err
		}
		isReused, err := partial.reuseBlock(replaced, blockBuffer.Bytes[:block.Length], block.Offset, digest)
		switch last := len(missing) - 1; {
		case err != nil:
			return nil, err
		case isReused:
			c.progress.Advance(block.Length)
		case last >= 0 && missing[last].Offset+missing[last].Length == block.Offset:
			missing[last].Length += block.Length
		default:
			missing = append(missing, block)
		}
	}
	c.progress.Advance(holeBytes)
	return missing, nil
}

// reuseBlock makes the len(content) bytes at offset have digest, or else be zeros. It overwrites content. The bytes
// that it copies are those that it hashed, so replaced may change meanwhile. replaced may be nil.
func (p partialFile) reuseBlock(replaced *os.File, content []byte, offset int64, digest cowstore.Digest) (bool, error) {
	if p.isResumed {
		if _, err := p.ReadAt(content, offset); err != nil {
			return false, err
		}
		switch cowstore.ComputeDigest(content) {
		case digest:
			return true, nil
		case cowstore.ComputeDigest(nil):
		default:
			clear(content)
			if _, err := p.WriteAt(content, offset); err != nil {
				return false, err
			}
		}
	}
	if _, err := replaced.ReadAt(content, offset); err != nil || cowstore.ComputeDigest(content) != digest {
		return false, nil
	}
	_, err := (&sparseWriter{file: p.File, offset: offset}).Write(content)
	return true, err
}

// openRegularFile returns nil if localPath is not a regular file, or cannot be opened with flag.
func openRegularFile(localPath string, flag int) *os.File {
	if info, err := os.Lstat(localPath); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, _ := os.OpenFile(localPath, flag|syscall.O_NOFOLLOW, 0)
	return file
}

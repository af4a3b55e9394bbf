// Package slotfile stores one small value durably, in a file that holds two checksummed copies of it. They are
// overwritten in place, one after the other, so a save is atomic and, after the first, needs no free space.
package slotfile

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// A slot is a CRC32C of all its other bytes, the size of the value, the value, and zeros.
const headerSize = 4 + 4

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// File is not safe for concurrent use. Load must precede the first Save.
type File struct {
	FS       vfs.FS
	Path     string
	SlotSize int
	// firstSlot is overwritten first. The other slot is valid if any is.
	firstSlot     int
	isNameDurable bool
}

// Load returns the value, or nil if none was ever saved. It returns errcode.Corrupt if both copies are damaged.
func (f *File) Load() ([]byte, error) {
	file, err := f.FS.Open(f.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, 2*f.SlotSize)
	size, err := file.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for index := range 2 {
		slot := content[index*f.SlotSize:][:f.SlotSize]
		if binary.LittleEndian.Uint32(slot) == crc32.Checksum(slot[4:], checksumTable) {
			f.firstSlot = 1 - index
			return slot[headerSize:][:binary.LittleEndian.Uint32(slot[4:])], nil
		}
	}
	if size <= f.SlotSize {
		return nil, nil // The first Save was interrupted.
	}
	return nil, errcode.Corrupt.Errorf("both copies in %s are damaged", f.Path)
}

// Save replaces the value. After an error, the file holds either the new value or the previous one.
func (f *File) Save(value []byte) error {
	if limit := f.SlotSize - headerSize; len(value) > limit {
		return errcode.LimitExceeded.Errorf("the value for %s has %d bytes, the limit is %d", f.Path, len(value), limit)
	}
	slot := make([]byte, f.SlotSize)
	binary.LittleEndian.PutUint32(slot[4:], uint32(copy(slot[headerSize:], value)))
	binary.LittleEndian.PutUint32(slot, crc32.Checksum(slot[4:], checksumTable))
	file, err := f.FS.OpenReadWrite(f.Path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for range 2 {
		if _, err := file.WriteAt(slices.Clone(slot), int64(f.firstSlot*f.SlotSize)); err != nil { // vfs may modify it.
			return err
		}
		if err := file.SyncData(); err != nil {
			return err
		}
		f.firstSlot = 1 - f.firstSlot
	}
	if !f.isNameDurable {
		err = atomicfile.SyncDirectory(f.FS.OpenDir, f.FS.PathDir(f.Path))
		f.isNameDurable = err == nil
	}
	return err
}

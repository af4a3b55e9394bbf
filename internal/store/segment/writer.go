package segment

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/buffer"
)

// maxWriteSize bounds the staging buffer. It lets a 4 MiB block and its tree nodes go out in one write.
const maxWriteSize = 5<<20 - PageSize

// Writer appends whole pages to a new segment. No page is written twice, so a torn write cannot damage earlier ones.
type Writer struct {
	directory      *Directory
	file           vfs.File
	isEntryDurable bool
}

// Create creates an empty segment.
func (d *Directory) Create(id ID) (*Writer, error) {
	file, err := d.fs.Create(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	requestDirectIO(file.Fd())
	return &Writer{directory: d, file: file}, nil
}

// Append writes the concatenation of parts, followed by zeros up to a page boundary.
func (w *Writer) Append(parts [][]byte) error {
	var length int64
	for _, part := range parts {
		length += int64(len(part))
	}
	stagingSize := int(min(RoundUp(length), maxWriteSize))
	pooled := buffer.Get(stagingSize + PageSize)
	defer pooled.Release()
	staging, filled := alignToPage(pooled.Bytes)[:stagingSize], 0
	for _, part := range parts {
		for len(part) > 0 {
			if filled == len(staging) {
				if _, err := w.file.Write(staging); err != nil {
					return err
				}
				filled = 0
			}
			copied := copy(staging[filled:], part)
			filled, part = filled+copied, part[copied:]
		}
	}
	staging = staging[:RoundUp(int64(filled))]
	clear(staging[filled:])
	_, err := w.file.Write(staging)
	return err
}

// alignToPage drops the bytes before the first page-aligned address of memory, as direct I/O requires.
func alignToPage(memory []byte) []byte {
	return memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%PageSize:]
}

// Sync makes everything that was appended durable.
func (w *Writer) Sync() error {
	if err := w.file.SyncData(); err != nil || w.isEntryDurable {
		return err
	}
	err := SyncDirectory(w.directory.fs, w.directory.path)
	w.isEntryDurable = err == nil
	return err
}

// Close closes the file without syncing it.
func (w *Writer) Close() error { return w.file.Close() }

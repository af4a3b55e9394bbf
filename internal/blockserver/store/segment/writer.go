package segment

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

// maxWriteSize bounds the staging buffer. It lets a 4 MiB block and its tree nodes go out in one write.
const maxWriteSize = 4<<20 + 128<<10

// A write of at least minPreallocationSize first allocates its exact length. Otherwise ext4 splits it over the
// remainders of its own, larger preallocations: 2.4 extents for each block of an aged store, against 1.0.
const minPreallocationSize = 256 << 10

// Writer appends whole pages to a new segment. It never rewrites a record's page, so a torn write damages no other.
type Writer struct {
	directory      *Directory
	id             ID
	file           vfs.File
	isEntryDurable bool
	isDirect       bool
	// appendedLength is at most fileLength. Both include the writes that failed.
	appendedLength, fileLength int64
}

// Create creates an empty segment. Calls to the Writers of one Directory must not overlap.
func (d *Directory) Create(id ID) (*Writer, error) {
	file, err := d.fs.Create(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Writer{directory: d, id: id, file: file}, nil
}

// Append writes the concatenation of parts, followed by zeros up to a page boundary. A direct write bypasses the page
// cache. The two kinds can share a file, because they never share a page.
func (w *Writer) Append(parts [][]byte, isDirect bool) error {
	if isDirect != w.isDirect {
		w.isDirect = isDirect
		setDirectIO(w.file.Fd(), isDirect)
	}
	var length int64
	for _, part := range parts {
		length += int64(len(part))
	}
	if length >= minPreallocationSize {
		// The write reports a full file system, and needs no preallocation.
		_ = w.file.Preallocate(w.appendedLength, RoundUp(length))
	}
	w.appendedLength += RoundUp(length)
	w.fileLength = max(w.fileLength, w.appendedLength)
	staging, filled := w.directory.getStagingBuffer(length), 0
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

// FillAheadIfGrown writes up to length zeros for later appends to overwrite, unless some are left.
func (w *Writer) FillAheadIfGrown(length int64) error {
	if w.appendedLength < w.fileLength || length <= 0 {
		return nil
	}
	length = min(RoundUp(length), maxWriteSize)
	zeros := w.directory.getStagingBuffer(length)[:length]
	clear(zeros)
	w.fileLength += length
	_, err := w.file.WriteAt(zeros, w.appendedLength)
	return err
}

// IsUnlinked reports whether another program has removed or replaced the file.
func (w *Writer) IsUnlinked() bool { return w.directory.isUnlinked(w.id, w.file) }

// GetFileLength returns an upper bound on the length of the file.
func (w *Writer) GetFileLength() int64 { return w.fileLength }

// getStagingBuffer returns whole pages at a page-aligned address, as direct I/O requires. They hold length bytes, or
// maxWriteSize if that is less.
func (d *Directory) getStagingBuffer(length int64) []byte {
	if int64(len(d.staging)) < min(length, maxWriteSize) {
		size := min(RoundUp(2*length), maxWriteSize)
		memory := make([]byte, size+PageSize)
		d.staging = memory[-uintptr(unsafe.Pointer(unsafe.SliceData(memory)))%PageSize:][:size]
	}
	return d.staging
}

// Sync makes everything that was appended durable.
func (w *Writer) Sync() error {
	if err := w.file.SyncData(); err != nil || w.isEntryDurable {
		return err
	}
	err := atomicfile.SyncDirectory(w.directory.fs.OpenDir, w.directory.path)
	w.isEntryDurable = err == nil
	return err
}

// Close closes the file without syncing it.
func (w *Writer) Close() error { return w.file.Close() }

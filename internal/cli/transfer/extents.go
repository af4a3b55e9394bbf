package transfer

import (
	"bytes"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// listLocalExtents returns the ranges of the first size bytes of file that are not holes.
func listLocalExtents(file *os.File, size int64) ([]cowstore.Range, error) {
	var extents []cowstore.Range
	for end := int64(0); end < size; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || start >= size {
			break
		} else if err != nil {
			return nil, err
		}
		if end, err = file.Seek(start, unix.SEEK_HOLE); err != nil {
			return nil, err
		}
		extents = append(extents, cowstore.Range{Offset: start, Length: min(end, size) - start})
	}
	return extents, nil
}

// localBlockSize is the smallest hole of common file systems.
const localBlockSize = 4096

// writebackSize is how much a download writes before it starts the writeback,
// so that the disk works during the transfer.
const writebackSize = 8 << 20

var zeroBlock [localBlockSize]byte

// sparseWriter writes to a range of file that already reads as zeros, and skips the local blocks that are all zeros.
// That restores the holes which are smaller than a stored block.
type sparseWriter struct {
	file   *os.File
	offset int64
	// dirtyBytes counts the bytes before offset whose writeback has not been started.
	dirtyBytes int64
}

func (w *sparseWriter) Write(data []byte) (int, error) {
	runStart := 0
	for start, end := 0, 0; start < len(data); start = end {
		end = min(start+localBlockSize-int((w.offset+int64(start))%localBlockSize), len(data))
		if !bytes.Equal(data[start:end], zeroBlock[:end-start]) {
			continue
		}
		if _, err := w.file.WriteAt(data[runStart:start], w.offset+int64(runStart)); err != nil {
			return runStart, err
		}
		runStart = end
	}
	count, err := w.file.WriteAt(data[runStart:], w.offset+int64(runStart))
	w.offset += int64(runStart + count)
	w.dirtyBytes += int64(runStart + count)
	if w.dirtyBytes >= writebackSize {
		// This only starts the writes. The final sync waits for them and reports their errors.
		_ = unix.SyncFileRange(int(w.file.Fd()), w.offset-w.dirtyBytes, w.dirtyBytes, unix.SYNC_FILE_RANGE_WRITE)
		w.dirtyBytes = 0
	}
	return runStart + count, err
}

// copyExtents calls copyExtent for each of a file's extents, and reports the holes between them as progress.
func (c *Copier) copyExtents(extents []cowstore.Range, size int64, copyExtent func(cowstore.Range) error) error {
	var end int64
	for _, extent := range extents {
		c.progress.Advance(extent.Offset - end)
		if err := copyExtent(extent); err != nil {
			return err
		}
		end = extent.Offset + extent.Length
	}
	c.progress.Advance(size - end)
	return nil
}

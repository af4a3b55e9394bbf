package index

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// residentFS keeps the open table files in memory, so that a lookup or a scan costs no seek. Pebble's block cache
// cannot do that: it fills by one seek for each block, and loses every table that a compaction rewrites.
type residentFS struct {
	vfs.FS
	availableBytes atomic.Int64
}

func newResidentFS(fileSystem vfs.FS, size int64) *residentFS {
	r := &residentFS{FS: fileSystem}
	r.availableBytes.Store(size)
	return r
}

// Open returns the plain file for a table that does not fit or cannot be read whole.
func (r *residentFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if r.availableBytes.Add(-info.Size()) >= 0 {
		if content, err := readOffHeap(file, int(info.Size())); err == nil {
			return &residentFile{File: file, owner: r, content: content}, nil
		}
	}
	r.availableBytes.Add(info.Size())
	return file, nil
}

// readOffHeap avoids the Go heap, which grows to a multiple of its live size.
func readOffHeap(file vfs.File, size int) ([]byte, error) {
	content, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil, err
	}
	if _, err := file.ReadAt(content, 0); err != nil {
		return nil, errors.Join(err, unix.Munmap(content))
	}
	return content, nil
}

type residentFile struct {
	vfs.File
	owner   *residentFS
	content []byte
}

func (f *residentFile) ReadAt(destination []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(destination, offset)
}

func (*residentFile) Prefetch(int64, int64) error { return nil }

func (f *residentFile) Close() error {
	content := f.content
	f.content = nil
	f.owner.availableBytes.Add(int64(len(content)))
	return errors.Join(unix.Munmap(content), f.File.Close())
}

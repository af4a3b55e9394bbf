package segment

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
	"github.com/timbrel-animation/cowstore/internal/base/buffer"
)

const (
	nameFormat     = "%016x" + nameSuffix
	nameSuffix     = ".segment"
	maxOpenReaders = 1024
	maxFolioSize   = 2 << 20
)

// HolePuncher is a vfs.File without a file descriptor that can deallocate an extent, which then reads as zeros.
type HolePuncher interface {
	PunchHole(offset, length int64) error
}

// PunchHole deallocates an extent of file.
func PunchHole(file vfs.File, hole Extent) error {
	if puncher, ok := file.(HolePuncher); ok {
		return puncher.PunchHole(hole.Start, hole.Length())
	}
	return punchHole(file.Fd(), hole)
}

// IsSegmentPath reports whether path has the suffix of a segment file.
func IsSegmentPath(path string) bool { return strings.HasSuffix(path, nameSuffix) }

// Directory is the directory of a store's segment files. It is safe for concurrent use.
type Directory struct {
	fs   vfs.FS
	path string
	// staging is the buffer of the current Writer. It is not pooled, because groups come in too many sizes.
	staging []byte

	// openMutex keeps a file from entering the cache after Remove has evicted it. Unlike mutex, it is held while a file
	// is opened, which may wait for the disk.
	openMutex sync.Mutex
	mutex     sync.Mutex
	readers   map[ID]*sharedFile
}

// sharedFile is closed when neither the cache nor a read references it.
type sharedFile struct {
	file           vfs.File
	descriptor     uintptr
	referenceCount int
}

func (f *sharedFile) release() {
	f.referenceCount--
	if f.referenceCount == 0 {
		f.file.Close()
	}
}

// NewDirectory returns the Directory at path, which must exist.
func NewDirectory(fileSystem vfs.FS, path string) *Directory {
	return &Directory{fs: fileSystem, path: path, readers: map[ID]*sharedFile{}}
}

func (d *Directory) getPath(id ID) string { return d.fs.PathJoin(d.path, fmt.Sprintf(nameFormat, id)) }

// List returns the IDs of the segment files in ascending order.
func (d *Directory) List() ([]ID, error) {
	names, err := d.fs.List(d.path)
	var ids []ID
	for _, name := range names {
		var id ID
		if _, err := fmt.Sscanf(name, nameFormat, &id); err == nil && name == fmt.Sprintf(nameFormat, id) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids, err
}

// Sync makes a segment that an earlier process wrote durable, with its directory entry, and returns its length.
func (d *Directory) Sync(id ID) (int64, error) {
	file, err := d.fs.OpenReadWrite(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), errors.Join(file.SyncData(), atomicfile.SyncDirectory(d.fs.OpenDir, d.path))
}

// GetLength returns the length of a segment's file.
func (d *Directory) GetLength(id ID) (int64, error) {
	info, err := d.fs.Stat(d.getPath(id))
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

// Read calls read with the segment's file, which comes from a bounded cache of open files.
func (d *Directory) Read(id ID, read func(io.ReaderAt) error) error {
	shared, err := d.acquireReader(id)
	if err != nil {
		return err
	}
	defer d.releaseReader(shared)
	return read(shared.file)
}

// ReadCached fills destination from a segment if its file is open and the kernel has the bytes in memory.
func (d *Directory) ReadCached(id ID, destination []byte, offset int64) bool {
	shared := d.findReader(id)
	if shared == nil {
		return false
	}
	defer d.releaseReader(shared)
	return readPageCache(shared.descriptor, destination, offset)
}

// OpenCached returns a range of a segment under the conditions of ReadCached, and otherwise nil.
func (d *Directory) OpenCached(id ID, offset int64, length int) *buffer.FileRange {
	shared := d.findReader(id)
	if shared == nil {
		return nil
	}
	release := func() { d.releaseReader(shared) }
	if !isInPageCache(shared.descriptor, offset, length) {
		release()
		return nil
	}
	return &buffer.FileRange{Descriptor: int(shared.descriptor), Offset: offset, Length: length, Release: release}
}

// EvictCached makes the next read of an extent come from the disk, in case the page cache has a damaged copy.
func (d *Directory) EvictCached(id ID, extent Extent) {
	if shared, err := d.acquireReader(id); err == nil {
		defer d.releaseReader(shared)
		// The kernel keeps a folio that the range covers only in part.
		evictPageCache(shared.descriptor, Extent{Start: max(extent.Start-maxFolioSize, 0), End: extent.End + maxFolioSize})
	}
}

// IsAllocated reports whether the file system says that extent contains no hole.
func (d *Directory) IsAllocated(id ID, extent Extent) bool {
	shared, err := d.acquireReader(id)
	if err != nil {
		return false
	}
	defer d.releaseReader(shared)
	return isAllocated(shared.descriptor, extent)
}

func (d *Directory) releaseReader(shared *sharedFile) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	shared.release()
}

// findReader returns a new reference to the segment's file, or nil if it is not open.
func (d *Directory) findReader(id ID) *sharedFile {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	shared := d.readers[id]
	if shared != nil {
		shared.referenceCount++
	}
	return shared
}

func (d *Directory) acquireReader(id ID) (*sharedFile, error) {
	if shared := d.findReader(id); shared != nil {
		return shared, nil
	}
	d.openMutex.Lock()
	defer d.openMutex.Unlock()
	file, err := d.fs.Open(d.getPath(id), vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	// The cache and the caller each hold a reference.
	shared := &sharedFile{file: file, descriptor: file.Fd(), referenceCount: 2}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.evictReader(id)
	d.trimReaders(maxOpenReaders - 1)
	d.readers[id] = shared
	return shared, nil
}

// trimReaders evicts arbitrary files until at most limit are cached.
func (d *Directory) trimReaders(limit int) {
	for id := range d.readers {
		if len(d.readers) <= limit {
			return
		}
		d.evictReader(id)
	}
}

func (d *Directory) evictReader(id ID) {
	if shared := d.readers[id]; shared != nil {
		delete(d.readers, id)
		shared.release()
	}
}

// IsAbsent reports whether the directory lacks the segment, or has another file under its name than the cached one.
// Read succeeds nevertheless while the file is cached.
func (d *Directory) IsAbsent(id ID) bool {
	shared := d.findReader(id)
	if shared == nil {
		return d.isUnlinked(id, nil)
	}
	defer d.releaseReader(shared)
	return d.isUnlinked(id, shared.file)
}

// isUnlinked reports whether the path of id names no file, or another inode than openFile, which may be nil.
func (d *Directory) isUnlinked(id ID, openFile vfs.File) bool {
	pathInfo, err := d.fs.Stat(d.getPath(id))
	if err != nil || openFile == nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	openInfo, err := openFile.Stat()
	return err == nil && areDifferentInodes(pathInfo, openInfo)
}

// PunchHoles deallocates extents of a segment. It returns errors.ErrUnsupported if the file system cannot.
func (d *Directory) PunchHoles(id ID, holes []Extent) error {
	// OpenReadWrite would create an empty file in place of a segment that is absent.
	if d.IsAbsent(id) {
		return nil
	}
	file, err := d.fs.OpenReadWrite(d.getPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, hole := range holes {
		if err := PunchHole(file, hole); err != nil {
			return fmt.Errorf("punch hole at offset=%d length=%d in %s: %w", hole.Start, hole.Length(), d.getPath(id), err)
		}
	}
	return nil
}

// Remove durably unlinks a segment if it exists.
func (d *Directory) Remove(id ID) error {
	// The last close frees the file's blocks, which is slow. Holding a descriptor keeps that close outside the mutex.
	if file, err := d.fs.Open(d.getPath(id)); err == nil {
		defer file.Close()
	}
	if err := d.fs.Remove(d.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := atomicfile.SyncDirectory(d.fs.OpenDir, d.path); err != nil {
		return err
	}
	d.openMutex.Lock()
	defer d.openMutex.Unlock()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.evictReader(id)
	return nil
}

// Close closes the cached files.
func (d *Directory) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.trimReaders(0)
}

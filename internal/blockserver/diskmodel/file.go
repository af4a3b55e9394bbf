package diskmodel

import (
	"errors"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/segment"
)

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return (&file{disk: d, path: path, isWritable: true}).wrapFile(d.FS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return (&file{disk: d, path: path, isWritable: true}).wrapFile(d.FS.OpenReadWrite(path, category, options...))
}

// Open implements vfs.FS.
func (d *Disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return (&file{disk: d, path: path}).wrapFile(d.FS.Open(path, options...))
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	return (&file{disk: d, path: path, isDirectory: true}).wrapFile(d.FS.OpenDir(path))
}

// file allows concurrent calls only of ReadAt.
type file struct {
	vfs.File
	disk                    *Disk
	path                    string
	isWritable, isDirectory bool
	// position is the offset of Read and Write.
	position, length, syncedLength int64
	// bufferedBytes were written to a file other than a segment, and reach the disk with the next sync.
	bufferedBytes int64
}

func (f *file) wrapFile(opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := opened.Stat()
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	f.File, f.length, f.syncedLength = opened, info.Size(), info.Size()
	return f, nil
}

// waitUntil is deferred, so that the time of the underlying operation overlaps the modelled time.
func (f *file) waitUntil(completionTime time.Time) {
	if segment.IsSegmentPath(f.path) || f.isWritable && strings.HasSuffix(f.path, ".sst") {
		f.disk.waitUntil(completionTime)
	}
}

// Fd hides the page cache from readers.
func (f *file) Fd() uintptr {
	if f.isWritable {
		return f.File.Fd()
	}
	return vfs.InvalidFd
}

func (f *file) Read(destination []byte) (int, error) {
	count, err := f.File.Read(destination)
	f.waitUntil(f.disk.scheduleTransfer(f.path, f.position, int64(count), false))
	f.position += int64(count)
	return count, err
}

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.waitUntil(f.disk.scheduleTransfer(f.path, offset, int64(len(destination)), false))
	return f.File.ReadAt(destination, offset)
}

func (f *file) scheduleWrite(offset, length int64) (completionTime time.Time) {
	f.length = max(f.length, offset+length)
	if !segment.IsSegmentPath(f.path) {
		f.bufferedBytes += length
		return time.Time{}
	}
	return f.disk.scheduleTransfer(f.path, offset, length, true)
}

func (f *file) Write(data []byte) (int, error) {
	defer f.waitUntil(f.scheduleWrite(f.position, int64(len(data))))
	f.position += int64(len(data))
	return f.File.Write(data)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	defer f.waitUntil(f.scheduleWrite(offset, int64(len(data))))
	return f.File.WriteAt(data, offset)
}

func (f *file) scheduleBufferedWrites() {
	if f.bufferedBytes > 0 {
		f.disk.scheduleTransfer(f.path, f.syncedLength, f.bufferedBytes, true)
		f.bufferedBytes = 0
	}
}

func (f *file) scheduleSync() time.Time {
	f.scheduleBufferedWrites()
	hasGrown := f.length > f.syncedLength
	f.syncedLength = f.length
	if segment.IsSegmentPath(f.path) {
		return f.disk.scheduleSync(hasGrown, &f.disk.statistics.JournalSeekCount)
	}
	return f.disk.scheduleSync(hasGrown || f.isDirectory, nil)
}

func (f *file) Sync() error {
	defer f.waitUntil(f.scheduleSync())
	return f.File.Sync()
}

func (f *file) SyncData() error {
	defer f.waitUntil(f.scheduleSync())
	return f.File.SyncData()
}

func (f *file) Close() error {
	f.scheduleBufferedWrites()
	return f.File.Close()
}

// PunchHole implements segment.HolePuncher.
func (f *file) PunchHole(offset, length int64) error {
	defer f.waitUntil(f.disk.scheduleSync(true, &f.disk.statistics.HoleCount))
	return segment.PunchHole(f.File, segment.Extent{Start: offset, End: offset + length})
}

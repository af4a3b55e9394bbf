// Package logtest provides the simulated disk on which the Raft log is tested.
//
// Pebble's crashable file system draws its random numbers in map order, so a seed would not reproduce a crash.
package logtest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sectorSize is smaller than a real disk's, so that small records tear too.
const sectorSize = 32

// Operation is a kind of change to a Disk.
type Operation string

// The operations that can fail.
const (
	Overwrite Operation = "overwrite"
	// Extend is a write that needs free space.
	Extend Operation = "extend"
	Sync   Operation = "sync"
	Rename Operation = "rename"
	Remove Operation = "remove"
)

// Disk is one directory, and implements the part of vfs.FS that package raftlog uses.
// It is not safe for concurrent use.
type Disk struct {
	vfs.FS
	// Fault is called before each operation, which fails if it returns an error. A failed write stores half of its data.
	Fault func(Operation) error

	files, syncedFiles map[string]*file
	// unsyncedChanges turn syncedFiles into files.
	unsyncedChanges []directoryChange
}

// directoryChange is an atomic creation, rename or removal.
type directoryChange struct {
	oldName, newName string
	target           *file
}

func (c directoryChange) applyTo(files map[string]*file) {
	delete(files, c.oldName)
	if c.newName != "" {
		files[c.newName] = c.target
	}
}

// NewDisk returns an empty Disk without faults.
func NewDisk() *Disk {
	return &Disk{Fault: func(Operation) error { return nil }, files: map[string]*file{}, syncedFiles: map[string]*file{}}
}

// Crash returns a copy as a power loss could leave it: what was synced, and a random part of the rest.
func (d *Disk) Crash(random *rand.Rand) *Disk {
	survivalRate := []float64{0, 0.5, 0.9, 1}[random.IntN(4)]
	files := maps.Clone(d.syncedFiles)
	for _, change := range d.unsyncedChanges {
		if random.Float64() < survivalRate {
			change.applyTo(files)
		}
	}
	crashed := NewDisk()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		content := bytes.Clone(files[name].synced)
		for _, sector := range files[name].unsynced {
			if random.Float64() < survivalRate {
				content = overwriteBytes(content, sector.data, sector.offset)
			}
		}
		crashed.files[name] = &file{disk: crashed, content: content, synced: bytes.Clone(content)}
	}
	crashed.syncedFiles = maps.Clone(crashed.files)
	return crashed
}

// ZeroUnsyncedPages damages every synced page that has an unsynced write, as a power loss during that write can.
func (d *Disk) ZeroUnsyncedPages(pageSize int) {
	for _, target := range d.files {
		for _, sector := range target.unsynced {
			target.synced = overwriteBytes(target.synced, make([]byte, pageSize), sector.offset-sector.offset%pageSize)
		}
	}
	d.MarkPagesClean()
}

// MarkPagesClean does what Linux does after a failed fsync: unsynced writes stay readable,
// and no later fsync stores them.
func (d *Disk) MarkPagesClean() {
	for _, target := range d.files {
		target.unsynced = nil
	}
}

// FlipBit corrupts the synced byte at offset, modulo the file's size.
func (d *Disk) FlipBit(name string, offset int) {
	if target := d.files[name]; len(target.synced) > 0 {
		offset %= len(target.synced)
		target.content[offset] ^= 1
		target.synced[offset] ^= 1
	}
}

func (d *Disk) changeDirectory(change directoryChange) {
	change.applyTo(d.files)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(filePath string, _ vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	name := path.Base(filePath)
	if d.files[name] == nil {
		d.changeDirectory(directoryChange{newName: name, target: &file{disk: d}})
	}
	return d.files[name], nil
}

// Open implements vfs.FS.
func (d *Disk) Open(filePath string, _ ...vfs.OpenOption) (vfs.File, error) {
	if target := d.files[path.Base(filePath)]; target != nil {
		return target, nil
	}
	return nil, fs.ErrNotExist
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	err := d.Fault(Rename)
	if err == nil {
		d.changeDirectory(directoryChange{path.Base(oldPath), path.Base(newPath), d.files[path.Base(oldPath)]})
	}
	return err
}

// Remove implements vfs.FS.
func (d *Disk) Remove(filePath string) error {
	err := d.Fault(Remove)
	if err == nil {
		d.changeDirectory(directoryChange{oldName: path.Base(filePath)})
	}
	return err
}

// List implements vfs.FS.
func (d *Disk) List(string) ([]string, error) { return slices.Sorted(maps.Keys(d.files)), nil }

// OpenDir implements vfs.FS. The path "/" is the directory's parent.
func (d *Disk) OpenDir(directoryPath string) (vfs.File, error) {
	if directoryPath == "/" {
		return &file{disk: d}, nil
	}
	return directory{&file{disk: d}}, nil
}

// Lock implements vfs.FS, and excludes nobody.
func (d *Disk) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// MkdirAll implements vfs.FS.
func (d *Disk) MkdirAll(string, fs.FileMode) error { return nil }

// PathJoin implements vfs.FS.
func (d *Disk) PathJoin(elements ...string) string { return path.Join(elements...) }

// PathDir implements vfs.FS.
func (d *Disk) PathDir(filePath string) string { return path.Dir(filePath) }

type directory struct{ *file }

func (d directory) Sync() error {
	err := d.disk.Fault(Sync)
	if err == nil {
		d.disk.syncedFiles, d.disk.unsyncedChanges = maps.Clone(d.disk.files), nil
	}
	return err
}

type sectorWrite struct {
	data   []byte
	offset int
}

type file struct {
	vfs.File
	disk            *Disk
	content, synced []byte
	unsynced        []sectorWrite
}

func overwriteBytes(content, data []byte, offset int) []byte {
	content = append(content, make([]byte, max(0, offset+len(data)-len(content)))...)
	copy(content[offset:], data)
	return content
}

func (f *file) WriteAt(data []byte, start int64) (int, error) {
	offset, operation := int(start), Overwrite
	if offset+len(data) > len(f.content) {
		operation = Extend
	}
	err := f.disk.Fault(operation)
	if err != nil {
		data = data[:len(data)/2]
	}
	f.content = overwriteBytes(f.content, data, offset)
	for sector := range slices.Chunk(bytes.Clone(data), sectorSize) {
		f.unsynced = append(f.unsynced, sectorWrite{sector, offset})
		offset += len(sector)
	}
	return len(data), err
}

func (f *file) SyncData() error {
	if err := f.disk.Fault(Sync); err != nil {
		return err
	}
	for _, sector := range f.unsynced {
		f.synced = overwriteBytes(f.synced, sector.data, sector.offset)
	}
	f.unsynced = f.unsynced[:0]
	return nil
}

func (f *file) Sync() error { return f.SyncData() }

func (f *file) ReadAt(destination []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(destination, offset)
}

func (f *file) Stat() (vfs.FileInfo, error) { return fileInfo{size: int64(len(f.content))}, nil }

func (f *file) Close() error { return nil }

type fileInfo struct {
	vfs.FileInfo
	size int64
}

func (i fileInfo) Size() int64 { return i.size }

// Package storetest provides an in-memory disk that can fail and crash, and stores on it.
package storetest

import (
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

// Open returns a store on disk, and closes it at the end of the test. The seed decides its ID and its boot ID.
func Open(t testing.TB, disk *Disk, seed uint64) *store.Store {
	t.Helper()
	opened, err := store.Open(store.Options{
		FS: disk, Directory: "/store", ClusterID: "test", Random: rand.NewPCG(seed, 0),
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// OperationKind is a kind of change to a Disk.
type OperationKind string

// The kinds of operation that can fail.
const (
	Create OperationKind = "create"
	Write  OperationKind = "write"
	Sync   OperationKind = "sync"
	Rename OperationKind = "rename"
	Remove OperationKind = "remove"
	Punch  OperationKind = "punch"
)

// Operation is a change that is about to be made to a Disk.
type Operation struct {
	Kind OperationKind
	Path string
	// Length is the number of bytes of a Write.
	Length int
}

// Disk is a vfs.FS in memory that tracks what has been synced.
type Disk struct {
	*vfs.MemFS
	fault     atomic.Pointer[func(Operation) error]
	readFault atomic.Pointer[ReadFault]

	// mutex makes Crash atomic with respect to operations, and guards unsyncedEntries.
	mutex sync.Mutex
	// unsyncedEntries holds the paths that may name another file after a crash than they do now.
	unsyncedEntries map[string]bool
}

// NewDisk returns an empty Disk.
func NewDisk() *Disk { return wrapMemFS(vfs.NewCrashableMem()) }

// NewUncrashableDisk returns an empty Disk that does not support Crash. Its syncs do not copy the file.
func NewUncrashableDisk() *Disk { return wrapMemFS(vfs.NewMem()) }

func wrapMemFS(memory *vfs.MemFS) *Disk {
	return &Disk{MemFS: memory, unsyncedEntries: map[string]bool{}}
}

// SetFault installs a function that is called before each Operation, possibly from Pebble's background goroutines. If
// it returns an error, the operation fails with it; a failing Write first writes half of its data. nil removes it.
func (d *Disk) SetFault(fault func(Operation) error) { d.fault.Store(&fault) }

// runOperation runs operation unless the fault function fails it.
func (d *Disk) runOperation(operation Operation, run func() error) error {
	if fault := d.fault.Load(); fault != nil && *fault != nil {
		if err := (*fault)(operation); err != nil {
			return &os.PathError{Op: string(operation.Kind), Path: operation.Path, Err: err}
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch path := d.PathJoin("/", operation.Path); operation.Kind {
	case Create, Rename, Remove:
		d.unsyncedEntries[path] = true
	case Sync:
		maps.DeleteFunc(d.unsyncedEntries, func(entry string, _ bool) bool { return d.PathDir(entry) == path })
	}
	return run()
}

func (d *Disk) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: opened, disk: d, path: path}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(path string, category vfs.DiskWriteCategory) (created vfs.File, err error) {
	err = d.runOperation(Operation{Kind: Create, Path: path}, func() error {
		created, err = d.MemFS.Create(path, category)
		return err
	})
	return d.wrapFile(path, created, err)
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := d.MemFS.OpenReadWrite(path, category, options...)
	return d.wrapFile(path, opened, err)
}

// OpenDir implements vfs.FS.
func (d *Disk) OpenDir(path string) (vfs.File, error) {
	opened, err := d.MemFS.OpenDir(path)
	return d.wrapFile(path, opened, err)
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := d.Rename(oldPath, newPath); err != nil {
		return nil, err
	}
	return d.OpenReadWrite(newPath, category)
}

// Rename implements vfs.FS.
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.runOperation(Operation{Kind: Rename, Path: newPath}, func() error { return d.MemFS.Rename(oldPath, newPath) })
}

// Remove implements vfs.FS.
func (d *Disk) Remove(path string) error {
	return d.runOperation(Operation{Kind: Remove, Path: path}, func() error { return d.MemFS.Remove(path) })
}

// RemoveAll implements vfs.FS.
func (d *Disk) RemoveAll(path string) error {
	return d.runOperation(Operation{Kind: Remove, Path: path}, func() error { return d.MemFS.RemoveAll(path) })
}

type file struct {
	vfs.File
	disk *Disk
	path string
}

func (f *file) runWrite(data []byte, write func([]byte) (int, error)) (int, error) {
	if err := f.disk.runOperation(Operation{Write, f.path, len(data)}, func() error { return nil }); err != nil {
		count, _ := write(data[:len(data)/2])
		return count, err
	}
	return write(data)
}

func (f *file) Write(data []byte) (int, error) { return f.runWrite(data, f.File.Write) }

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return f.runWrite(data, func(data []byte) (int, error) { return f.File.WriteAt(data, offset) })
}

func (f *file) Sync() error {
	return f.disk.runOperation(Operation{Kind: Sync, Path: f.path}, f.File.Sync)
}

func (f *file) SyncData() error { return f.Sync() }

// PunchHole implements segment.HolePuncher.
func (f *file) PunchHole(offset, length int64) error {
	return f.disk.runOperation(Operation{Kind: Punch, Path: f.path}, func() error {
		info, err := f.Stat()
		if err == nil && offset < info.Size() {
			_, err = f.File.WriteAt(make([]byte, min(length, info.Size()-offset)), offset)
		}
		return err
	})
}

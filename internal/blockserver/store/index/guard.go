package index

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
)

const (
	retryDelay = 20 * time.Millisecond
	// metadataRetryCount lets a metadata write outlast a compaction that fills the disk, fails and removes its output.
	metadataRetryCount = 5
)

// guardedFS confines a disk failure to one store. Pebble ends the process when it cannot write its metadata (manifest,
// markers, directory), which would take the server's other disks with it. guardedFS records the first such error and
// reports success instead. From then on it discards every change, so the disk stays as a crash at that moment would
// have left it. Errors on table files are passed on, since Pebble survives those by retrying.
type guardedFS struct {
	vfs.FS
	options Options
	failure atomic.Pointer[error]
	// hasTableError delays the next table, because Pebble retries without backoff.
	hasTableError atomic.Bool

	mutex            sync.Mutex
	writeErrors      context.Context
	signalWriteError context.CancelCauseFunc
}

func newGuardedFS(options Options) *guardedFS {
	g := &guardedFS{FS: options.FS, options: options}
	g.writeErrors, g.signalWriteError = context.WithCancelCause(context.Background())
	return g
}

func (g *guardedFS) getFailure() error {
	if failure := g.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

func (g *guardedFS) fail(err error) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.failure.CompareAndSwap(nil, &err) {
		g.options.Logger.Error("store is offline", "error", err)
		g.signalWriteError(err)
	}
	return g.getFailure()
}

// watchWriteErrors returns a context that ends on failure, or the next time that a table does not fit on the disk.
func (g *guardedFS) watchWriteErrors() context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.writeErrors
}

func (g *guardedFS) reportNoSpace(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.getFailure() == nil {
		g.signalWriteError(errcode.NoSpace.Errorf("write index: %w", err))
		g.writeErrors, g.signalWriteError = context.WithCancelCause(context.Background())
	}
}

// run runs an operation that must not be retried, unless the index has failed. Any error is a failure.
func (g *guardedFS) run(isTable bool, operation func() error) error {
	err := g.getFailure()
	if err == nil {
		if err = operation(); err == nil {
			return nil
		}
		err = g.fail(err)
	}
	if !isTable {
		return nil
	}
	g.hasTableError.Store(true)
	return err
}

// runAllocation is run for an operation that takes disk space and may be retried.
func (g *guardedFS) runAllocation(isTable bool, operation func() error) error {
	err := g.getFailure()
	if err == nil {
		if err = operation(); fulldisk.IsNoSpace(err) {
			g.options.ReleaseSpace()
			err = operation()
		}
		if isTable && fulldisk.IsNoSpace(err) {
			g.hasTableError.Store(true)
			g.reportNoSpace(err)
			return err
		}
		for attempt := 0; attempt < metadataRetryCount && fulldisk.IsNoSpace(err); attempt++ {
			time.Sleep(retryDelay)
			err = operation()
		}
	}
	return g.run(isTable, func() error { return err })
}

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	isTable := strings.HasSuffix(name, ".sst")
	if isTable && g.hasTableError.Swap(false) {
		time.Sleep(retryDelay)
	}
	var file vfs.File
	err := g.runAllocation(isTable, func() error {
		created, err := g.FS.Create(name, category)
		if err == nil {
			file = &guardedFile{File: created, guard: g, isTable: isTable}
		}
		return err
	})
	if err == nil && file == nil {
		return vfs.NewMem().Create("discarded", category)
	}
	return file, err
}

func (g *guardedFS) OpenDir(name string) (vfs.File, error) {
	directory, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &guardedFile{File: directory, guard: g}, nil
}

func (g *guardedFS) Rename(oldName, newName string) error {
	return g.runAllocation(false, func() error { return g.FS.Rename(oldName, newName) })
}

func (g *guardedFS) Remove(name string) error {
	if g.getFailure() != nil {
		return nil
	}
	return g.FS.Remove(name)
}

type guardedFile struct {
	vfs.File
	guard   *guardedFS
	isTable bool
}

func (f *guardedFile) Write(data []byte) (int, error) {
	writtenCount := 0
	err := f.guard.runAllocation(f.isTable, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	if err != nil {
		return writtenCount, err
	}
	return len(data), nil
}

func (f *guardedFile) Sync() error { return f.guard.run(f.isTable, f.File.Sync) }

func (f *guardedFile) SyncData() error { return f.guard.run(f.isTable, f.File.SyncData) }

// SyncTo does nothing: it only smooths write-back, and could consume an error that Sync must report.
func (f *guardedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

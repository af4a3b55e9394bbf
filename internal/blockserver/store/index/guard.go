package index

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
)

const retryDelay = 20 * time.Millisecond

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

	isClosing, hasDeferredChanges, hasWaitedForDescriptor atomic.Bool

	// deferredChanges are the changes of metadata that Pebble believes to be made, in order. deferredLock guards them.
	deferredChanges []func() error
	deferredLock    chan struct{}

	mutex            sync.Mutex
	writeErrors      context.Context
	signalWriteError context.CancelCauseFunc
}

func newGuardedFS(options Options) *guardedFS {
	g := &guardedFS{FS: options.FS, options: options, deferredLock: make(chan struct{}, 1)}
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

// watchWriteErrors returns a context that ends on failure, or when a write next lacks space or a descriptor.
func (g *guardedFS) watchWriteErrors() context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.writeErrors
}

func classifyShortage(err error) error {
	if fulldisk.IsNoSpace(err) {
		return errcode.NoSpace.Errorf("write index: %w", err)
	}
	return errcode.Unavailable.Errorf("write index: %w", err)
}

func (g *guardedFS) reportShortage(err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.getFailure() == nil {
		g.signalWriteError(classifyShortage(err))
		g.writeErrors, g.signalWriteError = context.WithCancelCause(context.Background())
	}
}

// IsKernelShortage reports whether err says that descriptors or memory are exhausted, which is no fault of the disk.
func IsKernelShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// tryChange runs change unless the index has failed. It returns only errors after which change may be repeated, and
// records any other as a failure.
func (g *guardedFS) tryChange(change func() error) error {
	if g.getFailure() != nil {
		return nil
	}
	err := change()
	for fulldisk.IsNoSpace(err) && g.options.ReleaseSpace() {
		err = change()
	}
	if err == nil || fulldisk.IsNoSpace(err) || IsKernelShortage(err) {
		return err
	}
	_ = g.fail(err)
	return nil
}

// failOnError adapts an operation that must not be repeated to tryChange.
func (g *guardedFS) failOnError(operation func() error) func() error {
	return func() error {
		if err := operation(); err != nil {
			_ = g.fail(err)
		}
		return nil
	}
}

func (g *guardedFS) changeTable(change func() error) error {
	err := g.applyDeferredChanges()
	if err == nil {
		err = g.tryChange(change)
	}
	if err != nil {
		g.reportShortage(err)
	}
	if err = cmp.Or(err, g.getFailure()); err != nil {
		g.hasTableError.Store(true)
	}
	return err
}

func (g *guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, ".sst") {
		return g.createMetadataFile(name, category)
	}
	if g.hasTableError.Swap(false) {
		time.Sleep(retryDelay)
	}
	table := &tableFile{guard: g}
	err := g.changeTable(func() (err error) {
		table.File, err = g.FS.Create(name, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return table, nil
}

// Open waits for a descriptor, because the index takes any failed read for a failure of the disk.
func (g *guardedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	for {
		file, err := g.FS.Open(name, options...)
		if !IsKernelShortage(err) || g.isClosing.Load() || g.getFailure() != nil {
			return file, err
		}
		g.hasWaitedForDescriptor.Store(true)
		time.Sleep(retryDelay)
	}
}

// newWrite returns a function that writes what its earlier calls have left of data.
func newWrite(file *vfs.File, data []byte) func() error {
	return func() error {
		count, err := (*file).Write(data)
		data = data[count:]
		return err
	}
}

type tableFile struct {
	vfs.File
	guard *guardedFS
}

func (f *tableFile) Write(data []byte) (int, error) {
	if err := f.guard.changeTable(newWrite(&f.File, data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *tableFile) Sync() error { return f.guard.changeTable(f.guard.failOnError(f.File.Sync)) }

func (f *tableFile) SyncData() error {
	return f.guard.changeTable(f.guard.failOnError(f.File.SyncData))
}

// SyncTo does nothing: it only smooths write-back, and could consume an error that Sync must report.
func (f *tableFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

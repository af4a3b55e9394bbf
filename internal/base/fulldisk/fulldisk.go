// Package fulldisk detects a full file system, and makes writes wait until it has space.
package fulldisk

import (
	"errors"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	retryInterval   = 200 * time.Millisecond
	warningInterval = time.Minute
	probeSize       = 64 << 10
)

// IsNoSpace reports whether err says that the file system or the user's quota is full.
func IsNoSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsFull reports whether directory lacks the blocks, the inode or the quota for a small file.
func IsFull(fileSystem vfs.FS, directory string) bool {
	path := fileSystem.PathJoin(directory, "probe.tmp")
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, probeSize))
		err = errors.Join(err, file.Close(), fileSystem.Remove(path))
	}
	return IsNoSpace(err)
}

// NewWaitingFS returns a file system whose allocations block while base is full. Pebble would otherwise repeat a flush
// without a pause, and panic if it cannot write its manifest. A failed sync is not repeated, because it may lose data.
func NewWaitingFS(base vfs.FS, logger *slog.Logger) vfs.FS {
	return &waitingFS{FS: base, logger: logger}
}

type waitingFS struct {
	vfs.FS
	logger *slog.Logger
	// warningTime is the Unix time of the last warning, in seconds.
	warningTime atomic.Int64
}

func (w *waitingFS) runAllocation(allocate func() error) error {
	for {
		err := allocate()
		if !IsNoSpace(err) {
			return err
		}
		if time.Since(time.Unix(w.warningTime.Load(), 0)) >= warningInterval {
			w.warningTime.Store(time.Now().Unix())
			w.logger.Warn("waiting for free disk space", "error", err.Error())
		}
		time.Sleep(retryInterval)
	}
}

func (w *waitingFS) Create(name string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = w.runAllocation(func() error {
		created, err := w.FS.Create(name, category)
		if err == nil {
			file = waitingFile{created, w}
		}
		return err
	})
	return file, err
}

func (w *waitingFS) Rename(oldName, newName string) error {
	return w.runAllocation(func() error { return w.FS.Rename(oldName, newName) })
}

func (w *waitingFS) MkdirAll(directory string, mode os.FileMode) error {
	return w.runAllocation(func() error { return w.FS.MkdirAll(directory, mode) })
}

type waitingFile struct {
	vfs.File
	fileSystem *waitingFS
}

func (f waitingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.runAllocation(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}

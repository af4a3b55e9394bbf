// Package atomicfile replaces local files atomically and durably.
package atomicfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"
)

// Save creates or replaces the file at path, with mode 0600 and the content that write produces. The path never names a
// partial file. It replaces no symbolic link, FIFO or device.
func Save(path string, write func(io.Writer) error) error {
	return replaceFile(path, func(file *os.File) error { return write(file) })
}

// Update is Save, except that it follows symbolic links, and that an existing file keeps its owner, group and mode.
func Update(path string, write func(io.Writer) error) error {
	target, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Save(path, write)
	}
	info, statError := os.Stat(target)
	if err := cmp.Or(err, statError); err != nil {
		return err
	}
	return replaceFile(target, func(file *os.File) error {
		owner := info.Sys().(*syscall.Stat_t)
		return cmp.Or(file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(info.Mode()), write(file))
	})
}

func replaceFile(path string, write func(*os.File) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file: mode=%s", path, info.Mode())
	}
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file.File); err != nil {
		return err
	}
	// renameio syncs the file, but not the rename.
	return cmp.Or(file.CloseAtomicallyReplace(), SyncDirectory(os.Open, directory))
}

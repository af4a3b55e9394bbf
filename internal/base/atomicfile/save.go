// Package atomicfile replaces local files atomically and durably.
package atomicfile

import (
	"cmp"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// Save creates or replaces the file at path, with mode 0600 and the content that write produces. The path never names a
// partial file.
func Save(path string, write func(io.Writer) error) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()),
		renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	// renameio syncs the file, but not the rename.
	return cmp.Or(file.CloseAtomicallyReplace(), directory.Sync())
}

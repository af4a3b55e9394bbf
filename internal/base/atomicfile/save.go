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
	directory := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if err := write(file); err != nil {
		return err
	}
	// renameio syncs the file, but not the rename.
	return cmp.Or(file.CloseAtomicallyReplace(), SyncDirectory(os.Open, directory))
}

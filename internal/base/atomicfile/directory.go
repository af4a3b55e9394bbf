package atomicfile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

type syncCloser interface {
	Sync() error
	Close() error
}

// SyncDirectory makes the entries of the directory at path durable. open is os.Open, or the OpenDir of a vfs.FS.
func SyncDirectory[Directory syncCloser](open func(string) (Directory, error), path string) error {
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// SyncDirectoryIfPossible makes the names in a local directory durable. That is impossible, and no error, if the user
// may not read the directory or its file system has no such operation.
func SyncDirectoryIfPossible(localPath string) error {
	err := SyncDirectory(os.Open, localPath)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}

// ListChangingAncestors returns the directories that gain an entry when localPath is created with its parents.
func ListChangingAncestors(localPath string) []string {
	parent := filepath.Dir(filepath.Clean(localPath))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != localPath {
		return append(ListChangingAncestors(parent), parent)
	}
	return []string{parent}
}

// CreateDirectories is os.MkdirAll that also syncs the parent of path and of each new ancestor.
func CreateDirectories(path string, mode fs.FileMode) error {
	ancestors := ListChangingAncestors(path)
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	for _, ancestor := range ancestors {
		if err := SyncDirectoryIfPossible(ancestor); err != nil {
			return err
		}
	}
	return nil
}

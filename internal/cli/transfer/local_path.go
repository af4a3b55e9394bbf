package transfer

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
)

// resolveLocalPath is filepath.EvalSymlinks for a path that need not exist. It keeps a dangling symlink.
func resolveLocalPath(localPath string) (string, error) {
	resolved, err := filepath.EvalSymlinks(localPath)
	if errors.Is(err, fs.ErrNotExist) {
		return resolveLocalParents(localPath)
	}
	return resolved, err
}

// resolveLocalParents follows the symlinks before the last component of localPath. Unlike localPath, the result can be
// cleaned: ".." after a symlink is the parent of the link's target.
func resolveLocalParents(localPath string) (string, error) {
	directory, name := filepath.Split(strings.TrimRight(localPath, "/"))
	if name == "" || name == ".." || name == "." && directory == "" {
		return filepath.EvalSymlinks(localPath)
	}
	directory, err := resolveLocalPath(cmp.Or(directory, "."))
	return filepath.Join(directory, name), err
}

package transfer

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// checkFilePath refuses a localPath whose syntax names a directory.
func checkFilePath(localPath string) error {
	if _, name := filepath.Split(localPath); name == "" || name == "." || name == ".." {
		return newDirectoryError(localPath)
	}
	return nil
}

func newDirectoryError(localPath string) error {
	return errcode.InvalidArgument.Errorf("%q is a directory; name the local file itself", localPath)
}

// resolveLocalPath is filepath.EvalSymlinks for a path that need not exist. It keeps a dangling symlink.
func resolveLocalPath(localPath string) (string, error) {
	localPath, err := resolveLocalParents(localPath)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(localPath)
	if errors.Is(err, fs.ErrNotExist) {
		return localPath, nil
	}
	return resolved, err
}

// resolveLocalParents follows the symlinks before the last component of localPath. Unlike localPath, the result can be
// cleaned: ".." after a symlink is the parent of the link's target.
func resolveLocalParents(localPath string) (string, error) {
	directory, name := filepath.Split(strings.TrimRight(localPath, "/"))
	if name == "" || name == "." && directory == "" {
		return filepath.EvalSymlinks(localPath)
	}
	directory, err := resolveLocalPath(cmp.Or(directory, "."))
	if err != nil {
		return "", err
	}
	if _, err := os.Lstat(directory); err == nil && name == ".." {
		// This fails for a file and for a dangling symlink.
		return filepath.EvalSymlinks(directory + "/..")
	}
	return filepath.Join(directory, name), nil
}

package transfer

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"
)

// partialName matches the temporary files of downloads. A download holds a lock on its file, so one without a lock
// was left by a killed process.
var partialName = regexp.MustCompile(`^\.cowstore-[A-Z2-7]{26}\.partial$`)

func generatePartialPath(localPath string) string {
	return filepath.Join(filepath.Dir(localPath), ".cowstore-"+rand.Text()+".partial")
}

// writeAtomically replaces localPath with what write produces, once that is complete and durable. The file is created
// with mode, less the umask.
func writeAtomically(localPath string, mode fs.FileMode, write func(*os.File) error) error {
	file, err := createPartialFile(localPath, mode)
	if err != nil {
		return err
	}
	defer file.Close()
	defer os.Remove(file.Name())
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	return os.Rename(file.Name(), localPath)
}

func createPartialFile(localPath string, mode fs.FileMode) (*os.File, error) {
	for {
		path := generatePartialPath(localPath)
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
		if err != nil {
			return nil, &fs.PathError{Op: "create", Path: localPath, Err: errors.Unwrap(err)}
		}
		// On a file system without locks, removeAbandonedFiles cannot lock the file either, and leaves it alone.
		_ = unix.Flock(int(file.Fd()), unix.LOCK_EX)
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return file, nil
		}
		// Another process removed the file before it was locked.
		file.Close()
	}
}

// removeAbandonedFiles deletes the temporary files of killed downloads from directory, as far as it is permitted to.
func removeAbandonedFiles(directory string) {
	children, _ := os.ReadDir(directory)
	for _, child := range children {
		if !child.Type().IsRegular() || !partialName.MatchString(child.Name()) {
			continue
		}
		file, err := os.Open(filepath.Join(directory, child.Name()))
		if err != nil {
			continue
		}
		if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
			os.Remove(file.Name())
		}
		file.Close()
	}
}

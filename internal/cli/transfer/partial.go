package transfer

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// maxConcurrentSyncs lets the kernel merge the cache flushes of several files.
const maxConcurrentSyncs = 16

// partialName matches the temporary files of downloads. A download holds a lock on its file, so one without a lock
// was left by a killed process.
var partialName = regexp.MustCompile(`^\.cowstore-[A-Z2-7]{26}\.partial$`)

func generatePartialPath(localPath string) string {
	return filepath.Join(filepath.Dir(localPath), ".cowstore-"+rand.Text()+".partial")
}

// writeAtomically replaces localPath with what write produces, once that is complete and durable. The file is created
// with mode, less the umask.
func writeAtomically(localPath string, mode fs.FileMode, write func(*os.File) error) error {
	var partials partialSet
	defer partials.discardFiles()
	file, err := partials.createFile(localPath, mode)
	if err != nil {
		return err
	}
	if err := write(file); err != nil {
		return err
	}
	if err := partials.publishFiles(); err != nil {
		return err
	}
	return syncDirectory(filepath.Dir(localPath))
}

// partialSet holds temporary files that are made durable together, and only then get their final names.
type partialSet struct {
	mutex sync.Mutex
	files []partialFile
}

type partialFile struct {
	*os.File
	localPath string
}

// createFile adds a file that will replace localPath. It is the only method that is safe for concurrent use.
func (s *partialSet) createFile(localPath string, mode fs.FileMode) (*os.File, error) {
	file, err := createPartialFile(localPath, mode)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, partialFile{file, localPath})
	return file, nil
}

// publishFiles syncs all files before the first rename, so that they share the file system's journal commit.
func (s *partialSet) publishFiles() error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, file := range s.files {
		syncs.Go(file.Sync)
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	for ; len(s.files) > 0; s.files = s.files[1:] {
		if err := os.Rename(s.files[0].Name(), s.files[0].localPath); err != nil {
			return err
		}
		s.files[0].Close()
	}
	return nil
}

// discardFiles removes the files that were not published.
func (s *partialSet) discardFiles() {
	for _, file := range s.files {
		os.Remove(file.Name())
		file.Close()
	}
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
	_ = forEachName(directory, func(name string) error {
		if partialName.MatchString(name) {
			removeUnlockedFile(filepath.Join(directory, name))
		}
		return nil
	})
}

func removeUnlockedFile(localPath string) {
	if info, err := os.Lstat(localPath); err != nil || !info.Mode().IsRegular() {
		return
	}
	file, err := os.Open(localPath)
	if err != nil {
		return
	}
	defer file.Close()
	if unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
		os.Remove(localPath)
	}
}

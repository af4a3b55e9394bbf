package transfer

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

// maxConcurrentSyncs lets the kernel merge the cache flushes of several files.
const maxConcurrentSyncs = 16

// The file of a killed download is kept for a later run, if it is recent and occupies enough space to be worth it.
const (
	maxResumableAge  = 24 * time.Hour
	minResumableSize = 16 << 20
)

// ownerReadWrite is part of the mode of every temporary file, so that a later run can open it.
const ownerReadWrite fs.FileMode = 0o600

// partialName matches the temporary files of downloads. A download holds a lock on its file, so one without a lock
// was left by a killed process.
var partialName = regexp.MustCompile(`^\.cowstore-[A-Z2-7]{26}\.partial$`)

func generatePartialPath(localPath string) string { return formatPartialPath(localPath, rand.Text()) }

// computeResumablePath returns the temporary file that every download to localPath with mode tries first.
func computeResumablePath(localPath string, mode fs.FileMode) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %o %s", os.Geteuid(), mode, filepath.Base(localPath)))
	return formatPartialPath(localPath, base32.StdEncoding.EncodeToString(sum[:]))
}

func formatPartialPath(localPath, identifier string) string {
	return filepath.Join(filepath.Dir(localPath), fmt.Sprintf(".cowstore-%.26s.partial", identifier))
}

// writeAtomically replaces localPath with what write produces, once that is complete and durable. The file is created
// with mode, less the umask.
func writeAtomically(localPath string, mode fs.FileMode, write func(partialFile) error) error {
	var partials partialSet
	defer partials.discardFiles()
	if err := partials.addFile(localPath, mode, write); err != nil {
		return err
	}
	if err := partials.publishFiles(); err != nil {
		return err
	}
	return atomicfile.SyncDirectoryIfPossible(filepath.Dir(localPath))
}

// partialSet holds temporary files that are made durable together, and only then get their final names.
type partialSet struct {
	mutex sync.Mutex
	files []partialFile
}

type partialFile struct {
	*os.File
	localPath string
	// isResumed means that the file has what a killed download wrote, perhaps of another version.
	isResumed bool
}

// addFile adds a file that will replace localPath, if write succeeds. Only this method is safe for concurrent use.
func (s *partialSet) addFile(localPath string, mode fs.FileMode, write func(partialFile) error) error {
	file, err := openPartialFile(localPath, mode)
	if err != nil {
		return err
	}
	if err := write(file); err != nil {
		file.discard()
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files = append(s.files, file)
	return nil
}

func (p partialFile) discard() {
	os.Remove(p.Name())
	p.Close()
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
		file.discard()
	}
}

func openPartialFile(localPath string, mode fs.FileMode) (partialFile, error) {
	path := computeResumablePath(localPath, mode)
	if file, status := lockAbandonedFile(path, os.O_RDWR, unix.LOCK_EX); file != nil {
		// In a shared directory, another user may have created or linked it.
		if int(status.Uid) == os.Geteuid() && status.Nlink == 1 {
			return partialFile{file, localPath, true}, nil
		}
		file.Close()
	}
	for ; ; path = generatePartialPath(localPath) {
		file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode|ownerReadWrite)
		if errors.Is(err, fs.ErrExist) {
			continue
		} else if err != nil {
			return partialFile{}, &fs.PathError{Op: "create", Path: localPath, Err: errors.Unwrap(err)}
		}
		// Another process may take the file before it is locked, except on a file system without locks.
		if !errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) && statNamedFile(file) != nil {
			return partialFile{file, localPath, false}, nil
		}
		file.Close()
	}
}

// statNamedFile returns nil if file no longer has the name under which it was opened.
func statNamedFile(file *os.File) *syscall.Stat_t {
	opened, _ := file.Stat()
	if named, _ := os.Lstat(file.Name()); !os.SameFile(opened, named) {
		return nil
	}
	return opened.Sys().(*syscall.Stat_t)
}

// lockAbandonedFile returns nil unless path is a regular file that no download is writing.
func lockAbandonedFile(path string, flag, lockType int) (*os.File, *syscall.Stat_t) {
	file := openRegularFile(path, flag)
	if file != nil && unix.Flock(int(file.Fd()), lockType|unix.LOCK_NB) == nil {
		if status := statNamedFile(file); status != nil {
			return file, status
		}
	}
	file.Close()
	return nil, nil
}

// removeAbandonedFiles deletes from directory, as far as it is permitted to, the temporary files of killed downloads
// that are not worth resuming.
func removeAbandonedFiles(directory string) {
	_ = forEachName(directory, func(name string) error {
		if !partialName.MatchString(name) {
			return nil
		}
		if file, status := lockAbandonedFile(filepath.Join(directory, name), os.O_RDONLY, unix.LOCK_SH); file != nil {
			defer file.Close()
			if status.Blocks*512 < minResumableSize || time.Since(time.Unix(status.Ctim.Unix())) > maxResumableAge {
				os.Remove(file.Name())
			}
		}
		return nil
	})
}

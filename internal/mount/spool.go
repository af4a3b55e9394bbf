package mount

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

const (
	// A spool leaves minLocalFreeSize bytes to other programs, which it checks at its first write and then once in each
	// spaceCheckInterval bytes.
	minLocalFreeSize   = 1 << 30
	spaceCheckInterval = 16 << 20
	// maxSpoolRangeCount bounds the memory of a spool at 16 MiB.
	maxSpoolRangeCount = 1 << 20
)

var errSpoolDisabled = errors.New("the recovery directory is not set")

// spool repeats a draft's writes in an unnamed sparse file on the local disk, which gets a name if the cluster cannot
// store the draft. Reading the draft back would not suffice: its uploaded blocks may be unreachable or freed by then.
//
// A failure of the spool does not affect the save.
type spool struct {
	directory   string
	minFreeSize int64
	// The bytes below baseSize that are not in ranges are those of base.
	base     cowstore.FileInfo
	baseSize int64
	ranges   []cowstore.Range

	// file is nil before the first write, and after failure is set.
	file               *os.File
	sizeUntilNextCheck int
	failure            error
}

func newSpool(directory string, base cowstore.FileInfo) spool {
	s := spool{directory: directory, minFreeSize: minLocalFreeSize, base: base, baseSize: base.Size}
	if directory == "" {
		s.failure = errSpoolDisabled
	}
	return s
}

func (s *spool) writeAt(p []byte, offset int64) {
	if s.failure == nil {
		s.recordError(s.tryWrite(p, offset))
	}
}

func (s *spool) tryWrite(p []byte, offset int64) (err error) {
	if s.file == nil {
		if s.file, err = openUnnamedFile(s.directory); err != nil {
			return err
		}
	}
	s.sizeUntilNextCheck -= len(p)
	if s.sizeUntilNextCheck < 0 {
		s.sizeUntilNextCheck = spaceCheckInterval
		if err := s.checkFreeSpace(); err != nil {
			return err
		}
	}
	// Without a base, the file is the whole content.
	if s.baseSize > 0 {
		if err := s.addRange(offset, int64(len(p))); err != nil {
			return err
		}
	}
	_, err = s.file.WriteAt(p, offset)
	return err
}

func (s *spool) addRange(offset, length int64) error {
	switch last := len(s.ranges) - 1; {
	case last >= 0 && s.ranges[last].Offset+s.ranges[last].Length == offset:
		s.ranges[last].Length += length
	case len(s.ranges) == maxSpoolRangeCount:
		return fmt.Errorf("the file has more than %d scattered writes since its last commit", maxSpoolRangeCount)
	default:
		s.ranges = append(s.ranges, cowstore.Range{Offset: offset, Length: length})
	}
	return nil
}

// replaceBase makes the content the first size bytes of base.
func (s *spool) replaceBase(base cowstore.FileInfo, size int64) {
	s.base, s.baseSize, s.ranges = base, size, nil
}

// isUnused reports whether the spool is known to have had no write.
func (s *spool) isUnused() bool { return s.file == nil && s.failure == nil }

func openUnnamedFile(directory string) (*os.File, error) {
	return os.OpenFile(directory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
}

func (s *spool) checkFreeSpace() error {
	var usage unix.Statfs_t
	if err := unix.Statfs(s.directory, &usage); err != nil || int64(usage.Bavail)*usage.Bsize >= s.minFreeSize {
		return err
	}
	return fmt.Errorf("%s has less than %s free", s.directory, units.FormatSize(s.minFreeSize))
}

func (s *spool) truncate(size int64) {
	s.baseSize = min(s.baseSize, size)
	if s.file != nil {
		s.recordError(s.file.Truncate(size))
	}
}

func (s *spool) recordError(err error) {
	s.failure = err
	if err != nil {
		s.close()
	}
}

func (s *spool) close() {
	if s.file != nil {
		// Freeing the pages of a large file would delay the application's close.
		go s.file.Close()
	}
	s.file, s.ranges = nil, nil
}

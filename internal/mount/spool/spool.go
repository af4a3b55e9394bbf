// Package spool repeats uncommitted writes on the local disk, and makes local copies of those that the cluster cannot
// store or that a killed mount has left.
package spool

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rlimit"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

const (
	// A spool leaves minLocalFreeSize bytes to other programs, which it checks at its first write and then once in each
	// spaceCheckInterval bytes.
	minLocalFreeSize   = 1 << 30
	spaceCheckInterval = 16 << 20
	// A spool consists of the files cowstore-spool-RANDOM and cowstore-spool-RANDOM.journal.
	journalSuffix  = ".journal"
	journalPattern = "cowstore-spool-*" + journalSuffix
)

var (
	errSpoolDisabled = errors.New("the recovery directory is not set")
	errSpoolUnlinked = errors.New("the file has been removed")
	errTooManySpools = errors.New("too many open files: local copies may use half of the mount's RLIMIT_NOFILE")
)

// Directory is the recovery directory, which other mounts and other users may share.
type Directory struct {
	path, clusterID string
	minFreeSize     int64
	// slots leaves half of the process's descriptors to its connections and to the search for holders.
	slots *semaphore.Weighted
}

// NewDirectory returns the directory at path. If that is empty, the spools keep nothing.
func NewDirectory(path, clusterID string) *Directory {
	const descriptorsPerSpool = 2
	return &Directory{
		path: path, clusterID: clusterID, minFreeSize: minLocalFreeSize,
		slots: semaphore.NewWeighted(int64(rlimit.GetDescriptorLimit() / 2 / descriptorsPerSpool)),
	}
}

// Spool repeats a draft's writes in a sparse file on the local disk, in case the cluster cannot store the draft or the
// mount dies. Reading the draft back would not suffice: its uploaded blocks may be unreachable or freed by then.
//
// A failure of the spool does not affect the save.
type Spool struct {
	directory *Directory
	header    journalHeader
	// baseSize bytes of the base have survived every truncation. size is that of the last one.
	baseSize, size int64

	// The files are nil before the first write, and after failure is set. A lock on journal shows that its mount lives.
	journal, data      *os.File
	sizeUntilNextCheck int
	failure            error
}

// NewSpool returns a spool with the content of base. It creates no file before the first write.
func (d *Directory) NewSpool(base cowstore.FileInfo) Spool {
	s := Spool{directory: d, header: journalHeader{ClusterID: d.clusterID, Mode: base.Mode, Ownership: base.Ownership}}
	s.ReplaceBase(base, base.Size)
	if d.path == "" {
		s.failure = errSpoolDisabled
	}
	return s
}

// ReplaceBase makes the content the first size bytes of base.
func (s *Spool) ReplaceBase(base cowstore.FileInfo, size int64) {
	s.Close()
	s.header.Base, s.baseSize, s.size = base, size, size
}

// SetPath records where the content belongs, before the first write.
func (s *Spool) SetPath(path string) { s.header.Path = path }

// Unlink removes the spool of a removed file, which the next mount must not recover.
func (s *Spool) Unlink() { s.recordError(errSpoolUnlinked) }

// GetWrites returns the written bytes at their offsets, or nil if the spool does not have them.
func (s *Spool) GetWrites() *os.File { return s.data }

// WriteAt repeats a write.
func (s *Spool) WriteAt(p []byte, offset int64) {
	s.sizeUntilNextCheck -= len(p)
	s.changeRange(cowstore.Range{Offset: offset, Length: int64(len(p))}, func() error {
		_, err := s.data.WriteAt(p, offset)
		return err
	})
}

// WriteZeros repeats the zeroing of a range.
func (s *Spool) WriteZeros(offset, length int64) {
	s.changeRange(cowstore.Range{Offset: offset, Length: length}, func() error {
		// The last byte extends data over the range.
		_, err := s.data.WriteAt([]byte{0}, offset+length-1)
		return errors.Join(err,
			unix.Fallocate(int(s.data.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length))
	})
}

func (s *Spool) changeRange(changed cowstore.Range, changeData func() error) {
	if s.failure == nil {
		s.recordError(s.tryChange(changed, changeData))
	}
}

func (s *Spool) tryChange(changed cowstore.Range, changeData func() error) error {
	if s.sizeUntilNextCheck < 0 {
		s.sizeUntilNextCheck = spaceCheckInterval
		if err := s.directory.checkFreeSpace(); err != nil {
			return err
		}
	}
	if s.journal == nil {
		if err := s.createFiles(); err != nil {
			return err
		}
	}
	// Without a base, data is the whole content.
	if err := changeData(); err != nil || s.baseSize == 0 {
		return err
	}
	return s.addRecord(journalRecord{Write: &changed})
}

func (s *Spool) createFiles() (err error) {
	if !s.directory.slots.TryAcquire(1) {
		return errTooManySpools
	}
	if s.journal, err = os.CreateTemp(s.directory.path, journalPattern); err != nil {
		s.directory.slots.Release(1)
		return err
	}
	if err := unix.Flock(int(s.journal.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	if err := s.addRecord(journalRecord{Header: &s.header, BaseSize: &s.baseSize}); err != nil {
		return err
	}
	s.data, err = os.OpenFile(getDataPath(s.journal), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil || s.size == s.baseSize {
		return err
	}
	return s.data.Truncate(s.size)
}

func getDataPath(journal *os.File) string { return strings.TrimSuffix(journal.Name(), journalSuffix) }

// IsUnused reports whether the spool is known to have had no write.
func (s *Spool) IsUnused() bool { return s.journal == nil && s.failure == nil }

func (d *Directory) checkFreeSpace() error {
	var usage unix.Statfs_t
	if err := unix.Statfs(d.path, &usage); err != nil || int64(usage.Bavail)*usage.Bsize >= d.minFreeSize {
		return err
	}
	return fmt.Errorf("%s has less than %s free", d.path, units.FormatSize(d.minFreeSize))
}

// Truncate repeats a change of the size.
func (s *Spool) Truncate(size int64) {
	s.baseSize, s.size = min(s.baseSize, size), size
	if s.journal != nil {
		s.recordError(errors.Join(s.data.Truncate(size), s.addRecord(journalRecord{BaseSize: &s.baseSize})))
	}
}

func (s *Spool) recordError(err error) {
	s.failure = err
	if err != nil {
		s.Close()
	}
}

// Close removes the spool's files. A local copy has taken the data file away before.
func (s *Spool) Close() {
	if s.journal != nil {
		os.Remove(getDataPath(s.journal))
		os.Remove(s.journal.Name())
		s.closeFiles()
	}
}

func (s *Spool) closeFiles() {
	s.journal.Close()
	// Freeing the pages of a large file would delay the application's close.
	go s.data.Close()
	s.journal, s.data = nil, nil
	s.directory.slots.Release(1)
}

// Package spool keeps the shard results that a block server has received until their cycle is swept.
//
// Nothing is fsynced. A result is verified whenever it is read, and a lost one only postpones the server's sweep to
// the next cycle (R9).
package spool

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const fileSuffix = ".result"

// Spool is a directory with at most one file for each attempt at a shard. It is safe for concurrent use.
type Spool struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// fileSizes has the bytes that this process has appended, by file name.
	fileSizes map[string]int64
	freeBytes int64
}

// New returns the Spool in directory, which is created on demand.
func New(fileSystem vfs.FS, directory string) *Spool {
	return &Spool{fs: fileSystem, directory: directory, fileSizes: map[string]int64{}, freeBytes: math.MaxInt64}
}

// NewInMemory returns a Spool that holds up to capacity bytes in memory.
func NewInMemory(capacity int64) *Spool {
	spool := New(vfs.NewMem(), "spool")
	spool.freeBytes = capacity
	return spool
}

// formatShardName returns the part of a file name before the first dot.
func formatShardName(cycle *protocol.CycleID, shard uint32) string {
	return fmt.Sprintf("%d-%016x-%d", cycle.GetNumber(), cycle.GetNonce(), shard)
}

func parseCycleNumber(name string) (uint64, bool) {
	prefix, _, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(prefix, 10, 64)
	return number, err == nil && strings.HasSuffix(name, fileSuffix)
}

// AppendRecord adds record to its result's file. After an error, the next record overwrites what was written.
func (s *Spool) AppendRecord(record Record) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	size := int64(len(record.content))
	if size > s.freeBytes {
		return errcode.NoSpace.Errorf("shard result has size=%d, and the spool has free_bytes=%d", size, s.freeBytes)
	}
	if err := s.writeRecord(record.fileName, record.content, s.fileSizes[record.fileName]); err != nil {
		return fmt.Errorf("write shard result %s: %w", record.fileName, err)
	}
	s.fileSizes[record.fileName] += size
	s.freeBytes -= size
	return nil
}

func (s *Spool) writeRecord(name string, record []byte, offset int64) error {
	if err := s.fs.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := s.fs.OpenReadWrite(s.fs.PathJoin(s.directory, name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(record, offset)
	return errors.Join(err, file.Close())
}

// listFiles returns the sorted file names of each cycle.
func (s *Spool) listFiles() (map[uint64][]string, error) {
	names, err := s.fs.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list shard results: %w", err)
	}
	slices.Sort(names)
	files := map[uint64][]string{}
	for _, name := range names {
		if number, ok := parseCycleNumber(name); ok {
			files[number] = append(files[number], name)
		}
	}
	return files, nil
}

// ListCycles returns the numbers of the cycles that have a complete or partial result, ascending.
func (s *Spool) ListCycles() ([]uint64, error) {
	files, err := s.listFiles()
	return slices.Sorted(maps.Keys(files)), err
}

// RemoveCycle deletes every result of a cycle.
func (s *Spool) RemoveCycle(number uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files, err := s.listFiles()
	for _, name := range files[number] {
		s.freeBytes += s.fileSizes[name]
		delete(s.fileSizes, name)
		err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
	}
	return err
}

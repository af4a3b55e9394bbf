// Package spool keeps the shard results that a block server has received until their cycle is swept.
//
// Nothing is fsynced. A result is verified whenever it is read, and a lost one only postpones the server's sweep to
// the next cycle (R9).
package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const fileSuffix = ".result"

// ErrWrite means that the file system did not store a valid chunk.
var ErrWrite = errors.New("cannot write shard result")

// Spool is a directory with one file for each attempt at a shard. It is safe for concurrent use.
type Spool struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex
	// receipts has an entry, by file name, for each result of which this process has received a chunk.
	receipts map[string]receipt
}

type receipt struct {
	verifier shardresult.Verifier
	fileSize int64
}

// New returns the Spool in directory, which is created on demand.
func New(fileSystem vfs.FS, directory string) *Spool {
	return &Spool{fs: fileSystem, directory: directory, receipts: map[string]receipt{}}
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

// AppendChunk stores the next chunk of a result. It ignores a duplicate and refuses a gap.
func (s *Spool) AppendChunk(encoded []byte) error {
	chunk, err := shardresult.DecodeChunk(encoded)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s.%016x%s", formatShardName(chunk.Shard.GetCycle(), chunk.Shard.GetIndex()),
		chunk.Attempt, fileSuffix)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := s.receipts[name]
	if chunk.Index < progress.verifier.GetChunkCount() {
		return nil
	}
	if _, err := progress.verifier.AddChunk(chunk); err != nil {
		return err
	}
	record := append(binary.LittleEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	if err := s.writeRecord(name, record, progress.fileSize); err != nil {
		return fmt.Errorf("%w %s: %w", ErrWrite, name, err)
	}
	progress.fileSize += int64(len(record))
	s.receipts[name] = progress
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
		delete(s.receipts, name)
		err = errors.Join(err, s.fs.Remove(s.fs.PathJoin(s.directory, name)))
	}
	return err
}

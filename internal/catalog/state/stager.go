package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

const (
	stagedFileSize = 32 << 20
	// Encoding an sstable takes several times as long as receiving its rows.
	minStagerCount, maxStagerCount = 4, 8
)

// stager writes ascending rows to sstables whose range tombstones together cover one range of keys.
type stager struct {
	machine   *Machine
	directory string
	paths     []string
	// rows holds the content of the next file, as encoded by appendRow.
	rows    []byte
	writers *errgroup.Group
	// failed ends with the first error of writers.
	failed context.Context
}

func (m *Machine) newStager(directory string) *stager {
	s := &stager{machine: m, directory: directory}
	s.writers, s.failed = errgroup.WithContext(context.Background())
	s.writers.SetLimit(min(max(runtime.GOMAXPROCS(0), minStagerCount), maxStagerCount))
	return s
}

func (s *stager) addRow(key, value []byte) (err error) {
	if len(s.rows) >= stagedFileSize {
		s.submitFile(bytes.Clone(key))
		s.rows, err = make([]byte, 0, stagedFileSize+streamBufferSize), context.Cause(s.failed)
	}
	s.rows = appendRow(s.rows, key, value)
	return err
}

// finishFiles ends the range at endKey, and waits until every file is written.
func (s *stager) finishFiles(endKey []byte) error {
	if len(s.rows) > 0 {
		s.submitFile(endKey)
	}
	return s.writers.Wait()
}

func (s *stager) submitFile(endKey []byte) {
	path, rows := s.machine.dbOptions.FS.PathJoin(s.directory, fmt.Sprintf("%06d.sst", len(s.paths))), s.rows
	s.paths = append(s.paths, path)
	s.writers.Go(func() error { return s.writeFile(path, rows, endKey) })
}

func (s *stager) writeFile(path string, rows, endKey []byte) error {
	options := s.machine.dbOptions
	file, err := options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file),
		options.MakeWriterOptions(lastLevel, s.machine.db.TableFormat()))
	firstKey, _, _ := cutRow(rows)
	err = writer.DeleteRange(firstKey, endKey)
	for len(rows) > 0 && err == nil {
		var key, value []byte
		key, value, rows = cutRow(rows)
		err = writer.Set(key, value)
	}
	return errors.Join(err, writer.Close())
}

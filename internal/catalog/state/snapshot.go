package state

import (
	"context"
	"errors"
	"io"
	"math"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
)

// keySpaceEnd is above every key.
var keySpaceEnd = []byte{0xff}

// OpenSnapshot returns the current state as a stream, which the caller must close.
func (m *Machine) OpenSnapshot() (index uint64, metadata []byte, content io.ReadCloser) {
	snapshot := m.storage.acquireView()
	index, metadata = snapshot.getApplied()
	reader, writer := io.Pipe()
	stream := snapshotStream{reader, make(chan struct{})}
	go func() {
		_, err := writeSnapshot(writer, snapshot)
		if errors.Is(err, errcode.Corrupt) {
			m.damage.Notify()
		}
		writer.CloseWithError(err)
		snapshot.release()
		close(stream.released)
	}()
	return index, metadata, stream
}

// WriteSnapshot writes the state that reader sees, in the format that StageSnapshot reads.
func WriteSnapshot(output io.Writer, reader Reader) error {
	_, err := writeSnapshot(output, reader.getView())
	return err
}

type snapshotStream struct {
	*io.PipeReader
	released chan struct{}
}

func (s snapshotStream) Close() error {
	err := s.PipeReader.Close()
	<-s.released
	return err
}

// ComputeHash returns a digest of the whole state. Replicas at the same index have the same digest.
func (m *Machine) ComputeHash() (index uint64, digest []byte) {
	snapshot := m.storage.acquireView()
	defer snapshot.release()
	digest, err := writeSnapshot(io.Discard, snapshot)
	checkStorage(err)
	return snapshot.Revision(), digest
}

// StageSnapshot verifies a stream from OpenSnapshot and stores it beside the state, replacing any staged before.
func (m *Machine) StageSnapshot(content io.Reader) error { return m.StageChain([]io.Reader{content}) }

// StageChain is StageSnapshot for a snapshot and the increments that follow it.
func (m *Machine) StageChain(chain []io.Reader) error {
	fileSystem := m.dbOptions.FS
	stager := m.newStager(fileSystem.PathJoin(m.directory, "staged"))
	m.stagedFiles = nil
	err := errors.Join(fileSystem.RemoveAll(stager.directory), fileSystem.MkdirAll(stager.directory, 0o700))
	if err != nil {
		return err
	}
	if err := errors.Join(readChain(chain, stager.addRow), stager.finishFiles(keySpaceEnd)); err != nil {
		return errors.Join(err, fileSystem.RemoveAll(stager.directory))
	}
	m.stagedFiles = stager.paths
	return nil
}

// InstallSnapshot atomically and durably replaces the state with the staged snapshot.
//
// The staged files delete the old rows with range tombstones. Pebble's excise would be cheaper, but it also removes
// the rows from open snapshots, and a GC root scan on one would then find no versions.
func (m *Machine) InstallSnapshot() error {
	if len(m.stagedFiles) == 0 {
		return errors.New("install catalog snapshot: none is staged")
	}
	paths := m.stagedFiles
	m.stagedFiles = nil
	clear(m.tx.references)
	m.tx.recentEvents.resetEvents(math.MaxUint64)
	defer m.discardEvents()
	defer m.adjustPrefetch()
	defer m.installationCount.Add(1)
	return m.installCopy(func() error { return m.ingestFiles(paths) })
}

// ingestFiles panics if the disk has failed, because an ingestion waits for a flush that Pebble repeats without end.
func (m *Machine) ingestFiles(paths []string) error {
	const maxFlushFailureCount = 10
	result := make(chan error, 1)
	go func() {
		result <- m.storage.changeDirectly(func() error { return m.db.Ingest(context.Background(), paths) })
	}()
	for failureCount := 0; ; {
		select {
		case err := <-result:
			return err
		case err := <-m.flushErrors:
			if failureCount++; failureCount >= maxFlushFailureCount && !fulldisk.IsNoSpace(err) {
				checkStorage(err)
			}
		}
	}
}

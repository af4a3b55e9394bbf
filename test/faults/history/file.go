package history

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// formatVersion covers the layout of a record: a gob stream of the version, one Header and any number of Events.
const formatVersion = 1

// Header holds what the checker needs to know about the cluster.
type Header struct {
	StartTime time.Time
	BlockSize int64
	Retention time.Duration
}

// Record is the content of one record file.
type Record struct {
	Header
	Events []Event
}

// ComputeChecksum returns the Event.Checksum of data. The polynomial differs from the one with which the store
// checks blocks.
func ComputeChecksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// Writer appends events to a record file. It is safe for concurrent use.
type Writer struct {
	startTime time.Time
	file      *os.File

	mutex   sync.Mutex
	buffer  *bufio.Writer
	encoder *gob.Encoder
	err     error
}

// Create starts a record at path, which must not exist.
func Create(path string, header Header) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	w := &Writer{startTime: header.StartTime, file: file, buffer: bufio.NewWriter(file)}
	w.encoder = gob.NewEncoder(w.buffer)
	w.err = errors.Join(w.encoder.Encode(formatVersion), w.encoder.Encode(header))
	return w, nil
}

// GetTime returns the current time on the record's clock.
func (w *Writer) GetTime() time.Duration { return time.Since(w.startTime) }

// AppendEvent records a call that has just returned. Close reports a failure.
func (w *Writer) AppendEvent(event Event) {
	event.End = w.GetTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = w.encoder.Encode(&event)
	}
}

// Close completes the record.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.buffer.Flush(), w.file.Close())
}

// Load reads the record at path. It drops the partial event with which the record of a killed process ends.
func Load(path string) (Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return Record{}, err
	}
	defer file.Close()
	record, err := decodeRecord(gob.NewDecoder(file))
	if err != nil {
		return Record{}, fmt.Errorf("read record %s: %w", path, err)
	}
	return record, nil
}

func decodeRecord(decoder *gob.Decoder) (record Record, err error) {
	var version int
	if err := decoder.Decode(&version); err != nil {
		return record, err
	}
	if version != formatVersion {
		return record, errcode.UnsupportedVersion.Errorf("record format version is %d, expected %d", version, formatVersion)
	}
	if err := decoder.Decode(&record.Header); err != nil {
		return record, err
	}
	for {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return record, nil
		} else if err != nil {
			return record, err
		}
		record.Events = append(record.Events, event)
	}
}

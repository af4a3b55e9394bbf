package state

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// A snapshot stream is snapshotMagic, the format version, the rows in key order, an empty row, and the SHA-256 of all
// preceding bytes. A row is the lengths of its key and value as big-endian uint32, then the key and the value.
const (
	snapshotMagic    = "cowstore state\n"
	rowHeaderSize    = 8
	maximumRowSize   = 256 << 20
	streamBufferSize = 64 << 10
)

// streamWriter writes a snapshot or an increment.
type streamWriter struct {
	output   io.Writer
	hasher   hash.Hash
	buffered *bufio.Writer
}

func newStreamWriter(output io.Writer, magic string, snapshot *view) *streamWriter {
	w := &streamWriter{output: output, hasher: sha256.New()}
	w.buffered = bufio.NewWriterSize(io.MultiWriter(w.hasher, output), streamBufferSize)
	version := byte(feature.Level1)
	if header, exists := snapshot.get([]byte(headerKey)); exists {
		version = header[0]
	}
	_, _ = w.buffered.Write(append([]byte(magic), version)) // The buffer has room for it.
	return w
}

func (w *streamWriter) writeRow(key []byte, content row) error {
	record := appendRow(w.buffered.AvailableBuffer(), key, content.value)
	if !content.exists {
		binary.BigEndian.PutUint32(record[rowHeaderSize/2:], deletedValueLength)
	} else if err := verifyStreamedRow(key, content.value); err != nil {
		return err
	}
	_, err := w.buffered.Write(record)
	return err
}

// finish writes the empty row, trailer and the checksum.
func (w *streamWriter) finish(trailer []byte) (checksum []byte, err error) {
	_, _ = w.buffered.Write(append(appendRow(nil, nil, nil), trailer...)) // Flush repeats the error.
	if err := w.buffered.Flush(); err != nil {
		return nil, err
	}
	checksum = w.hasher.Sum(nil)
	_, err = w.output.Write(checksum)
	return checksum, err
}

func writeSnapshot(output io.Writer, snapshot *view) (checksum []byte, err error) {
	writer := newStreamWriter(output, snapshotMagic, snapshot)
	err = snapshot.encodeRows(func(rows []byte) error {
		_, err := writer.buffered.Write(rows)
		return err
	})
	if err != nil {
		return nil, err
	}
	return writer.finish(nil)
}

func appendRow(output, key, value []byte) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(len(key)))
	output = binary.BigEndian.AppendUint32(output, uint32(len(value)))
	return append(append(output, key...), value...)
}

func decodeRowHeader(input []byte) (keyLength, valueLength int) {
	return int(binary.BigEndian.Uint32(input)), int(binary.BigEndian.Uint32(input[4:]))
}

// cutRow is the inverse of appendRow.
func cutRow(input []byte) (key, value, rest []byte) {
	keyLength, valueLength := decodeRowHeader(input)
	content := input[rowHeaderSize:]
	return content[:keyLength], content[keyLength:][:valueLength], content[keyLength+valueLength:]
}

// rowCursor visits rows in key order. They are trustworthy only once it has reached their end without an error.
type rowCursor interface {
	// readRow returns a nil key at the end. Its results are valid until the next call.
	readRow() (key []byte, content row, err error)
}

// streamReader is the rowCursor of a snapshot or an increment.
type streamReader struct {
	input       io.Reader
	isIncrement bool
	hasher      hash.Hash
	// field is valid until the next readField.
	field, previousKey []byte
	// checksum is set at the end of the stream, and so is an increment's parentChecksum.
	checksum, parentChecksum []byte
}

func newStreamReader(input io.Reader, isIncrement bool) (*streamReader, error) {
	r := &streamReader{input: bufio.NewReaderSize(input, streamBufferSize), isIncrement: isIncrement, hasher: sha256.New()}
	magic := snapshotMagic
	if isIncrement {
		magic = incrementMagic
	}
	if err := r.readField(len(magic) + 1); err != nil {
		return nil, err
	}
	if !bytes.HasPrefix(r.field, []byte(magic)) {
		return nil, errcode.Corrupt.Errorf("input starts with %q and is not a catalog snapshot", r.field)
	}
	if version := r.field[len(magic)]; !feature.Level(version).IsSupported() {
		return nil, newVersionError("catalog snapshot", version)
	}
	return r, nil
}

func (r *streamReader) readField(length int) error {
	r.field = slices.Grow(r.field[:0], length)[:length]
	if _, err := io.ReadFull(r.input, r.field); err != nil {
		return fmt.Errorf("catalog snapshot is incomplete: %w", err)
	}
	r.hasher.Write(r.field)
	return nil
}

func (r *streamReader) readRow() (key []byte, content row, err error) {
	if err := r.readField(rowHeaderSize); err != nil {
		return nil, row{}, err
	}
	keyLength, valueLength := decodeRowHeader(r.field)
	if keyLength == 0 {
		return nil, row{}, r.readEnd()
	}
	if content.exists = !r.isIncrement || valueLength != deletedValueLength; !content.exists {
		valueLength = 0
	}
	if keyLength+valueLength > maximumRowSize {
		return nil, row{}, errcode.Corrupt.Errorf("catalog snapshot has a row of %d bytes, the limit is %d",
			keyLength+valueLength, maximumRowSize)
	}
	if err := r.readField(keyLength + valueLength); err != nil {
		return nil, row{}, err
	}
	key, content.value = r.field[:keyLength], r.field[keyLength:]
	if bytes.Compare(key, r.previousKey) <= 0 {
		return nil, row{}, errcode.Corrupt.Errorf("catalog snapshot is damaged: key=%.64x follows key=%.64x",
			key, r.previousKey)
	}
	r.previousKey = append(r.previousKey[:0], key...)
	return key, content, nil
}

func (r *streamReader) readEnd() error {
	if r.isIncrement {
		if err := r.readField(sha256.Size); err != nil {
			return err
		}
		r.parentChecksum = bytes.Clone(r.field)
	}
	r.checksum = r.hasher.Sum(nil)
	if err := r.readField(len(r.checksum)); err != nil {
		return err
	}
	if !bytes.Equal(r.field, r.checksum) {
		return errcode.Corrupt.Errorf("catalog snapshot has checksum=%x, expected %x", r.checksum, r.field)
	}
	return nil
}

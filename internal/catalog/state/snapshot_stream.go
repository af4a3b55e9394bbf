package state

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"iter"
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

func writeSnapshot(output io.Writer, rows iter.Seq2[[]byte, []byte]) (checksum []byte, err error) {
	hasher := sha256.New()
	buffered := bufio.NewWriterSize(io.MultiWriter(hasher, output), streamBufferSize)
	record := append([]byte(snapshotMagic), byte(feature.Level1))
	for key, value := range rows {
		// The header is the first row, so the version has not been written yet.
		if string(key) == headerKey {
			record[len(snapshotMagic)] = value[0]
		}
		if _, ok := verifyRow(key[1:], value); !ok {
			return nil, errcode.Corrupt.Errorf("write catalog snapshot: %w", damagedRowError{key[0]})
		}
		record = appendRow(record, key, value)
		if _, err := buffered.Write(record); err != nil {
			return nil, err
		}
		record = record[:0]
	}
	if _, err := buffered.Write(appendRow(record, nil, nil)); err != nil {
		return nil, err
	}
	if err := buffered.Flush(); err != nil {
		return nil, err
	}
	checksum = hasher.Sum(nil)
	_, err = output.Write(checksum)
	return checksum, err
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

// fieldReader reads the fields of a snapshot, and hashes them.
type fieldReader struct {
	input  io.Reader
	hasher hash.Hash
	// field is valid until the next readField.
	field []byte
}

func (r *fieldReader) readField(length int) error {
	r.field = slices.Grow(r.field[:0], length)[:length]
	if _, err := io.ReadFull(r.input, r.field); err != nil {
		return fmt.Errorf("catalog snapshot is incomplete: %w", err)
	}
	r.hasher.Write(r.field)
	return nil
}

func (r *fieldReader) verifyFormat() error {
	if err := r.readField(len(snapshotMagic) + 1); err != nil {
		return err
	}
	if !bytes.HasPrefix(r.field, []byte(snapshotMagic)) {
		return errcode.Corrupt.Errorf("input starts with %q and is not a catalog snapshot", r.field)
	}
	if version := r.field[len(snapshotMagic)]; !feature.Level(version).IsSupported() {
		return newVersionError("catalog snapshot", version)
	}
	return nil
}

func (r *fieldReader) verifyChecksum() error {
	checksum := r.hasher.Sum(nil)
	if err := r.readField(len(checksum)); err != nil {
		return err
	}
	if !bytes.Equal(r.field, checksum) {
		return errcode.Corrupt.Errorf("catalog snapshot has checksum=%x, expected %x", checksum, r.field)
	}
	return nil
}

// readSnapshot passes each row to visit. The rows are trustworthy only if it returns nil.
func readSnapshot(input io.Reader, visit func(key, value []byte) error) error {
	r := fieldReader{input: bufio.NewReaderSize(input, streamBufferSize), hasher: sha256.New()}
	if err := r.verifyFormat(); err != nil {
		return err
	}
	var previousKey []byte
	for {
		if err := r.readField(rowHeaderSize); err != nil {
			return err
		}
		keyLength, valueLength := decodeRowHeader(r.field)
		if keyLength == 0 {
			return r.verifyChecksum()
		}
		if keyLength+valueLength > maximumRowSize {
			return errcode.Corrupt.Errorf("catalog snapshot has a row of %d bytes, the limit is %d",
				keyLength+valueLength, maximumRowSize)
		}
		if err := r.readField(keyLength + valueLength); err != nil {
			return err
		}
		key := r.field[:keyLength]
		if bytes.Compare(key, previousKey) <= 0 {
			return errcode.Corrupt.Errorf("catalog snapshot is damaged: key=%.64x follows key=%.64x", key, previousKey)
		}
		previousKey = append(previousKey[:0], key...)
		if err := visit(key, r.field[keyLength:]); err != nil {
			return err
		}
	}
}

package record

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const maxScanBufferSize = 1 << 20

// Record is a record whose header matches its checksum.
type Record struct {
	Header
	Offset int64
	// Data is valid until the scan continues.
	Data []byte
	// IsDamaged means that Data does not match its checksum.
	IsDamaged bool
}

// Scan yields the intact records of file that lie between start and the offset end or the end of the file. It skips
// everything else: holes, torn writes and damage. A read error ends the scan.
func Scan(file io.ReaderAt, start Position, end int64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		for next, err := range ScanWithDamaged(file, start, end) {
			if !next.IsDamaged && !yield(next, err) {
				return
			}
		}
	}
}

// ScanWithDamaged is Scan that also yields the records of which only the header is intact.
func ScanWithDamaged(file io.ReaderAt, start Position, end int64) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		length := max(end-start.Offset, 0)
		section := io.NewSectionReader(file, start.Offset, length)
		s := scanner{input: bufio.NewReaderSize(section, int(min(length, maxScanBufferSize))+HeaderSize), position: start}
		for {
			next, err := s.readRecord()
			if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || !yield(next, err) || err != nil {
				return
			}
		}
	}
}

type scanner struct {
	input    *bufio.Reader
	position Position
	content  []byte
}

func (s *scanner) readRecord() (Record, error) {
	header, err := s.findHeader()
	if err != nil {
		return Record{}, err
	}
	length := int(header.GetUsedSize())
	s.content = slices.Grow(s.content[:0], length)[:length]
	if _, err := io.ReadFull(s.input, s.content); err != nil {
		return Record{}, err
	}
	next := Record{Header: header, Offset: s.position.Offset}
	if next.Data, err = header.ExtractSpans(s.content, []block.Span{{Length: header.Pointer.Length}}); err != nil {
		next.Data, next.IsDamaged = s.content[HeaderSize:], true
	}
	s.position.Offset += int64(length)
	return next, nil
}

// findHeader advances to the next valid header and leaves it unread.
func (s *scanner) findHeader() (Header, error) {
	for {
		window, err := s.input.Peek(max(s.input.Buffered(), HeaderSize))
		if err != nil {
			return Header{}, err
		}
		if header, ok := DecodeHeader(window, s.position); ok {
			return header, nil
		}
		distance := 1 + bytes.Index(window[1:], magic)
		if distance == 0 {
			// The window may end in the first bytes of a magic number.
			distance = len(window) - len(magic) + 1
		}
		if _, err := s.input.Discard(distance); err != nil {
			return Header{}, err
		}
		s.position.Offset += int64(distance)
	}
}

package state

import (
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// RangeScanner scans many ranges of a table, one at a time, with one iterator of Pebble. Creating that takes longer
// than reading a few rows, and an ascending seek reuses its position.
type RangeScanner[Row any] struct {
	table    Table[Row]
	reader   Reader
	iterator *pebble.Iterator
}

// NewRangeScanner returns a scanner, which the caller closes.
func (t Table[Row]) NewRangeScanner(reader Reader) *RangeScanner[Row] {
	return &RangeScanner[Row]{table: t, reader: reader, iterator: newIterator(reader.getView().base.snapshot, nil, nil)}
}

// Scan is Table.Scan.
func (s *RangeScanner[Row]) Scan(lower, upper Key) iter.Seq2[Key, *Row] {
	return s.table.scanRows(s.reader, lower, upper, func(start, end []byte) iter.Seq2[[]byte, []byte] {
		s.iterator.SetBounds(start, end)
		return s.reader.getView().mergeWrites(scanIterator(s.iterator), start, end)
	})
}

// Close releases the iterator.
func (s *RangeScanner[Row]) Close() { checkStorage(s.iterator.Close()) }

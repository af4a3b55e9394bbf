package state

import (
	"bytes"
	"errors"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// Reader is a consistent view of the state. It is accessed through a Table or Counter.
type Reader interface {
	// Revision returns the log index of the view, or of the command that is being applied.
	Revision() uint64

	// get returns a value that the caller must not modify.
	get(key string) (value []byte, exists bool)
	// scan yields slices that are valid until the next iteration.
	scan(lower, upper []byte) iter.Seq2[[]byte, []byte]
}

type snapshotReader struct{ snapshot *pebble.Snapshot }

func (r snapshotReader) Revision() uint64 { return readAppliedIndex(r) }

func (r snapshotReader) get(key string) ([]byte, bool) { return getValue(r.snapshot, key) }

func (r snapshotReader) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return scanValues(r.snapshot, lower, upper)
}

func readAppliedIndex(reader Reader) uint64 {
	index, _ := decodeHeader(reader.get(headerKey))
	return index
}

func getValue(source pebble.Reader, key string) ([]byte, bool) {
	value, closer, err := source.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	checkStorage(err)
	value = bytes.Clone(value)
	checkStorage(closer.Close())
	return value, true
}

func scanValues(source pebble.Reader, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		checkStorage(err)
		// Close reports a read error, which would otherwise look like the end of the range.
		defer func() { checkStorage(iterator.Close()) }()
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			checkStorage(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
	}
}

package state

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
)

// Key is a sequence of big-endian numbers, optionally followed by one text. Keys sort by their components.
type Key []byte

// NewKey returns the key with the given components.
func NewKey(numbers ...uint64) Key {
	key := make(Key, 0, 8*len(numbers))
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// AppendText returns a copy of k with text as its last component.
func (k Key) AppendText(text string) Key { return append(slices.Clip(k), text...) }

// Uint64 returns the numeric component at index.
func (k Key) Uint64(index int) uint64 { return binary.BigEndian.Uint64(k[8*index:]) }

// Text returns the text that follows numberCount numeric components.
func (k Key) Text(numberCount int) string { return string(k[8*numberCount:]) }

// findPrefixEnd returns the lowest key above every key that starts with k, or nil if there is none.
func (k Key) findPrefixEnd() Key {
	for index, value := range slices.Backward(k) {
		if value != 0xff {
			return append(slices.Clone(k[:index]), value+1)
		}
	}
	return nil
}

// Table is an ordered map from keys to protobuf messages, which have no maps.
type Table[Row any] struct {
	prefix byte
	// scratches holds *rowScratch[Row].
	scratches *sync.Pool
}

// NewTable declares a table. Its prefix, from 1 to 254, is part of the stored format.
func NewTable[Row any](prefix byte) Table[Row] { return Table[Row]{prefix, new(sync.Pool)} }

// encodeKey is inlined, so that a key of the usual length stays on the stack.
func (t Table[Row]) encodeKey(key Key) []byte {
	const usualLength = 64
	return append(append(make([]byte, 0, usualLength), t.prefix), key...)
}

// Get returns a copy of the row, or nil if it is absent. It is inlined, so that the copy can stay on the stack.
func (t Table[Row]) Get(reader Reader, key Key) *Row { return t.loadRow(reader, key, new(Row)) }

func (t Table[Row]) loadRow(reader Reader, key Key, message *Row) *Row {
	value, ok := reader.getView().get(t.encodeKey(key))
	if !ok {
		return nil
	}
	return t.decodeRow(reader, key, value, message)
}

// Has reports whether the row exists.
func (t Table[Row]) Has(reader Reader, key Key) bool {
	return reader.getView().has(t.encodeKey(key))
}

// Put inserts or replaces a row.
func (t Table[Row]) Put(tx *Tx, key Key, value *Row) {
	tx.encoded = t.encodeRow(tx.encoded, tx.level, key, value)
	tx.writeRow(t.encodeKey(key), row{tx.encoded, true})
}

// Delete removes a row if it exists.
func (t Table[Row]) Delete(tx *Tx, key Key) { tx.writeRow(t.encodeKey(key), row{}) }

// DeleteAll removes every row, one at a time.
func (t Table[Row]) DeleteAll(tx *Tx) {
	for key := range t.Scan(tx, nil, nil) {
		t.Delete(tx, key)
	}
}

// Scan yields copies of the rows with lower <= key < upper in ascending order. A nil bound is unbounded. The loop
// body may write; the scan sees the writes that are ahead of its position.
func (t Table[Row]) Scan(reader Reader, lower, upper Key) iter.Seq2[Key, *Row] {
	return t.scanRows(reader, lower, upper, reader.getView().scan)
}

func (t Table[Row]) scanRows(
	reader Reader, lower, upper Key, scan func(start, end []byte) iter.Seq2[[]byte, []byte],
) iter.Seq2[Key, *Row] {
	return func(yield func(Key, *Row) bool) {
		start, end := t.encodeKey(lower), []byte{t.prefix + 1}
		if upper != nil {
			end = t.encodeKey(upper)
		}
		if bytes.Compare(start, end) >= 0 {
			return
		}
		for key, value := range scan(start, end) {
			if !yield(slices.Clone(key[1:]), t.decodeRow(reader, key[1:], value, new(Row))) {
				return
			}
		}
	}
}

// ScanPrefix yields the rows whose keys start with prefix.
func (t Table[Row]) ScanPrefix(reader Reader, prefix Key) iter.Seq2[Key, *Row] {
	return t.Scan(reader, prefix, prefix.findPrefixEnd())
}

// Counter is a stored number that starts at 0.
type Counter struct{ prefix byte }

// NewCounter declares a counter. Counters and tables share one space of prefixes.
func NewCounter(prefix byte) Counter { return Counter{prefix} }

// Get returns the value.
func (c Counter) Get(reader Reader) uint64 {
	encoded, _ := reader.getView().get([]byte{c.prefix})
	value, _ := binary.Uvarint(encoded)
	return value
}

// Set replaces the value.
func (c Counter) Set(tx *Tx, value uint64) {
	tx.encoded = binary.AppendUvarint(tx.encoded[:0], value)
	tx.writeRow([]byte{c.prefix}, row{tx.encoded, true})
}

// Increment adds 1 and returns the new value.
func (c Counter) Increment(tx *Tx) uint64 { return c.Add(tx, 1) }

// Add adds amount and returns the new value.
func (c Counter) Add(tx *Tx, amount uint64) uint64 {
	value := c.Get(tx) + amount
	c.Set(tx, value)
	return value
}

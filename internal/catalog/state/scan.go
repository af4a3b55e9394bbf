package state

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// scan yields the rows in [lower, upper), as slices that are valid until the next iteration. lower may be empty.
func (v *view) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	rows := v.mergeWrites(scanValues(v.base.snapshot, lower, upper), lower, upper)
	if v.reads != nil {
		return v.reads.recordScan(rows, lower, upper)
	}
	return rows
}

// mergeWrites applies the view's writes in [lower, upper) to storedRows, which are those of its base in that range.
func (v *view) mergeWrites(storedRows iter.Seq2[[]byte, []byte], lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := bufferCursor{view: v, lower: []byte(max(string(lower), headerKey)), upper: upper}
		yieldRow := func(key []byte, stored row) bool {
			if bytes.Equal(key, cursor.findKey()) {
				if written, isFound := v.findWrite(hashKey(key), key); isFound {
					stored = written
				}
			}
			cursor.passKey(key)
			return !stored.exists || yield(key, stored.value)
		}
		yieldWritesBefore := func(end []byte) bool {
			for key := cursor.findKey(); bytes.Compare(key, end) < 0; key = cursor.findKey() {
				if !yieldRow(key, row{}) {
					return false
				}
			}
			return true
		}
		for key, value := range storedRows {
			if bytes.Compare(key, cursor.findKey()) < 0 {
				cursor.passKey(key)
				if !yield(key, value) {
					return
				}
			} else if !yieldWritesBefore(key) || !yieldRow(key, row{value, true}) {
				return
			}
		}
		yieldWritesBefore(upper)
	}
}

const maxListedKeyCount = 64

// bufferCursor finds the next key of a scan in a view's write buffers.
type bufferCursor struct {
	view         *view
	lower, upper []byte
	// nextKeys has the rest of each buffer's last result of listFirstKeys, when the view's output had newKeyCount keys
	// in the scanned tables.
	nextKeys    [][][]byte
	newKeyCount int
	// listCount counts those calls. A scan that continues lists more keys at a time, up to maxListedKeyCount.
	listCount int
	// lowest is the last result of findKey, or nil.
	lowest []byte
}

func (c *bufferCursor) passKey(key []byte) { c.lower = append(append(c.lower[:0], key...), 0) }

// findKey returns the lowest key from lower on that may have a write in the view, or else upper. A command's scan sees
// the writes that its loop body makes ahead of its position.
func (c *bufferCursor) findKey() []byte {
	newKeyCount := c.view.publishOwnKeys(c.lower, c.upper)
	hasNewKeys := c.newKeyCount != newKeyCount
	if c.newKeyCount = newKeyCount; !hasNewKeys && bytes.Compare(c.lowest, c.lower) >= 0 {
		return c.lowest
	}
	lowest, index := c.upper, 0
	for buffer := range c.view.visitBuffers {
		if index == len(c.nextKeys) {
			c.nextKeys = append(c.nextKeys, nil)
		}
		keys := c.nextKeys[index]
		for len(keys) > 0 && bytes.Compare(keys[0], c.lower) < 0 {
			keys = keys[1:]
		}
		if index == 0 && hasNewKeys {
			keys, c.listCount = nil, 0
		}
		if len(keys) == 0 {
			c.listCount++
			keys = buffer.listFirstKeys(c.lower, c.upper, min(c.listCount, maxListedKeyCount))
		}
		if c.nextKeys[index] = keys; bytes.Compare(keys[0], lowest) < 0 {
			lowest = keys[0]
		}
		index++
	}
	c.lowest = lowest
	return lowest
}

func newIterator(source pebble.Reader, lower, upper []byte) *pebble.Iterator {
	iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	checkStorage(err)
	return iterator
}

func scanValues(source pebble.Reader, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator := newIterator(source, lower, upper)
		defer func() { checkStorage(iterator.Close()) }()
		scanIterator(iterator)(yield)
	}
}

func scanIterator(iterator *pebble.Iterator) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for valid := iterator.First(); valid; valid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			checkStorage(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
		// A read error would otherwise look like the end of the range.
		checkStorage(iterator.Error())
	}
}

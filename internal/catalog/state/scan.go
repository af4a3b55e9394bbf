package state

import (
	"bytes"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// scan yields the rows in [lower, upper), as slices that are valid until the next iteration. lower may be empty.
func (v *view) scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		cursor := bufferCursor{view: v, position: []byte(max(string(lower), headerKey)), upper: upper}
		yieldWrite := func(next *write) bool {
			cursor.advancePast(next.getKey())
			return !next.exists || yield(next.getKey(), next.getRow().value)
		}
	storedRows:
		for key, value := range scanValues(v.base.snapshot, lower, upper) {
			for next := cursor.findWrite(); next != nil && bytes.Compare(next.getKey(), key) <= 0; next = cursor.findWrite() {
				if !yieldWrite(next) {
					return
				}
				if bytes.Equal(next.getKey(), key) {
					continue storedRows
				}
			}
			cursor.advancePast(key)
			if !yield(key, value) {
				return
			}
		}
		for next := cursor.findWrite(); next != nil && yieldWrite(next); {
			next = cursor.findWrite()
		}
	}
}

// bufferCursor finds the next row of a scan in a view's write buffers.
type bufferCursor struct {
	view            *view
	position, upper []byte
	// next is the last result of findWrite. It holds while isValid, and the view's changeCount is unchanged.
	next        *write
	isValid     bool
	changeCount int
}

func (c *bufferCursor) advancePast(key []byte) {
	c.position = append(append(c.position[:0], key...), 0)
	c.isValid = c.isValid && (c.next == nil || bytes.Compare(c.next.getKey(), key) > 0)
}

// findWrite returns the newest write of the lowest key from the position on, or nil. So a command's scan sees the
// writes that its loop body makes ahead of its position.
func (c *bufferCursor) findWrite() *write {
	if c.isValid && c.changeCount == c.view.changeCount {
		return c.next
	}
	c.next, c.isValid, c.changeCount = nil, true, c.view.changeCount
	upper := c.upper
	for buffer, writeCount := range c.view.visitBuffers {
		if found := buffer.findFirstWrite(c.position, upper, writeCount); found != nil {
			c.next, upper = found, found.getKey()
		}
	}
	return c.next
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

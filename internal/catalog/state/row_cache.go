package state

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

const rowOverhead = 64

// rowCache reads the state at the end of the last batch, and keeps the rows that were used recently, including absent
// ones. When the current generation is full, it replaces the previous one. It is safe for concurrent use.
type rowCache struct {
	stored         pebble.Reader
	generationSize int

	mutex             sync.Mutex // guards the fields below
	currentSize       int
	current, previous map[string]row
	// isTableRead is indexed by prefix. The writes to other tables, such as the audit log, are not cached.
	isTableRead [256]bool
}

func newRowCache(stored pebble.Reader, generationSize int) *rowCache {
	return &rowCache{stored: stored, generationSize: generationSize, current: map[string]row{}}
}

func (c *rowCache) getRow(key string) row {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, ok := c.current[key]
	if ok {
		return found
	}
	c.isTableRead[key[0]] = true
	generation := c.current
	if found, ok = c.previous[key]; !ok {
		found = c.loadRow(key)
		// A write that the load missed goes to generation, or to a later one, which hides and outlives it.
		if written, ok := generation[key]; ok {
			return written
		}
	}
	c.insertRow(generation, key, found)
	return found
}

// loadRow releases the mutex while it reads.
func (c *rowCache) loadRow(key string) row {
	c.mutex.Unlock()
	defer c.mutex.Lock()
	value, exists := getValue(c.stored, key)
	return row{value, exists}
}

func (c *rowCache) insertRow(generation map[string]row, key string, next row) {
	generation[key] = next
	c.currentSize += len(key) + len(next.value) + rowOverhead
	if c.currentSize >= c.generationSize {
		c.previous = c.current
		c.current = make(map[string]row, len(c.current))
		c.currentSize = 0
	}
}

// addBatch follows the write of rows to stored.
func (c *rowCache) addBatch(rows map[string]row) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, next := range rows {
		if c.isTableRead[key[0]] {
			c.insertRow(c.current, key, next)
		}
	}
}

// reset follows a change to stored that bypassed addBatch.
func (c *rowCache) reset() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.previous = map[string]row{}, nil
}

// Package lru is a cache of values that differ in size.
package lru

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryOverhead approximates the memory of an entry beyond its content.
const entryOverhead = 512

type weightedValue[Value any] struct {
	value  Value
	weight int64
}

// Cache evicts the least recently used entries to bound its memory. The caller synchronizes access.
type Cache[Key comparable, Value any] struct {
	entries          *simplelru.LRU[Key, weightedValue[Value]]
	weight, capacity int64
}

// New returns an empty Cache of capacity bytes. release, if not nil, receives each value that leaves it.
func New[Key comparable, Value any](capacity int64, release func(Value)) *Cache[Key, Value] {
	cache := &Cache[Key, Value]{capacity: capacity}
	// NewLRU fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, entry weightedValue[Value]) {
		cache.weight -= entry.weight
		if release != nil {
			release(entry.value)
		}
	})
	return cache
}

// Get returns the value of key, and marks it as used.
func (c *Cache[Key, Value]) Get(key Key) (Value, bool) {
	entry, ok := c.entries.Get(key)
	return entry.value, ok
}

// Add sets key to a value whose content has size bytes.
func (c *Cache[Key, Value]) Add(key Key, value Value, size int) {
	c.Remove(key)
	weight := int64(size) + entryOverhead
	c.entries.Add(key, weightedValue[Value]{value, weight})
	c.weight += weight
	for c.weight > max(c.capacity, 0) {
		c.entries.RemoveOldest()
	}
}

// Remove deletes key if it is present.
func (c *Cache[Key, Value]) Remove(key Key) { c.entries.Remove(key) }

// Clear deletes every entry.
func (c *Cache[Key, Value]) Clear() { c.entries.Purge() }

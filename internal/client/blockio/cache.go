package blockio

import (
	"math"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// entryOverhead approximates the memory of a cached block beyond its content.
const entryOverhead = 512

// blockKey includes the family and the digest, so a cache serves only the requests that a server would (R2).
type blockKey struct {
	family  block.FamilyID
	pointer block.Pointer
}

type weightedValue[Value any] struct {
	value  Value
	weight int64
}

// weightedCache is an LRU cache that bounds the sum of its entries' weights. The caller synchronizes access.
type weightedCache[Key comparable, Value any] struct {
	entries          *simplelru.LRU[Key, weightedValue[Value]]
	weight, capacity int64
}

// newWeightedCache returns an empty cache. release, if not nil, receives each value that leaves it.
func newWeightedCache[Key comparable, Value any](capacity int64, release func(Value)) *weightedCache[Key, Value] {
	cache := &weightedCache[Key, Value]{capacity: capacity}
	// NewLRU fails only for a size below 1.
	cache.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, entry weightedValue[Value]) {
		cache.weight -= entry.weight
		if release != nil {
			release(entry.value)
		}
	})
	return cache
}

func (c *weightedCache[Key, Value]) get(key Key) (Value, bool) {
	entry, ok := c.entries.Get(key)
	return entry.value, ok
}

func (c *weightedCache[Key, Value]) add(key Key, value Value, weight int64) {
	c.remove(key)
	c.entries.Add(key, weightedValue[Value]{value, weight})
	c.weight += weight
	for c.weight > max(c.capacity, 0) {
		c.entries.RemoveOldest()
	}
}

func (c *weightedCache[Key, Value]) remove(key Key) { c.entries.Remove(key) }

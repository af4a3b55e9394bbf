package state

import (
	"bytes"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// rowCache keeps the rows of Pebble that were used recently, including absent ones. A record's number is the generation
// of a write buffer, and it has the row's value from the start of that buffer until the last buffer that Pebble has
// received. So views of different ages share the cache. It is safe for concurrent use, and a hit takes no lock.
type rowCache struct {
	segmentSize int
	segments    atomic.Pointer[cacheSegments]
	// generation is that of the first buffer that addWrites has not been called for.
	generation atomic.Uint64
	// isTableRead is indexed by prefix. The writes to other tables, such as the audit log, are not cached.
	isTableRead [256]atomic.Bool

	_           cpu.CacheLinePad
	writerMutex sync.Mutex
}

// cacheSegments is immutable. The current segment becomes the previous one when it is full.
type cacheSegments struct{ current, previous *recordTable }

func newRowCache(size int) *rowCache {
	cache := &rowCache{segmentSize: size / 2}
	cache.segments.Store(&cacheSegments{newCacheSegment(0), newCacheSegment(0)})
	return cache
}

func newCacheSegment(expectedKeyCount int) *recordTable {
	segment := &recordTable{}
	segment.initialize(expectedKeyCount)
	return segment
}

// getRow returns key's row at the start of the write buffer generation, which must be its row in stored. Unless
// mayWait, it does not cache the row during another insertion, which takes up to 100 ms if it grows a segment.
func (c *rowCache) getRow(stored *sstableSet, generation, hash uint64, key []byte, mayWait bool) row {
	segments := c.segments.Load()
	segment, address := segments.findRecord(hash, key)
	var content row
	var firstGeneration uint64
	if address != 0 {
		_, content, firstGeneration = segment.readRecord(address)
	}
	if address == 0 || firstGeneration > generation {
		if !c.isTableRead[key[0]].Load() {
			c.isTableRead[key[0]].Store(true)
		}
		// The copy keeps the caller's key on the stack.
		content, firstGeneration = stored.readRow(bytes.Clone(key)), generation
	} else if segment == segments.current {
		return content
	}
	if mayWait {
		c.writerMutex.Lock()
	} else if !c.writerMutex.TryLock() {
		return content
	}
	defer c.writerMutex.Unlock()
	// Otherwise addWrites may already have passed a newer value.
	if c.generation.Load() <= generation {
		c.insertRow(hash, key, content, firstGeneration)
	}
	return content
}

// addWrites takes the final writes of each buffer in order, before any view omits that buffer.
func (c *rowCache) addWrites(buffer *writeBuffer, addresses []position) {
	c.generation.Store(buffer.generation + 1)
	for _, address := range addresses {
		key, content, _ := buffer.readRecord(address)
		if !c.isTableRead[key[0]].Load() {
			continue
		}
		hash := hashKey(key)
		c.writerMutex.Lock()
		if content.exists || c.segments.Load().hasRecord(hash, key) {
			c.insertRow(hash, key, content, buffer.generation+1)
		}
		c.writerMutex.Unlock()
	}
}

// insertRow requires writerMutex.
func (c *rowCache) insertRow(hash uint64, key []byte, content row, generation uint64) {
	segments := c.segments.Load()
	if full := segments.current; full.size > c.segmentSize {
		segments = &cacheSegments{newCacheSegment(full.usedSlotCount), full}
		c.segments.Store(segments)
	}
	slot, _ := segments.current.findSlot(hash, key)
	segments.current.setSlot(slot, hash, segments.current.appendRecord(key, content, generation))
}

// findRecord returns the position 0 if neither segment has key.
func (s *cacheSegments) findRecord(hash uint64, key []byte) (*recordTable, position) {
	if _, address := s.current.findSlot(hash, key); address != 0 {
		return s.current, address
	}
	_, address := s.previous.findSlot(hash, key)
	return s.previous, address
}

func (s *cacheSegments) hasRecord(hash uint64, key []byte) bool {
	_, address := s.findRecord(hash, key)
	return address != 0
}

package state

import (
	"bytes"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	cacheShardCount = 64
	// cacheEntryOverhead is the memory of an element of cacheSegment.offsets.
	cacheEntryOverhead = 24
)

// rowCache keeps the rows of Pebble that were used recently, including absent ones. Each entry has the generation of a
// write buffer, and is the row's value from the start of that buffer until the last buffer that Pebble has received.
// So views of different ages share the cache. It is safe for concurrent use.
type rowCache struct {
	segmentSize int
	// generation is that of the first buffer that addWrites has not been called for.
	generation atomic.Uint64
	// isTableRead is indexed by prefix. The writes to other tables, such as the audit log, are not cached.
	isTableRead [256]atomic.Bool
	shards      [cacheShardCount]cacheShard
}

// cacheShard replaces its previous segment with the current one when that is full.
type cacheShard struct {
	mutex             sync.Mutex
	current, previous cacheSegment
}

// cacheSegment has no pointers for Go's garbage collector to follow. Its bytes are never overwritten.
type cacheSegment struct {
	// offsets maps the hash of a key to its entry in data.
	offsets map[uint64]uint32
	data    []byte
}

type cacheEntry struct {
	row
	generation uint64
}

// getRow returns key's row at the start of the write buffer generation, which must be its row in stored.
func (c *rowCache) getRow(stored pebble.Reader, generation, hash uint64, key []byte) row {
	shard := &c.shards[hash%cacheShardCount]
	if entry, ok := shard.findEntry(hash, key, c.segmentSize); ok && entry.generation <= generation {
		return entry.row
	}
	c.isTableRead[key[0]].Store(true)
	value, exists := getValue(stored, string(key))
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	// Otherwise addWrites may already have passed a newer value.
	if c.generation.Load() <= generation {
		shard.insertEntry(hash, key, cacheEntry{row{value, exists}, generation}, c.segmentSize)
	}
	return row{value, exists}
}

// addWrites takes the final writes of each buffer in order, before any view omits that buffer.
func (c *rowCache) addWrites(generation uint64, writes []*write) {
	c.generation.Store(generation + 1)
	for _, next := range writes {
		if !c.isTableRead[next.data[0]].Load() {
			continue
		}
		shard := &c.shards[next.hash%cacheShardCount]
		shard.mutex.Lock()
		if next.exists {
			shard.insertEntry(next.hash, next.getKey(), cacheEntry{next.getRow(), generation + 1}, c.segmentSize)
		} else {
			delete(shard.current.offsets, next.hash)
			delete(shard.previous.offsets, next.hash)
		}
		shard.mutex.Unlock()
	}
}

func (s *cacheShard) findEntry(hash uint64, key []byte, segmentSize int) (entry cacheEntry, ok bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if offset, isCurrent := s.current.offsets[hash]; isCurrent {
		return decodeCacheEntry(s.current.data[offset:], key)
	}
	if offset, isPrevious := s.previous.offsets[hash]; isPrevious {
		if entry, ok = decodeCacheEntry(s.previous.data[offset:], key); ok {
			s.insertEntry(hash, key, entry, segmentSize)
		}
	}
	return entry, ok
}

// insertEntry requires the mutex.
func (s *cacheShard) insertEntry(hash uint64, key []byte, entry cacheEntry, segmentSize int) {
	current := &s.current
	if current.offsets == nil || len(current.data)+len(current.offsets)*cacheEntryOverhead >= segmentSize {
		s.previous, s.current = s.current,
			cacheSegment{make(map[uint64]uint32, len(current.offsets)), make([]byte, 0, min(cap(current.data), segmentSize))}
	}
	header := entry.generation << 1
	if entry.exists {
		header |= 1
	}
	current.offsets[hash] = uint32(len(current.data))
	current.data = appendRow(binary.AppendUvarint(current.data, header), key, entry.value)
}

// decodeCacheEntry returns false if the entry at the start of data has another key than expectedKey.
func decodeCacheEntry(data, expectedKey []byte) (cacheEntry, bool) {
	header, headerSize := binary.Uvarint(data)
	key, value, _ := cutRow(data[headerSize:])
	return cacheEntry{row{value, header&1 != 0}, header >> 1}, bytes.Equal(key, expectedKey)
}

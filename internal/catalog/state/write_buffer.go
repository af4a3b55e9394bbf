package state

import (
	"bytes"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

const (
	// writeOverhead is the memory of a write, apart from its key and value.
	writeOverhead  = 96
	writeChunkSize = 256
	dataChunkSize  = 32 << 10
	// allWrites is the write count at which a reader sees every write, including later ones.
	allWrites = math.MaxInt
)

var hashSeed = maphash.MakeSeed()

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) }

// row is a value or its absence.
type row struct {
	value  []byte
	exists bool
}

// write is an immutable change of one row.
type write struct {
	hash     uint64
	sequence int
	// data is the key followed by the value.
	data      []byte
	keyLength int32
	exists    bool
	// previous is the next older write in the hash bucket, and previousOfOtherKey the next one with a different key.
	previous, previousOfOtherKey *write
	previousInTable              *write
}

func (w *write) getKey() []byte { return w.data[:w.keyLength] }

func (w *write) getRow() row { return row{w.data[w.keyLength:], w.exists} }

// writeBuffer holds the writes of consecutive commands until they are in Pebble. It keeps overwritten values, so a
// number of writes identifies a snapshot. One goroutine writes, and point reads take no lock.
type writeBuffer struct {
	// generation numbers the buffers of a machine.
	generation uint64
	buckets    []atomic.Pointer[write]
	// tables is indexed by prefix.
	tables [256]tableWrites

	// The remaining fields belong to the writer.
	writeCount, size int
	freeWrites       []write
	freeData         []byte
}

// tableWrites lists the writes to one table, including those that were rolled back.
type tableWrites struct {
	newest atomic.Pointer[write]

	mutex sync.Mutex // guards the fields below
	// sortedKeys has the keys up to newestSorted. Few tables are scanned, so it is filled on demand.
	sortedKeys   btree.Set[string]
	newestSorted *write
}

func newWriteBuffer(generation uint64, expectedSize int) *writeBuffer {
	bucketCount := 1 << bits.Len(uint(expectedSize/writeOverhead))
	return &writeBuffer{generation: generation, buckets: make([]atomic.Pointer[write], bucketCount)}
}

func (b *writeBuffer) getBucket(hash uint64) *atomic.Pointer[write] {
	return &b.buckets[hash&uint64(len(b.buckets)-1)]
}

// addWrite copies key and next.
func (b *writeBuffer) addWrite(key []byte, next row) *write {
	added := b.allocateWrite(len(key) + len(next.value))
	added.hash, added.keyLength, added.exists = hashKey(key), int32(len(key)), next.exists
	copy(added.data[copy(added.data, key):], next.value)
	bucket, table := b.getBucket(added.hash), &b.tables[key[0]]
	head := bucket.Load()
	added.previous, added.previousOfOtherKey, added.previousInTable = head, head, table.newest.Load()
	if head != nil && head.hash == added.hash && bytes.Equal(head.getKey(), key) {
		added.previousOfOtherKey = head.previousOfOtherKey
	}
	bucket.Store(added)
	table.newest.Store(added)
	return added
}

func (b *writeBuffer) allocateWrite(dataSize int) *write {
	if len(b.freeWrites) == 0 {
		b.freeWrites = make([]write, writeChunkSize)
	}
	if len(b.freeData) < dataSize {
		b.freeData = make([]byte, max(dataSize, dataChunkSize))
	}
	allocated := &b.freeWrites[0]
	allocated.sequence, allocated.data = b.writeCount, b.freeData[:dataSize:dataSize]
	b.freeWrites, b.freeData = b.freeWrites[1:], b.freeData[dataSize:]
	b.writeCount++
	b.size += dataSize + writeOverhead
	return allocated
}

// removeWrite rolls back the newest write that is still in effect.
func (b *writeBuffer) removeWrite(newest *write) { b.getBucket(newest.hash).Store(newest.previous) }

// findWrite returns the newest write of key among the first writeCount writes, or nil.
func (b *writeBuffer) findWrite(hash uint64, key []byte, writeCount int) *write {
	for candidate := b.getBucket(hash).Load(); candidate != nil; {
		switch {
		case candidate.hash != hash || !bytes.Equal(candidate.getKey(), key):
			candidate = candidate.previousOfOtherKey
		case candidate.sequence >= writeCount:
			candidate = candidate.previous
		default:
			return candidate
		}
	}
	return nil
}

// findFirstWrite is findWrite for the lowest key in [lower, upper) that has a write. Neither bound is empty.
func (b *writeBuffer) findFirstWrite(lower, upper []byte, writeCount int) (found *write) {
	for prefix := int(lower[0]); found == nil && bytes.Compare([]byte{byte(prefix)}, upper) < 0; prefix++ {
		b.tables[prefix].visitKeys(lower, func(text string) bool {
			if text >= string(upper) {
				return false
			}
			key := []byte(text)
			found = b.findWrite(hashKey(key), key, writeCount)
			return found == nil
		})
	}
	return found
}

// visitKeys passes the keys from lower on to visit, in ascending order, until it returns false.
func (t *tableWrites) visitKeys(lower []byte, visit func(key string) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	newest := t.newest.Load()
	for unsorted := newest; unsorted != t.newestSorted; unsorted = unsorted.previousInTable {
		t.sortedKeys.Insert(string(unsorted.getKey()))
	}
	t.newestSorted = newest
	t.sortedKeys.Ascend(string(lower), visit)
}

// listFinalWrites returns the newest write of each key, sorted by key. The writer must have finished.
func (b *writeBuffer) listFinalWrites() []*write {
	writes := make([]*write, 0, b.writeCount)
	for prefix := range b.tables {
		start := len(writes)
		for candidate := b.tables[prefix].newest.Load(); candidate != nil; candidate = candidate.previousInTable {
			if b.findWrite(candidate.hash, candidate.getKey(), allWrites) == candidate {
				writes = append(writes, candidate)
			}
		}
		slices.SortFunc(writes[start:], func(left, right *write) int { return bytes.Compare(left.getKey(), right.getKey()) })
	}
	return writes
}

package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	chunkSize        = 8 << 20
	recordHeaderSize = 8
	minimumSlotCount = 16
	// A slot has the low bits of a hash above a position.
	positionBitCount = 36
	positionMask     = 1<<positionBitCount - 1
)

var hashSeed = maphash.MakeSeed()

// hashKey puts eight consecutive keys in one cache line of slots, because most new rows have consecutive IDs. It sets
// the highest bit that a slot keeps, so that no used slot is 0. key is not empty.
func hashKey(key []byte) uint64 {
	const oddMultiplier = 0x9e3779b97f4a7c15
	lastByte := uint64(key[len(key)-1])
	line := maphash.Bytes(hashSeed, key[:len(key)-1]) + lastByte/8*oddMultiplier
	return line*8 | lastByte%8 | 1<<(63-positionBitCount)
}

// row is a value or its absence.
type row struct {
	value  []byte
	exists bool
}

// position is the address of a record in a recordTable. Later records have higher ones, and none has 0.
type position uint64

// recordTable is an append-only sequence of records, with a hash index of one for each key. A record is a key, a row
// and a number. One goroutine writes, readers take no lock, and Go's garbage collector has few pointers to follow.
type recordTable struct {
	// slots uses linear probing. A key keeps its slot, whose position may become 0.
	slots  atomic.Pointer[[]atomic.Uint64]
	chunks atomic.Pointer[[][]byte]
	_      cpu.CacheLinePad

	// The remaining fields belong to the writer.
	usedSlotCount int
	// size is the memory of the records and their slots.
	size int
	// end is above every record, and is the position of freeSpace.
	end       position
	freeSpace []byte
	// getNextChunk is nil until the table has a chunk of chunkSize.
	getNextChunk func() []byte
}

func (t *recordTable) initialize(expectedKeyCount int) {
	t.slots.Store(new(allocateTable[atomic.Uint64](max(minimumSlotCount, 2<<bits.Len(uint(expectedKeyCount))))))
	t.chunks.Store(&[][]byte{nil})
}

// appendRecord copies key and content. No slot refers to the record yet.
func (t *recordTable) appendRecord(key []byte, content row, number uint64) position {
	size := recordHeaderSize + rowHeaderSize + len(key) + len(content.value)
	if len(t.freeSpace) < size {
		t.freeSpace = t.allocateChunk(size)
		chunks := *t.chunks.Load()
		t.end = position(len(chunks) * chunkSize)
		t.chunks.Store(new(append(chunks, t.freeSpace)))
	}
	if number <<= 1; content.exists {
		number |= 1
	}
	appendRow(binary.LittleEndian.AppendUint64(t.freeSpace[:0], number), key, content.value)
	added := t.end
	t.freeSpace, t.end, t.size = t.freeSpace[size:], t.end+position(min(size, chunkSize)), t.size+size
	return added
}

// allocateChunk gives a small table small chunks, and a larger record than chunkSize its own.
func (t *recordTable) allocateChunk(recordSize int) []byte {
	size := max(recordSize, min(t.size, chunkSize))
	if size != chunkSize {
		return make([]byte, size)
	}
	allocate := func() []byte { return allocateTable[byte](chunkSize) }
	getChunk := t.getNextChunk
	if t.getNextChunk = startAllocation(allocate); getChunk == nil {
		getChunk = allocate
	}
	return getChunk()
}

func (t *recordTable) readRecord(address position) (key []byte, content row, number uint64) {
	data := (*t.chunks.Load())[address/chunkSize][address%chunkSize:]
	number = binary.LittleEndian.Uint64(data)
	key, value, _ := cutRow(data[recordHeaderSize:])
	return key, row{value, number&1 != 0}, number >> 1
}

// findSlot returns the slot of key and its position, or else a free slot and 0.
func (t *recordTable) findSlot(hash uint64, key []byte) (*atomic.Uint64, position) {
	slots := *t.slots.Load()
	for index := hash; ; index++ {
		slot := &slots[index&uint64(len(slots)-1)]
		value := slot.Load()
		if value == 0 {
			return slot, 0
		}
		if address := position(value ^ hash<<positionBitCount); address != 0 && address <= positionMask {
			if candidate, _, _ := t.readRecord(address); bytes.Equal(candidate, key) {
				return slot, address
			}
		}
	}
}

// setSlot changes the slot that findSlot has just returned for hash.
func (t *recordTable) setSlot(slot *atomic.Uint64, hash uint64, address position) {
	if slot.Swap(hash<<positionBitCount|uint64(address)) != 0 {
		return
	}
	const bytesPerKey = 24
	t.usedSlotCount++
	t.size += bytesPerKey
	if 2*t.usedSlotCount > len(*t.slots.Load()) {
		t.growSlots()
	}
}

// growSlots leaves the old slots to their readers, for whom later records do not matter.
func (t *recordTable) growSlots() {
	grown := allocateTable[atomic.Uint64](2 * len(*t.slots.Load()))
	for hash, address := range t.scanSlots {
		for index := hash; !grown[index&uint64(len(grown)-1)].CompareAndSwap(0, hash<<positionBitCount|uint64(address)); {
			index++
		}
	}
	t.slots.Store(&grown)
}

// scanSlots yields each indexed record, with all bits of its hash that a recordTable uses.
func (t *recordTable) scanSlots(yield func(hash uint64, address position) bool) {
	slots := *t.slots.Load()
	for index := range slots {
		value := slots[index].Load()
		if value&positionMask != 0 && !yield(value>>positionBitCount, position(value&positionMask)) {
			return
		}
	}
}

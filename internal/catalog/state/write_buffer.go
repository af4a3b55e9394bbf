package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/tidwall/btree"
)

// allWrites is the end at which a reader sees every write, including later ones.
const allWrites position = math.MaxUint64

// writeBuffer holds the writes of consecutive commands until they are in Pebble. It keeps overwritten values, so a
// position identifies a snapshot. A record's number is the position of its key's record in the preceding snapshot.
type writeBuffer struct {
	// generation numbers the buffers of a machine.
	generation uint64
	recordTable
	// snapshotEnd is the last result of takeSnapshot.
	snapshotEnd position
	// tables and newKeys are indexed by prefix.
	tables  [256]tableKeys
	newKeys [256]newKeys
	// changedPrefixes has each prefix with unpublished keys, and possibly others.
	changedPrefixes []byte
}

// newKeys belongs to the writer, which takes a table's lock once for each batch and not for each key.
type newKeys struct {
	unpublished []position
	// count includes the published keys.
	count int
}

// tableKeys lists the keys of one table that have been written, even if that was rolled back.
type tableKeys struct {
	unsortedMutex sync.Mutex // guards unsorted
	unsorted      []position

	sortedMutex sync.Mutex // guards the fields below
	// Few tables are scanned, so keys move to sorted on demand. Those above a scan's range, such as the tasks that are not
	// due, wait in postponed until a scan reaches lowestPostponed.
	sorted          *btree.BTreeG[[]byte]
	postponed       []position
	lowestPostponed []byte
}

func newWriteBuffer(generation uint64, expectedKeyCount int) *writeBuffer {
	buffer := &writeBuffer{generation: generation}
	buffer.initialize(expectedKeyCount)
	return buffer
}

// takeSnapshot returns the end at which a reader sees the writes so far. Only the writer calls it.
func (b *writeBuffer) takeSnapshot() position {
	for _, prefix := range b.changedPrefixes {
		b.publishKeys(prefix)
	}
	b.changedPrefixes, b.snapshotEnd = b.changedPrefixes[:0], b.end
	return b.end
}

// publishKeys shows a table's new keys to listFirstKeys. Only the writer calls it.
func (b *writeBuffer) publishKeys(prefix byte) {
	if keys, table := &b.newKeys[prefix], &b.tables[prefix]; len(keys.unpublished) > 0 {
		table.unsortedMutex.Lock()
		table.unsorted = append(table.unsorted, keys.unpublished...)
		table.unsortedMutex.Unlock()
		keys.unpublished = keys.unpublished[:0]
	}
}

// publishRange is publishKeys for the tables that overlap [lower, upper). It returns their number of keys.
func (b *writeBuffer) publishRange(lower, upper []byte) (keyCount int) {
	for prefix := int(lower[0]); bytes.Compare([]byte{byte(prefix)}, upper) < 0; prefix++ {
		b.publishKeys(byte(prefix))
		keyCount += b.newKeys[prefix].count
	}
	return keyCount
}

// addWrite copies key and next. replaced is 0 if key had no write.
func (b *writeBuffer) addWrite(key []byte, next row) (added, replaced position) {
	hash := hashKey(key)
	slot, replaced := b.findSlot(hash, key)
	previous := uint64(replaced)
	if replaced != 0 && replaced >= b.snapshotEnd {
		_, _, previous = b.readRecord(replaced)
	}
	added = b.appendRecord(key, next, previous)
	b.setSlot(slot, hash, added)
	if keys := &b.newKeys[key[0]]; replaced == 0 {
		if len(keys.unpublished) == 0 {
			b.changedPrefixes = append(b.changedPrefixes, key[0])
		}
		keys.unpublished, keys.count = append(keys.unpublished, added), keys.count+1
	}
	return added, replaced
}

// removeWrite rolls back the newest write that is still in effect, and returns its key.
func (b *writeBuffer) removeWrite(added, replaced position) (key []byte) {
	key, _, _ = b.readRecord(added)
	hash := hashKey(key)
	slot, _ := b.findSlot(hash, key)
	b.setSlot(slot, hash, replaced)
	return key
}

// findWrite returns the newest write of key in the snapshot that has end.
func (b *writeBuffer) findWrite(hash uint64, key []byte, end position) (_ row, isFound bool) {
	for _, address := b.findSlot(hash, key); address != 0; {
		_, content, previous := b.readRecord(address)
		if address < end {
			return content, true
		}
		address = position(previous)
	}
	return row{}, false
}

// listFirstKeys returns from 1 to maxCount of the lowest keys in [lower, upper) that have been published at any time,
// or else upper. Neither bound is empty.
func (b *writeBuffer) listFirstKeys(lower, upper []byte, maxCount int) [][]byte {
	for prefix := int(lower[0]); bytes.Compare([]byte{byte(prefix)}, upper) < 0; prefix++ {
		if keys := b.listKeysInTable(&b.tables[prefix], lower, upper, maxCount); len(keys) > 0 {
			return keys
		}
	}
	return [][]byte{upper}
}

func (b *writeBuffer) listKeysInTable(table *tableKeys, lower, upper []byte, maxCount int) (keys [][]byte) {
	table.sortedMutex.Lock()
	defer table.sortedMutex.Unlock()
	table.unsortedMutex.Lock()
	unsorted := table.unsorted
	table.unsorted = unsorted[len(unsorted):]
	table.unsortedMutex.Unlock()
	if table.sorted == nil {
		if len(unsorted) == 0 {
			return nil
		}
		table.sorted = btree.NewBTreeGOptions(func(left, right []byte) bool { return bytes.Compare(left, right) < 0 },
			btree.Options{NoLocks: true})
	}
	if len(table.postponed) > 0 && bytes.Compare(table.lowestPostponed, upper) < 0 {
		for _, address := range table.postponed {
			key, _, _ := b.readRecord(address)
			table.sorted.Load(key)
		}
		table.postponed = table.postponed[:0]
	}
	for _, address := range unsorted {
		key, _, _ := b.readRecord(address)
		if bytes.Compare(key, upper) < 0 {
			table.sorted.Load(key)
			continue
		}
		if len(table.postponed) == 0 || bytes.Compare(key, table.lowestPostponed) < 0 {
			table.lowestPostponed = key
		}
		table.postponed = append(table.postponed, address)
	}
	table.sorted.Ascend(lower, func(key []byte) bool {
		if bytes.Compare(key, upper) >= 0 {
			return false
		}
		keys = append(slices.Grow(keys, maxCount-len(keys)), key)
		return len(keys) < maxCount
	})
	return keys
}

// finalWrite is the newest write of a key.
type finalWrite struct {
	// keyStart follows the prefix. It saves most comparisons a cache miss.
	keyStart [3]uint64
	address  position
}

// listFinalWrites returns them sorted by key, and their total size. The writer must have finished.
func (b *writeBuffer) listFinalWrites() (addresses []position, size int) {
	addresses = make([]position, 0, b.usedSlotCount)
	for _, address := range b.scanSlots {
		addresses = append(addresses, address)
	}
	// In this order the reads are sequential, and most tables are nearly sorted.
	slices.Sort(addresses)
	var tables [len(b.tables)][]finalWrite
	for _, address := range addresses {
		var start [24]byte
		key, content, _ := b.readRecord(address)
		size += rowHeaderSize + len(key) + len(content.value)
		copy(start[:], key[1:])
		padded := Key(start[:])
		tables[key[0]] = append(tables[key[0]],
			finalWrite{[3]uint64{padded.Uint64(0), padded.Uint64(1), padded.Uint64(2)}, address})
	}
	addresses = addresses[:0]
	for _, writes := range tables {
		slices.SortFunc(writes, b.compareKeys)
		for _, next := range writes {
			addresses = append(addresses, next.address)
		}
	}
	return addresses, size
}

func (b *writeBuffer) compareKeys(left, right finalWrite) int {
	for index := range left.keyStart {
		if left.keyStart[index] != right.keyStart[index] {
			return cmp.Compare(left.keyStart[index], right.keyStart[index])
		}
	}
	leftKey, _, _ := b.readRecord(left.address)
	rightKey, _, _ := b.readRecord(right.address)
	return bytes.Compare(leftKey, rightKey)
}

package mark

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const radixBits = 9

// keyBuffer collects live keys in any order.
type keyBuffer struct{ keys, scratch []block.Key }

// takeSorted empties the buffer and returns its distinct keys in ascending order. The next addition overwrites them.
func (b *keyBuffer) takeSorted() []block.Key {
	b.sortByPartition()
	for remaining := b.keys; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].Partition == remaining[0].Partition {
			count++
		}
		slices.SortFunc(remaining[:count], block.Key.Compare)
		remaining = remaining[count:]
	}
	keys := slices.Compact(b.keys)
	b.keys = b.keys[:0]
	return keys
}

// sortByPartition is a radix sort, which leaves only short runs to the comparison sort (journal/gc-marking.md).
func (b *keyBuffer) sortByPartition() {
	const digitMask = 1<<radixBits - 1
	var usedBits block.PartitionID
	for _, key := range b.keys {
		usedBits |= key.Partition
	}
	for shift := 0; usedBits>>shift != 0; shift += radixBits {
		var offsets [digitMask + 2]int
		for _, key := range b.keys {
			offsets[key.Partition>>shift&digitMask+1]++
		}
		for digit := range digitMask {
			offsets[digit+1] += offsets[digit]
		}
		output := slices.Grow(b.scratch[:0], len(b.keys))[:len(b.keys)]
		for _, key := range b.keys {
			digit := key.Partition >> shift & digitMask
			output[offsets[digit]] = key
			offsets[digit]++
		}
		b.keys, b.scratch = output, b.keys
	}
}

package frontier

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// A delta is empty if the set equals its base. Otherwise it is varints: the CRC-32 of the set's encoding, the range
// count, and one item for each range. The candidate of a range is the first of the base that starts at or after the
// previous range's end. A nonzero item n means that the range is the candidate, with its end moved by the n-th of
// 0, -1, 1, -2 and so on. A 0 is followed by the range's gap and length.

// maxEndChange keeps an item from overflowing.
const maxEndChange = 1 << 40

// EncodeDelta takes about a byte for each range that base has with another end, as it has for each active lease.
func (s Set) EncodeDelta(base Set) []byte {
	if slices.Equal(s.ranges, base.ranges) {
		return nil
	}
	output := binary.AppendUvarint(nil, uint64(crc32.ChecksumIEEE(s.Encode())))
	output = binary.AppendUvarint(output, uint64(len(s.ranges)))
	candidates, previousEnd := base.ranges, block.TransactionID(0)
	for _, current := range s.ranges {
		candidates = dropRangesBefore(candidates, previousEnd)
		change := int64(maxEndChange)
		if len(candidates) > 0 && candidates[0].First == current.First {
			change = int64(current.End - candidates[0].End)
		}
		if -maxEndChange < change && change < maxEndChange {
			output = binary.AppendUvarint(output, uint64(change<<1^change>>63)+1)
		} else {
			output = binary.AppendUvarint(append(output, 0), uint64(current.First-previousEnd))
			output = binary.AppendUvarint(output, uint64(current.End-current.First))
		}
		previousEnd = current.End
	}
	return output
}

func dropRangesBefore(ranges []Range, first block.TransactionID) []Range {
	for len(ranges) > 0 && ranges[0].First < first {
		ranges = ranges[1:]
	}
	return ranges
}

// DecodeDelta is the inverse of Set.EncodeDelta.
func DecodeDelta(input []byte, base Set) (Set, error) {
	if len(input) == 0 {
		return base, nil
	}
	reader, candidates, previousEnd := decoder{input: input}, base.ranges, block.TransactionID(0)
	checksum := reader.readNumber()
	var ranges []Range
	for count := reader.readNumber(); count > 0 && !reader.malformed; count-- {
		var current Range
		candidates = dropRangesBefore(candidates, previousEnd)
		if item := reader.readNumber(); item == 0 {
			current.First = previousEnd + block.TransactionID(reader.readNumber())
			current.End = current.First + block.TransactionID(reader.readNumber())
		} else if len(candidates) > 0 {
			current = candidates[0]
			current.End += block.TransactionID((item-1)>>1 ^ -((item - 1) & 1))
		}
		ranges, previousEnd = append(ranges, current), current.End
	}
	set := NewSet(ranges...)
	if err := reader.finish(); err != nil {
		return Set{}, err
	} else if uint64(crc32.ChecksumIEEE(set.Encode())) != checksum {
		return Set{}, errcode.Corrupt.Errorf("frontier delta of length=%d does not match its base", len(input))
	}
	return set, nil
}

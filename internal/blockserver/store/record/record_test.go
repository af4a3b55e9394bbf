package record

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

var testStart = Position{Salt: 0x1234, Segment: 7}

func getPosition(offset int64) Position {
	return Position{Salt: testStart.Salt, Segment: testStart.Segment, Offset: offset}
}

func appendRecord(file, data []byte) []byte {
	header := Header{Family: 3, Pointer: block.NewPointer(block.ID{Transaction: 1, Partition: 2}, data), DurableLength: 9}
	return append(header.Append(file, getPosition(int64(len(file)))), data...)
}

func scanOffsets(t *testing.T, file []byte, start Position) (offsets []int64) {
	for found, err := range Scan(bytes.NewReader(file), start, int64(len(file))) {
		require.NoError(t, err)
		require.NoError(t, found.Pointer.Verify(found.Data))
		require.True(t, bytes.HasPrefix(file[found.Offset+HeaderSize:], found.Data))
		offsets = append(offsets, found.Offset)
	}
	return offsets
}

func TestDamageLosesOnlyOneRecord(t *testing.T) {
	first := appendRecord(nil, []byte("first"))
	for bit := range 8 * len(first) {
		file := appendRecord(slices.Clone(first), []byte("second"))
		file[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, []int64{int64(len(first))}, scanOffsets(t, file, testStart))
		require.Empty(t, scanOffsets(t, first[:bit/8], testStart))
	}
}

func TestRecordIsValidOnlyAtItsPosition(t *testing.T) {
	inner := appendRecord(nil, []byte("content"))
	require.Empty(t, scanOffsets(t, inner, Position{Salt: testStart.Salt + 1, Segment: testStart.Segment}))
	require.Empty(t, scanOffsets(t, inner, Position{Salt: testStart.Salt, Segment: testStart.Segment + 1}))
	outer := appendRecord(nil, inner)
	clear(outer[:HeaderSize])
	require.Empty(t, scanOffsets(t, outer, testStart), "a block that holds a copy of a segment")
}

func TestScanFindsHeaderAcrossBufferBoundary(t *testing.T) {
	for offset := int64(maxScanBufferSize - 2); offset < maxScanBufferSize+HeaderSize+2; offset++ {
		require.Equal(t, []int64{offset}, scanOffsets(t, appendRecord(make([]byte, offset), []byte("content")), testStart))
	}
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(appendRecord(nil, []byte("content")))
	f.Fuzz(func(t *testing.T, input []byte) {
		if input = slices.Clone(input); len(input) >= HeaderSize {
			// A correct checksum lets the fuzzer reach the fields.
			binary.LittleEndian.PutUint32(input[checksumOffset:], computeChecksum(input[:checksumOffset], testStart))
		}
		if header, ok := DecodeHeader(input, testStart); ok {
			require.Equal(t, input[:HeaderSize], header.Append(nil, testStart))
			require.LessOrEqual(t, header.Pointer.Length, uint32(block.MaxSize))
		}
	})
}

// FuzzScan surrounds a record with arbitrary bytes, which must not hide it.
func FuzzScan(f *testing.F) {
	f.Add(bytes.Repeat(magic, 40), appendRecord(nil, []byte("content")))
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, before, after []byte) {
		file := append(appendRecord(slices.Clone(before), []byte("content")), after...)
		require.Contains(t, scanOffsets(t, file, testStart), int64(len(before)))
		scanOffsets(t, after, testStart)
	})
}

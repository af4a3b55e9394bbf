package tree

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// encodeVersion1Node returns a node of level 2 with a hole and one pointer, as docs/internals/formats/tree.md specifies
// it.
func encodeVersion1Node(t require.TestingT) []byte {
	encoded, err := hex.DecodeString("01" + "02" + "0200" + strings.Repeat("00", 40) +
		"0300000000000000" + "04000000" + "05000000" + "06000000" + "07000000" + "08" + strings.Repeat("00", 15))
	require.NoError(t, err)
	return encoded
}

func TestDecodeNodeReadsVersion1(t *testing.T) {
	encoded := encodeVersion1Node(t)
	node, err := DecodeNode(encoded)
	require.NoError(t, err)
	expected := block.Pointer{
		ID: block.ID{Transaction: 3, Sequence: 4, Partition: 5}, Length: 6, CRC: 7, Digest: block.Digest{8},
	}
	require.Equal(t, 2, node.Level())
	require.Equal(t, 2, node.Len())
	require.Equal(t, []Slot{{}, {Pointer: expected}, {}}, []Slot{node.Slot(0), node.Slot(1), node.Slot(2)})
	require.Zero(t, testing.AllocsPerRun(10, func() {
		node, _ := DecodeNode(encoded)
		node.Slot(1)
	}))
}

func TestDecodeNodeRefusesMalformedInput(t *testing.T) {
	valid := encodeVersion1Node(t)
	replaceByte := func(offset int, value byte) []byte {
		return slices.Replace(slices.Clone(valid), offset, offset+1, value)
	}
	for name, encoded := range map[string][]byte{
		"empty":             nil,
		"no pointers":       {1, 1, 0, 0},
		"truncated":         valid[:len(valid)-1],
		"trailing byte":     append(slices.Clone(valid), 0),
		"level 0":           replaceByte(1, 0),
		"trailing hole":     replaceByte(2, 1)[:44],
		"hole with content": replaceByte(40, 1),
		"length 0":          replaceByte(60, 0),
		"length too large":  replaceByte(63, 1),
	} {
		_, err := DecodeNode(encoded)
		require.ErrorIs(t, err, errcode.Corrupt, name)
	}
	_, err := DecodeNode(replaceByte(0, 3))
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "version 3")
}

// encodeVersion2Leaf returns a leaf whose only slot has a checksum and two slices, which start at bytes 44 and 96.
func encodeVersion2Leaf(t require.TestingT) []byte {
	digest := "08" + strings.Repeat("00", 15)
	source := "0300000000000000" + "04000000" + "05000000" + "06000000" + "00000000" + digest
	encoded, err := hex.DecodeString("02" + "01" + "0100" +
		"0000000000000000" + "00000000" + "02000000" + "09000000" + "07000000" + digest +
		source + "00000000" + "02000000" + "01000000" + source + "04000000" + "02000000" + "07000000")
	require.NoError(t, err)
	return encoded
}

func TestDecodeNodeReadsVersion2(t *testing.T) {
	leaf, err := DecodeNode(encodeVersion2Leaf(t))
	require.NoError(t, err)
	first := block.Range{
		ID: block.ID{Transaction: 3, Sequence: 4, Partition: 5}, BlockLength: 6, Span: block.Span{Length: 2},
		Capability: block.Digest{8},
	}
	second := first
	second.Offset = 4
	expected := Slot{Slices: []Slice{{1, first}, {7, second}}, Checksum: Checksum{9, 7, block.Digest{8}}}
	require.Equal(t, expected, leaf.Slot(0))
}

func TestDecodeNodeRefusesMalformedSlices(t *testing.T) {
	for name, change := range map[string]struct {
		offset int
		value  byte
	}{
		"format 1": {0, 1}, "interior node": {1, 2}, "skipped slice": {12, 1}, "unused slice": {16, 1},
		"missing slice": {16, 3}, "checksum past the slices": {20, 10}, "digest without a length": {20, 0},
		"no transaction": {44, 0}, "CRC of hidden bytes": {64, 1}, "range past its block": {84, 5}, "empty range": {88, 0},
		"overlap": {144, 2}, "position past the largest block": {147, 1},
	} {
		encoded := encodeVersion2Leaf(t)
		encoded[change.offset] = change.value
		_, err := DecodeNode(encoded)
		require.ErrorIs(t, err, errcode.Corrupt, name)
		_, err = DecodeSlot(encoded)
		require.ErrorIs(t, err, errcode.InvalidArgument, name)
	}
}

// An accepted node must be the only encoding of its slots.
func FuzzDecodeNode(f *testing.F) {
	f.Add(encodeVersion1Node(f))
	f.Add(encodeVersion2Leaf(f))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		node, err := DecodeNode(encoded)
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.Corrupt, errcode.UnsupportedVersion}, errcode.Classify(err))
			return
		}
		builder := newNodeBuilder(Node{}, 0, node.Len()+1)
		for slot := range node.Len() {
			decoded, err := DecodeSlot(node.Slot(slot).Encode())
			require.NoError(t, err)
			builder.setSlot(slot, decoded)
		}
		rebuilt, _ := builder.buildNode(node.Level())
		require.Equal(t, encoded, rebuilt.Bytes())
	})
}

// BenchmarkDecodeNode measures what a mark pays for each reference: validation and reading the ID.
func BenchmarkDecodeNode(b *testing.B) {
	store := new(memoryStore)
	store.buildDenseTree(b, DefaultFanout, DefaultFanout)
	for b.Loop() {
		node, _ := DecodeNode(store.nodes[0])
		for slot := range node.Len() {
			node.VisitBlocks(slot, func(int, block.Pointer) {})
		}
	}
	b.ReportMetric(float64(b.N*DefaultFanout)/b.Elapsed().Seconds(), "references/s")
}

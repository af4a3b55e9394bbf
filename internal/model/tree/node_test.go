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

// encodeVersion1Node returns a node of level 2 with a hole and one pointer, as docs/formats/tree.md specifies it.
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
	require.Equal(t, []block.Pointer{{}, expected, {}}, []block.Pointer{node.Pointer(0), node.Pointer(1), node.Pointer(2)})
	require.Equal(t, expected.ID, node.ID(1))
	require.Zero(t, testing.AllocsPerRun(10, func() {
		node, _ := DecodeNode(encoded)
		node.Pointer(1)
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
	_, err := DecodeNode(replaceByte(0, 2))
	require.ErrorIs(t, err, errcode.UnsupportedVersion)
	require.ErrorContains(t, err, "version 2")
}

// An accepted node must be the only encoding of its pointers.
func FuzzDecodeNode(f *testing.F) {
	f.Add(encodeVersion1Node(f))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		node, err := DecodeNode(encoded)
		if err != nil {
			require.Contains(t, []errcode.Code{errcode.Corrupt, errcode.UnsupportedVersion}, errcode.Classify(err))
			return
		}
		builder := newNodeBuilder(Node{}, 0, node.Len()+1)
		for slot := range node.Len() {
			if pointer := node.Pointer(slot); !pointer.IsHole() {
				builder.setPointer(slot, pointer)
			}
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
			node.ID(slot)
		}
	}
	b.ReportMetric(float64(b.N*DefaultFanout)/b.Elapsed().Seconds(), "references/s")
}

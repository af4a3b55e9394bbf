package tree

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestNodeCopiesMustMatchTheirPointerAndFamily(t *testing.T) {
	data := block.Pointer{ID: block.ID{Transaction: 1}, Length: 1}
	root := NewRoot(1, block.MinSize)
	nodes := map[NodeKey]Node{}
	root, err := Tree{Root: root}.Apply(t.Context(),
		Edit{Size: 100 * block.MinSize, Changes: []Entry{{0, Slot{Pointer: data}}, {99, Slot{Pointer: data}}}},
		func(node Node) block.Pointer {
			pointer := block.NewPointer(data.ID, node.Bytes())
			nodes[NodeKey{1, pointer}] = node
			return pointer
		})
	require.NoError(t, err)
	copyNodes := func(indexes ...uint64) []*protocol.TreeNode {
		return CopyNodes(root.Encode(), indexes, func(key NodeKey) (Node, bool) {
			node, isFound := nodes[key]
			return node, isFound
		})
	}
	require.Len(t, copyNodes(0, 1, 1000), 2)
	copies := copyNodes(0, 99)
	require.Len(t, maps.Collect(VerifyNodeCopies(copies)), 3)
	copies[0].Content, copies[1].Pointer = copies[2].Content, []byte("invalid")
	require.Len(t, maps.Collect(VerifyNodeCopies(copies)), 1)
	root.Family++
	require.Empty(t, copyNodes(0))
}

package blockio

import (
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// ExportNodes returns the cached nodes on the paths from root to indexes.
func (c *Client) ExportNodes(root *protocol.Root, indexes []uint64) []*protocol.TreeNode {
	return tree.CopyNodes(root, indexes, func(key tree.NodeKey) (tree.Node, bool) {
		return c.nodes.findNode(blockKey{key.Family, key.Pointer})
	})
}

// ImportNodes caches the nodes that match their pointers.
func (c *Client) ImportNodes(copies []*protocol.TreeNode) {
	for key, node := range tree.VerifyNodeCopies(copies) {
		c.nodes.addNode(c.nodes.read, blockKey{key.Family, key.Pointer}, node)
	}
}

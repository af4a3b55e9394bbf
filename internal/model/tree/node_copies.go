package tree

import (
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// MaxCopiedPathCount bounds the block indexes for which CopyNodes follows a path.
	MaxCopiedPathCount = 16
	// maxCopiedBytes bounds the content of the nodes that CopyNodes returns.
	maxCopiedBytes = 64 << 10
)

// NodeKey includes the family and the digest, so a cache serves only the requests that a block server would (R2).
type NodeKey struct {
	Family  block.FamilyID
	Pointer block.Pointer
}

// CopyNodes returns the nodes on the paths from root to indexes, each path up to the first node that findNode lacks.
func CopyNodes(
	root *protocol.Root, indexes []uint64, findNode func(NodeKey) (Node, bool),
) (copies []*protocol.TreeNode) {
	decoded, err := DecodeRoot(root)
	if err != nil {
		return nil
	}
	var copied []block.Pointer
	size := 0
	for _, index := range indexes[:min(len(indexes), MaxCopiedPathCount)] {
		for path := decoded.StartPath(index); !path.HasEnded(); {
			node, isFound := findNode(NodeKey{decoded.Family, path.Pointer})
			if !isFound {
				break
			}
			if !slices.Contains(copied, path.Pointer) {
				if size += len(node.Bytes()); size > maxCopiedBytes {
					return copies
				}
				copied = append(copied, path.Pointer)
				copies = append(copies,
					&protocol.TreeNode{Family: root.Family, Pointer: path.Pointer.Encode(), Content: node.Bytes()})
			}
			path, _ = path.Descend(node, decoded.Fanout)
		}
	}
	return copies
}

// VerifyNodeCopies yields the well-formed nodes that match their pointers. They keep the memory of copies.
func VerifyNodeCopies(copies []*protocol.TreeNode) iter.Seq2[NodeKey, Node] {
	return func(yield func(NodeKey, Node) bool) {
		for _, copied := range copies {
			pointer, err := block.DecodePointer(copied.Pointer)
			if err != nil || pointer.Verify(copied.Content) != nil {
				continue
			}
			node, err := DecodeNode(copied.Content)
			if err == nil && !yield(NodeKey{block.FamilyID(copied.Family), pointer}, node) {
				return
			}
		}
	}
}

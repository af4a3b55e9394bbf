package blockserver

import (
	"bytes"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// findDescendants follows the request's descent from its node, whose content is encoded, for as long as the store has
// the next node in memory. One put usually wrote them together. A node is the capability to read its children (R2).
func (r requestedBlock) findDescendants(encoded []byte) (descendants []*protocol.StoredNode) {
	descent := r.encoded.Descent
	top, err := tree.DecodeNode(encoded)
	if err != nil || descent.Fanout < 2 || descent.Fanout > tree.MaxFanout {
		return nil
	}
	var pointers []block.Pointer
	var nodes []tree.Node
	remainingBytes := maxInlineLength
	for _, index := range descent.Indexes[:min(len(descent.Indexes), protocol.MaxWalkPathCount)] {
		path, _ := tree.Path{Pointer: r.getPointer(), Level: top.Level(), Index: index}.Descend(top, int(descent.Fanout))
		for !path.HasEnded() && path.Pointer.ID.Partition == r.GetKey().Partition {
			position := slices.Index(pointers, path.Pointer)
			if position < 0 {
				if int(path.Pointer.Length) > remainingBytes {
					break
				}
				node, err := tree.DecodeNode(r.findCachedNode(path.Pointer))
				if err != nil {
					break
				}
				position, remainingBytes = len(nodes), remainingBytes-len(node.Bytes())
				pointers, nodes = append(pointers, path.Pointer), append(nodes, node)
				descendants = append(descendants, &protocol.StoredNode{Pointer: path.Pointer.Encode(), Content: node.Bytes()})
			}
			path, _ = path.Descend(nodes[position], int(descent.Fanout))
		}
	}
	return descendants
}

// findCachedNode returns nil if the node is neither in the store's cache nor in the page cache.
func (r requestedBlock) findCachedNode(pointer block.Pointer) []byte {
	selection := block.SelectBlock(r.Family, pointer)
	if node := r.store.GetCachedNode(selection); node != nil {
		return node
	}
	content := r.store.GetCached(selection)
	if content == nil {
		return nil
	}
	defer content.Release()
	return bytes.Clone(content.Bytes)
}

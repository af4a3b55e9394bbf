package blockio

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// writtenNodeShare is the inverse of the share of the node cache that holds nodes which were written and not read.
const writtenNodeShare = 32

// nodeCache is a segmented LRU cache. Most written nodes are never read by their writer, so they get a small segment
// of their own: a client that only publishes neither evicts its bases' nodes nor fills the whole capacity.
type nodeCache struct {
	mutex         sync.Mutex
	read, written *weightedCache[blockKey, tree.Node]
}

func newNodeCache(capacity int64, readsWrittenNodes bool) *nodeCache {
	if readsWrittenNodes {
		shared := newWeightedCache[blockKey, tree.Node](capacity, nil)
		return &nodeCache{read: shared, written: shared}
	}
	return &nodeCache{
		read:    newWeightedCache[blockKey, tree.Node](capacity-capacity/writtenNodeShare, nil),
		written: newWeightedCache[blockKey, tree.Node](capacity/writtenNodeShare, nil),
	}
}

func (n *nodeCache) findNode(key blockKey) (tree.Node, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if node, ok := n.read.get(key); ok {
		return node, true
	}
	node, ok := n.written.get(key)
	if ok {
		n.written.remove(key)
		n.read.add(key, node, computeNodeWeight(node))
	}
	return node, ok
}

func (n *nodeCache) addNode(segment *weightedCache[blockKey, tree.Node], key blockKey, node tree.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	segment.add(key, node, computeNodeWeight(node))
}

func computeNodeWeight(node tree.Node) int64 { return int64(cap(node.Bytes())) + entryOverhead }

// LoadNode returns a tree node from the node cache or a block server. It implements tree.Loader.
func (c *Client) LoadNode(ctx context.Context, family block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	key := blockKey{family, pointer}
	if node, ok := c.nodes.findNode(key); ok {
		return node, nil
	}
	load := c.loads.acquireLoad(c, key, false)
	defer load.Release()
	encoded, err := load.Wait(ctx)
	if err != nil {
		return tree.Node{}, err
	}
	node, err := tree.DecodeNode(bytes.Clone(encoded))
	if err != nil {
		return tree.Node{}, fmt.Errorf("decode block %s: %w", pointer.ID, err)
	}
	c.nodes.addNode(c.nodes.read, key, node)
	return node, nil
}

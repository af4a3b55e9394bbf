package blockio

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// writtenNodeShare is the inverse of the share of the node cache that holds nodes which were written and not read.
const writtenNodeShare = 32

// blockKey includes the family and the digest, so a cache serves only the requests that a server would (R2).
type blockKey struct {
	family  block.FamilyID
	pointer block.Pointer
}

// nodeCache is a segmented LRU cache. Most written nodes are never read by their writer, so they get a small segment
// of their own: a client that only publishes neither evicts its bases' nodes nor fills the whole capacity.
type nodeCache struct {
	mutex         sync.Mutex
	read, written *lru.Cache[blockKey, tree.Node]
}

func newNodeCache(capacity int64, readsWrittenNodes bool) *nodeCache {
	if readsWrittenNodes {
		shared := lru.New[blockKey, tree.Node](capacity, nil)
		return &nodeCache{read: shared, written: shared}
	}
	return &nodeCache{
		read:    lru.New[blockKey, tree.Node](capacity-capacity/writtenNodeShare, nil),
		written: lru.New[blockKey, tree.Node](capacity/writtenNodeShare, nil),
	}
}

func (n *nodeCache) findNode(key blockKey) (tree.Node, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if node, ok := n.read.Get(key); ok {
		return node, true
	}
	node, ok := n.written.Get(key)
	if ok {
		n.written.Remove(key)
		n.read.Add(key, node, cap(node.Bytes()))
	}
	return node, ok
}

func (n *nodeCache) addNode(segment *lru.Cache[blockKey, tree.Node], key blockKey, node tree.Node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	segment.Add(key, node, cap(node.Bytes()))
}

// LoadNode returns a tree node from the node cache or a block server. It implements tree.Loader.
func (c *Client) LoadNode(ctx context.Context, family block.FamilyID, pointer block.Pointer) (tree.Node, error) {
	key := blockKey{family, pointer}
	if node, ok := c.nodes.findNode(key); ok {
		return node, nil
	}
	load := c.loads.acquireBlock(ctx, family, pointer, true, nil)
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
	c.routes.setLatestNode(node)
	return node, nil
}

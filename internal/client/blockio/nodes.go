package blockio

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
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
	return c.LoadNodeOfPath(ctx, tree.Root{Family: family}, tree.Path{Pointer: pointer})
}

// LoadNodeOfPath implements tree.PathLoader.
func (c *Client) LoadNodeOfPath(ctx context.Context, root tree.Root, path tree.Path) (tree.Node, error) {
	family, pointer := root.Family, path.Pointer
	key := blockKey{family, pointer}
	if node, ok := c.nodes.findNode(key); ok {
		return node, nil
	}
	var descent *Descent
	var lowestNode atomic.Pointer[tree.Node]
	// A disk cache has only the nodes that were loaded singly.
	if path.Level > 1 && c.walksTrees && c.diskCache == nil {
		descent = &Descent{
			Paths: &protocol.Descent{Fanout: uint32(root.Fanout), Indexes: []uint64{path.Index}},
			AddNode: func(added block.Pointer, node tree.Node) {
				c.getCount.Add(1)
				c.downloadedBytes.Add(uint64(added.Length))
				c.nodes.addNode(c.nodes.read, blockKey{family, added}, node)
				lowestNode.Store(&node)
			},
		}
	}
	load := c.loads.acquireBlock(ctx, family, pointer, true, descent)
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
	c.routes.setLatestNode(*cmp.Or(lowestNode.Load(), &node))
	return node, nil
}

// Descent is the paths below a node that a reader will follow. The server that has the node adds those of
// their nodes that it has in memory, which saves a round trip for each level.
type Descent struct {
	Paths *protocol.Descent
	// AddNode receives each added node that matches its pointer, before the Load ends. It may be called concurrently.
	AddNode func(block.Pointer, tree.Node)
}

// acceptNodes takes nodes only of partition, whose member has sent them.
func (d *Descent) acceptNodes(partition block.PartitionID, nodes []*protocol.StoredNode) {
	for _, stored := range nodes {
		pointer, err := block.DecodePointer(stored.Pointer)
		if err != nil || pointer.ID.Partition != partition || pointer.Verify(stored.Content) != nil {
			continue
		}
		if node, err := tree.DecodeNode(stored.Content); err == nil {
			d.AddNode(pointer, node)
		}
	}
}

package server

import (
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// turnNodeCacheSize holds the nodes of about 3,000 turns.
	turnNodeCacheSize = 32 << 20
	// cachedNodeOverhead is the memory of a cache entry without its content.
	cachedNodeOverhead = 256
)

// turnNodeCache passes tree nodes from each holder of a turn to the next ones, which would otherwise read them from
// block servers, one level after the other, while all other writers wait.
type turnNodeCache struct {
	mutex sync.Mutex
	nodes *lru.Cache[tree.NodeKey, tree.Node]
}

func newTurnNodeCache() *turnNodeCache {
	return &turnNodeCache{nodes: lru.New[tree.NodeKey, tree.Node](turnNodeCacheSize, nil)}
}

func (c *turnNodeCache) addNodes(copies []*protocol.TreeNode) {
	for key, node := range tree.VerifyNodeCopies(copies) {
		c.mutex.Lock()
		c.nodes.Add(key, node, cap(node.Bytes())+cachedNodeOverhead)
		c.mutex.Unlock()
	}
}

// collectNodes returns only nodes that root leads to, so it reveals nothing to a caller who may read root.
func (c *turnNodeCache) collectNodes(root *protocol.Root, indexes []uint64) []*protocol.TreeNode {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return tree.CopyNodes(root, indexes, c.nodes.Get)
}

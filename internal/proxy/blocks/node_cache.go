package blocks

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	nodeCacheSize = 256 << 20
	// nodeLifetime bounds how long a freed node stays readable. It runs from the request to the block server.
	nodeLifetime = time.Minute
)

// nodeKey is the capability that a block server has accepted, so the cache serves only the requests that it would.
type nodeKey struct {
	family  block.FamilyID
	pointer block.Pointer
}

type cachedNode struct {
	node       tree.Node
	expiryTime time.Duration
}

type nodeCache struct {
	scheduler sched.Scheduler
	mutex     sync.Mutex
	entries   *lru.Cache[nodeKey, cachedNode]
}

func newNodeCache(scheduler sched.Scheduler) *nodeCache {
	return &nodeCache{scheduler: scheduler, entries: lru.New[nodeKey, cachedNode](nodeCacheSize, nil)}
}

func (c *nodeCache) findNode(key nodeKey) (tree.Node, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, ok := c.entries.Get(key); ok && c.scheduler.Now() < cached.expiryTime {
		return cached.node, true
	}
	return tree.Node{}, false
}

func (c *nodeCache) addNode(key nodeKey, node tree.Node, requestTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries.Add(key, cachedNode{node, requestTime + nodeLifetime}, cap(node.Bytes()))
}

// loadNodes returns the node of each pointer. It requests those that are not cached in parallel, each with the
// result of listDescent, which may be nil.
func (s *Service) loadNodes(
	ctx context.Context, family block.FamilyID, pointers []block.Pointer,
	listDescent func(block.Pointer) *protocol.Descent,
) ([]tree.Node, error) {
	nodes, loads := make([]tree.Node, len(pointers)), make([]*blockio.Load, len(pointers))
	for i, pointer := range pointers {
		var isCached bool
		if nodes[i], isCached = s.nodes.findNode(nodeKey{family, pointer}); !isCached {
			loads[i] = s.forwarder.StartNodeLoad(ctx, family, pointer, s.newDescent(family, listDescent(pointer)))
			defer loads[i].Release()
		}
	}
	for i, load := range loads {
		if load == nil {
			continue
		}
		encoded, err := load.Wait(ctx)
		if err != nil {
			return nil, err
		}
		if nodes[i], err = tree.DecodeNode(bytes.Clone(encoded)); err != nil {
			return nil, err
		}
		s.nodes.addNode(nodeKey{family, pointers[i]}, nodes[i], load.GetStartTime())
	}
	return nodes, nil
}

// newDescent caches the nodes that a server adds for paths. It returns nil if paths is nil.
func (s *Service) newDescent(family block.FamilyID, paths *protocol.Descent) *blockio.Descent {
	if paths == nil {
		return nil
	}
	requestTime := s.scheduler.Now()
	return &blockio.Descent{Paths: paths, AddNode: func(pointer block.Pointer, node tree.Node) {
		s.nodes.addNode(nodeKey{family, pointer}, node, requestTime)
	}}
}

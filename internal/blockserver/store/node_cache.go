package store

import (
	"bytes"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// nodeCacheDivisor is the inverse of the share of Options.CacheSize that holds tree nodes.
const nodeCacheDivisor = 4

// nodeCache holds tree nodes, which data blocks would evict from the page cache. It is keyed by row, so an entry is
// unreachable once its block is swept.
type nodeCache struct {
	mutex   sync.Mutex
	entries *lru.Cache[index.Row, []byte]
}

// GetCachedNode returns the read-only content of the selected block if it is a cached tree node, and otherwise nil. It
// never blocks.
func (r *blockReader) GetCachedNode(selection block.Selection) (content []byte) {
	r.useCachedRow(selection, func(row index.Row) {
		r.nodes.mutex.Lock()
		defer r.nodes.mutex.Unlock()
		if content, _ = r.nodes.entries.Get(row); content != nil {
			r.countRead(len(content))
		}
	})
	return content
}

// CacheBlock prepares for reads of b, which the store holds: it caches the row, and the content if it is a tree node.
func (r *blockReader) CacheBlock(b Block) {
	_ = r.disk.runOperation(func() error { return r.cacheBlock(b) })
}

func (r *blockReader) cacheBlock(b Block) error {
	row, err := r.disk.index.LoadRow(b.Key())
	if _, decodeErr := tree.DecodeNode(b.Data); decodeErr == nil && row.Pointer == b.Pointer {
		content := bytes.Clone(b.Data)
		r.nodes.mutex.Lock()
		defer r.nodes.mutex.Unlock()
		r.nodes.entries.Add(row, content, cap(content))
	}
	return err
}

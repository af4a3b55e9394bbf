package index

import (
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// rowCache holds recently read rows. Unlike Pebble's block cache, it can be consulted with no risk of a disk read.
type rowCache struct {
	mutex sync.Mutex
	rows  *lru.Cache[block.Key, Row]
	// invalidationCount lets a reader detect that the row it has looked up may have been replaced since.
	invalidationCount uint64
}

func newRowCache(size int64) *rowCache {
	return &rowCache{rows: lru.New[block.Key, Row](size, nil)}
}

func (c *rowCache) findRow(key block.Key) (row Row, invalidationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	row, _ = c.rows.Get(key)
	return row, c.invalidationCount
}

func (c *rowCache) addRow(key block.Key, row Row, invalidationCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.invalidationCount == invalidationCount {
		c.rows.Add(key, row, 0)
	}
}

func (c *rowCache) invalidateRows(keys []block.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range keys {
		c.invalidationCount++
		c.rows.Remove(key)
	}
}

// GetCachedRow returns the row of key if LoadRow has cached it, and otherwise an Absent row. It never blocks.
func (x *Index) GetCachedRow(key block.Key) Row {
	row, _ := x.cache.findRow(key)
	return row
}

// LoadRow is GetRow through a cache of Present rows.
func (x *Index) LoadRow(key block.Key) (row Row, err error) {
	row, invalidationCount := x.cache.findRow(key)
	if row.Status == Present {
		return row, nil
	}
	if row, err = x.GetRow(key); row.Status == Present {
		x.cache.addRow(key, row, invalidationCount)
	}
	return row, err
}

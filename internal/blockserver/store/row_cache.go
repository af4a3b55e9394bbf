package store

import (
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// rowCache reads rows for a sequence of writes, each of which must see the ones before it. It requires tables.mutex.
type rowCache struct {
	tables *tables
	// stored caches the index, and staged overrides it with rows that are not committed.
	stored, staged map[block.Key]index.Row
}

// watchRows returns a rowCache with the rows of keys, which edits keep current until stopWatching. It reads the index
// without tables.mutex, so that a slow disk delays no heartbeat. A failed lookup takes the store offline.
func (t *tables) watchRows(keys []block.Key) (*rowCache, error) {
	c := &rowCache{tables: t, stored: map[block.Key]index.Row{}, staged: map[block.Key]index.Row{}}
	var unknown []keyedRow
	t.mutex.Lock()
	t.rowCaches[c] = struct{}{}
	for _, key := range keys {
		if r := t.replicas[key.Partition]; r == nil || !r.bounds.excludesKey(key) {
			unknown = append(unknown, keyedRow{key: key})
		}
	}
	t.mutex.Unlock()
	for position := range unknown {
		var err error
		if unknown[position].row, err = t.disk.index.GetRow(unknown[position].key); err != nil {
			c.stopWatching()
			return nil, err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, loaded := range unknown {
		if _, hasChanged := c.stored[loaded.key]; !hasChanged {
			c.stored[loaded.key] = loaded.row
		}
	}
	return c, nil
}

// stopWatching takes tables.mutex.
func (c *rowCache) stopWatching() {
	c.tables.mutex.Lock()
	defer c.tables.mutex.Unlock()
	delete(c.tables.rowCaches, c)
}

// getRow returns the row of a watched key.
func (c *rowCache) getRow(key block.Key) index.Row {
	if row, ok := c.staged[key]; ok {
		return row
	}
	return c.stored[key]
}

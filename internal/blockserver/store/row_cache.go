package store

import (
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/index"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// rowCache reads rows for a sequence of writes, each of which must see the ones before it. It requires Store.mutex.
type rowCache struct {
	store *Store
	// stored caches the index, and staged overrides it with rows that are not committed.
	stored, staged map[block.Key]index.Row
}

// watchRows returns a rowCache with the rows of keys, which edits keep current until stopWatching. It reads the index
// without s.mutex, so that a slow disk delays no heartbeat. A failed lookup takes the store offline.
func (s *Store) watchRows(keys []block.Key) (*rowCache, error) {
	c := &rowCache{store: s, stored: map[block.Key]index.Row{}, staged: map[block.Key]index.Row{}}
	var unknown []keyedRow
	s.mutex.Lock()
	s.rowCaches[c] = struct{}{}
	for _, key := range keys {
		if r := s.replicas[key.Partition]; r == nil || !r.bounds.excludesKey(key) {
			unknown = append(unknown, keyedRow{key: key})
		}
	}
	s.mutex.Unlock()
	for position := range unknown {
		var err error
		if unknown[position].row, err = s.index.GetRow(unknown[position].key); err != nil {
			c.stopWatching()
			return nil, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, loaded := range unknown {
		if _, hasChanged := c.stored[loaded.key]; !hasChanged {
			c.stored[loaded.key] = loaded.row
		}
	}
	return c, nil
}

// stopWatching takes Store.mutex.
func (c *rowCache) stopWatching() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	delete(c.store.rowCaches, c)
}

// getRow returns the row of a watched key.
func (c *rowCache) getRow(key block.Key) index.Row {
	if row, ok := c.staged[key]; ok {
		return row
	}
	return c.stored[key]
}

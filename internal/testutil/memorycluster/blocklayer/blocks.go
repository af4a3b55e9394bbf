package blocklayer

import (
	"bytes"
	"context"
	"math"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// ReadBlock returns a copy of a block, or nil if the server does not hold it.
func (s *Server) ReadBlock(key block.Key) []byte {
	_, content, err := s.Store.ReadBlock(context.Background(), key)
	if err != nil {
		return nil
	}
	defer content.Release()
	return bytes.Clone(content.Bytes)
}

// WriteBlock stores content, also if the fixed map does not make the server a member of the partition.
func (s *Server) WriteBlock(key block.Key, content []byte) {
	s.putBlocks(key.Partition, []store.Block{newBlock(key, content)})
}

func newBlock(key block.Key, content []byte) store.Block {
	return store.Block{Family: key.Family, Pointer: block.NewPointer(key.ID, content), Data: content}
}

func (s *Server) putBlocks(partition block.PartitionID, blocks []store.Block) {
	route := s.cluster.GetRoute(partition)
	s.joinPartition(route)
	if len(blocks) > 0 {
		PanicOnError(s.Store.Put(partition, route.Generation, blocks))
	}
}

func (s *Server) listKeys(partition block.PartitionID) (keys []block.Key) {
	page, err := s.Store.ListRows(partition, store.AllRows, block.Key{}, math.MaxInt)
	PanicOnError(err)
	for _, row := range page.Rows {
		keys = append(keys, row.Key)
	}
	return keys
}

// ListBlocks returns the sorted keys of the blocks that any server holds.
func (c *Cluster) ListBlocks() (keys []block.Key) {
	for _, server := range c.Servers {
		for _, replica := range server.Store.ListReplicas() {
			keys = append(keys, server.listKeys(replica.Partition)...)
		}
	}
	slices.SortFunc(keys, block.Key.Compare)
	return slices.Compact(keys)
}

// CountStoredBytes returns the total length of the blocks, counting one copy of each.
func (c *Cluster) CountStoredBytes() (byteCount int) {
	isCounted := map[block.Key]bool{}
	for _, server := range c.Servers {
		for _, replica := range server.Store.ListReplicas() {
			for _, key := range server.listKeys(replica.Partition) {
				if !isCounted[key] {
					isCounted[key], byteCount = true, byteCount+len(server.ReadBlock(key))
				}
			}
		}
	}
	return byteCount
}

// DeleteBlocks removes blocks from every server. A store frees blocks only in a sweep, which would close their
// transactions, so the affected replicas are rebuilt.
func (c *Cluster) DeleteBlocks(keys ...block.Key) {
	isDeleted := func(key block.Key) bool { return slices.Contains(keys, key) }
	for _, server := range c.Servers {
		server.rebuildMutex.Lock()
		for _, replica := range server.Store.ListReplicas() {
			if stored := server.listKeys(replica.Partition); slices.ContainsFunc(stored, isDeleted) {
				server.rebuildReplica(replica.Partition, slices.DeleteFunc(stored, isDeleted))
			}
		}
		server.rebuildMutex.Unlock()
	}
}

func (s *Server) rebuildReplica(partition block.PartitionID, keys []block.Key) {
	var blocks []store.Block
	for _, key := range keys {
		blocks = append(blocks, newBlock(key, s.ReadBlock(key)))
	}
	s.Store.SetRole(partition, s.cluster.GetRoute(partition).Generation, false)
	PanicOnError(s.Store.DropReplica(partition))
	s.putBlocks(partition, blocks)
}

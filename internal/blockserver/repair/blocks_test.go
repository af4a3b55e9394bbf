package repair_test

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// This file has the parts of a client and of the garbage collector that the tests need.

func (c *cluster) newBlock(partition uint32, paddingLength int) store.Block {
	c.lastTransaction++
	data := append(fmt.Appendf(nil, "<content of transaction %d>", c.lastTransaction), make([]byte, paddingLength)...)
	id := block.ID{Transaction: c.lastTransaction, Partition: block.PartitionID(partition)}
	return store.Block{Family: block.FamilyID(1 + c.lastTransaction%3), Pointer: block.NewPointer(id, data), Data: data}
}

func (c *cluster) findServer(replica *protocol.Replica) *server {
	return c.Servers[slices.IndexFunc(c.Servers, func(s *server) bool { return s.Address == replica.Address })]
}

// putBlocks counts blocks as acknowledged if all three members accept them (R5).
func (c *cluster) putBlocks(route *protocol.Route, blocks ...store.Block) error {
	for _, member := range route.Members {
		target := c.findServer(member).Store
		if target == nil || uint64(target.ID()) != member.Store {
			return fmt.Errorf("store %x is not running", member.Store)
		}
		if err := target.Put(block.PartitionID(route.Partition), route.Generation, blocks); err != nil {
			return err
		}
	}
	c.blocks = append(c.blocks, blocks...)
	return nil
}

// writeBlocks puts one block for each sampled writable partition, and returns those that were acknowledged.
func (c *cluster) writeBlocks() []store.Block {
	previousCount := len(c.blocks)
	for _, route := range c.Leader.Placement.GetWritablePartitions().Routes {
		_ = c.putBlocks(route, c.newBlock(route.Partition, 0)) // A failed put leaves garbage, as a client's does.
	}
	return slices.Clone(c.blocks[previousCount:])
}

// releaseCycle closes every transaction and returns a function that sweeps servers with the current live set.
func (c *cluster) releaseCycle() (sweep func(...*server)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sweepState = c.sweepState.Advance(c.sweepState.Cycle+1, frontier.NewSet(frontier.Range{
		First: 0, End: c.lastTransaction + 1,
	}), nil)
	plan := store.SweepPlan{Cycle: c.sweepState.Cycle, Closed: c.sweepState.Closed}
	live := map[block.PartitionID][]block.Key{}
	for _, liveBlock := range c.blocks {
		live[liveBlock.Pointer.ID.Partition] = append(live[liveBlock.Pointer.ID.Partition], liveBlock.Key())
	}
	return func(servers ...*server) {
		for _, s := range servers {
			for _, replica := range s.Store.ListReplicas() {
				// A replica may have been dropped, or have joined at this cycle, since it was listed.
				_, _ = s.Store.Sweep(replica.Partition, plan, func(yield func(block.Key, error) bool) {
					for _, key := range slices.SortedFunc(slices.Values(live[replica.Partition]), block.Key.Compare) {
						if !yield(key, nil) {
							return
						}
					}
				})
			}
			require.NoError(c.t, s.Store.Flush())
		}
	}
}

func (c *cluster) collectGarbage() { c.releaseCycle()(c.listRunningServers()...) }

func holdsBlock(s *server, expected store.Block) bool {
	content, err := s.Store.Get(expected.Family, expected.Pointer)
	defer content.Release()
	return err == nil && bytes.Equal(content.Bytes, expected.Data)
}

func (c *cluster) listHolders(expected store.Block) []*server {
	return slices.DeleteFunc(c.listRunningServers(), func(s *server) bool { return !holdsBlock(s, expected) })
}

func (c *cluster) requireThreeCopies() {
	c.t.Helper()
	for _, expected := range c.blocks {
		require.Len(c.t, c.listHolders(expected), block.ReplicaCount, "copies of block %s", expected.Key())
	}
}

// requireOnlyLiveBlocks asserts that the stores have three copies of each live block, and no other row.
func (c *cluster) requireOnlyLiveBlocks() {
	c.t.Helper()
	c.requireThreeCopies()
	var rowCount int64
	for _, s := range c.listRunningServers() {
		rowCount += s.Store.Usage().BlockCount + s.Store.Usage().MissingCount
	}
	require.EqualValues(c.t, block.ReplicaCount*len(c.blocks), rowCount)
}

// corruptBlock overwrites a byte of the block's content on the server's disk.
func (c *cluster) corruptBlock(s *server, target store.Block) {
	for paths := []string{blocklayer.StoreDirectory}; len(paths) > 0; paths = paths[1:] {
		if names, err := s.Disk.List(paths[0]); err == nil {
			for _, name := range names {
				paths = append(paths, s.Disk.PathJoin(paths[0], name))
			}
		} else if content, _ := storetest.ReadFile(s.Disk, paths[0]); bytes.Contains(content, target.Data) {
			require.NoError(c.t,
				storetest.OverwriteFile(s.Disk, paths[0], int64(bytes.Index(content, target.Data)), []byte("!")))
			return
		}
	}
	c.t.Fatalf("%s has no file with block %s", s.Address, target.Key())
}

package gctest

import (
	"context"
	"math"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/worker"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// The limits are small, so that ordinary tests have several batches of several chunks.
const (
	maxBufferedKeys = 200
	MaxChunkSize    = 128
)

// Server is a block server with one store.
type Server struct {
	*blocklayer.Server
	cluster *Cluster
}

// startServers puts partition i+1 on servers i, i+1 and i+2.
func (c *Cluster) startServers() {
	for range c.options.ServerCount {
		c.Servers = append(c.Servers, &Server{c.AddServer(storetest.NewDisk(), 0), c})
	}
	ring := slices.Repeat(c.Cluster.Servers, 2)
	for index := range c.Servers {
		c.AddPartition(ring[index : index+block.ReplicaCount]...)
	}
	for _, server := range c.Servers {
		server.Start()
	}
}

// ListMembers returns the servers that hold partition.
func (c *Cluster) ListMembers(partition block.PartitionID) (members []*Server) {
	for _, member := range c.Cluster.ListMembers(partition) {
		members = append(members, c.Servers[slices.Index(c.Cluster.Servers, member)])
	}
	return members
}

func (c *Cluster) newServer(options blockserver.Options) *blockserver.Server {
	options.MaxBufferedKeys, options.MaxChunkSize = maxBufferedKeys, MaxChunkSize
	server := blockserver.New(options)
	if c.options.CanListPeers {
		// The repair service, which otherwise lists a peer, does not run.
		server.Collector = worker.New(worker.Options{
			Scheduler: options.Scheduler, Logger: options.Logger, Address: options.Address, Stores: server.Stores,
			Catalog: options.Catalog, Caller: options.Caller, MaxBufferedKeys: maxBufferedKeys, MaxChunkSize: MaxChunkSize,
			ListSweptRows: c.listSweptRows,
		})
	}
	return server
}

func (c *Cluster) listSweptRows(
	_ context.Context, _ block.StoreID, partition block.PartitionID, cycle uint64,
) ([]store.Row, error) {
	c.PeerListingCount.Add(1)
	for _, peer := range c.ListMembers(partition) {
		if peer.Store == nil {
			continue
		}
		page, err := peer.Store.ListRows(partition, store.AllRows, block.Key{}, math.MaxInt)
		if page.Replica.SweepState.Cycle == cycle {
			return page.Rows, err
		}
	}
	return nil, errcode.NotFound
}

// GetSweptCycle returns the oldest cycle that one of the server's replicas last swept.
func (s *Server) GetSweptCycle() uint64 {
	oldest := uint64(math.MaxUint64)
	for _, replica := range s.Store.ListReplicas() {
		oldest = min(oldest, replica.SweepState.Cycle)
	}
	return oldest
}

// RequireBlocks requires that the server's index has exactly the files' blocks in its partitions, none of them missing.
func (s *Server) RequireBlocks(files ...File) {
	t := s.cluster.t
	t.Helper()
	expected, actual := map[store.Row]bool{}, map[store.Row]bool{}
	for _, file := range files {
		for _, key := range file.ListKeys() {
			if _, ok := s.Store.GetReplica(key.Partition); ok {
				expected[store.Row{Key: key}] = true
			}
		}
	}
	for _, replica := range s.Store.ListReplicas() {
		page, err := s.Store.ListRows(replica.Partition, store.AllRows, block.Key{}, 1<<16)
		require.NoError(t, err)
		for _, row := range page.Rows {
			actual[row] = true
		}
	}
	require.Equal(t, expected, actual, "index of %s", s.Address)
}

// RequireBlocks is Server.RequireBlocks for every running server.
func (c *Cluster) RequireBlocks(files ...File) {
	c.t.Helper()
	for _, server := range c.Servers {
		if server.Services != nil {
			server.RequireBlocks(files...)
		}
	}
}

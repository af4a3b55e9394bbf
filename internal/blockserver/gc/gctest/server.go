package gctest

import (
	"context"
	"fmt"
	"math"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/worker"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// The limits are small, so that ordinary tests have several batches of several chunks.
const (
	maxBufferedKeys = 200
	MaxChunkSize    = 128
)

// Server is a block server with one store.
type Server struct {
	Address string
	Disk    *storetest.Disk
	Store   *store.Store
	Worker  *worker.Worker

	cluster    *Cluster
	isRunning  bool
	stopWorker func()
}

// startServers puts partition i+1 on servers i, i+1 and i+2.
func (c *Cluster) startServers() {
	for index := range c.options.ServerCount {
		disk := storetest.NewDisk()
		c.Servers = append(c.Servers, &Server{
			Address: fmt.Sprint("server", index), Disk: disk, Store: storetest.Open(c.t, disk, uint64(index+1)), cluster: c,
		})
	}
	for index := range c.Servers {
		partition := block.PartitionID(index + 1)
		route := &protocol.Route{Partition: uint32(partition), Generation: 1}
		for _, server := range c.ListMembers(partition) {
			require.NoError(c.t, server.Store.CreateReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}))
			server.Store.SetRole(partition, route.Generation, true)
			server.Store.MarkSynced(partition)
			route.Members = append(route.Members, &protocol.Replica{Store: uint64(server.Store.ID()), Address: server.Address})
		}
		c.routes = append(c.routes, route)
	}
	for _, server := range c.Servers {
		server.Start()
	}
}

// ListMembers returns the servers that hold partition.
func (c *Cluster) ListMembers(partition block.PartitionID) []*Server {
	members := make([]*Server, block.ReplicaCount)
	for index := range members {
		members[index] = c.Servers[(int(partition)-1+index)%len(c.Servers)]
	}
	return members
}

// Start runs a new worker on the server's store, which follows extraStores in the worker's list.
func (s *Server) Start(extraStores ...*store.Store) {
	caller, catalog := s.cluster.newClients(s.Address)
	s.Worker = worker.New(worker.Options{
		Scheduler: sched.System, Logger: newLogger(s.cluster.t).With("server", s.Address), Address: s.Address,
		Stores: append(extraStores, s.Store), Catalog: catalog, Caller: caller,
		MaxBufferedKeys: maxBufferedKeys, MaxChunkSize: MaxChunkSize,
		ListSweptRows: s.listSweptRows,
	})
	mux := &rpc.Mux{}
	s.Worker.RegisterHandlers(mux)
	rpc.HandleWithPayload(mux, protocol.GetBlock, s.readBlock)
	rpc.HandleWithPayload(mux, protocol.CheckBlock, s.readBlock)
	s.cluster.network.Attach(s.Address, mux)
	s.isRunning, s.stopWorker = true, s.cluster.startTasks(s.Worker.Run)
}

// Stop ends the worker and makes the server unreachable.
func (s *Server) Stop() {
	s.cluster.network.Detach(s.Address)
	s.isRunning = false
	s.stopWorker()
}

func (s *Server) listSweptRows(
	_ context.Context, _ block.StoreID, partition block.PartitionID, cycle uint64,
) ([]store.Row, error) {
	if !s.cluster.options.CanListPeers {
		return nil, errcode.NotFound
	}
	for _, peer := range s.cluster.ListMembers(partition) {
		page, err := peer.Store.ListRows(partition, store.AllRows, block.Key{}, math.MaxInt)
		if page.Replica.SweepState.Cycle == cycle {
			return page.Rows, err
		}
	}
	return nil, errcode.NotFound
}

func (s *Server) readBlock(
	_ context.Context, request *protocol.GetBlockRequest, _ []byte,
) (*protocol.Empty, *buffer.Buffer, error) {
	content, err := s.Store.Get(block.FamilyID(request.Family), block.ReadPointer(request.Pointer))
	return nil, content, err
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
		if server.isRunning {
			server.RequireBlocks(files...)
		}
	}
}

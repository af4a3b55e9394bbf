// Package blockiotest is an in-memory cluster of block servers with injectable faults, for unit tests.
package blockiotest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// CatalogAddress is where a Cluster's own network serves its routes.
const CatalogAddress = "catalog"

// Cluster is a set of block servers and their cluster map. As an rpc.Caller it reaches both.
type Cluster struct {
	rpc.Caller
	Network *rpctest.Network
	Servers []*Server

	mutex sync.Mutex
	// routes[i] is the route of partition i+1.
	routes []*protocol.Route
}

// NewCluster returns a cluster with one partition for each set of three servers.
func NewCluster(serverCount int) *Cluster {
	network := rpctest.NewNetwork()
	cluster := &Cluster{Caller: network.NewCaller(rpc.Peer{}), Network: network}
	for k := range serverCount {
		server := newServer(cluster, uint64(k+1), fmt.Sprintf("block-server-%d", k))
		network.Attach(server.Address, server.Mux)
		cluster.Servers = append(cluster.Servers, server)
		for j := range k {
			for i := range j {
				members := []*protocol.Replica{cluster.Servers[i].Replica, cluster.Servers[j].Replica, server.Replica}
				cluster.routes = append(cluster.routes, &protocol.Route{
					Partition: uint32(len(cluster.routes) + 1), Generation: 1, Members: members,
				})
			}
		}
	}
	catalog := new(rpc.Mux)
	cluster.RegisterCatalogHandlers(catalog)
	network.Attach(CatalogAddress, catalog)
	return cluster
}

// NewClient returns a client of the cluster. It sets options.Catalog, and Scheduler and Caller if they are nil.
func (c *Cluster) NewClient(options blockio.Options) *blockio.Client {
	options.Scheduler = cmp.Or(options.Scheduler, sched.System)
	if options.Caller == nil {
		options.Caller = c
	}
	options.Catalog = catalogclient.New(options.Scheduler, options.Caller, []string{CatalogAddress},
		cmp.Or(options.Timeout, 30*time.Second))
	return blockio.New(options)
}

// RegisterCatalogHandlers serves GetRoutes, GetRouteTable and GetWritablePartitions on mux.
func (c *Cluster) RegisterCatalogHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetRoutes, func(
		_ context.Context, request *protocol.GetRoutesRequest,
	) (*protocol.GetRoutesResponse, error) {
		response := new(protocol.GetRoutesResponse)
		for _, partition := range request.Partitions {
			if route := c.GetRoute(block.PartitionID(partition)); route != nil {
				response.Routes = append(response.Routes, route)
			}
		}
		return response, nil
	})
	rpc.Handle(mux, protocol.GetRouteTable, func(context.Context, *protocol.Empty) (*protocol.RouteTable, error) {
		return protocol.EncodeRouteTable(c.GetWritablePartitions().Routes), nil
	})
	rpc.Handle(mux, protocol.GetWritablePartitions,
		func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
			return c.GetWritablePartitions(), nil
		})
}

// GetWritablePartitions returns every partition, whatever the servers' faults.
func (c *Cluster) GetWritablePartitions() *protocol.WritablePartitions {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &protocol.WritablePartitions{Routes: slices.Clone(c.routes)}
}

// GetRoute returns the partition's route, which must not be modified, or nil.
func (c *Cluster) GetRoute(partition block.PartitionID) *protocol.Route {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if partition == 0 || int(partition) > len(c.routes) {
		return nil
	}
	return c.routes[partition-1]
}

// SetRoute replaces a partition's route. It moves no block.
func (c *Cluster) SetRoute(route *protocol.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes[route.Partition-1] = route
}

// ListBlocks returns the sorted keys of the blocks that any server holds.
func (c *Cluster) ListBlocks() []block.Key {
	var keys []block.Key
	for _, server := range c.Servers {
		server.mutex.Lock()
		keys = slices.AppendSeq(keys, maps.Keys(server.blocks))
		server.mutex.Unlock()
	}
	slices.SortFunc(keys, block.Key.Compare)
	return slices.Compact(keys)
}

// DeleteBlock removes a block from every server.
func (c *Cluster) DeleteBlock(key block.Key) {
	for _, server := range c.Servers {
		server.DeleteBlock(key)
	}
}

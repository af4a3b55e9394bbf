package blocklayer

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// AddServersWithPartitions starts servers, and adds one partition for each set of three to the fixed map.
func (c *Cluster) AddServersWithPartitions(serverCount int) {
	for third := range serverCount {
		c.AddServer(storetest.NewUncrashableDisk(), 0).Start()
		for second := range third {
			for first := range second {
				c.AddPartition(c.Servers[first], c.Servers[second], c.Servers[third])
			}
		}
	}
}

// AddPartition adds the next partition to the fixed map.
func (c *Cluster) AddPartition(members ...*Server) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	route := &protocol.Route{Partition: uint32(len(c.routes) + 1), Generation: 1}
	for _, member := range members {
		member.openStore()
		route.Members = append(route.Members, member.Replica)
		member.joinPartition(route)
	}
	c.routes = append(c.routes, route)
}

// AddRoute adds the next partition, whose members the test serves itself.
func (c *Cluster) AddRoute(route *protocol.Route) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.routes = append(c.routes, route)
}

func (s *Server) joinPartition(route *protocol.Route) {
	partition := block.PartitionID(route.Partition)
	PanicOnError(s.Store.CreateReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}))
	s.Store.SetRole(partition, route.Generation, true)
	s.Store.MarkSynced(partition)
}

// GetRoute returns the partition's route in the fixed map, which must not be modified, or nil.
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
	c.routes[route.Partition-1] = route
	c.mutex.Unlock()
	for _, member := range c.ListMembers(block.PartitionID(route.Partition)) {
		member.joinPartition(route)
	}
}

// ListMembers returns the servers of a partition of the fixed map.
func (c *Cluster) ListMembers(partition block.PartitionID) (members []*Server) {
	for _, member := range c.GetRoute(partition).Members {
		index := slices.IndexFunc(c.Servers, func(server *Server) bool { return server.Address == member.Address })
		members = append(members, c.Servers[index])
	}
	return members
}

// GetWritablePartitions returns the partitions of the fixed map, whatever the servers' faults.
func (c *Cluster) GetWritablePartitions() *protocol.WritablePartitions {
	routes := c.listRoutes().Routes
	if c.WritableCount > 0 {
		rand.Shuffle(len(routes), reflect.Swapper(routes))
		routes = routes[:c.WritableCount]
	}
	return &protocol.WritablePartitions{Routes: routes}
}

// SetDownAddresses makes the fixed map report those servers as down.
func (c *Cluster) SetDownAddresses(addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.downAddresses = addresses
}

func (c *Cluster) listRoutes() *protocol.ListRoutesResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &protocol.ListRoutesResponse{Routes: slices.Clone(c.routes), Version: 1, DownAddresses: c.downAddresses}
}

// MapMethods are the catalog methods that NewMapMux serves.
var MapMethods = []*rpc.Descriptor{
	protocol.GetRoutes.Descriptor, protocol.ListRoutes.Descriptor, protocol.GetRouteTable.Descriptor,
	protocol.GetWritablePartitions.Descriptor,
}

// NewMapMux returns the handlers that serve the fixed map.
func (c *Cluster) NewMapMux() *rpc.Mux {
	mux := new(rpc.Mux)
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
	rpc.Handle(mux, protocol.ListRoutes,
		func(context.Context, *protocol.ListRoutesRequest) (*protocol.ListRoutesResponse, error) {
			return c.listRoutes(), nil
		})
	rpc.Handle(mux, protocol.GetRouteTable, func(context.Context, *protocol.Empty) (*protocol.RouteTable, error) {
		return protocol.EncodeRouteTable(c.listRoutes().Routes), nil
	})
	rpc.Handle(mux, protocol.ListDamagedPartitions,
		func(context.Context, *protocol.Empty) (*protocol.PartitionList, error) { return nil, nil })
	rpc.Handle(mux, protocol.GetWritablePartitions,
		func(context.Context, *protocol.Empty) (*protocol.WritablePartitions, error) {
			return c.GetWritablePartitions(), nil
		})
	return mux
}

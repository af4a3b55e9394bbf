package protocol

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// routeTableWidth is the number of members that a RouteTable has for each partition.
const routeTableWidth = block.ReplicaCount

// EncodeRouteTable compacts routes, which is indexed by partition ID minus 1.
func EncodeRouteTable(routes []*Route) *RouteTable {
	table := &RouteTable{Members: make([]uint32, routeTableWidth*len(routes))}
	numberByStore := map[uint64]uint32{}
	addStore := func(replica *Replica) uint32 {
		if numberByStore[replica.Store] == 0 {
			table.Stores = append(table.Stores, replica)
			numberByStore[replica.Store] = uint32(len(table.Stores))
		}
		return numberByStore[replica.Store]
	}
	for routeIndex, route := range routes {
		for memberIndex, member := range route.Members[:min(len(route.Members), routeTableWidth)] {
			table.Members[routeTableWidth*routeIndex+memberIndex] = addStore(member)
		}
		for _, former := range route.FormerMembers {
			table.FormerMembers = append(table.FormerMembers, uint32(routeIndex+1), addStore(former))
		}
	}
	return table
}

// DecodeRoutes is the inverse of EncodeRouteTable, except that the routes have no generation.
func (t *RouteTable) DecodeRoutes() []*Route {
	routes := make([]*Route, len(t.GetMembers())/routeTableWidth)
	for index := range routes {
		routes[index] = t.FindRoute(uint32(index + 1))
	}
	for pair := range slices.Chunk(t.GetFormerMembers(), 2) {
		route := routes[pair[0]-1]
		route.FormerMembers = append(route.FormerMembers, t.Stores[pair[1]-1])
	}
	return routes
}

// FindRoute returns a route without a generation or former members, or nil if the table lacks the partition.
func (t *RouteTable) FindRoute(partition uint32) *Route {
	end := routeTableWidth * int(partition)
	if partition == 0 || end > len(t.GetMembers()) {
		return nil
	}
	route := &Route{Partition: partition, Members: make([]*Replica, 0, routeTableWidth)}
	for _, number := range t.Members[end-routeTableWidth : end] {
		if number > 0 && int(number) <= len(t.Stores) {
			route.Members = append(route.Members, t.Stores[number-1])
		}
	}
	return route
}

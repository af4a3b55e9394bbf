package protocol

import "github.com/timbrel-animation/cowstore/internal/model/block"

// routeTableWidth is the number of members that a RouteTable has for each partition.
const routeTableWidth = block.ReplicaCount

// EncodeRouteTable compacts routes, which is indexed by partition ID minus 1.
func EncodeRouteTable(routes []*Route) *RouteTable {
	table := &RouteTable{Members: make([]uint32, routeTableWidth*len(routes))}
	numberByStore := map[uint64]uint32{}
	for routeIndex, route := range routes {
		for memberIndex, member := range route.Members[:min(len(route.Members), routeTableWidth)] {
			if numberByStore[member.Store] == 0 {
				table.Stores = append(table.Stores, member)
				numberByStore[member.Store] = uint32(len(table.Stores))
			}
			table.Members[routeTableWidth*routeIndex+memberIndex] = numberByStore[member.Store]
		}
	}
	return table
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

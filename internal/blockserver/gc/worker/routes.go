package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/breaker"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// routeTable is the worker's copy of the cluster map. Only a worker that marks loads it, and then follows its deltas.
type routeTable struct {
	version uint64
	routes  map[block.PartitionID]*protocol.Route
	// partitions is the inverse of routes, or nil after a change. It is replaced and never modified.
	partitions map[string][]block.PartitionID
}

// updateRoutes also tells servers which addresses the leader knows to be down.
func (w *Worker) updateRoutes(ctx context.Context, servers *breaker.Breaker) error {
	table := &w.routes
	if table.routes == nil {
		table.routes = map[block.PartitionID]*protocol.Route{}
	}
	update, err := retryUntilAnswered(ctx, w, func() (catalogclient.RouteUpdate, error) {
		return catalogclient.FetchRouteUpdate(ctx, w.options.Catalog, table.version)
	})
	if err != nil {
		return fmt.Errorf("list routes: %w", err)
	}
	for _, route := range append(update.Table.DecodeRoutes(), update.Changes...) {
		table.routes[block.PartitionID(route.Partition)] = route
		table.partitions = nil
	}
	table.version = update.Version
	servers.SetDownAddresses(update.DownAddresses)
	return nil
}

func listHolders(route *protocol.Route) []*protocol.Replica {
	return slices.Concat(route.GetMembers(), route.GetFormerMembers())
}

// groupByServer returns the ascending partitions of each server address. Later updates do not change the result.
func (t *routeTable) groupByServer() map[string][]block.PartitionID {
	if t.partitions != nil {
		return t.partitions
	}
	t.partitions = map[string][]block.PartitionID{}
	for _, partition := range slices.Sorted(maps.Keys(t.routes)) {
		for _, holder := range listHolders(t.routes[partition]) {
			// A member and a former member may be two stores of one server.
			if list := t.partitions[holder.Address]; len(list) == 0 || list[len(list)-1] != partition {
				t.partitions[holder.Address] = append(list, partition)
			}
		}
	}
	return t.partitions
}

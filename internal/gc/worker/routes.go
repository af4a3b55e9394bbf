package worker

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/block"
	"github.com/timbrel-animation/cowstore/internal/breaker"
	"github.com/timbrel-animation/cowstore/internal/protocol"
)

// routeTable is the worker's copy of the cluster map. Only a worker that marks loads it, and then follows its deltas.
type routeTable struct {
	version uint64
	// holders lists each partition's members, then its former members.
	holders map[block.PartitionID][]*protocol.Replica
	// partitions is the inverse of holders, or nil after a change. It is replaced and never modified.
	partitions map[string][]block.PartitionID
}

// updateRoutes also tells servers which addresses the leader knows to be down.
func (w *Worker) updateRoutes(ctx context.Context, servers *breaker.Breaker) error {
	table := &w.routes
	if table.holders == nil {
		table.holders = map[block.PartitionID][]*protocol.Replica{}
	}
	for {
		page, err := callUntilAnswered(ctx, w, protocol.ListRoutes, &protocol.ListRoutesRequest{SinceVersion: table.version})
		if err != nil {
			return fmt.Errorf("list routes: %w", err)
		}
		for _, route := range page.Routes {
			table.holders[block.PartitionID(route.Partition)] = slices.Concat(route.Members, route.FormerMembers)
			table.partitions = nil
		}
		table.version = page.Version
		if !page.HasMore {
			servers.SetDownAddresses(page.DownAddresses)
			return nil
		}
	}
}

// groupByServer returns the ascending partitions of each server address. Later updates do not change the result.
func (t *routeTable) groupByServer() map[string][]block.PartitionID {
	if t.partitions != nil {
		return t.partitions
	}
	t.partitions = map[string][]block.PartitionID{}
	for _, partition := range slices.Sorted(maps.Keys(t.holders)) {
		for _, holder := range t.holders[partition] {
			// A member and a former member may be two stores of one server.
			if list := t.partitions[holder.Address]; len(list) == 0 || list[len(list)-1] != partition {
				t.partitions[holder.Address] = append(list, partition)
			}
		}
	}
	return t.partitions
}

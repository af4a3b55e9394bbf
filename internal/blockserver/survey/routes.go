package survey

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// routeCache is a copy of the cluster map. It is loaded by the first walk, and updated when a block is not found.
type routeCache struct {
	scheduler sched.Scheduler
	catalog   *catalogclient.Client
	// permit guards latest.
	permit *sched.Semaphore
	latest *routeView
}

// routeView is immutable.
type routeView struct {
	fetchTime time.Duration
	version   uint64
	// routes is indexed by partition ID minus 1.
	routes        []*protocol.Route
	downAddresses []string
}

func (v *routeView) listHolders(partition block.PartitionID) []*protocol.Replica {
	if partition == 0 || int(partition) > len(v.routes) {
		return nil
	}
	route := v.routes[partition-1]
	return slices.Concat(route.GetMembers(), route.GetFormerMembers())
}

// getView returns a view whose request was sent after minFetchTime.
func (c *routeCache) getView(ctx context.Context, minFetchTime time.Duration) (*routeView, error) {
	if err := c.permit.Acquire(ctx); err != nil {
		return nil, err
	}
	defer c.permit.Release()
	next := &routeView{fetchTime: c.scheduler.Now()}
	if c.latest != nil {
		if c.latest.fetchTime > minFetchTime {
			return c.latest, nil
		}
		next.version, next.routes = c.latest.version, c.latest.routes
	}
	update, err := catalogclient.FetchRouteUpdate(ctx, c.catalog, next.version)
	if err != nil {
		return nil, err
	}
	if update.Table != nil {
		next.routes = update.Table.DecodeRoutes()
	} else if len(update.Changes) > 0 {
		next.routes = slices.Clone(next.routes)
	}
	for _, route := range update.Changes {
		next.routes = append(next.routes, make([]*protocol.Route, max(int(route.Partition)-len(next.routes), 0))...)
		next.routes[route.Partition-1] = route
	}
	next.version, next.downAddresses, c.latest = update.Version, update.DownAddresses, next
	return next, nil
}

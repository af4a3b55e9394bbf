package blockio

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// routeCacheSize is in bytes, and holds about 32,000 routes.
	routeCacheSize = 16 << 20
	// A client downloads the whole route table once its GetRoutes calls have cost as much, and at least minTableCost.
	// Costs are in bytes, and a call counts as its response plus requestCost.
	requestCost           = 2 << 10
	tableCostPerPartition = 8
	minTableCost          = 8 * requestCost
	// maxRequestLength bounds the partitions that a leaf adds to a request.
	maxRequestLength = 512
	// tableRefreshInterval is the minimum time between two such downloads.
	tableRefreshInterval = 10 * time.Minute
)

type cachedRoute struct {
	route    *protocol.Route
	cachedAt time.Duration
}

// routeRequest is one GetRoutes call. err is set before done is closed.
type routeRequest struct {
	partitions []uint32
	done       chan struct{}
	err        error
}

// routeCache maps partitions to servers. It has one request in flight: the misses that occur meanwhile form the next.
type routeCache struct {
	lifetime  context.Context
	scheduler sched.Scheduler
	catalog   *catalogclient.Client
	// staleTime is the cachedAt of a route of unknown age.
	staleTime time.Duration

	mutex      sync.Mutex
	routes     *lru.Cache[block.PartitionID, cachedRoute]
	pending    map[block.PartitionID]*routeRequest
	next       *routeRequest
	isFetching bool
	// table supplies the partitions that routes lacks. If its members fail, the partition's exact route is requested.
	table *protocol.RouteTable
	// spentCost is the cost of the GetRoutes calls since table was last requested. tableCost is estimated from the
	// highest partition ID in those.
	spentCost, tableCost int
	// latestNode was loaded after the last miss.
	latestNode    tree.Node
	nextTableTime time.Duration
	// refusal is the error of the latest request, if the catalog refused the client's credentials.
	refusal error
}

func newRouteCache(lifetime context.Context, scheduler sched.Scheduler, catalog *catalogclient.Client) *routeCache {
	return &routeCache{
		lifetime:  lifetime,
		scheduler: scheduler,
		catalog:   catalog,
		routes:    lru.New[block.PartitionID, cachedRoute](routeCacheSize, nil),
		pending:   map[block.PartitionID]*routeRequest{},

		staleTime:     scheduler.Now() - routeRefreshInterval,
		nextTableTime: scheduler.Now(),
	}
}

// addRoutes keeps the newest generation of each partition.
func (r *routeCache) addRoutes(routes ...*protocol.Route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, route := range routes {
		partition := block.PartitionID(route.Partition)
		if cached, ok := r.routes.Get(partition); !ok || route.Generation > cached.route.Generation {
			r.routes.Add(partition, cachedRoute{route, r.staleTime}, 1)
		}
	}
}

// getRoute waits for the catalog only if the partition is not cached, so known partitions stay readable without it.
func (r *routeCache) getRoute(ctx context.Context, partition block.PartitionID) (cachedRoute, error) {
	if cached, ok := r.findRoute(partition); ok {
		return cached, nil
	}
	request := r.startRequest(partition)
	if !r.scheduler.Wait(ctx, request.done, sched.NoTimeout) {
		return cachedRoute{}, ctx.Err()
	}
	if cached, ok := r.findRoute(partition); ok {
		return cached, nil
	}
	if request.err != nil {
		return cachedRoute{}, fmt.Errorf("get route of partition %d: %w", partition, request.err)
	}
	return cachedRoute{}, errcode.Corrupt.Errorf("partition %d is not in the cluster map", partition)
}

func (r *routeCache) findRoute(partition block.PartitionID) (cachedRoute, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached, ok := r.routes.Get(partition); ok {
		return cached, true
	}
	route := r.table.FindRoute(uint32(partition))
	return cachedRoute{route, r.staleTime}, route != nil
}

func (r *routeCache) getRefusal() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.refusal
}

// setLatestNode makes the next miss also request the routes of node's children.
func (r *routeCache) setLatestNode(node tree.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latestNode = node
}

// startRequest is startRefresh for a miss.
func (r *routeCache) startRequest(partition block.PartitionID) *routeRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := r.enqueuePartition(partition)
	for slot := range r.latestNode.Len() {
		r.latestNode.VisitBlocks(slot, func(_ int, child block.Pointer) {
			_, isCached := r.routes.Get(child.ID.Partition)
			if !child.IsHole() && !isCached && r.table == nil && len(r.pending) < maxRequestLength {
				r.enqueuePartition(child.ID.Partition)
			}
		})
	}
	r.latestNode = tree.Node{}
	return request
}

// startRefresh returns the request that will update the partition's route.
func (r *routeCache) startRefresh(partition block.PartitionID) *routeRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.enqueuePartition(partition)
}

// enqueuePartition requires the mutex.
func (r *routeCache) enqueuePartition(partition block.PartitionID) *routeRequest {
	if request, ok := r.pending[partition]; ok {
		return request
	}
	if r.next == nil {
		r.next = &routeRequest{done: make(chan struct{})}
	}
	r.next.partitions = append(r.next.partitions, uint32(partition))
	r.pending[partition] = r.next
	if !r.isFetching {
		r.isFetching = true
		r.scheduler.Go(r.fetchRoutes)
	}
	return r.next
}

func (r *routeCache) fetchRoutes() {
	for request := r.takeRequest(); request != nil; request = r.takeRequest() {
		sentAt := r.scheduler.Now()
		response, err := catalogclient.Call(r.lifetime, r.catalog, protocol.GetRoutes,
			&protocol.GetRoutesRequest{Partitions: request.partitions})
		r.mutex.Lock()
		for _, route := range response.GetRoutes() {
			r.routes.Add(block.PartitionID(route.Partition), cachedRoute{route, sentAt}, 1)
			r.tableCost = max(r.tableCost, tableCostPerPartition*int(route.Partition))
		}
		if r.refusal = nil; errors.Is(err, errcode.PermissionDenied) {
			r.refusal = err
		}
		for _, partition := range request.partitions {
			delete(r.pending, block.PartitionID(partition))
		}
		r.spentCost += requestCost + proto.Size(response)
		if r.spentCost >= max(minTableCost, r.tableCost) && sentAt >= r.nextTableTime {
			r.spentCost, r.nextTableTime = 0, sentAt+tableRefreshInterval
			r.scheduler.Go(func() { _ = r.fetchTable(r.lifetime) })
		}
		r.mutex.Unlock()
		request.err = err
		close(request.done)
	}
}

func (r *routeCache) fetchTable(ctx context.Context) error {
	table, err := catalogclient.Call(ctx, r.catalog, protocol.GetRouteTable, &protocol.Empty{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.table = table
	} else {
		r.nextTableTime = r.scheduler.Now()
	}
	return err
}

func (r *routeCache) takeRequest() *routeRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := r.next
	r.next, r.isFetching = nil, request != nil
	return request
}

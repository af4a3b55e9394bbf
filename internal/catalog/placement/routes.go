package placement

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxRouteCount bounds the routes of one request or page.
	maxRouteCount = 16384
	// smallMapSize is the partition count up to which GetRoutes returns the whole map, saving a client further calls.
	smallMapSize = 256
	// routeTableLifetime is how long one encoding of the map answers GetRouteTable.
	routeTableLifetime = 10 * time.Second
)

// writableRoutes is an immutable result of policy.FindWritable.
type writableRoutes struct {
	policy.Writable
	// routes is the result of clusterMap.listRoutes.
	routes []*protocol.Route
	err    error
}

func findWritableRoutes(cluster *policy.Cluster, routes []*protocol.Route) *writableRoutes {
	writable, err := policy.FindWritable(cluster)
	return &writableRoutes{Writable: writable, routes: routes, err: err}
}

// loadWritableRoutes computes the routes if the controller has not yet, because a new leader renews leases at once.
func (s *Service) loadWritableRoutes() *writableRoutes {
	writable := s.writable.Load()
	if writable != nil {
		return writable
	}
	if err := s.readLocalMap(func(state.Reader) error {
		if writable = s.writable.Load(); writable == nil {
			writable = findWritableRoutes(s.buildSnapshot(), s.clusterMap.listRoutes())
			s.writable.CompareAndSwap(nil, writable)
		}
		return nil
	}); err != nil {
		return &writableRoutes{err: err}
	}
	return writable
}

// GetWritablePartitions returns a sample of the partitions that accept uploads, weighted by free space. The caller must
// not modify the routes.
func (s *Service) GetWritablePartitions() *protocol.WritablePartitions {
	writable := s.loadWritableRoutes()
	if writable.err != nil {
		return &protocol.WritablePartitions{Error: protocol.EncodeError(writable.err)}
	}
	partitions := writable.Sample(s.options.Scheduler)
	routes := make([]*protocol.Route, len(partitions))
	for index, id := range partitions {
		routes[index] = writable.routes[id-1]
	}
	return &protocol.WritablePartitions{Routes: routes}
}

func (s *Service) handleGetWritablePartitions(
	ctx context.Context, _ *protocol.Empty,
) (*protocol.WritablePartitions, error) {
	if err := s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return s.GetWritablePartitions(), nil
}

func (s *Service) handleGetRoutes(
	ctx context.Context, request *protocol.GetRoutesRequest,
) (*protocol.GetRoutesResponse, error) {
	if len(request.Partitions) > maxRouteCount {
		return nil, errcode.LimitExceeded.Errorf("GetRoutes names %d partitions, the limit is %d",
			len(request.Partitions), maxRouteCount)
	}
	response := &protocol.GetRoutesResponse{}
	return response, s.readMap(ctx, func(state.Reader) error {
		if len(s.clusterMap.partitions) <= smallMapSize {
			response.Routes = s.clusterMap.listRoutes()
			return nil
		}
		for _, id := range request.Partitions {
			if partition := s.clusterMap.getPartition(id); partition != nil {
				response.Routes = append(response.Routes, partition.route)
			}
		}
		return nil
	})
}

func (s *Service) handleGetRouteTable(ctx context.Context, _ *protocol.Empty) (table *protocol.RouteTable, err error) {
	err = s.readMap(ctx, func(state.Reader) error {
		if now := s.options.Scheduler.Now(); s.routeTable == nil || now >= s.routeTableExpiry {
			s.routeTable, s.routeTableExpiry = protocol.EncodeRouteTable(s.clusterMap.listRoutes()), now+routeTableLifetime
		}
		table = s.routeTable
		return nil
	})
	return table, err
}

// handleListRoutes may return routes that are newer than the returned version. The next call repeats those.
func (s *Service) handleListRoutes(
	ctx context.Context, request *protocol.ListRoutesRequest,
) (*protocol.ListRoutesResponse, error) {
	response := &protocol.ListRoutesResponse{Version: request.SinceVersion}
	return response, s.readMap(ctx, func(reader state.Reader) error {
		response.DownAddresses = s.detector.downAddresses
		for key, change := range changeTable.Scan(reader, state.NewKey(request.SinceVersion+1), nil) {
			if len(response.Routes) == maxRouteCount {
				response.HasMore = true
				break
			}
			response.Version = key.Uint64(0)
			if partition := s.clusterMap.getPartition(change.GetPartition()); partition != nil {
				response.Routes = append(response.Routes, partition.route)
			}
		}
		return nil
	})
}

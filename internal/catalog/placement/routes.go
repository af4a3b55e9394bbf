package placement

import (
	"context"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxRouteCount bounds the routes of one request.
	maxRouteCount = 16384
	// smallMapSize is the partition count up to which GetRoutes returns the whole map, saving a client further calls.
	smallMapSize = 256
	// routePageSize bounds the routes of one ListRoutes response.
	routePageSize = 2048
)

// writableRoutes is an immutable result of policy.FindWritable.
type writableRoutes struct {
	policy.Writable
	// routes is the result of clusterMap.listRoutes.
	routes             []*protocol.Route
	err                error
	canCreatePartition bool
	// maintenanceNames are those that the controller knew.
	maintenanceNames []string
}

func findWritableRoutes(cluster *policy.Cluster, routes []*protocol.Route) *writableRoutes {
	writable, err := policy.FindWritable(cluster)
	return &writableRoutes{
		Writable: writable, routes: routes, err: err,
		canCreatePartition: !errors.Is(err, errcode.NoSpace) && cluster.CanCreatePartition(),
	}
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
		return &protocol.WritablePartitions{
			Error: protocol.EncodeError(writable.err), CanCreatePartition: writable.canCreatePartition,
		}
	}
	partitions := writable.Sample(s.options.Scheduler)
	routes := make([]*protocol.Route, len(partitions))
	for index, id := range partitions {
		routes[index] = writable.routes[id-1]
	}
	return &protocol.WritablePartitions{
		Routes: routes, CanCreatePartition: writable.canCreatePartition, IsStandby: writable.IsStandby,
	}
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
	return response, s.readRoutes(ctx, func(_ state.Reader, view *routeView) error {
		if len(view.routes) <= smallMapSize {
			response.Routes = view.routes
			return nil
		}
		for _, id := range request.Partitions {
			response.Routes = view.appendRoute(response.Routes, id)
		}
		return nil
	})
}

func (s *Service) handleGetRouteTable(ctx context.Context, _ *protocol.Empty) (table *protocol.RouteTable, err error) {
	err = s.readRoutes(ctx, func(_ state.Reader, view *routeView) (err error) {
		table, err = s.routeTable.getTable(view, s.options.Scheduler.Now())
		return err
	})
	return table, err
}

// handleListRoutes may return routes that are newer than the returned version. The next call repeats those.
func (s *Service) handleListRoutes(
	ctx context.Context, request *protocol.ListRoutesRequest,
) (*protocol.ListRoutesResponse, error) {
	s.mutex.Lock()
	response := &protocol.ListRoutesResponse{Version: request.SinceVersion, DownAddresses: s.detector.downAddresses}
	s.mutex.Unlock()
	return response, s.readRoutes(ctx, func(reader state.Reader, view *routeView) error {
		for key, change := range changeTable.Scan(reader, state.NewKey(request.SinceVersion+1), nil) {
			if len(response.Routes) == routePageSize {
				response.HasMore = true
				break
			}
			response.Version = key.Uint64(0)
			response.Routes = view.appendRoute(response.Routes, change.GetPartition())
		}
		return nil
	})
}

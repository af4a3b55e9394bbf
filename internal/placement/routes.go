package placement

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/errcode"
	"github.com/timbrel-animation/cowstore/internal/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

const (
	// maxRouteCount bounds the routes of one request or page.
	maxRouteCount = 16384
	// smallMapSize is the partition count up to which GetRoutes returns the whole map, saving a client further calls.
	smallMapSize = 256
)

// writableRoutes is an immutable result of policy.FindWritable.
type writableRoutes struct {
	policy.Writable
	// routes is parallel to Partitions.
	routes []*protocol.Route
	err    error
}

// publishWritable requires the mutex, held since cluster was built.
func (s *Service) publishWritable(cluster *policy.Cluster) *writableRoutes {
	writable := &writableRoutes{}
	writable.Writable, writable.err = policy.FindWritable(cluster)
	writable.routes = make([]*protocol.Route, len(writable.Partitions))
	for index, id := range writable.Partitions {
		writable.routes[index] = s.clusterMap.getPartition(uint32(id)).route
	}
	s.writable.Store(writable)
	return writable
}

// GetWritablePartitions returns a sample of the partitions that accept uploads, weighted by free space. The caller must
// not modify the routes.
func (s *Service) GetWritablePartitions() *protocol.WritablePartitions {
	writable := s.writable.Load()
	if writable == nil {
		// A new leader renews leases before its controller has run.
		if err := s.readLocalMap(func(state.Reader) error {
			if writable = s.writable.Load(); writable == nil {
				writable = s.publishWritable(s.buildSnapshot())
			}
			return nil
		}); err != nil {
			writable = &writableRoutes{err: err}
		}
	}
	if writable.err != nil {
		return &protocol.WritablePartitions{Error: protocol.EncodeError(writable.err)}
	}
	indexes := writable.Sample(s.options.Scheduler)
	routes := make([]*protocol.Route, len(indexes))
	for position, index := range indexes {
		routes[position] = writable.routes[index]
	}
	return &protocol.WritablePartitions{Routes: routes}
}

func (s *Service) handleGetWritablePartitions(ctx context.Context, _ *protocol.Empty) (*protocol.WritablePartitions, error) {
	if err := s.options.Database.Read(ctx, func(state.Reader) error { return nil }); err != nil {
		return nil, err
	}
	return s.GetWritablePartitions(), nil
}

func (s *Service) handleGetRoutes(ctx context.Context, request *protocol.GetRoutesRequest) (*protocol.GetRoutesResponse, error) {
	if len(request.Partitions) > maxRouteCount {
		return nil, errcode.LimitExceeded.Errorf("GetRoutes names %d partitions, the limit is %d", len(request.Partitions), maxRouteCount)
	}
	response := &protocol.GetRoutesResponse{}
	return response, s.readMap(ctx, func(state.Reader) error {
		partitions := s.clusterMap.partitions
		if len(partitions) > smallMapSize {
			partitions = nil
			for _, id := range request.Partitions {
				if partition := s.clusterMap.getPartition(id); partition != nil {
					partitions = append(partitions, partition)
				}
			}
		}
		for _, partition := range partitions {
			response.Routes = append(response.Routes, partition.route)
		}
		return nil
	})
}

// handleListRoutes may return routes that are newer than the returned version. The next call repeats those.
func (s *Service) handleListRoutes(ctx context.Context, request *protocol.ListRoutesRequest) (*protocol.ListRoutesResponse, error) {
	response := &protocol.ListRoutesResponse{Version: request.SinceVersion}
	return response, s.readMap(ctx, func(reader state.Reader) error {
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

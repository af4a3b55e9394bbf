package server

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/marks"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/proxy/mountcache"
)

// localCacheSource is the mountcache.Source of the embedded proxy.
type localCacheSource struct {
	*marks.Service
	server *Server
}

// ReadDirectories passes the queue of reads, as a standalone proxy's request does.
func (s localCacheSource) ReadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	ticket, err := s.server.admission.reads.Acquire(ctx,
		flow.Request{User: rpc.GetPeer(ctx).GetPrincipal(), Priority: rpc.GetPriority(ctx), Cost: pageCost})
	if err != nil {
		return nil, err
	}
	defer ticket.Release()
	return s.server.Catalog.ReadDirectories(ctx, request)
}

// newMountHub returns the proxy of the mounts that have none. It serves them only while this replica leads.
func (s *Server) newMountHub() *mountcache.Hub {
	return mountcache.New(s.options.Scheduler, localCacheSource{s.Marks, s})
}

// runMountCache is the leader task. The embedded proxy ends its session with the term, and so sends nothing afterwards.
func (s *Server) runMountCache(ctx context.Context) {
	defer s.mounts.CloseSessions()
	s.Marks.RunLeader(ctx)
}

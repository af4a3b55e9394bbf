package server

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/catalog/marks"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/proxy/mountcache"
)

type (
	namespaceService = namespace.Service
	markService      = marks.Service
)

// newMountHub returns the proxy of the mounts that have none. It serves them only while this replica leads.
func (s *Server) newMountHub() *mountcache.Hub {
	return mountcache.New(s.options.Scheduler, struct {
		*namespaceService
		*markService
	}{s.Catalog, s.Marks})
}

// runMountCache is the leader task. The embedded proxy ends its session with the term, and so sends nothing afterwards.
func (s *Server) runMountCache(ctx context.Context) {
	defer s.mounts.CloseSessions()
	s.Marks.RunLeader(ctx)
}

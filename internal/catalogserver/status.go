package catalogserver

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

// GetStatus collects the status of the whole cluster. Only the leader answers.
func (s *Server) GetStatus(ctx context.Context, _ *protocol.Empty) (*protocol.ClusterStatus, error) {
	status := &protocol.ClusterStatus{Healthy: true}
	err := s.Database.Read(ctx, func(reader state.Reader) error {
		s.log.ReportStatus(status)
		s.StateCheck.ReportStatus(status)
		s.Placement.ReportStatus(reader, status)
		s.Catalog.ReportStatus(reader, status)
		s.Backups.ReportStatus(reader, status)
		s.Collector.ReportStatus(reader, status)
		return nil
	})
	for _, node := range status.Nodes {
		status.Healthy = status.Healthy && node.Up && node.Current
	}
	return status, err
}

func (s *Server) getReplicaStatus(context.Context, *protocol.Empty) (*protocol.ClusterStatus, error) {
	status := &protocol.ClusterStatus{}
	s.log.ReportStatus(status)
	return status, nil
}

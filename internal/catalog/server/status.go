package server

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodes"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/upgrade"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// GetStatus collects the status of the whole cluster. Only the leader answers.
func (s *Server) GetStatus(ctx context.Context, _ *protocol.Empty) (status *protocol.ClusterStatus, err error) {
	if err := s.Placement.WaitForServers(ctx); err != nil {
		return nil, err
	}
	err = s.Database.Read(ctx, func(reader state.Reader) error {
		if rpc.GetPeer(ctx).Role == rpc.RoleAdmin {
			status = s.BuildStatus(reader)
		} else {
			status = s.buildUserStatus(reader)
		}
		return nil
	})
	return status, err
}

// BuildStatus is GetStatus on a snapshot of the leader's state.
func (s *Server) BuildStatus(reader state.Reader) *protocol.ClusterStatus {
	status := s.buildUserStatus(reader)
	status.Alerts = append(status.Alerts, gc.ListAdminAlerts(reader)...)
	return status
}

// buildUserStatus omits the alerts of garbage collection that name damaged files.
func (s *Server) buildUserStatus(reader state.Reader) *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Healthy: true}
	s.log.ReportStatus(status)
	s.StateCheck.ReportStatus(status)
	s.Placement.ReportStatus(reader, status)
	s.NodeCheck.ReportStatus(status)
	s.Proxies.ReportStatus(reader, status)
	nodes.ReportStatus(reader, status)
	s.Collector.ReportStatus(reader, status)
	s.Catalog.ReportStatus(reader, status)
	s.Backups.ReportStatus(reader, status)
	s.Audit.ReportStatus(status)
	upgrade.ReportStatus(reader, status)
	s.reportStalledTasks(reader, status)
	s.reportProbes(status)
	updateHealth(status)
	return status
}

func (s *Server) measureSpace(reader state.Reader) gc.Space {
	var status protocol.ClusterStatus
	s.Placement.ReportStatus(reader, &status)
	return gc.Space{
		UsedBytes: int64(status.UsedBytes), CapacityBytes: int64(status.CapacityBytes),
		IsNearlyFull: slices.ContainsFunc(status.Alerts, func(alert *protocol.Alert) bool {
			return alert.Name == "cluster_full" || alert.Name == "cluster_nearly_full"
		}),
	}
}

func (s *Server) listNodes() (nodes []*protocol.NodeStatus) {
	// After an error, no node is checked until the next call.
	_ = s.Database.ReadLocal(func(reader state.Reader) error {
		nodes = slices.DeleteFunc(s.buildUserStatus(reader).Nodes, (*protocol.NodeStatus).IsProxy)
		return nil
	})
	return nodes
}

// updateHealth clears status.Healthy if a node other than a proxy is down or behind, or an alert is critical.
func updateHealth(status *protocol.ClusterStatus) {
	status.Healthy = status.Healthy && !slices.ContainsFunc(status.Alerts, (*protocol.Alert).GetCritical)
	for _, node := range status.Nodes {
		status.Healthy = status.Healthy && (node.Up && node.Current || node.IsProxy())
	}
}

// CheckReadiness returns nil if this replica knows a leader and is a voter that has caught up, with its audit archive.
func (s *Server) CheckReadiness() error {
	var status protocol.ClusterStatus
	s.log.ReportStatus(&status)
	if status.Leader == "" {
		return errors.New("this replica knows no leader")
	}
	if !slices.ContainsFunc(status.Nodes, func(replica *protocol.NodeStatus) bool {
		return replica.Name == s.name && replica.Current
	}) {
		return errors.New("this replica has not caught up")
	}
	return s.Audit.CheckArchiveCopied()
}

func (s *Server) getReplicaStatus(context.Context, *protocol.Empty) (*protocol.ClusterStatus, error) {
	status := &protocol.ClusterStatus{}
	s.log.ReportStatus(status)
	return status, nil
}

func (s *Server) recordUnreachable(
	ctx context.Context, request *protocol.ReportUnreachableRequest,
) (*protocol.Empty, error) {
	return nil, s.Database.Read(ctx, func(state.Reader) error {
		s.NodeCheck.RecordUnreachable(ctx, request)
		return nil
	})
}

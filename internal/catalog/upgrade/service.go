// Package upgrade finds the releases that nodes and clients run, and raises the feature level once all support it.
//
// It stores nothing but the level, because the previous release must be able to read the state until then. Whatever the
// leader has not observed itself is unknown, and prevents finalizing.
package upgrade

import (
	"context"
	"fmt"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Options are the inputs of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Caller    rpc.Caller
	// BuildStatus returns a status that lists every node.
	BuildStatus func(state.Reader) *protocol.ClusterStatus
}

// Service answers the methods of upgrades.
type Service struct {
	options Options
	Clients *ClientRegistry
}

// NewService returns the service of one catalog replica.
func NewService(options Options) *Service {
	return &Service{options: options, Clients: newClientRegistry(options.Database)}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.GetUpgradeStatus, s.getStatus)
	rpc.Handle(mux, protocol.FinalizeUpgrade, s.finalizeUpgrade)
}

func (s *Service) getStatus(ctx context.Context, _ *protocol.Empty) (*protocol.UpgradeStatus, error) {
	nodes, err := state.Query(ctx, s.options.Database, func(reader state.Reader) ([]*protocol.NodeStatus, error) {
		return s.options.BuildStatus(reader).Nodes, nil
	})
	if err != nil {
		return nil, err
	}
	programs := surveyNodes(ctx, s.options.Scheduler, s.options.Caller, nodes)
	// The survey can take seconds, so the leases are read after it.
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.UpgradeStatus, error) {
		// A removed server keeps its partitions for repair_delay, but need not return.
		programs = slices.DeleteFunc(programs, func(program *protocol.ProgramStatus) bool {
			return program.Release == "" && placement.IsServerRemoved(reader, program.Name)
		})
		return &protocol.UpgradeStatus{
			Level: uint32(state.GetLevel(reader)), SupportedLevel: uint32(feature.SupportedLevel),
			Nodes: programs, Clients: s.Clients.listClients(reader),
		}, nil
	})
}

// finalizeUpgrade does not exclude a program that starts after the check. It is refused, like any that starts later.
func (s *Service) finalizeUpgrade(
	ctx context.Context, request *protocol.FinalizeUpgradeRequest,
) (*protocol.Empty, error) {
	status, err := s.getStatus(ctx, nil)
	if err != nil || status.Level >= status.SupportedLevel {
		return nil, err
	}
	if request.IgnoresClients {
		status.Clients = nil
	}
	if err := CheckPrograms(status); err != nil {
		return nil, err
	}
	return nil, s.options.Database.RaiseLevel(ctx, feature.SupportedLevel)
}

// ReportStatus adds a warning to status while the cluster's level is below this release's.
func ReportStatus(reader state.Reader, status *protocol.ClusterStatus) {
	if level := state.GetLevel(reader); level < feature.SupportedLevel {
		status.Alerts = append(status.Alerts, &protocol.Alert{
			Name: "upgrade_not_finalized",
			Message: fmt.Sprintf("the upgrade is not finalized: the cluster is at feature level %d, so the fixes and "+
				"features of level %d are off", level, feature.SupportedLevel),
			Remedy: "upgrade what `cowstore upgrade status` lists as not ready, then run: cowstore upgrade finalize",
		})
	}
}

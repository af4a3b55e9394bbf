// Package nodes keeps what an operator knows about nodes of every role: their racks, where they serve metrics, and
// which of them are in maintenance.
package nodes

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Caller    rpc.Caller
	// Name is that of this catalog replica.
	Name string
	// ListNodes returns the name, role and address of every node, and the racks of the block servers.
	ListNodes func(state.Reader) []*protocol.NodeStatus
	// ListOtherVoters is nil without replication.
	ListOtherVoters func() []*protocol.CatalogReplica
	Placement       Placement
}

// Placement is the block servers' part of maintenance, as implemented by placement.Service.
type Placement interface {
	CheckMaintenance(ctx context.Context, names []string) (singleCopyPartitionCount int64, err error)
	WaitForMaintenance(ctx context.Context) error
}

// Service is the service of one catalog replica.
type Service struct {
	options Options
	// maintenancePermit makes each request's check cover the windows of all earlier ones.
	maintenancePermit *sched.Semaphore
}

// RegisterCommands adds the package's commands to machine.
func RegisterCommands(machine *state.Machine) {
	setLabelsCommand.Register(machine, applySetLabels)
	setWindowsCommand.Register(machine, applySetWindows)
}

// NewService returns a Service.
func NewService(options Options) *Service {
	return &Service{options: options, maintenancePermit: sched.NewSemaphore(options.Scheduler, 1)}
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SetNodeLabels, s.setLabels)
	rpc.Handle(mux, protocol.SetMaintenance, s.setMaintenance)
}

// ReportStatus adds the racks and the maintenance to the nodes of status.
func ReportStatus(reader state.Reader, status *protocol.ClusterStatus) {
	addRacks(reader, status.Nodes)
	reportMaintenance(reader, status)
}

// Package placement is the catalog's side of placement and repair. It replicates the cluster map, receives the block
// servers' heartbeats, and runs the controller that turns the decisions of package policy into map commands.
// Package repair is the block servers' side.
package placement

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// RegisterCommands adds the commands of the cluster map to machine.
func RegisterCommands(machine *state.Machine) {
	registerServerCommand.Register(machine, applyRegisterServer)
	setServerStateCommand.Register(machine, applySetServerState)
	recordDowntimeCommand.Register(machine, applyRecordDowntime)
	recordStoresCommand.Register(machine, applyRecordStores)
	setStoreStateCommand.Register(machine, applySetStoreState)
	createPartitionsCommand.Register(machine, applyCreatePartitions)
	updatePartitionsCommand.Register(machine, applyUpdatePartitions)
	recordSpaceCommand.Register(machine, applyRecordSpace)
	configureRepairCommand.Register(machine, applyConfigureRepair)
}

// Options are the dependencies of a Service.
type Options struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Logger    *slog.Logger
	// Caller reaches the block servers.
	Caller      rpc.Caller
	GetSettings func(state.Reader) settings.Settings
	// GetReleasedSweepState returns the sweep state of the newest released GC cycle.
	GetReleasedSweepState func(state.Reader) frontier.SweepState
	// ListFaultDurations returns, by address, how long a server that is up has been unable to work with the others.
	ListFaultDurations func() map[string]time.Duration
	// ListNamesInMaintenance returns sorted names. It may be nil.
	ListNamesInMaintenance func(state.Reader) []string
	// NewWorkerCheck is that of the garbage collector.
	NewWorkerCheck func(state.Reader) func(address string) bool
	// PollInterval is the period of the controller and of every block server's heartbeats. 0 derives it from the settings.
	PollInterval time.Duration
	// ReplicasPerStore is the mean number of partition replicas on a store. 0 selects policy.ReplicasPerStore.
	ReplicasPerStore int
}

// Statistics counts what this process has received and proposed.
type Statistics struct {
	HeartbeatCount, CreatedPartitionCount, ReplacementCount, ReleaseCount uint64
}

// Service is the placement service of one catalog replica.
type Service struct {
	options Options
	// changed wakes the controller.
	changed sched.Signal
	// writable is read without the mutex, because every lease renewal samples it.
	writable atomic.Pointer[writableRoutes]
	// contacts maps a server's name to its latest *contact, for heartbeats that do not have the mutex yet.
	contacts   sync.Map
	routeView  atomic.Pointer[routeView]
	routeTable routeTableCache
	// barrierPeriod is a time.Duration, and 0 before the first keepalive summary.
	barrierPeriod atomic.Int64

	mutex      sync.Mutex
	clusterMap *clusterMap
	settings   settings.Settings
	detector   failureDetector
	view       view
	sessions   map[string]*session
	// growthDeadline is the time until which further new stores are expected.
	growthDeadline time.Duration
	moves          moveHistory
	fills          fillHistory
	// maintenanceNames is replaced and never modified.
	maintenanceNames []string
	// backlog is that of the controller's latest plan.
	backlog policy.Backlog
	copies  copyMeter
	// summary is nil or the latest result of computeSummary.
	summary    *summary
	statistics Statistics
}

// NewService returns a Service. It reads nothing until it is first used.
func NewService(options Options) *Service {
	service := &Service{
		options: options, changed: sched.NewSignal(), clusterMap: newClusterMap(), sessions: map[string]*session{},
		growthDeadline: options.Scheduler.Now(), moves: moveHistory{},
	}
	service.routeView.Store(&routeView{})
	return service
}

// RegisterHandlers adds the service's methods to mux.
func (s *Service) RegisterHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SendServerHeartbeat, s.handleHeartbeat)
	rpc.Handle(mux, protocol.SendKeepaliveSummary, s.handleKeepaliveSummary)
	rpc.Handle(mux, protocol.GetInitialSweepState, s.handleGetInitialSweepState)
	rpc.Handle(mux, protocol.GetRoutes, s.handleGetRoutes)
	rpc.Handle(mux, protocol.GetRouteTable, s.handleGetRouteTable)
	rpc.Handle(mux, protocol.ListRoutes, s.handleListRoutes)
	rpc.Handle(mux, protocol.GetWritablePartitions, s.handleGetWritablePartitions)
	rpc.Handle(mux, protocol.ListDamagedPartitions, s.handleListDamagedPartitions)
	rpc.Handle(mux, protocol.ListServers, s.handleListServers)
	rpc.Handle(mux, protocol.SetServerState, s.handleSetServerState)
	rpc.Handle(mux, protocol.ListStores, s.handleListStores)
	rpc.Handle(mux, protocol.AddStore, s.handleAddStore)
	rpc.Handle(mux, protocol.SetStoreState, s.handleSetStoreState)
	rpc.Handle(mux, protocol.GetRepairStatus, s.handleGetRepairStatus)
	rpc.Handle(mux, protocol.ConfigureRepair, s.handleConfigureRepair)
}

// Statistics returns the service's counters.
func (s *Service) Statistics() Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.statistics
}

// lockMap locks the mutex and brings the in-memory map and settings up to reader.
func (s *Service) lockMap(reader state.Reader) (unlock func()) {
	s.mutex.Lock()
	defer func() {
		if unlock == nil {
			s.mutex.Unlock() // A damaged row has ended the read.
		}
	}()
	if eraBaseCounter.Get(reader) > s.clusterMap.eraBase {
		// The map of a new era may lack rows of the previous one. New sessions make every server report again.
		s.clusterMap = newClusterMap()
		clear(s.sessions)
	}
	s.clusterMap.refresh(reader)
	s.settings = s.options.GetSettings(reader)
	if s.options.ListNamesInMaintenance != nil {
		s.maintenanceNames = s.options.ListNamesInMaintenance(reader)
	}
	s.detector.interval = s.options.PollInterval
	if s.detector.interval == 0 {
		s.detector.interval = min(s.settings.PollInterval(), protocol.DefaultHeartbeatInterval)
	}
	return s.mutex.Unlock
}

// readMap calls visit under the mutex, after a linearizable read.
// It fails on a follower, unless ctx allows a follower read.
func (s *Service) readMap(ctx context.Context, visit func(state.Reader) error) error {
	return s.options.Database.Read(ctx, s.wrapWithLock(visit))
}

// readLocalMap is readMap without the confirmation of leadership.
func (s *Service) readLocalMap(visit func(state.Reader) error) error {
	return s.options.Database.ReadLocal(s.wrapWithLock(visit))
}

func (s *Service) wrapWithLock(visit func(state.Reader) error) func(state.Reader) error {
	return func(reader state.Reader) error {
		defer s.lockMap(reader)()
		return visit(reader)
	}
}

// Package server assembles the services of one catalog replica on a replicated log. It does no I/O of its own,
// so the same assembly runs in a process (package node) and in the simulation.
package server

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/combiner"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/credits"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/locks"
	"github.com/timbrel-animation/cowstore/internal/catalog/marks"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodecheck"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodes"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/proxies"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/statecheck"
	"github.com/timbrel-animation/cowstore/internal/catalog/upgrade"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/watch"
	"github.com/timbrel-animation/cowstore/internal/proxy/changefeed"
	"github.com/timbrel-animation/cowstore/internal/proxy/mountcache"
)

// Log is the consensus layer, as implemented by consensus.Replica.
type Log interface {
	state.Log
	// WaitForLeadership returns a context that ends when this replica stops leading.
	WaitForLeadership(ctx context.Context) (context.Context, error)
	// ReportStatus adds the leader, the catalog replicas and their alerts.
	ReportStatus(*protocol.ClusterStatus)
}

// Options are the inputs of a Server.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	ClusterID string
	// Machine has been passed to RegisterCommands.
	Machine *state.Machine
	Log     Log
	// Caller and Catalog make their calls as Identity, which has the server role.
	Identity rpc.Peer
	Caller   rpc.Caller
	Catalog  *catalogclient.Client
	TokenKey auth.LeaseTokenKey
	// Authority signs certificates. It is zero in an insecure cluster.
	Authority auth.KeyPair
	// LocalBackupDirectory is backup.Options.LocalDirectory.
	LocalBackupDirectory string
	// ListCommands and ListBackupCommands are those of consensus.Replica. They are nil without replication.
	ListCommands, ListBackupCommands func(baseIndex uint64) ([][]byte, error)
	// ListPeerAddresses returns those of the other replicas and the witnesses. It may be nil.
	ListPeerAddresses func() []string
	// ListWitnesses and ListRemovedIDs are those of consensus.Replica. They may be nil.
	ListRemovedIDs func() []uint32
	ListWitnesses  func() []*consensuspb.Witness
	// ListOtherVoters, IsLearner and HasQuarantinedState are those of statecheck.Options.
	IsLearner           func(name string) bool
	ListOtherVoters     func() []*protocol.CatalogReplica
	HasQuarantinedState func() bool
	// SetUnfitReplicas is that of nodecheck.Options. It is nil without replication.
	SetUnfitReplicas func(addresses []string)
	// The following options override the defaults of placement, garbage collection, state checks and commits if nonzero.
	StateCheckInterval    time.Duration
	PollInterval          time.Duration
	MaxShardVersions      int
	ReplicasPerStore      int
	StagingInterval       uint64
	ConfirmGCInput        func(context.Context, *protocol.GCInput, *protocol.StateHash) error
	GetReleasedSweepState func(state.Reader) frontier.SweepState
}

// Server holds the services of one replica.
type Server struct {
	Database   *state.Database
	Catalog    *namespace.Service
	Locks      *locks.Service
	Marks      *marks.Service
	Access     *access.Service
	Audit      *audit.Service
	Placement  *placement.Service
	Collector  *gc.Service
	Combiner   *combiner.Service
	Backups    *backup.Service
	StateCheck *statecheck.Service
	Upgrade    *upgrade.Service
	NodeCheck  *nodecheck.Service
	Proxies    *proxies.Service
	Credits    *credits.Service
	// Watches has the topics that the catalog pushes. They are added in New.
	Watches *watch.Hub
	operations

	name      string
	scheduler sched.Scheduler
	log       Log
	turns     *TurnQueue
	changes   *changefeed.Hub
	mounts    *mountcache.Hub
	admission *admission
	tasks     []*leaderTask
	options   Options
	// term is the context of the last term in which this replica led, or nil.
	term atomic.Pointer[context.Context]
	// probeStartTime is that of the first probe of the log since the last timely one, or nil.
	probeStartTime atomic.Pointer[time.Duration]
	// startupAlerts is keyed by the address of a replica that cannot start.
	startupAlerts atomic.Pointer[map[string]*protocol.Alert]
}

// RegisterCommands registers every kind of log entry. It precedes the first Apply.
func RegisterCommands(machine *state.Machine) {
	namespace.RegisterCommands(machine)
	locks.RegisterCommands(machine)
	marks.RegisterCommands(machine)
	access.RegisterCommands(machine)
	audit.RegisterCommands(machine)
	gc.RegisterCommands(machine)
	placement.RegisterCommands(machine)
	registerOperationCommands(machine)
	proxies.RegisterCommands(machine)
	backup.RegisterCommands(machine)
	statecheck.RegisterCommands(machine)
}

// New connects the services to each other.
func New(options Options) *Server {
	scheduler, logger := taskScheduler{options.Scheduler}, options.Logger
	database := state.NewDatabase(options.Machine, options.Log)
	server := &Server{
		Database:  database,
		name:      options.Identity.Name,
		scheduler: scheduler,
		log:       options.Log,
		options:   options,
		turns:     NewTurnQueue(scheduler, namespace.NewWriteAuthorizer(database)),
	}
	server.turns.ExpandPath = namespace.NewPathExpander(database)
	server.turns.GetVersion = namespace.NewVersionReader(database)
	database.SetFollowerWait(server.waitForFollowerPreparations)
	server.admission = newAdmission(scheduler, server.turns.HoldsTurn)
	server.Credits, server.Watches = credits.NewService(options.Scheduler), server.newWatchHub()
	server.Access = access.NewService(database, options.Authority)
	server.Locks = locks.NewService(scheduler, database, logger)
	server.Audit = audit.NewService(scheduler, database, namespace.ScanAuditNotes)
	if options.GetReleasedSweepState == nil {
		options.GetReleasedSweepState = gc.GetReleasedSweepState
	}
	server.NodeCheck = nodecheck.NewService(nodecheck.Options{
		Scheduler: scheduler, Caller: options.Caller, ListNodes: server.listNodes, RoundInterval: options.PollInterval,
		Name: options.Identity.Name, SetUnfitReplicas: server.setUnfitReplicas, TokenKey: options.TokenKey,
		Logger: logger,
	})
	server.Placement = placement.NewService(placement.Options{
		Caller:                options.Caller,
		Scheduler:             scheduler,
		Database:              database,
		Logger:                logger,
		GetSettings:           namespace.GetSettings,
		GetReleasedSweepState: options.GetReleasedSweepState,
		ListFaultDurations:    server.NodeCheck.ListFaultDurations,
		NewWorkerCheck:        func(reader state.Reader) func(string) bool { return server.Collector.NewWorkerCheck(reader) },
		ReplicasPerStore:      options.ReplicasPerStore,
		PollInterval:          options.PollInterval,

		ListNamesInMaintenance: nodes.ListNamesInMaintenance,
	})
	server.Proxies = proxies.NewService(proxies.Options{
		Scheduler: scheduler, Database: database, Caller: options.Caller, PingInterval: options.PollInterval,
	})
	server.Upgrade = upgrade.NewService(upgrade.Options{
		Scheduler: scheduler, Database: database, Caller: options.Caller, BuildStatus: server.buildUserStatus,
	})
	server.Catalog = namespace.NewService(namespace.Options{
		Scheduler:             scheduler,
		Database:              database,
		Logger:                logger,
		ObserveLease:          server.Upgrade.Clients.ObserveLease,
		TokenKey:              options.TokenKey,
		GetWritablePartitions: server.Placement.GetWritablePartitions,
		GateCommit:            server.turns.GateCommit,
		GateNames:             server.Locks.GateNames,
		StagingInterval:       options.StagingInterval,
		VerifyTree: func(ctx context.Context, base, root *protocol.Root) error {
			return server.Combiner.VerifyTree(ctx, base, root)
		},
		FindFreedVersion:           server.findFreedVersion,
		IsRestoreUnverified:        gc.IsRestoreUnverified,
		EstimatePreviousLeaderTime: server.NodeCheck.LeaderClock.EstimateTime,
	})
	server.changes = changefeed.New(options.Scheduler, logger, server.Catalog)
	server.Marks = marks.NewService(marks.Options{Scheduler: scheduler, Database: database, Logger: logger})
	server.mounts = server.newMountHub()
	server.Backups = backup.NewService(backup.Options{
		Scheduler: scheduler, Database: database, Logger: logger, ClusterID: options.ClusterID,
		LocalDirectory: options.LocalBackupDirectory, ListCommands: options.ListBackupCommands,
		Caller: options.Caller, ListOtherVoters: options.ListOtherVoters, Audit: server.Audit,
	})
	server.StateCheck = statecheck.NewService(statecheck.Options{
		Scheduler:           scheduler,
		Logger:              logger,
		Machine:             options.Machine,
		Database:            database,
		Caller:              options.Caller,
		Name:                options.Identity.Name,
		ReportReplicas:      options.Log.ReportStatus,
		HasQuarantinedState: options.HasQuarantinedState,
		ListOtherVoters:     options.ListOtherVoters,
		IsLearner:           options.IsLearner,
		Interval:            options.StateCheckInterval,
		GetSettings:         namespace.GetSettings,
	})
	if options.ListOtherVoters != nil {
		options.Machine.SetPanicCheck(server.StateCheck.IsAppliedElsewhere)
	}
	if options.ConfirmGCInput == nil {
		options.ConfirmGCInput = server.StateCheck.ConfirmGCInput
	}
	server.Collector = gc.NewService(gc.Options{
		Scheduler:        scheduler,
		Database:         database,
		Logger:           logger,
		MaxShardVersions: options.MaxShardVersions,
		ConfirmInput:     options.ConfirmGCInput,
		MeasureSpace:     server.measureSpace,
		PollInterval:     options.PollInterval,
	})
	server.Combiner = combiner.NewService(combiner.Options{
		Scheduler:      scheduler,
		Logger:         logger,
		Catalog:        server.Catalog,
		CatalogClient:  options.Catalog,
		Database:       database,
		Identity:       options.Identity,
		TokenKey:       options.TokenKey,
		ReportReplicas: options.Log.ReportStatus,
		HoldTurn:       server.turns.HoldTurn,
		GateNames:      server.Locks.GateNames,
		Caller:         options.Caller,
	})
	server.Access.WaitForAuthorizedWork = server.Combiner.WaitForProposals
	server.Access.WaitUntilSaved = server.waitUntilSaved
	server.tasks = []*leaderTask{
		newLeaderTask("epoch", server.Catalog.RunLeader),
		newLeaderTask("placement", server.Placement.RunLeader),
		newLeaderTask("garbage collection", server.Collector.RunLeader),
		newLeaderTask("merge", server.Combiner.RunLeader),
		newLeaderTask("backup", server.Backups.RunLeader),
		newLeaderTask("audit", server.Audit.RunLeader),
		newLeaderTask("state check", server.StateCheck.RunLeader),
		newLeaderTask("node check", server.NodeCheck.RunLeader),
		newLeaderTask("proxy check", server.Proxies.RunLeader),
		newLeaderTask("lock", server.Locks.RunLeader),
		newLeaderTask("mount cache", server.runMountCache),
	}
	server.addOperations()
	return server
}

// RegisterHandlers adds every catalog method except those of the consensus layer.
func (s *Server) RegisterHandlers(mux *rpc.Mux) {
	s.Catalog.RegisterHandlers(mux)
	s.changes.RegisterHandlers(mux)
	s.Locks.RegisterHandlers(mux)
	s.Marks.RegisterHandlers(mux)
	s.mounts.RegisterHandlers(mux)
	s.Access.RegisterHandlers(mux)
	s.Placement.RegisterHandlers(mux)
	s.registerOperationHandlers(mux)
	s.Proxies.RegisterHandlers(mux)
	s.Collector.RegisterHandlers(mux)
	s.Combiner.RegisterHandlers(mux)
	s.Backups.RegisterHandlers(mux)
	s.StateCheck.RegisterHandlers(mux)
	s.Upgrade.RegisterHandlers(mux)
	s.turns.RegisterHandlers(mux, s.Catalog.Lookup)
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	rpc.Handle(mux, protocol.GetStatus, s.GetStatus)
	rpc.Handle(mux, protocol.ReportUnreachable, s.recordUnreachable)
	rpc.Handle(mux, protocol.GetReplicaStatus, s.getReplicaStatus)
	rpc.Handle(mux, protocol.GetSavedRevocations, s.listLoggedRevocations)
	rpc.Handle(mux, protocol.AwaitPreparation, s.awaitPreparation)
	rpc.Handle(mux, protocol.GetRevision, s.getRevision)
	rpc.Handle(mux, protocol.ResolveAssignment, s.Database.ResolveAssignment)
	mux.Wrap(decodeStartRevision)
	mux.Wrap(s.admission.wrapHandler)
	// It wraps the administrative handlers, so it follows them.
	s.Audit.RegisterHandlers(mux)
	mux.Wrap(s.checkRevocations)
	mux.Wrap(credits.NewClientLimiter(s.scheduler, credits.MaxDirectClientCount, s.Database.GetLocalLevel).WrapHandler)
	// The leader admits and checks the request within it.
	rpc.HandleWithPayload(mux, protocol.CallLeader, s.callLeader)
	mux.Wrap(s.NodeCheck.Clients.WrapHandler)
	// These long polls are served by followers too, and pass no queue.
	s.Credits.RegisterHandlers(mux)
	s.Watches.RegisterHandlers(mux)
}

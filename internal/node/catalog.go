package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/fulldisk"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/audit"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/catalog/statecheck"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node/metrics"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
)

// Names inside a replica's data directory.
const (
	stateDirectoryName        = "state"
	logDirectoryName          = "raft"
	backupDirectoryName       = "backups"
	auditArchiveDirectoryName = "audit-archive"
	auditQueueFileName        = "AUDIT"
)

// surveyTimeout keeps block servers that no longer exist from delaying trust-disk.
const surveyTimeout = 3 * time.Second

// InitializeCatalog writes the first state of one replica of a new cluster.
func InitializeCatalog(node config.Catalog, initial settings.Settings) error {
	machine, err := openMachine(node, vfs.Default)
	if err != nil {
		return err
	}
	defer machine.Close()
	database := state.NewDatabase(machine, state.NewLocalLog(machine))
	if err := namespace.Initialize(context.Background(), database, initial); err != nil {
		return err
	}
	return bootstrapLog(node, machine, nil)
}

// RemoveCatalogData deletes the state and the log of a replica that is not running.
func RemoveCatalogData(node config.Catalog) error {
	return errors.Join(
		os.RemoveAll(filepath.Join(node.DataDirectory, stateDirectoryName)),
		os.RemoveAll(filepath.Join(node.DataDirectory, logDirectoryName)))
}

func getArchiveDirectory(node config.Catalog) string {
	return filepath.Join(node.DataDirectory, auditArchiveDirectoryName)
}

// bootstrapLog creates a log that starts after the state of machine.
func bootstrapLog(node config.Catalog, machine *state.Machine, previous *consensuspb.Membership) error {
	var members []consensus.Member
	for _, member := range node.Members {
		members = append(members, consensus.Member(member))
	}
	return consensus.Bootstrap(newConsensusOptions(node, machine, nil), members, previous)
}

// RunCatalog runs a catalog replica until ctx ends or the replica fails. A replica whose state has diverged closes its
// connections, and starts again with an empty disk.
func RunCatalog(ctx context.Context, node config.Catalog) error {
	return runUntilShutdown(ctx, func() error { return restartOnDivergence(ctx, node) })
}

func restartOnDivergence(ctx context.Context, node config.Catalog) error {
	for {
		if err := getQuarantine(node).finishMove(); err != nil {
			return fmt.Errorf("move the divergent catalog state away: %w", err)
		}
		err := runUntilFailure(func(watch func(task) task) error { return runReplica(ctx, node, watch) })
		if !errors.Is(err, statecheck.ErrDivergent) {
			return err
		}
		if moveError := getQuarantine(node).beginMove(); moveError != nil {
			return errors.Join(err, moveError)
		}
	}
}

func runReplica(ctx context.Context, node config.Catalog, watch func(task) task) error {
	if err := CheckCatalogLevel(node); err != nil {
		return err
	}
	backupKey, err := node.GetBackupKey()
	if err != nil {
		return err
	}
	stopReporting := startFullDiskReport(ctx, node, vfs.Default)
	machine, err := openMachine(node, fulldisk.NewWaitingFS(vfs.Default, slog.Default()))
	stopReporting()
	if err != nil {
		return err
	}
	defer machine.Close()
	// Consensus has its own connections, so that its messages never wait behind another request.
	consensusCaller, err := newCaller(node.Node)
	if err != nil {
		return err
	}
	defer consensusCaller.Close()
	bypassCaller, err := newCaller(node.Node)
	if err != nil {
		return err
	}
	defer bypassCaller.Close()
	caller, err := newCaller(node.Node)
	if err != nil {
		return err
	}
	defer caller.Close()
	options := newConsensusOptions(node, machine, consensusCaller)
	options.CountSegments, options.BypassCaller = consensusCaller.CountSegments, bypassCaller
	// Open already polls the witnesses.
	var server *catalogserver.Server
	serverCreated := make(chan struct{})
	options.ObserveWitness = func(ctx context.Context, address string) {
		select {
		case <-serverCreated:
			server.NodeCheck.LeaderClock.AdoptEstimate(ctx, sched.System, caller, address)
		case <-ctx.Done():
		}
	}
	replica, err := consensus.Open(options)
	if err != nil {
		return err
	}

	catalog := catalogclient.New(sched.System, caller, []string{node.Address}, catalogTimeout)
	server = catalogserver.New(catalogserver.Options{
		Scheduler: sched.System,
		Logger:    slog.Default(),
		ClusterID: node.ClusterID,
		Machine:   machine,
		Log:       replica,
		Identity:  node.Peer(),
		Caller:    caller,
		Catalog:   catalog,
		TokenKey:  auth.LeaseTokenKey(node.TokenKey),
		Authority: node.GetIssuer(),

		SetUnfitReplicas:     replica.SetUnfitReplicas,
		ListOtherVoters:      replica.ListOtherVoters,
		IsLearner:            replica.IsLearner,
		ListPeerAddresses:    replica.ListPeerAddresses,
		ListWitnesses:        replica.ListWitnesses,
		ListRemovedIDs:       replica.ListRemovedIDs,
		ListCommands:         replica.ListCommands,
		ListBackupCommands:   replica.ListBackupCommands,
		LocalBackupDirectory: filepath.Join(node.DataDirectory, backupDirectoryName),
		HasQuarantinedState:  getQuarantine(node).hasState,
	})
	close(serverCreated)
	auditForwarder := server.Audit.NewForwarder(
		filepath.Join(node.DataDirectory, auditQueueFileName), catalog, caller, replica.ListOtherVoters)
	auditArchiver := server.Audit.NewArchiver(audit.ArchiverOptions{
		Name: node.Name, Directory: getArchiveDirectory(node),
		Caller: caller, ListOtherVoters: replica.ListOtherVoters,
		GetRetention: func(reader state.Reader) time.Duration { return namespace.GetSettings(reader).Retention },
	})
	var mux rpc.Mux
	registerProgramHandler(&mux, server.Database.GetLocalLevel)
	replica.RegisterHandlers(&mux)
	server.RegisterHandlers(&mux)
	keepalives := liveness.New(liveness.Options{Scheduler: sched.System, Logger: slog.Default(), Catalog: catalog})
	keepalives.RegisterHandlers(&mux)
	registerCheckHandler(&mux, node.Node, caller, &server.NodeCheck.Clients, &server.NodeCheck.LeaderClock)
	mux.Wrap(replica.ObserveHeartbeats)
	filter := installRevocationFilter(&mux, server.RefreshRevocations)
	handler := newHTTPHandler(node.Node, "catalog", &mux, server.CheckReadiness, metrics.NewCatalogSource(replica, server))
	handler.Handle("/targets", newDiscoveryHandler(server))
	serverOptions := transport.ServerOptions{
		GetLevel: server.Database.GetLocalLevel, AddPendingRequests: server.NodeCheck.Clients.AddPendingRequests,
		GetProxyFlushInterval: server.Credits.GetFlushInterval,
	}
	return serveNode(ctx, node.Node, &mux, serverOptions,
		newServingTask(node.Node, handler), newLabelTask(node.Node, node.Rack, catalog, server.Database.GetLocalLevel),
		watch(replica.Run), watch(server.StateCheck.WaitForDivergence), newInfallibleTask(server.Run),
		newInfallibleTask(func(ctx context.Context) { LimitMemory(ctx, state.ComputeMemoryBudget()) }),
		newInfallibleTask(filter.Run), newInfallibleTask(auditForwarder.Run), newInfallibleTask(keepalives.Run),
		newInfallibleTask(auditArchiver.Run),
		newInfallibleTask(func(ctx context.Context) { server.Backups.CopyLocalBackups(ctx, caller, backupKey) }))
}

func openMachine(node config.Catalog, fileSystem vfs.FS) (*state.Machine, error) {
	// Opening the state writes to it, so the log's owner is checked first.
	if err := consensus.CheckIdentity(newConsensusOptions(node, nil, nil)); err != nil {
		return nil, err
	}
	machine, err := state.Open(state.Options{
		FS:        fileSystem,
		Directory: filepath.Join(node.DataDirectory, stateDirectoryName),
		Logger:    slog.Default(),
		CacheSize: state.ComputeCacheSize(),
	})
	if err == nil {
		catalogserver.RegisterCommands(machine)
	}
	return machine, err
}

func newConsensusOptions(node config.Catalog, machine *state.Machine, caller rpc.Caller) consensus.Options {
	client := backup.Client{Caller: caller, Timeout: surveyTimeout}
	return consensus.Options{
		Directory:       filepath.Join(node.DataDirectory, logDirectoryName),
		MarkerDirectory: node.MarkerDirectory,
		ClusterID:       node.ClusterID,
		Name:            node.Name,
		Address:         node.Address,
		Peers:           node.Catalogs,
		Machine:         machine,
		GetStateSize:    machine.GetStoredSize,
		Cluster:         backup.Cluster{Scheduler: sched.System, Machine: machine, Client: client},
		Caller:          caller,
		Logger:          slog.Default(),
	}
}

package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/catalog/backup"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
)

const (
	// stateCheckInterval is 30 times the default, because each comparison hashes the whole state on every replica.
	stateCheckInterval = 30 * time.Minute
	surveyTimeout      = 3 * time.Second
)

// catalogAddresses includes the replicas that the operator may add.
var catalogAddresses = []string{"catalog-0", "catalog-1", "catalog-2", "catalog-3", "catalog-4"}

// catalogHost is the address of one catalog replica.
type catalogHost struct {
	host
	catalogMachine
	// peers are the addresses in the replica's configuration, which is never updated.
	peers []string
	// oldDisks are earlier copies of the disk, oldest first.
	oldDisks []*catalogDisk
	// damageIndex, if nonzero, is the last index at the loss of a disk from which the replica has not yet recovered.
	damageIndex uint64
}

// catalogMachine is what the replacement of a machine exchanges.
type catalogMachine struct {
	disk *catalogDisk
	// markers holds the restart marker, which a power loss deletes.
	markers vfs.FS
	// hasOpenedLog is false from a power loss until the next start.
	hasOpenedLog bool
	replica      *replica
}

// catalogDisk is the durable content of a data directory.
type catalogDisk struct {
	log *logtest.Disk
	// state is an immutable copy from the last sync, so Pebble's background flushes do not affect what a crash preserves.
	state *storetest.Disk
	// appliedIndex is the highest index that any process has applied from this disk.
	appliedIndex uint64
}

func newCatalogDisk() *catalogDisk {
	return &catalogDisk{log: logtest.NewDisk(), state: storetest.NewDisk()}
}

func (d *catalogDisk) copyDisk(random *rand.Rand) *catalogDisk {
	return &catalogDisk{d.log.Crash(random), d.state, d.appliedIndex}
}

// buildFoundingMembership returns the membership that follows the applied index of machine.
func buildFoundingMembership(machine *state.Machine, memberCount int) *consensuspb.Membership {
	appliedIndex, _ := machine.GetApplied()
	membership := &consensuspb.Membership{Index: appliedIndex + 1}
	for index, address := range catalogAddresses[:memberCount] {
		membership.Members = append(membership.Members, &consensuspb.Member{
			Name: address, Address: address, RaftId: uint64(index + 1), AssignedIndex: membership.Index,
			Role: consensuspb.Role_ROLE_VOTER,
		})
	}
	return membership
}

// addCatalog starts a replica at the next address. Unless it is a founding member, its disk is empty.
func (s *simulation) addCatalog() *catalogHost {
	index := len(s.catalogs)
	added := &catalogHost{
		host:           host{simulation: s, name: catalogAddresses[index]},
		catalogMachine: catalogMachine{disk: newCatalogDisk(), markers: vfs.NewMem()},
		peers:          catalogAddresses[:max(index+1, s.foundingCatalogCount)],
	}
	added.boot = added.startServices
	added.afterPowerLoss = func() { added.markers, added.hasOpenedLog = vfs.NewMem(), false }
	if index < s.foundingCatalogCount {
		added.initializeDisk()
	}
	s.catalogs = append(s.catalogs, added)
	added.startProcess()
	return added
}

func (c *catalogHost) initializeDisk() {
	machine := c.openObservedMachine()
	initializeMachine(machine.Machine, c.initialLevel, getSettings())
	log, _ := c.openLog()
	membership := buildFoundingMembership(machine.Machine, c.foundingCatalogCount)
	panicOnError(core.InitializeStorage(
		log, machine, membership, membership.FindByName(c.name), c.initialLevel, c.Random.Uint64()|1))
	panicOnError(errors.Join(log.Close(), machine.Close()))
}

// saveOldDisk skips a disk that lists no witness, because its rollback may be undetectable.
func (c *catalogHost) saveOldDisk() {
	if c.disk.appliedIndex > c.oracle.log.firstWitnessIndex {
		c.oldDisks = append(c.oldDisks, c.disk.copyDisk(c.Random))
	}
}

func (c *catalogHost) openLog() (*raftlog.Log, raftlog.Contents) {
	log, contents, err := raftlog.Open(raftlog.Options{
		FS: c.disk.log, Directory: "/raft", MarkerFS: c.markers, MarkerDirectory: "/markers", SegmentSize: c.maxLogSize / 4,
	})
	panicOnError(err)
	c.hasOpenedLog = true
	return log, contents
}

func (c *catalogHost) startServices() {
	process, machine, logger := c.process, c.openObservedMachine(), c.newLogger(c.process)
	caller, _ := c.connectProcess(process, rpc.RoleServer)
	log, contents := c.openLog()
	started := &replica{simulation: c.simulation, process: process, caller: caller, machine: machine.Machine}
	started.setServingTerm(0)
	started.engine = mustSucceed(core.NewEngine(core.Config{
		Name: c.name, Address: c.name, Peers: c.peers, Environment: &environment{replica: started}, Log: log,
		Machine: machine, Random: rand.New(process), Logger: logger,
		Cluster: observedCluster{machine: machine, Cluster: backup.Cluster{
			Scheduler: process, Machine: machine.Machine, Client: backup.Client{Caller: caller, Timeout: surveyTimeout},
		}},
		MaxLogSize: c.maxLogSize, MaxMessageSize: 256 << 10, RejoinTimeout: c.rejoinTimeout,
	}, contents))
	c.replica = started
	process.AfterExit = func() {
		started.countRecoveryEvents()
		_ = machine.Close()
	}
	server := catalogserver.New(catalogserver.Options{
		Scheduler: process, Logger: logger, Machine: machine.Machine, Log: started,
		Identity: rpc.Peer{Name: c.name, Role: rpc.RoleServer}, Caller: caller, TokenKey: auth.LeaseTokenKey(tokenKey),
		Catalog:      catalogclient.New(process, caller, []string{c.name}, catalogTimeout),
		PollInterval: c.pollInterval, MaxShardVersions: c.maxShardVersions, ReplicasPerStore: c.replicasPerStore,
		SetUnfitReplicas: func(addresses []string) {
			started.submitInput(func() { started.engine.SetUnfitReplicas(addresses) })
		},
		StateCheckInterval: stateCheckInterval, StagingInterval: 5,
	})
	keepalives := liveness.New(liveness.Options{
		Scheduler: process, Logger: logger, Catalog: catalogclient.New(process, caller, []string{c.name}, catalogTimeout),
	})
	c.startServer(process, server.Run, &server.NodeCheck.Clients,
		server.RegisterHandlers, keepalives.RegisterHandlers, started.registerHandlers)
	process.Go(func() { keepalives.Run(context.Background()) })
	process.Go(func() { panicOnError(server.StateCheck.WaitForDivergence(context.Background())) })
}

func (s *simulation) findCatalog(address string) *catalogHost {
	if index := slices.Index(catalogAddresses, address); index < len(s.catalogs) {
		return s.catalogs[index]
	}
	return nil
}

func (c *catalogHost) isMember() bool { return c.oracle.log.membership.FindByName(c.name) != nil }

// isDamaged is true for a member from the loss of its disk until it has caught up as a voter.
func (c *catalogHost) isDamaged() bool {
	membership, statistics := c.oracle.log.membership, c.replica.engine.Statistics()
	if !statistics.IsRecovering && statistics.AppliedIndex > max(c.damageIndex, membership.Index) &&
		membership.FindByName(c.name).IsVoter() {
		c.damageIndex = 0
	}
	return c.damageIndex != 0 && c.isMember()
}

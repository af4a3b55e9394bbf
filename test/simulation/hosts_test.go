package simulation

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/nodecheck"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

const (
	catalogTimeout = 30 * time.Second
	tokenKey       = "simulation"
)

// host is a machine, which runs one process at a time.
type host struct {
	*simulation
	name    string
	disks   []*disk
	process *virtual.Process
	// boot starts the program in process.
	boot func()
	// afterPowerLoss and afterResumption may be nil.
	afterPowerLoss, afterResumption func()
	// isReserved means that a fault controls the host.
	isReserved bool
}

func (h *host) startProcess() {
	h.logf("start %s", h.name)
	h.process = h.StartProcess(h.name)
	h.boot()
	h.reportChange()
}

// cutPower kills the process, and loses or tears its unsynced writes.
func (h *host) cutPower() {
	h.logf("crash %s", h.name)
	for index, crashed := range h.disks {
		crashed.trap = nil
		h.disks[index] = newDisk(crashed.Crash(h.Random))
	}
	if h.afterPowerLoss != nil {
		h.afterPowerLoss()
	}
	h.killProcess()
}

func (h *host) killProcess() {
	h.logf("kill %s", h.name)
	h.process.Kill()
	h.reportChange()
}

// reportChange lets the consensus cores react promptly if the host is a catalog replica.
func (h *host) reportChange() {
	if slices.Contains(catalogAddresses, h.name) {
		h.clock.accelerateTicks()
	}
}

func (h *host) setPaused(isPaused bool) {
	h.logf("set %s paused=%t", h.name, isPaused)
	if h.process.SetPaused(isPaused); !isPaused && h.afterResumption != nil {
		h.afterResumption()
	}
	h.reportChange()
}

func (s *simulation) connectProcess(process *virtual.Process, role rpc.Role) (rpc.Caller, *catalogclient.Client) {
	caller := s.network.NewCaller(process, rpc.Peer{Name: process.Name, Role: role})
	return caller, catalogclient.New(process, caller, catalogAddresses, catalogTimeout)
}

func (s *simulation) startServer(
	process *virtual.Process, run func(context.Context), clients *nodecheck.ClientCounters,
	registrations ...func(*rpc.Mux),
) {
	var mux rpc.Mux
	rpc.Handle(&mux, protocol.GetNodeProgram, func(context.Context, *protocol.Empty) (*protocol.ProgramStatus, error) {
		return &protocol.ProgramStatus{SupportedLevel: uint32(feature.SupportedLevel)}, nil
	})
	for _, registerHandlers := range registrations {
		registerHandlers(&mux)
	}
	mux.Wrap(s.newMethodFaultWrapper(process.Name))
	caller, _ := s.connectProcess(process, rpc.RoleServer)
	nodecheck.RegisterHandler(&mux, process, caller, func() *tls.Certificate { return nil }, clients,
		new(nodecheck.LeaderClock), auth.LeaseTokenKey(tokenKey))
	s.network.Listen(process, &mux)
	process.Go(func() { run(context.Background()) })
}

type blockServer struct {
	host
	rack    string
	witness *witness.Witness
	// stores and views are parallel to disks.
	stores []*store.Store
	views  []*storeView
	// isRetiring means that the server is being drained, or has been removed.
	isRetiring bool
	// hasHungDisk means that only the tasks of the server may read its segments.
	hasHungDisk bool
}

func (s *simulation) addBlockServer() {
	index := len(s.blockServers)
	added := &blockServer{
		host: host{simulation: s, name: fmt.Sprintf("server-%d", index)}, rack: fmt.Sprintf("rack-%d", index%s.rackCount),
	}
	for range pickRandom(s.Random, 1, 1, 1, 2) {
		added.disks = append(added.disks, newDisk(storetest.NewDisk()))
		added.views = append(added.views, s.oracle.storage.addView(added.name))
	}
	added.boot, added.afterResumption = added.startServices, added.recordOnlineCopies
	s.blockServers = append(s.blockServers, added)
	added.startProcess()
}

func (b *blockServer) startServices() {
	process, logger := b.process, b.newLogger(b.process)
	var stores []*store.Store
	for _, mounted := range b.disks {
		stores = append(stores, mustSucceed(store.Open(store.Options{
			FS:        mounted,
			Directory: storeDirectory,
			ClusterID: "simulation",
			Capacity:  b.storeCapacity,
			Random:    process,
			Scheduler: process,
			Logger:    logger,
		})))
	}
	b.stores = stores
	process.AfterExit = func() {
		for _, opened := range stores {
			b.countEventIf(opened.Statistics().CompactedBytes > 0, eventCompaction)
			b.countEventIf(opened.Statistics().CorruptBlocks > 0, eventCorruptionDetected)
			_ = opened.Close()
		}
	}
	caller, catalogClient := b.connectProcess(process, rpc.RoleServer)
	server := blockserver.New(blockserver.Options{
		Scheduler: process, Logger: logger, Caller: caller, Catalog: catalogClient, TokenKey: auth.LeaseTokenKey(tokenKey),
		Stores: stores, Name: b.name, Address: b.name, Rack: b.rack, RelayCacheSize: 1 << 20,
		MaxBufferedKeys: b.maxBufferedKeys, MaxChunkSize: 8 * b.maxBufferedKeys,
	})
	b.witness = witness.Open(witness.Options{
		FS: b.disks[0], Directories: []string{storeDirectory}, Name: b.name, Random: process, Logger: logger,
	})
	b.startServer(process, server.Run, new(nodecheck.ClientCounters), server.RegisterHandlers, b.registerWitnessHandlers)
	process.Go(func() { b.followMembership(process, catalogClient) })
	b.watchStores(server)
}

// registerWitnessHandlers adds the methods that a catalog recovery calls. No simulated operator revokes an identity.
func (b *blockServer) registerWitnessHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.SyncWitness, b.witness.Sync)
	rpc.Handle(mux, protocol.GetSavedRevocations, func(
		context.Context, *protocol.Empty,
	) (*protocol.RevocationList, error) {
		return &protocol.RevocationList{}, nil
	})
}

// watchStores shows the stores to the oracle now, and after every step that may have changed a row.
func (b *blockServer) watchStores(server *blockserver.Server) {
	b.inspectStores()
	var previousCount int64
	b.process.AfterStep = func() {
		repairs := server.Repair.Statistics()
		changeCount := repairs.Syncs + repairs.DroppedReplicas + int64(server.Collector.Statistics().SweptReplicaCount)
		for _, opened := range b.stores {
			statistics := opened.Statistics()
			changeCount += statistics.PutBlocks + statistics.CorruptBlocks + statistics.RecoveredBlocks +
				statistics.SweptBlocks
		}
		if changeCount != previousCount {
			previousCount = changeCount
			b.inspectStores()
		}
	}
}

func (b *blockServer) inspectStores() {
	b.oracle.storage.inspectStores(b.views, b.stores)
	b.recordOnlineCopies()
}

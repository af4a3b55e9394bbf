package simulation

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/worker"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

var collectorSeedCount = flag.Uint64("collector-seed-count", 12, "number of consecutive seeds of TestCollector")

// TestCollector runs the namespace, the collector and the stores without consensus, clients, placement and repair, and
// with cycles of seconds. A seed is cheap, most of its cycles defer purges, and no repair hides a block that was freed.
func TestCollector(t *testing.T) {
	totals := runCampaign(t, *collectorSeedCount, runCollectorSeed)
	var events []string
	for _, step := range collectorSteps {
		events = append(events, step.name)
	}
	totals.requireEvents(t, append(events, collectorEvents...), *collectorSeedCount)
	require.Positive(t, totals.eventCounts[eventPurgeDeferred])
}

func TestCollectorSeedReproducesItsTrace(t *testing.T) {
	requireSameTrace(t, *firstSeed, runCollectorSeed)
}

const collectorAddress = "collector"

// collectorRun is one seed of TestCollector. The namespace runs in control, so that each commit has a known outcome.
type collectorRun struct {
	*recorder
	network  *virtual.Network
	control  *virtual.Process
	machine  *state.Machine
	database *state.Database
	catalog  *namespace.Service
	// blocks only holds the fixed cluster map.
	blocks   *blocklayer.Cluster
	operator *catalogclient.Client
	leader   *virtual.Process
	servers  []*collectorServer
	oracle   *garbageOracle
	uploads  []*upload
	// requestSignal is notified when a request of awaitedMethod has been executed.
	awaitedMethod *rpc.Descriptor
	requestSignal sched.Signal

	// maxShardVersions is also the threshold of a large family.
	maxShardVersions           int
	canListPeers, isNearlyFull bool
}

type collectorServer struct {
	name    string
	disk    *storetest.Disk
	store   *store.Store
	process *virtual.Process
}

func runCollectorSeed(seed uint64, logOutput io.Writer) (*recorder, error) {
	r := &collectorRun{recorder: newRecorder(seed, logOutput), requestSignal: sched.NewSignal()}
	r.network = virtual.NewNetwork(r.World, r.DrawDuration(time.Millisecond, 100*time.Millisecond), r.observeExchange)
	r.control, r.blocks = r.StartProcess("control"), blocklayer.New(blocklayer.Options{})
	r.maxShardVersions, r.canListPeers = pickRandom(r.Random, 1, 2, 3, 6), r.DrawBool(0.5)
	r.operator = r.connectProcess(r.control, rpc.RoleAdmin)
	machine := openMachine(vfs.NewMem())
	defer machine.Close()
	r.machine = machine
	level := pickRandom(r.Random, feature.Level2, feature.Level3, feature.Level3, feature.Level3)
	initializeMachine(machine, level, mustSucceed(settings.New([]string{
		"block_size=4KiB", "epoch_interval=1s", "cycle_interval=4s", pickRandom(r.Random, "lease_ttl=5s", "lease_ttl=15s"),
		pickRandom(r.Random, "retention=0", "retention=2s"),
		pickRandom(r.Random, "grace_period=1s", "grace_period=1s", "grace_period=6s"),
	})))
	r.database, r.oracle = state.NewDatabase(machine, state.NewLocalLog(machine)), newGarbageOracle(r)
	r.catalog = namespace.NewService(namespace.Options{
		Scheduler: r.control, Database: r.database, Logger: r.newLogger(r.control), TokenKey: auth.LeaseTokenKey(tokenKey),
		GetWritablePartitions: func() *protocol.WritablePartitions { return nil },
	})
	return r.recorder, r.Run(r.control, func() {
		r.control.Go(func() { r.catalog.RunLeader(context.Background()) })
		r.startLeader()
		r.addServers(3 + r.Random.IntN(2))
		for range 1 + r.Random.IntN(2) {
			r.runSteps()
			r.oracle.checkReclamation()
		}
	})
}

func (r *collectorRun) connectProcess(process *virtual.Process, role rpc.Role) *catalogclient.Client {
	caller := r.network.NewCaller(process, rpc.Peer{Name: process.Name, Role: role})
	return catalogclient.New(process, caller, []string{collectorAddress}, 5*time.Second)
}

func (r *collectorRun) observeExchange(exchange virtual.Exchange) {
	r.traceExchange(exchange)
	if exchange.Method == r.awaitedMethod {
		r.control.Notify(r.requestSignal)
	}
}

// startLeader replaces the collector's service by one that shares only the replicated state.
func (r *collectorRun) startLeader() {
	if r.leader != nil {
		r.leader.Kill()
	}
	process, machine := r.StartProcess(collectorAddress), r.machine
	service := gc.NewService(gc.Options{
		Scheduler: process, Database: state.NewDatabase(machine, delayedLog{state.NewLocalLog(machine), r, process}),
		Logger: r.newLogger(process), MaxShardVersions: r.maxShardVersions,
		MeasureSpace: func(state.Reader) gc.Space { return gc.Space{IsNearlyFull: r.isNearlyFull} },
	})
	mux := r.blocks.NewMapMux()
	service.RegisterHandlers(mux)
	r.network.Listen(process, mux)
	process.Go(func() { service.RunLeader(context.Background()) })
	r.leader = process
}

// delayedLog lets commits and purges come between the leader's decision and its entry, and a crash before its answer.
type delayedLog struct {
	state.Log
	run     *collectorRun
	process *virtual.Process
}

func (l delayedLog) Propose(ctx context.Context, command []byte) (any, error) {
	l.process.Sleep(l.run.network.DrawLatency())
	result, err := l.Log.Propose(ctx, command)
	if _, isRefused := result.(error); err == nil && !isRefused {
		l.run.oracle.observeCommand(command)
	}
	l.process.Sleep(l.run.network.DrawLatency())
	return result, err
}

// addServers puts partition i+1 on servers i, i+1 and i+2.
func (r *collectorRun) addServers(count int) {
	for index := range count {
		server := &collectorServer{name: fmt.Sprint("server-", index), disk: storetest.NewDisk()}
		r.servers = append(r.servers, server)
		r.startServer(server)
	}
	for index := range count {
		partition := block.PartitionID(index + 1)
		route := &protocol.Route{Partition: uint32(partition), Generation: 1}
		for _, member := range r.listMembers(partition) {
			route.Members = append(route.Members, &protocol.Replica{Store: uint64(member.store.ID()), Address: member.name})
			panicOnError(member.store.CreateReplicas(map[block.PartitionID]frontier.SweepState{partition: {}}))
			member.enableReplicas()
		}
		r.blocks.AddRoute(route)
	}
}

func (r *collectorRun) listMembers(partition block.PartitionID) []*collectorServer {
	return slices.Repeat(r.servers, 2)[partition-1:][:block.ReplicaCount]
}

func (s *collectorServer) enableReplicas() {
	for _, replica := range s.store.ListReplicas() {
		s.store.SetRole(replica.Partition, 1, true)
		s.store.MarkSynced(replica.Partition)
	}
}

func (r *collectorRun) startServer(server *collectorServer) {
	process, stores := r.StartProcess(server.name), new(storeset.Set)
	opened := mustSucceed(store.Open(store.Options{
		FS: server.disk, Directory: storeDirectory, ClusterID: "simulation", Capacity: 32 << 20, CacheSize: 1 << 20,
		Random: process, Scheduler: process,
	}))
	server.process, server.store = process, opened
	server.enableReplicas()
	stores.Put(storeset.NewEntry(opened))
	collector := worker.New(worker.Options{
		Scheduler: process, Logger: r.newLogger(process), Address: server.name, Stores: stores,
		Catalog: r.connectProcess(process, rpc.RoleServer), ListSweptRows: r.listSweptRows,
		Caller:          r.network.NewCaller(process, rpc.Peer{Name: server.name, Role: rpc.RoleServer}),
		MaxBufferedKeys: pickRandom(r.Random, 8, 4096), MaxChunkSize: 128,
	})
	var sweptCount uint64
	process.AfterStep = func() {
		if count := collector.Statistics().SweptReplicaCount; count != sweptCount {
			sweptCount = count
			r.oracle.checkLiveBlocks(server)
		}
	}
	process.AfterExit = func() { _ = opened.Close() }
	var mux rpc.Mux
	collector.RegisterHandlers(&mux)
	r.network.Listen(process, &mux)
	process.Go(func() { collector.Run(context.Background()) })
}

func (r *collectorRun) listSweptRows(
	_ context.Context, _ block.StoreID, partition block.PartitionID, cycle uint64,
) ([]store.Row, error) {
	for _, peer := range r.listMembers(partition) {
		page := mustSucceed(peer.store.ListRows(partition, store.AllRows, block.Key{}, math.MaxInt))
		if r.canListPeers && page.Replica.SweepState.Cycle == cycle {
			return page.Rows, nil
		}
	}
	return nil, errcode.NotFound
}

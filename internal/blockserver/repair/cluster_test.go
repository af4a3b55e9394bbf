package repair_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/repair"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

// Durations are on the virtual clock of testing/synctest.
const (
	catalogAddress = "catalog"
	storeDirectory = "store"
	repairDelay    = time.Minute
	waitTimeout    = 45 * time.Second
	// quiescenceDelay is long enough for anything that could happen without a further event to have happened.
	quiescenceDelay = 10 * time.Second
)

var discardLogger = slog.New(slog.DiscardHandler)

// interceptor runs in place of a handler, which it may call.
type interceptor func(ctx context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error)

// cluster is a catalog with the real placement service, and block servers with real stores in memory.
type cluster struct {
	t          *testing.T
	network    *rpctest.Network
	database   *state.Database
	placement  *placement.Service
	catalog    *catalogclient.Client
	stopLeader func()
	servers    []*server
	// blocks are the acknowledged blocks that are not deleted.
	blocks          []store.Block
	lastTransaction block.TransactionID

	mutex        sync.Mutex
	settings     settings.Settings
	sweepState   frontier.SweepState
	interceptors map[*rpc.Descriptor]interceptor
}

// server is a block server with one store. store is nil while it is stopped.
type server struct {
	name        string
	capacity    int64
	disk        *storetest.Disk
	store       *store.Store
	service     *repair.Service
	stopService func()
}

// runCluster calls test with a healthy and balanced cluster.
func runCluster(t *testing.T, serverCount int, test func(*testing.T, *cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		for range serverCount {
			c.addServer(1 << 30)
		}
		c.waitUntilStable()
		test(t, c)
	})
}

func newCluster(t *testing.T) *cluster {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", Logger: discardLogger})
	require.NoError(t, err)
	placement.RegisterCommands(machine)
	c := &cluster{
		t: t, network: rpctest.NewNetwork(), database: state.NewDatabase(machine, state.NewLocalLog(machine)),
		settings: settings.Default(), interceptors: map[*rpc.Descriptor]interceptor{},
	}
	c.settings.BlockSize, c.settings.RepairDelay = 64<<10, repairDelay
	c.catalog = c.newCatalogClient("admin")
	c.startLeader()
	t.Cleanup(func() {
		c.stop(c.listRunningServers()...)
		c.stopLeader()
		require.NoError(t, machine.Close())
	})
	return c
}

func (c *cluster) newCaller(name string) rpc.Caller {
	return c.network.NewCaller(rpc.Peer{Name: name, Role: rpc.RoleServer})
}

func (c *cluster) newCatalogClient(name string) *catalogclient.Client {
	return catalogclient.New(sched.System, c.newCaller(name), []string{catalogAddress}, 5*time.Second)
}

// serve attaches a service to the network and runs it until the returned function is called.
func (c *cluster) serve(address string, registerHandlers func(*rpc.Mux), run func(context.Context)) (stop func()) {
	mux := &rpc.Mux{}
	registerHandlers(mux)
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			c.mutex.Lock()
			intercept := c.interceptors[method]
			c.mutex.Unlock()
			if intercept == nil {
				return next(ctx, body, payload)
			}
			return intercept(ctx, func() (rpc.Message, error) { return next(ctx, body, payload) })
		}
	})
	c.network.Attach(address, mux)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() {
		c.network.Detach(address)
		cancel()
		running.Wait()
	}
}

func (c *cluster) startLeader() {
	c.placement = placement.NewService(placement.Options{
		Scheduler: sched.System, Database: c.database, Logger: discardLogger, Caller: c.newCaller(catalogAddress),
		GetSettings: func(state.Reader) settings.Settings {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.settings
		},
		GetReleasedSweepState: func(state.Reader) frontier.SweepState {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.sweepState
		},
	})
	c.stopLeader = c.serve(catalogAddress, c.placement.RegisterHandlers, c.placement.RunLeader)
}

func (c *cluster) setInterceptor(method *rpc.Descriptor, intercept interceptor) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.interceptors[method] = intercept
	return func() { c.setInterceptor(method, nil) }
}

// refuseCalls makes the calls of method from caller fail, or all of them if caller is nil.
func (c *cluster) refuseCalls(method *rpc.Descriptor, caller *server) (allow func()) {
	return c.setInterceptor(method, func(
		ctx context.Context, callHandler func() (rpc.Message, error),
	) (rpc.Message, error) {
		if caller == nil || rpc.GetPeer(ctx).Name == caller.name {
			return rpc.Message{}, errcode.Unreachable
		}
		return callHandler()
	})
}

// pauseResponses lets the handlers of method run, and holds their responses back.
func (c *cluster) pauseResponses(method *rpc.Descriptor) (resume func()) {
	resumed := make(chan struct{})
	c.setInterceptor(method, func(ctx context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error) {
		reply, err := callHandler()
		if !sched.System.Wait(ctx, resumed, sched.NoTimeout) {
			return rpc.Message{}, ctx.Err()
		}
		return reply, err
	})
	return func() { close(resumed) }
}

func (c *cluster) addServer(capacity int64) *server {
	added := &server{name: fmt.Sprintf("server-%d", len(c.servers)), capacity: capacity, disk: storetest.NewDisk()}
	c.servers = append(c.servers, added)
	c.start(added)
	return added
}

func (c *cluster) start(servers ...*server) {
	for _, s := range servers {
		var err error
		s.store, err = store.Open(store.Options{
			FS: s.disk, Directory: storeDirectory, ClusterID: "test", Capacity: s.capacity, Random: sched.System,
		})
		require.NoError(c.t, err)
		s.service = repair.NewService(repair.Options{
			Scheduler: sched.System, Logger: discardLogger, Caller: c.newCaller(s.name), Catalog: c.newCatalogClient(s.name),
			Stores: []*store.Store{s.store}, Name: s.name, Address: s.name,
		})
		s.stopService = c.serve(s.name, s.service.RegisterHandlers, s.service.Run)
	}
}

// stop simulates a power loss: the disk keeps only what was synced.
func (c *cluster) stop(servers ...*server) {
	for _, s := range servers {
		s.stopService()
		s.disk = s.disk.Crash(nil)
		_ = s.store.Close() // It fails for a store that a test has taken offline.
		s.store = nil
	}
}

func (c *cluster) restartWithDisk(s *server, disk *storetest.Disk) {
	c.stop(s)
	s.disk = disk
	c.start(s)
}

func (c *cluster) listRunningServers() []*server {
	var running []*server
	for _, s := range c.servers {
		if s.store != nil {
			running = append(running, s)
		}
	}
	return running
}

func (c *cluster) setServerState(s *server, serverState protocol.ServerState) error {
	_, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.SetServerState, &protocol.SetServerStateRequest{
		Name: s.name, State: serverState,
	})
	return err
}

func (c *cluster) drainServer(s *server) {
	require.NoError(c.t, c.setServerState(s, protocol.ServerState_SERVER_STATE_DRAINING))
}

func (c *cluster) listRoutes() []*protocol.Route {
	response, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.ListRoutes, &protocol.ListRoutesRequest{})
	require.NoError(c.t, err)
	return response.Routes
}

func (c *cluster) getStatus() *protocol.ClusterStatus {
	status := &protocol.ClusterStatus{Healthy: true}
	require.NoError(c.t, c.database.ReadLocal(func(reader state.Reader) error {
		c.placement.ReportStatus(reader, status)
		return nil
	}))
	return status
}

func (c *cluster) listAlertNames() []string {
	var names []string
	for _, alert := range c.getStatus().Alerts {
		names = append(names, alert.Name)
	}
	return names
}

func (c *cluster) countCopiedBlocks() (count int64) {
	for _, s := range c.listRunningServers() {
		count += s.service.Statistics().CopiedBlocks
	}
	return count
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	testwait.Until(c.t, waitTimeout, 25*time.Millisecond, condition, func() any {
		return fmt.Sprintf("expected: %s; status: %v", description, c.getStatus())
	})
}

// waitUntilHealthy also asserts that status never reports health falsely.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	time.Sleep(100 * time.Millisecond) // A server that has just started registers in this time.
	c.waitUntil("the cluster is healthy", func() bool {
		synctest.Wait()
		return c.getStatus().Healthy
	})
	for _, expected := range c.blocks {
		require.GreaterOrEqual(c.t, len(c.listHolders(expected)), block.ReplicaCount, "copies of block %s", expected.Key())
	}
}

// waitUntilStable waits until the cluster is healthy and the map has stopped changing,
// and asserts exactly three copies.
func (c *cluster) waitUntilStable() {
	c.t.Helper()
	c.waitUntilHealthy()
	c.waitUntil("the map is stable", func() bool {
		before := fmt.Sprint(c.listRoutes())
		time.Sleep(5 * time.Second)
		return before == fmt.Sprint(c.listRoutes())
	})
	require.True(c.t, c.getStatus().Healthy)
	for _, route := range c.listRoutes() {
		require.Empty(c.t, route.FormerMembers)
	}
	c.requireThreeCopies()
}

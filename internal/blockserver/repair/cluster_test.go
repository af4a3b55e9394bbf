package repair_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

// Durations are on the virtual clock of testing/synctest.
const (
	repairDelay = time.Minute
	waitTimeout = 45 * time.Second
	// quiescenceDelay is long enough for anything that could happen without a further event to have happened.
	quiescenceDelay = 10 * time.Second
)

// interceptor runs in place of a handler, which it may call.
type interceptor func(ctx context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error)

// cluster runs the placement and repair services. Its tests perform the sweeps themselves.
type cluster struct {
	*memorycluster.Cluster
	t       *testing.T
	catalog *catalogclient.Client
	// blocks are the acknowledged blocks that are not deleted.
	blocks          []store.Block
	lastTransaction block.TransactionID

	mutex        sync.Mutex
	sweepState   frontier.SweepState
	interceptors map[*rpc.Descriptor]interceptor
}

type server = blocklayer.Server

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
	c := &cluster{t: t, interceptors: map[*rpc.Descriptor]interceptor{}}
	initial := settings.Default()
	initial.BlockSize, initial.RepairDelay = 64<<10, repairDelay
	c.Cluster = memorycluster.New(memorycluster.Options{
		Settings: initial, UsesPlacement: true,
		Blocks: blocklayer.Options{
			CatalogTimeout: 5 * time.Second,
			RunServer:      func(ctx context.Context, server *blockserver.Server) { server.Repair.Run(ctx) },
		},
		ConfigureCatalog: func(options *catalogserver.Options) { options.GetReleasedSweepState = c.getSweepState },
	})
	t.Cleanup(c.Close)
	c.SetInterceptor(c.interceptRequest)
	c.catalog = c.NewCatalogClient(c.Caller, 5*time.Second)
	return c
}

func (c *cluster) getSweepState(state.Reader) frontier.SweepState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sweepState
}

func (c *cluster) setScrubInterval(interval time.Duration) {
	_, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.SetSettings, &protocol.SetSettingsRequest{
		Assignments: []string{"scrub_interval=" + interval.String()},
	})
	require.NoError(c.t, err)
}

func (c *cluster) interceptRequest(
	ctx context.Context, request blocklayer.Request, deliver func() (rpc.Message, error),
) (rpc.Message, error) {
	c.mutex.Lock()
	intercept := c.interceptors[request.Method]
	c.mutex.Unlock()
	if intercept == nil {
		return deliver()
	}
	return intercept(rpc.WithPeer(ctx, rpc.Peer{Name: request.Source}), deliver)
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
		if caller == nil || rpc.GetPeer(ctx).Name == caller.Address {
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
	added := c.AddServer(storetest.NewDisk(), capacity)
	added.Start()
	return added
}

func (c *cluster) start(servers ...*server) {
	for _, s := range servers {
		s.Start()
	}
}

// stop simulates a power loss.
func (c *cluster) stop(servers ...*server) {
	for _, s := range servers {
		s.Crash()
	}
}

func (c *cluster) restartWithDisk(s *server, disk *storetest.Disk) {
	c.stop(s)
	s.Disk = disk
	c.start(s)
}

func (c *cluster) listRunningServers() []*server {
	var running []*server
	for _, s := range c.Servers {
		if s.Store != nil {
			running = append(running, s)
		}
	}
	return running
}

func (c *cluster) setServerState(s *server, serverState protocol.ServerState) error {
	_, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.SetServerState, &protocol.SetServerStateRequest{
		Name: s.Address, State: serverState,
	})
	return err
}

func (c *cluster) forceRemoval(s *server) {
	_, err := catalogclient.Call(c.t.Context(), c.catalog, protocol.SetServerState, &protocol.SetServerStateRequest{
		Name: s.Address, State: protocol.ServerState_SERVER_STATE_REMOVED, Force: true,
	})
	require.NoError(c.t, err)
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
	require.NoError(c.t, c.Leader.Database.ReadLocal(func(reader state.Reader) error {
		c.Leader.Placement.ReportStatus(reader, status)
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
		count += s.Services.Repair.Statistics().CopiedBlocks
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

// Package gctest runs a catalog, the collector and block stores in one process, for tests.
//
// The catalog's log is not replicated and the cluster map is fixed. Nothing repairs a store, so a test sees exactly
// what garbage collection did.
package gctest

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

const (
	// CatalogAddress is the destination of the calls to the catalog.
	CatalogAddress = "catalog"
	// Timeout bounds WaitUntil.
	Timeout = 10 * time.Minute
)

// Options configure a Cluster.
type Options struct {
	// ServerCount is 0, for a test that acts as the workers itself, or at least 3.
	ServerCount      int
	MaxShardVersions int
	// CanListPeers lets a replica that has no result of a cycle take the live keys from a peer.
	CanListPeers bool
	// ConfirmInput is that of gc.Options.
	ConfirmInput func(context.Context, *protocol.GCInput, *protocol.StateHash) error
	// Settings override the test defaults, under which a cycle begins only on request.
	Settings []string
}

// Cluster is a running catalog with its block servers.
type Cluster struct {
	Catalog *catalogclient.Client
	Caller  rpc.Caller
	Servers []*Server

	t             *testing.T
	options       Options
	network       *rpctest.Network
	database      *state.Database
	coordinator   *gc.Service
	stopLeader    func()
	routes        []*protocol.Route
	interceptor   atomic.Pointer[Interceptor]
	downAddresses atomic.Value
}

// Run calls test with a new cluster, on the virtual clock of testing/synctest.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "catalog", Logger: newLogger(t)})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, machine.Close()) })
		namespace.RegisterCommands(machine)
		gc.RegisterCommands(machine)

		cluster := &Cluster{t: t, options: options, network: rpctest.NewNetwork(), stopLeader: func() {}}
		cluster.database = state.NewDatabase(machine, state.NewLocalLog(machine))
		defaults := []string{"epoch_interval=1s", "retention=0", "grace_period=5s", "lease_ttl=1h", "cycle_interval=10h"}
		initial, err := settings.New(append(defaults, options.Settings...))
		require.NoError(t, err)
		require.NoError(t, namespace.Initialize(t.Context(), cluster.database, initial))
		cluster.Caller, cluster.Catalog = cluster.newClients("test")
		cluster.ChangeLeader()
		cluster.startServers()
		test(t, cluster)
	})
}

func newLogger(t *testing.T) *slog.Logger { return slog.New(slog.NewTextHandler(t.Output(), nil)) }

// startTasks runs tasks until the returned function is called or the test ends.
func (c *Cluster) startTasks(tasks ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	for _, task := range tasks {
		group.Go(func() { task(ctx) })
	}
	stop = func() {
		cancel()
		group.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// ChangeLeader replaces the catalog's services with new ones that share only the replicated state.
func (c *Cluster) ChangeLeader() {
	c.stopLeader()
	names := namespace.NewService(namespace.Options{
		Scheduler: sched.System, Database: c.database, Logger: newLogger(c.t), TokenKey: []byte("key"),
		GetWritablePartitions: func() *protocol.WritablePartitions { return nil },
	})
	c.coordinator = gc.NewService(gc.Options{
		Scheduler: sched.System, Database: c.database, Logger: newLogger(c.t), MaxShardVersions: c.options.MaxShardVersions,
		ConfirmInput: c.options.ConfirmInput,
	})
	mux := &rpc.Mux{}
	names.RegisterHandlers(mux)
	c.coordinator.RegisterHandlers(mux)
	rpc.Handle(mux, protocol.ListRoutes, func(
		context.Context, *protocol.ListRoutesRequest,
	) (*protocol.ListRoutesResponse, error) {
		downAddresses, _ := c.downAddresses.Load().([]string)
		return &protocol.ListRoutesResponse{Routes: c.routes, Version: 1, DownAddresses: downAddresses}, nil
	})
	rpc.Handle(mux, protocol.GetRoutes, func(
		context.Context, *protocol.GetRoutesRequest,
	) (*protocol.GetRoutesResponse, error) {
		return &protocol.GetRoutesResponse{Routes: c.routes}, nil
	})
	c.network.Attach(CatalogAddress, mux)
	c.stopLeader = c.startTasks(names.RunLeader, c.coordinator.RunLeader)
}

// Request is an RPC that is about to be sent.
type Request struct {
	Source, Destination string
	Method              *rpc.Descriptor
	Body                []byte
	Payload             [][]byte
}

// Interceptor may delay a request, or fail it by returning an error.
type Interceptor func(context.Context, Request) error

// SetInterceptor applies interceptor to every later request. nil removes it.
func (c *Cluster) SetInterceptor(interceptor Interceptor) { c.interceptor.Store(&interceptor) }

// SetDownAddresses makes the catalog report those servers as down.
func (c *Cluster) SetDownAddresses(addresses []string) { c.downAddresses.Store(addresses) }

type caller struct {
	cluster *Cluster
	source  string
}

func (c caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if intercept := c.cluster.interceptor.Load(); intercept != nil && *intercept != nil {
		if err := (*intercept)(ctx, Request{c.source, address, method, body, payload}); err != nil {
			return rpc.Message{}, err
		}
	}
	return c.cluster.network.NewCaller(rpc.Peer{Name: c.source, Role: rpc.RoleServer}).Call(ctx,
		address, method, body, payload)
}

func (c *Cluster) newClients(source string) (rpc.Caller, *catalogclient.Client) {
	return caller{c, source}, catalogclient.New(sched.System, caller{c, source}, []string{CatalogAddress}, 30*time.Second)
}

// CallCatalog requires that the call succeeds.
func CallCatalog[Input, Output any](c *Cluster, method rpc.Method[Input, Output], request *Input) *Output {
	c.t.Helper()
	response, err := catalogclient.Call(c.t.Context(), c.Catalog, method, request)
	require.NoError(c.t, err)
	return response
}

// ReadState calls read with a snapshot of the catalog.
func (c *Cluster) ReadState(read func(state.Reader)) {
	require.NoError(c.t, c.database.ReadLocal(func(reader state.Reader) error {
		read(reader)
		return nil
	}))
}

// GetStatus returns the collector's status.
func (c *Cluster) GetStatus() *protocol.GCStatus {
	return CallCatalog(c, protocol.GetGCStatus, &protocol.Empty{})
}

// ListAlerts returns the collector's alerts.
func (c *Cluster) ListAlerts() []*protocol.Alert {
	status := &protocol.ClusterStatus{}
	c.ReadState(func(reader state.Reader) { c.coordinator.ReportStatus(reader, status) })
	return status.Alerts
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func (c *Cluster) WaitUntil(condition func() bool) {
	c.t.Helper()
	testwait.Until(c.t, Timeout, 100*time.Millisecond, condition, func() any { return c.GetStatus() })
}

// RequestCycle returns the number of the requested cycle.
func (c *Cluster) RequestCycle() uint64 {
	return CallCatalog(c, protocol.RunGC, &protocol.RunGCRequest{}).Cycle
}

// WaitForSweep waits until every running server has swept cycle, and the leader has heard of it.
func (c *Cluster) WaitForSweep(cycle uint64) {
	c.t.Helper()
	c.WaitUntil(func() bool {
		return c.GetStatus().SweptCycle >= cycle &&
			!slices.ContainsFunc(c.Servers, func(server *Server) bool {
				return server.isRunning && server.GetSweptCycle() < cycle
			})
	})
}

// RunCycle requests a cycle and waits for its sweep.
func (c *Cluster) RunCycle() {
	c.t.Helper()
	c.WaitForSweep(c.RequestCycle())
}

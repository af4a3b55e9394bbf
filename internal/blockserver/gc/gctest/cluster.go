// Package gctest drives garbage collection on a memorycluster.Cluster.
//
// The cluster map is fixed and nothing repairs a store, so a test sees exactly what garbage collection did.
package gctest

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
)

const (
	// CatalogAddress is the destination of the calls to the catalog.
	CatalogAddress = blocklayer.CatalogAddress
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
	*memorycluster.Cluster
	Catalog *catalogclient.Client
	Servers []*Server
	// PeerListingCount counts the searches for a peer that has swept a cycle.
	PeerListingCount atomic.Int64

	t       *testing.T
	options Options
}

// Run calls test with a new cluster, on the virtual clock of testing/synctest.
func Run(t *testing.T, options Options, test func(*testing.T, *Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		defaults := []string{"epoch_interval=1s", "retention=0", "grace_period=5s", "lease_ttl=1h", "cycle_interval=10h"}
		initial, err := settings.New(append(defaults, options.Settings...))
		require.NoError(t, err)
		cluster := &Cluster{t: t, options: options}
		cluster.Cluster = memorycluster.New(memorycluster.Options{
			Settings: initial,
			Blocks: blocklayer.Options{
				Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), NewServer: cluster.newServer,
				RunServer: func(ctx context.Context, server *blockserver.Server) { server.Collector.Run(ctx) },
			},
			ConfigureCatalog: func(catalog *catalogserver.Options) {
				catalog.MaxShardVersions, catalog.ConfirmGCInput = options.MaxShardVersions, options.ConfirmInput
			},
		})
		t.Cleanup(cluster.Close)
		cluster.Catalog = cluster.NewCatalogClient(cluster.Caller, 30*time.Second)
		cluster.startServers()
		test(t, cluster)
	})
}

// ChangeLeader replaces the catalog's services with new ones that share only the replicated state.
func (c *Cluster) ChangeLeader() {
	c.StopLeader()
	c.StartLeader()
}

// Request is an RPC that is about to be sent.
type Request = blocklayer.Request

// Interceptor may delay a request, or fail it by returning an error.
type Interceptor func(context.Context, Request) error

// SetInterceptor applies intercept to every later request. nil removes it.
func (c *Cluster) SetInterceptor(intercept Interceptor) {
	c.Cluster.SetInterceptor(func(
		ctx context.Context, request Request, deliver func() (rpc.Message, error),
	) (rpc.Message, error) {
		if intercept != nil {
			if err := intercept(ctx, request); err != nil {
				return rpc.Message{}, err
			}
		}
		return deliver()
	})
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
	require.NoError(c.t, c.Leader.Database.ReadLocal(func(reader state.Reader) error {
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
	for _, server := range c.Servers {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{Name: server.Address, Address: server.Address})
	}
	c.ReadState(func(reader state.Reader) {
		status.Alerts = gc.ListAdminAlerts(reader)
		c.Leader.Collector.ReportStatus(reader, status)
	})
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
				return server.Services != nil && server.GetSweptCycle() < cycle
			})
	})
}

// RunCycle requests a cycle and waits for its sweep.
func (c *Cluster) RunCycle() {
	c.t.Helper()
	c.WaitForSweep(c.RequestCycle())
}

// Package memorycluster runs the production catalog server, on an unreplicated log, and production block servers in one
// process, on in-memory disks and an in-memory network.
package memorycluster

import (
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster/blocklayer"
)

// Identity is that of the catalog's own calls.
var Identity = rpc.Peer{Name: blocklayer.CatalogAddress, Role: rpc.RoleServer}

// Options configure a Cluster.
type Options struct {
	Blocks   blocklayer.Options
	Settings settings.Settings
	// UsesPlacement serves the map of the placement service, which needs heartbeats, instead of the fixed one.
	UsesPlacement bool
	// ConfigureCatalog may change the options of each catalog server that starts.
	ConfigureCatalog func(*catalogserver.Options)
}

// Cluster is a catalog with block servers.
type Cluster struct {
	*blocklayer.Cluster
	// Leader is the catalog server that StartLeader last created.
	Leader *catalogserver.Server

	options  Options
	machine  *state.Machine
	log      leaderLog
	handlers *handlerGroup
	stopTerm func()
	// keepalives is the proxy that Leader embeds.
	keepalives *liveness.Service
}

// New returns a Cluster with a running catalog and no block server. The caller closes it.
func New(options Options) *Cluster {
	c := &Cluster{handlers: newHandlerGroup(), Cluster: blocklayer.New(options.Blocks), options: options}
	var err error
	c.machine, err = state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20, Logger: c.Logger})
	blocklayer.PanicOnError(err)
	catalogserver.RegisterCommands(c.machine)
	c.log = leaderLog{state.NewLocalLog(c.machine)}
	database := state.NewDatabase(c.machine, c.log)
	blocklayer.PanicOnError(namespace.Initialize(context.Background(), database, options.Settings))
	c.StartLeader()
	return c
}

// Close stops every server.
func (c *Cluster) Close() {
	c.stopTerm()
	c.Cluster.Close()
	c.handlers.stopHandlers()
	blocklayer.PanicOnError(c.machine.Close())
}

// StartLeader starts a catalog server that shares only the replicated state with the previous one.
func (c *Cluster) StartLeader() {
	options := catalogserver.Options{
		Scheduler: c.Scheduler, Logger: c.Logger, ClusterID: "test", Machine: c.machine, Log: c.log, Identity: Identity,
		Caller: c.NewCaller(Identity), TokenKey: blocklayer.TokenKey,
	}
	if c.options.ConfigureCatalog != nil {
		c.options.ConfigureCatalog(&options)
	}
	options.Catalog = c.NewCatalogClient(options.Caller, time.Minute)
	c.Leader = catalogserver.New(options)
	mux := new(rpc.Mux)
	c.Leader.RegisterHandlers(mux)
	c.keepalives = liveness.New(liveness.Options{Scheduler: c.Scheduler, Logger: c.Logger, Catalog: options.Catalog})
	c.keepalives.RegisterHandlers(mux)
	if !c.options.UsesPlacement {
		mux.Wrap(c.serveFixedMap)
	}
	mux.Wrap(c.handlers.wrapHandler)
	c.Network.Attach(blocklayer.CatalogAddress, mux)
	c.stopTerm = blocklayer.StartTask(c.runTerm)
}

func (c *Cluster) runTerm(ctx context.Context) {
	sched.RunAll(ctx, c.Scheduler, c.Leader.Run, c.keepalives.Run)
}

// StopLeader ends the catalog server and makes it unreachable.
func (c *Cluster) StopLeader() {
	c.Network.Detach(blocklayer.CatalogAddress)
	c.stopTerm()
}

// RestartTerm makes the catalog server lose its leadership and regain it.
func (c *Cluster) RestartTerm() {
	c.stopTerm()
	c.stopTerm = blocklayer.StartTask(c.runTerm)
}

func (c *Cluster) serveFixedMap(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	switch {
	case slices.Contains(blocklayer.MapMethods, method):
		mux := c.NewMapMux()
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			return mux.Dispatch(ctx, method.ID, body, payload)
		}
	case method == protocol.OpenLease.Descriptor:
		return editResponse(next, c.setWritable)
	case method == protocol.RenewLease.Descriptor:
		return editResponse(next, func(response *protocol.RenewLeaseResponse) { c.setWritable(response.Grant) })
	}
	return next
}

func (c *Cluster) setWritable(grant *protocol.LeaseGrant) { grant.Writable = c.GetWritablePartitions() }

func editResponse[Response any, Pointer interface {
	*Response
	proto.Message
}](next rpc.Handler, edit func(Pointer)) rpc.Handler {
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		message, err := next(ctx, body, payload)
		if err != nil {
			return message, err
		}
		response := Pointer(new(Response))
		blocklayer.PanicOnError(proto.Unmarshal(message.Body, response))
		edit(response)
		message.Body, err = proto.Marshal(response)
		return message, err
	}
}

// leaderLog is the log of a catalog with one replica.
type leaderLog struct{ state.Log }

func (leaderLog) WaitForLeadership(ctx context.Context) (context.Context, error) {
	return ctx, ctx.Err()
}

func (leaderLog) ReportStatus(status *protocol.ClusterStatus) { status.Leader = Identity.Name }

// Package clienttest runs the real catalog service and combiner in memory, on an unreplicated log and in-memory block
// servers, for tests of the client side.
package clienttest

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/combiner"
	"github.com/timbrel-animation/cowstore/internal/catalog/locks"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/client/blockio/blockiotest"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// The settings of every Cluster. Retention is 0, so that only leases protect a superseded version.
const (
	BlockSize     = 4 << 10
	EpochInterval = time.Minute
	LeaseTTL      = 15 * time.Minute
)

const catalogAddress = "catalog"

// Cluster is a catalog with four block servers.
type Cluster struct {
	Scheduler sched.Scheduler
	Database  *state.Database
	Blocks    *blockiotest.Cluster
	Combiner  *combiner.Service
	// CombinerLink carries the combiner's lease and block requests.
	CombinerLink *Link

	machine      *state.Machine
	network      *rpctest.Network
	stopCatalog  func()
	stopCombiner func()
	locks        *locks.Service
	stopLocks    func()
}

// NewCluster starts a Cluster. It panics on failure, which needs a defect, as nothing leaves memory.
func NewCluster() *Cluster {
	logger := slog.New(slog.DiscardHandler)
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20})
	panicOnError(err)
	namespace.RegisterCommands(machine)
	access.RegisterCommands(machine)
	locks.RegisterCommands(machine)
	c := &Cluster{
		Scheduler: scheduler{Scheduler: sched.System, origin: time.Now()},
		Database:  state.NewDatabase(machine, state.NewLocalLog(machine)),
		Blocks:    blockiotest.NewCluster(4),
		machine:   machine,
		network:   rpctest.NewNetwork(),
	}
	initial := settings.Default()
	initial.BlockSize = BlockSize
	initial.EpochInterval = EpochInterval
	initial.LeaseTTL = LeaseTTL
	initial.Retention = 0
	panicOnError(namespace.Initialize(context.Background(), c.Database, initial))

	turns := catalogserver.NewTurnQueue(c.Scheduler, namespace.NewWriteAuthorizer(c.Database))
	service := namespace.NewService(namespace.Options{
		Scheduler: c.Scheduler, Database: c.Database, Logger: logger, TokenKey: auth.LeaseTokenKey("test key"),
		GetWritablePartitions: c.Blocks.GetWritablePartitions, GateCommit: turns.GateCommit,
	})
	identity := rpc.Peer{Name: catalogAddress, Role: rpc.RoleServer}
	c.CombinerLink = c.newLink(identity)
	c.Combiner = combiner.NewService(combiner.Options{
		Scheduler: c.Scheduler, Logger: logger, Catalog: service, Database: c.Database, GateCommit: turns.GateCommit,
		CatalogClient: c.NewCatalogClient(c.CombinerLink, time.Minute), Identity: identity, Caller: c.CombinerLink,
	})

	mux := &rpc.Mux{}
	service.RegisterHandlers(mux)
	c.locks = locks.NewService(c.Scheduler, c.Database, logger)
	c.locks.RegisterHandlers(mux)
	c.stopLocks = startTask(c.locks.RunLeader)
	turns.RegisterHandlers(mux, service.Lookup)
	c.Combiner.RegisterHandlers(mux)
	c.Blocks.RegisterCatalogHandlers(mux)
	c.network.Attach(catalogAddress, mux)
	for _, server := range c.Blocks.Servers {
		c.network.Attach(server.Address, server.Mux)
	}
	c.stopCatalog, c.stopCombiner = startTask(service.RunLeader), startTask(c.Combiner.RunLeader)
	return c
}

// Close stops the services.
func (c *Cluster) Close() {
	c.stopCombiner()
	c.stopLocks()
	c.stopCatalog()
	panicOnError(c.machine.Close())
}

// RestartCombiner ends the combiner's term and starts another, as a change of leader does.
func (c *Cluster) RestartCombiner() {
	c.stopCombiner()
	c.stopCombiner = startTask(c.Combiner.RunLeader)
}

// RestartLocks ends the lock service's term and starts another, as a change of leader does.
func (c *Cluster) RestartLocks() {
	c.stopLocks()
	c.stopLocks = startTask(c.locks.RunLeader)
}

// NewLink returns a network connection for user, who may write everywhere.
func (c *Cluster) NewLink(user string) *Link {
	peer, err := accesstest.AddWriter(c.Database, user)
	panicOnError(err)
	return c.newLink(peer)
}

func (c *Cluster) newLink(peer rpc.Peer) *Link {
	return &Link{next: c.network.NewCaller(peer), interceptors: map[uint16]Interceptor{}, callCounts: map[string]int{}}
}

// NewCatalogClient returns a catalog client that calls through link.
func (c *Cluster) NewCatalogClient(link *Link, timeout time.Duration) *catalogclient.Client {
	return catalogclient.New(c.Scheduler, link, []string{catalogAddress}, timeout)
}

// NewClient returns a library client that calls through link. The caller closes it.
func (c *Cluster) NewClient(link *Link, options ...cowstore.Option) *cowstore.Client {
	options = append(options, cowstore.WithRuntime(c.Scheduler, link), cowstore.WithCacheSize(0))
	client, err := cowstore.Dial(context.Background(), cowstore.Config{Catalogs: []string{catalogAddress}}, options...)
	panicOnError(err)
	return client
}

// scheduler measures time from its own origin, because that of sched.System lies outside a synctest bubble.
type scheduler struct {
	sched.Scheduler
	origin time.Time
}

func (s scheduler) Now() time.Duration { return time.Since(s.origin) }

func startTask(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { run(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

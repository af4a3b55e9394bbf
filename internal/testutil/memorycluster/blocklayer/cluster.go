// Package blocklayer is the part of package memorycluster that needs no catalog: the network, production block servers
// on in-memory disks, and a fixed cluster map. Packages that the catalog imports can use only this part in their tests.
//
// It panics on a failure of its own, which needs a defect, as nothing leaves memory.
package blocklayer

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/rpc/rpctest"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// CatalogAddress is the destination of the calls to the catalog.
const CatalogAddress = "catalog"

// TokenKey signs the lease tokens.
var TokenKey = auth.LeaseTokenKey("test key")

// Options configure the block servers. The zero value gives servers that only answer requests.
type Options struct {
	Logger *slog.Logger
	// CatalogTimeout bounds a server's calls to the catalog. 0 means 30 seconds.
	CatalogTimeout time.Duration
	// HasHardDisks opens each store on a diskmodel.Disk.
	HasHardDisks bool
	// Directory, if set, holds the stores in place of Server.Disk, whose holes take memory.
	Directory string
	// NewServer wraps blockserver.New.
	NewServer func(blockserver.Options) *blockserver.Server
	// RunServer is the background work of each block server.
	RunServer func(context.Context, *blockserver.Server)
}

// Cluster is a set of block servers. As an rpc.Caller it has a server's role.
type Cluster struct {
	rpc.Caller
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	Network   *rpctest.Network
	Servers   []*Server
	// WritableCount, if not 0, is the size of the random sample that GetWritablePartitions returns.
	WritableCount int

	options     Options
	interceptor atomic.Pointer[Interceptor]

	mutex sync.Mutex
	// routes[i] is the route of partition i+1.
	routes        []*protocol.Route
	downAddresses []string
	clients       []*blockio.Client
}

var clientIdentity = rpc.Peer{Name: "test", Role: rpc.RoleServer}

// New returns a Cluster without servers. The caller closes it.
func New(options Options) *Cluster {
	if options.NewServer == nil {
		options.NewServer = blockserver.New
	}
	c := &Cluster{
		Scheduler: scheduler{Scheduler: sched.System, origin: time.Now()},
		Logger:    cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		Network:   rpctest.NewNetwork(),
		options:   options,
	}
	c.Caller = c.NewCaller(clientIdentity)
	c.Network.Attach(CatalogAddress, c.NewMapMux())
	return c
}

// Start returns a Cluster with one partition for each set of three servers, which is closed when the test ends.
func Start(t interface{ Cleanup(func()) }, serverCount int) *Cluster {
	c := New(Options{})
	t.Cleanup(c.Close)
	c.AddServersWithPartitions(serverCount)
	return c
}

// Close closes the clients, whose prefetches would otherwise retry, and stops the servers and closes their stores.
func (c *Cluster) Close() {
	c.mutex.Lock()
	for _, client := range c.clients {
		client.Close()
	}
	c.mutex.Unlock()
	for _, server := range c.Servers {
		server.Stop()
	}
	for _, server := range c.Servers {
		server.closeStore()
	}
}

// NewClient returns a client of the cluster. It sets options.Catalog, and Scheduler and Caller if they are nil.
func (c *Cluster) NewClient(options blockio.Options) *blockio.Client {
	options.Scheduler = cmp.Or(options.Scheduler, c.Scheduler)
	if options.Caller == nil {
		options.Caller = c
	}
	options.Catalog = catalogclient.New(options.Scheduler, options.Caller, []string{CatalogAddress},
		cmp.Or(options.Timeout, 30*time.Second))
	client := blockio.New(options)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.clients = append(c.clients, client)
	return client
}

// NewCatalogClient returns a catalog client that calls through caller.
func (c *Cluster) NewCatalogClient(caller rpc.Caller, timeout time.Duration) *catalogclient.Client {
	return catalogclient.New(c.Scheduler, caller, []string{CatalogAddress}, timeout)
}

// NewUpload authorizes a client from NewClient to upload under transaction, without a lease.
func NewUpload(client *blockio.Client, transaction block.TransactionID) *blockio.Upload {
	return client.NewUpload(transaction, TokenKey.Sign(clientIdentity.GetPrincipal(), transaction.Lease()))
}

// Request is an RPC that is about to be sent.
type Request struct {
	Source, Destination string
	Method              *rpc.Descriptor
	Body                []byte
	Payload             [][]byte
}

// Interceptor runs in place of a request's delivery, which it may call.
type Interceptor func(ctx context.Context, request Request, deliver func() (rpc.Message, error)) (rpc.Message, error)

// SetInterceptor applies intercept to every later request.
func (c *Cluster) SetInterceptor(intercept Interceptor) { c.interceptor.Store(&intercept) }

// NewCaller returns a Caller with the identity of peer.
func (c *Cluster) NewCaller(peer rpc.Peer) rpc.Caller { return caller{c, peer} }

type caller struct {
	cluster *Cluster
	peer    rpc.Peer
}

func (c caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	deliver := func() (rpc.Message, error) {
		return c.cluster.Network.NewCaller(c.peer).Call(ctx, address, method, body, payload)
	}
	if intercept := c.cluster.interceptor.Load(); intercept != nil {
		return (*intercept)(ctx, Request{c.peer.Name, address, method, body, payload}, deliver)
	}
	return deliver()
}

// scheduler measures time from its own origin, because that of sched.System lies outside a synctest bubble.
type scheduler struct {
	sched.Scheduler
	origin time.Time
}

func (s scheduler) Now() time.Duration { return time.Since(s.origin) }

// StartTask runs task until stop is called, which waits for it and is idempotent.
func StartTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// PanicOnError panics unless err is nil.
func PanicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

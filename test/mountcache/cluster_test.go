// Package mountcache_test runs the production code of the mounts' caches, from the marks in the catalog to the copies
// in a mount, on a virtual clock and network. Each answer of a cache is compared with the catalog's states during the
// call.
package mountcache_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/marks"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
	"github.com/timbrel-animation/cowstore/internal/proxy/mountcache"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

const (
	// quietDuration outlasts every period in which a changed directory is not cached.
	quietDuration  = 70 * time.Second
	requestTimeout = 3 * time.Second
	// appendMethod stands for the way of a proposal into the log, in a message.
	appendMethod = "Append"
)

var (
	administrator = rpc.Peer{Name: access.InitialAdminName, Role: rpc.RoleAdmin}
	proxyIdentity = rpc.Peer{Name: "proxy", Role: rpc.RoleServer, Kind: rpc.KindProxy}
)

// message describes a request, its response, or a proposal.
type message struct {
	caller, method string
	// body is the request, or the command of a proposal.
	body       any
	isResponse bool
}

func (m message) isRenewal(kind protocol.CacheRenewal_Kind) bool {
	renewal, ok := m.body.(*protocol.CacheRenewal)
	return ok && renewal.Kind == kind
}

// cluster has two replicas that share one state, two proxies, and any number of mounts.
type cluster struct {
	world   *virtual.World
	network *virtual.Network
	main    *virtual.Process
	machine *state.Machine
	// direct reads and writes the state without a delay, and database is its Database.
	direct   *namespace.Service
	database *state.Database
	user     rpc.Peer

	replicas [2]*replica
	leader   *replica
	proxies  [2]*proxy
	history  history
	// getDelay returns the additional delay of a message.
	getDelay         func(message) time.Duration
	requestCounts    map[string]int
	lastTransactions map[rpc.Peer]block.TransactionID
	maxMarkCount     int
}

// runCluster fails t if scenario returns an error, or if a cache gives a wrong answer.
func runCluster(t *testing.T, seed uint64, maxMarkCount int, scenario func(*cluster)) {
	t.Helper()
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, machine.Close()) }()
	catalogserver.RegisterCommands(machine)
	c := &cluster{
		world: virtual.NewWorld(seed), machine: machine, database: state.NewDatabase(machine, state.NewLocalLog(machine)),
		getDelay: func(message) time.Duration { return 0 }, requestCounts: map[string]int{}, maxMarkCount: maxMarkCount,
		lastTransactions: map[rpc.Peer]block.TransactionID{},
	}
	c.network = virtual.NewNetwork(c.world, 200*time.Microsecond, func(virtual.Exchange) {})
	c.main = c.world.StartProcess("main")
	c.direct = newNamespace(c.main, c.database)
	require.NoError(t, namespace.Initialize(t.Context(), c.database, settings.Default()))
	c.user, err = accesstest.AddWriter(c.database, "artist")
	require.NoError(t, err)
	for _, peer := range []rpc.Peer{administrator, c.user} {
		grant, err := c.direct.OpenLease(rpc.WithPeer(t.Context(), peer), &protocol.ClientInfo{})
		require.NoError(t, err)
		c.lastTransactions[peer], _ = block.LeaseID(grant.Lease).Transactions()
	}
	require.NoError(t, c.world.Run(c.main, func() {
		for index := range c.replicas {
			c.replicas[index] = c.startReplica(fmt.Sprint("catalog-", index))
		}
		c.electLeader(c.replicas[0])
		for index := range c.proxies {
			c.proxies[index] = c.startProxy(fmt.Sprint("proxy-", index))
		}
		c.main.Sleep(time.Millisecond)
		scenario(c)
	}), "seed=%d", seed)
}

// check fails the run. A task of the virtual world must not call testing.T.FailNow.
func (c *cluster) check(isSatisfied bool, format string, arguments ...any) {
	if !isSatisfied {
		c.world.Failf(format, arguments...)
	}
}

func newNamespace(scheduler sched.Scheduler, database *state.Database) *namespace.Service {
	return namespace.NewService(namespace.Options{
		Scheduler: scheduler, Database: database, Logger: slog.New(slog.DiscardHandler), TokenKey: auth.LeaseTokenKey("key"),
		GetWritablePartitions: func() *protocol.WritablePartitions { return &protocol.WritablePartitions{} },
	})
}

// replica implements state.Log. After an election it goes on as a leader until stepDown, but its barriers fail.
type replica struct {
	*virtual.Process
	cluster  *cluster
	marks    *marks.Service
	stepDown func()
}

func (c *cluster) startReplica(name string) *replica {
	r := &replica{Process: c.world.StartProcess(name), cluster: c, stepDown: func() {}}
	database, mux := state.NewDatabase(c.machine, r), &rpc.Mux{}
	r.marks = marks.NewService(marks.Options{
		Scheduler: r, Database: database, Logger: slog.New(slog.DiscardHandler), MaxMarkCount: c.maxMarkCount,
	})
	r.marks.RegisterHandlers(mux)
	access.NewService(database, auth.KeyPair{}).RegisterHandlers(mux)
	names := newNamespace(r, database)
	rpc.Handle(mux, protocol.Commit, names.Commit)
	rpc.Handle(mux, protocol.ReadDirectories, func(
		ctx context.Context, request *protocol.ReadDirectoriesRequest,
	) (*protocol.ReadDirectoriesResponse, error) {
		return names.ReadDirectories(state.AllowFollowerRead(ctx), request)
	})
	c.network.Listen(r.Process, mux)
	return r
}

func (c *cluster) electLeader(elected *replica) {
	c.leader = elected
	elected.stepDown()
	term, cancel := context.WithCancel(context.Background())
	elected.stepDown = func() { elected.Go(cancel) }
	// The previous RunLeader returns first.
	elected.Go(func() {
		elected.Sleep(10 * time.Microsecond)
		elected.marks.RunLeader(term)
	})
}

// Propose ignores ctx, as a real log does once it has begun to append.
func (r *replica) Propose(_ context.Context, command []byte) (any, error) {
	c := r.cluster
	c.requestCounts[appendMethod]++
	r.Sleep(c.network.DrawLatency() + c.getDelay(message{caller: r.Name, method: appendMethod, body: command}))
	if c.leader != r {
		return nil, errcode.NotLeader.Errorf("%s does not lead", r.Name)
	}
	index, _ := c.machine.GetApplied()
	result := c.machine.Apply(index+1, [][]byte{command}, nil)[0]
	c.recordState()
	r.Sleep(c.network.DrawLatency())
	return result, nil
}

func (r *replica) ReadBarrier(ctx context.Context) error {
	isLeader := r.cluster.leader == r
	if r.Sleep(r.cluster.network.DrawLatency()); !isLeader && !state.IsFollowerReadAllowed(ctx) {
		return errcode.NotLeader.Errorf("%s does not lead", r.Name)
	}
	return nil
}

// callNode sends one try.
func callNode[Request, Response any](
	ctx context.Context, c *cluster, caller *virtual.Process, identity rpc.Peer, address string,
	method rpc.Method[Request, Response], request *Request,
) (*Response, error) {
	ctx, cancel := caller.WithTimeout(ctx, requestTimeout)
	defer cancel()
	c.requestCounts[method.Name]++
	sent := message{caller: caller.Name, method: method.Name, body: request}
	caller.Sleep(c.getDelay(sent))
	response, err := method.Call(ctx, c.network.NewCaller(caller, identity), address, request)
	sent.isResponse = true
	caller.Sleep(c.getDelay(sent))
	return response, err
}

// proxy implements mountcache.Source. It asks the replica that it takes for the leader.
type proxy struct {
	*virtual.Process
	cluster *cluster
	hub     *mountcache.Hub
	leader  *replica
}

func (c *cluster) startProxy(name string) *proxy {
	p, mux := &proxy{Process: c.world.StartProcess(name), cluster: c, leader: c.leader}, &rpc.Mux{}
	p.hub = mountcache.New(p, p)
	p.hub.RegisterHandlers(mux)
	c.network.Listen(p.Process, mux)
	return p
}

func (p *proxy) ReadDirectories(
	ctx context.Context, request *protocol.ReadDirectoriesRequest,
) (*protocol.ReadDirectoriesResponse, error) {
	return callNode(ctx, p.cluster, p.Process, rpc.GetPeer(ctx), p.leader.Name, protocol.ReadDirectories, request)
}

func (p *proxy) SubscribeCache(
	ctx context.Context, request *protocol.CacheSubscription,
) (*protocol.CacheSubscription, error) {
	return callNode(ctx, p.cluster, p.Process, proxyIdentity, p.leader.Name, protocol.SubscribeCache, request)
}

func (p *proxy) RenewProxyCache(ctx context.Context, request *protocol.CacheRenewal) (*protocol.CacheGrant, error) {
	return callNode(ctx, p.cluster, p.Process, proxyIdentity, p.leader.Name, protocol.RenewProxyCache, request)
}

func (c *cluster) newCommit(peer rpc.Peer, operations []*protocol.Operation) *protocol.CommitRequest {
	c.lastTransactions[peer]++
	attempt := &protocol.Attempt{Transaction: uint64(c.lastTransactions[peer])}
	return &protocol.CommitRequest{Attempt: attempt, Operations: operations}
}

// tryCommit sends operations to the leader once.
func (c *cluster) tryCommit(operations ...*protocol.Operation) (*protocol.CommitResult, error) {
	result, err := callNode(context.Background(), c, c.main, administrator, c.leader.Name, protocol.Commit,
		c.newCommit(administrator, operations))
	if err == nil {
		err = result.Refusal.Decode()
	}
	return result, err
}

// commitOperations returns the duration of a commit that must succeed.
func (c *cluster) commitOperations(operations ...*protocol.Operation) time.Duration {
	startTime := c.world.Now()
	_, err := c.tryCommit(operations...)
	c.check(err == nil, "commit: %v", err)
	return c.world.Now() - startTime
}

func (c *cluster) setGrant(level protocol.Grant_Level, path string) error {
	_, err := callNode(context.Background(), c, c.main, administrator, c.leader.Name, protocol.SetGrant,
		&protocol.SetGrantRequest{Name: c.user.Name, Grant: &protocol.Grant{Path: path, Level: level}})
	return err
}

func (c *cluster) getInode(path string) uint64 {
	ctx := rpc.WithPeer(context.Background(), administrator)
	response, err := c.direct.Lookup(ctx, &protocol.LookupRequest{Path: path})
	c.check(err == nil, "look up %q: %v", path, err)
	return response.GetFile().GetInode()
}

var forced = &protocol.Precondition{Force: true}

func newMkdir(path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_MakeDirectory{MakeDirectory: &protocol.Empty{}}}
}

// newSymlink creates or replaces an entry.
func newSymlink(path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Precondition: forced, Kind: &protocol.Operation_MakeSymlink{
		MakeSymlink: &protocol.MakeSymlink{Target: "target"},
	}}
}

func newChmod(path string, mode uint32) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Attributes: &protocol.AttributeChanges{Mode: &mode},
		Kind: &protocol.Operation_SetAttributes{SetAttributes: &protocol.Empty{}},
	}
}

func newRename(source, target string) *protocol.Operation {
	rename := &protocol.Rename{SourcePath: source}
	return &protocol.Operation{Path: target, Kind: &protocol.Operation_Rename{Rename: rename}}
}

func newRemoval(path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_Remove{Remove: &protocol.Remove{Recursive: true}}}
}

func newRestore(path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_Restore{Restore: &protocol.Restore{Recursive: true}}}
}

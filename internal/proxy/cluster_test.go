package proxy_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/credits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/watch"
	"github.com/timbrel-animation/cowstore/internal/proxy"
)

const (
	networkDelay  = 500 * time.Microsecond
	clientTimeout = 30 * time.Second
)

var replicaAddresses = []string{"catalog-1", "catalog-2", "catalog-3"}

// cluster has production proxies and clients on a network with faults, in virtual time. Its replicas have the
// production credits and watches, and models of the other methods.
type cluster struct {
	t *testing.T
	// serveCommit and serveLookup are set before the first request. They run on a replica that may serve it.
	serveCommit func(context.Context, *protocol.CommitRequest) (*protocol.CommitResult, error)
	serveLookup func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error)
	// serveWritable is like them, and is nil unless a test asks for writable partitions.
	serveWritable func(context.Context) (*protocol.WritablePartitions, error)
	// passReadBarrier precedes each read at the replica at address.
	passReadBarrier func(address string) error

	mutex sync.Mutex
	// leader is empty during an election.
	leader  string
	proxies []*protocol.Proxy
	nodes   map[string]*node
	// isCut reports whether packets from source to destination are lost. It may be nil.
	isCut func(source, destination string) bool
	// failsLookups reports whether the proxy at address answers each lookup with errcode.Internal. It may be nil.
	failsLookups func(address string) bool
	// Each packet of proxy-1 occupies its link for packetTime.
	packetTime, linkBusyUntil time.Duration
	// callCounts is keyed by "destination method".
	callCounts map[string]int
}

// replicaKey is the context key of the address that serves a lookup.
type replicaKey struct{}

// node is one process.
type node struct {
	mux      rpc.Mux
	lifetime context.Context
	kill     context.CancelFunc
}

func runCluster(t *testing.T, proxyCount int, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, leader: replicaAddresses[0], nodes: map[string]*node{}, callCounts: map[string]int{}}
		c.linkBusyUntil = sched.System.Now()
		c.serveCommit = func(context.Context, *protocol.CommitRequest) (*protocol.CommitResult, error) { return nil, nil }
		c.serveLookup = func(context.Context, *protocol.LookupRequest) (*protocol.LookupResponse, error) { return nil, nil }
		c.passReadBarrier = func(string) error { return nil }
		for _, address := range replicaAddresses {
			c.startReplica(address)
		}
		for index := range proxyCount {
			c.addProxy(fmt.Sprint("proxy-", index+1))
		}
		// Cleanups follow the end of t.Context, and the background tasks then run into their timeouts.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		time.Sleep(time.Second)
		test(t, c)
	})
}

func (c *cluster) update(modify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	modify()
}

func (c *cluster) setLeader(address string) { c.update(func() { c.leader = address }) }

func (c *cluster) cutLinks(isCut func(source, destination string) bool) {
	c.update(func() { c.isCut = isCut })
}

// pauseNode makes the node at address silent, as a paused process or a host without power is.
func (c *cluster) pauseNode(address string) {
	c.cutLinks(func(source, destination string) bool { return source == address || destination == address })
}

func (c *cluster) killNode(address string) { c.update(func() { c.nodes[address].kill() }) }

// takeCallCount returns the calls of method that have reached addresses since the last such count.
func (c *cluster) takeCallCount(method *rpc.Descriptor, addresses ...string) (count int) {
	c.update(func() {
		for _, address := range addresses {
			count += c.callCounts[address+" "+method.Name]
			delete(c.callCounts, address+" "+method.Name)
		}
	})
	return count
}

func (c *cluster) newNode() *node {
	started := &node{}
	started.lifetime, started.kill = context.WithCancel(c.t.Context())
	return started
}

// checkRole returns the error of a replica that cannot serve a request.
func (c *cluster) checkRole(address string, isServedByFollowers bool) (err error) {
	c.update(func() {
		if c.leader != address && (c.leader == "" || !isServedByFollowers) {
			err = &errcode.Error{Code: errcode.NotLeader, Message: "not the leader", LeaderAddress: c.leader}
		}
	})
	return err
}

func (c *cluster) startReplica(address string) {
	replica := c.newNode()
	rpc.Handle(&replica.mux, protocol.GetSettings, func(context.Context, *protocol.Empty) (*protocol.Settings, error) {
		return nil, nil
	})
	rpc.Handle(&replica.mux, protocol.Commit, func(
		ctx context.Context, request *protocol.CommitRequest,
	) (*protocol.CommitResult, error) {
		return c.serveCommit(ctx, request)
	})
	rpc.Handle(&replica.mux, protocol.Lookup, func(
		ctx context.Context, request *protocol.LookupRequest,
	) (*protocol.LookupResponse, error) {
		if err := c.passReadBarrier(address); err != nil {
			return nil, err
		}
		return c.serveLookup(context.WithValue(ctx, replicaKey{}, address), request)
	})
	rpc.Handle(&replica.mux, protocol.GetRoutes, func(
		_ context.Context, _ *protocol.GetRoutesRequest,
	) (*protocol.GetRoutesResponse, error) {
		return nil, c.passReadBarrier(address)
	})
	rpc.Handle(&replica.mux, protocol.GetWritablePartitions, func(
		ctx context.Context, _ *protocol.Empty,
	) (*protocol.WritablePartitions, error) {
		return c.serveWritable(ctx)
	})
	replica.mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			if err := c.checkRole(address, protocol.IsServedByFollowers(method)); err != nil {
				return rpc.Message{}, err
			}
			return next(ctx, body, payload)
		}
	})
	rpc.Handle(&replica.mux, protocol.ListCatalogReplicas, func(
		context.Context, *protocol.Empty,
	) (*protocol.CatalogReplicaList, error) {
		list := &protocol.CatalogReplicaList{}
		c.update(func() {
			list.IsFromLeader = c.leader == address
			for _, member := range replicaAddresses {
				role := map[bool]string{true: "leader", false: "follower"}[member == c.leader]
				list.Replicas = append(list.Replicas, &protocol.CatalogReplica{Address: member, Role: role})
			}
		})
		return list, nil
	})
	rpc.Handle(&replica.mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) {
		return nil, nil
	})
	credits.NewService(sched.System).RegisterHandlers(&replica.mux)
	hub := watch.NewHub(sched.System, watch.DefaultInterval, func(
		_ context.Context, topic *protocol.TopicDescriptor,
	) error {
		return c.checkRole(address, topic.IsFromAnyReplica)
	})
	watch.AddTopic(hub, protocol.MembershipTopic, func(context.Context) (membership *protocol.Membership, _ error) {
		c.update(func() {
			membership = &protocol.Membership{CatalogAddresses: replicaAddresses, LeaderAddress: c.leader, Proxies: c.proxies}
		})
		return membership, nil
	})
	hub.RegisterHandlers(&replica.mux)
	go hub.Run(replica.lifetime)
	c.update(func() { c.nodes[address] = replica })
}

func (c *cluster) addProxy(name string) {
	c.update(func() { c.proxies = append(c.proxies, &protocol.Proxy{Name: name, Address: name, Up: true}) })
	c.startProxy(name)
}

func (c *cluster) startProxy(name string) {
	process, identity := c.newNode(), rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindProxy}
	server := proxy.New(proxy.Options{
		Scheduler: sched.System, Logger: slog.New(slog.DiscardHandler), Identity: identity,
		Caller: &caller{c, identity, process.lifetime}, CatalogAddresses: replicaAddresses,
	})
	server.RegisterHandlers(&process.mux)
	process.mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			var isFaulty bool
			c.update(func() {
				isFaulty = method == protocol.Lookup.Descriptor && c.failsLookups != nil && c.failsLookups(name)
			})
			if isFaulty {
				return rpc.Message{}, errcode.Internal
			}
			return next(ctx, body, payload)
		}
	})
	go server.Run(process.lifetime)
	c.update(func() { c.nodes[name] = process })
}

// newClient returns a client that has saved the present proxies.
func (c *cluster) newClient(userName string) *catalogclient.Client {
	var proxies []*protocol.Proxy
	c.update(func() { proxies = c.proxies })
	return c.newClientWith(userName, proxies, clientTimeout)
}

func (c *cluster) newClientWith(
	userName string, proxies []*protocol.Proxy, timeout time.Duration,
) *catalogclient.Client {
	client := catalogclient.New(
		sched.System, &caller{c, rpc.Peer{Name: userName}, c.t.Context()}, replicaAddresses, timeout)
	client.UseProxies(proxies)
	go client.FollowMembership(c.t.Context(), time.Minute)
	return client
}

func (c *cluster) commit(client *catalogclient.Client, transaction uint64) error {
	request := &protocol.CommitRequest{Attempt: &protocol.Attempt{Transaction: transaction}}
	_, err := catalogclient.CallMutation(c.t.Context(), client, protocol.Commit, request)
	return err
}

func (c *cluster) lookUp(client *catalogclient.Client, path string) (*protocol.LookupResponse, error) {
	return catalogclient.Call(c.t.Context(), client, protocol.Lookup, &protocol.LookupRequest{Path: path})
}

// caller behaves as the transport does: a handler gets the deadline and the cancellation of its call, and nothing else.
type caller struct {
	*cluster
	identity rpc.Peer
	lifetime context.Context
}

// transmitPacket reports whether a packet has arrived.
func (c *caller) transmitPacket(source, destination string) (hasArrived bool) {
	var queueingDelay time.Duration
	c.update(func() {
		if now := sched.System.Now(); c.packetTime > 0 && (source == "proxy-1" || destination == "proxy-1") {
			c.linkBusyUntil = max(c.linkBusyUntil, now) + c.packetTime
			queueingDelay = c.linkBusyUntil - now
		}
	})
	time.Sleep(networkDelay + queueingDelay)
	c.update(func() { hasArrived = c.isCut == nil || !c.isCut(source, destination) })
	return hasArrived
}

func (c *caller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, _ [][]byte,
) (rpc.Message, error) {
	var server *node
	c.update(func() { server = c.nodes[address] })
	if server == nil || server.lifetime.Err() != nil || c.lifetime.Err() != nil || ctx.Err() != nil {
		time.Sleep(2 * networkDelay)
		return rpc.Message{}, errcode.Unreachable
	}
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		deadline = time.Now().Add(time.Hour)
	}
	handlerContext, cancel := context.WithDeadline(server.lifetime, deadline.Add(networkDelay))
	defer cancel()
	handlerContext, body = rpc.GetEnvelope(ctx).Open(rpc.WithPeer(handlerContext, c.identity)), bytes.Clone(body)
	var response rpc.Message
	answered := make(chan error, 1)
	go func() {
		if !c.transmitPacket(c.identity.Name, address) {
			return
		}
		c.update(func() { c.callCounts[address+" "+method.Name]++ })
		message, err := server.mux.Dispatch(handlerContext, method.ID, body, nil)
		if server.lifetime.Err() == nil && c.transmitPacket(address, c.identity.Name) {
			response = message
			answered <- protocol.EncodeError(err).Decode()
		}
	}()
	select {
	case err := <-answered:
		return response, err
	case <-ctx.Done():
	case <-server.lifetime.Done():
	case <-c.lifetime.Done():
	}
	return rpc.Message{}, errcode.NoResponse
}

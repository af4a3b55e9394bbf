// Package proxy is the stateless tier between clients and servers. It forwards the catalog requests of many clients
// over one connection to each replica, within the credits that the replica grants, and fans out what the catalog
// pushes. It does no I/O of its own, so the same assembly runs in a process (package node) and in the simulation.
package proxy

import (
	"context"
	"log/slog"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/watch"
	"github.com/timbrel-animation/cowstore/internal/proxy/blocks"
)

const (
	// catalogTimeout bounds the proxy's own requests to the catalog, with their retries.
	catalogTimeout         = 30 * time.Second
	membershipPollInterval = 500 * time.Millisecond
)

// Options are the inputs of a Proxy.
type Options struct {
	Scheduler sched.Scheduler
	Logger    *slog.Logger
	// Caller makes its calls as Identity, which has rpc.KindProxy.
	Identity rpc.Peer
	Caller   rpc.Caller
	// CatalogAddresses has at least one replica. The proxy then follows the membership.
	CatalogAddresses []string
}

// Proxy holds the services of one proxy.
type Proxy struct {
	// Catalog calls the replicas as the proxy, or for a peer with rpc.WithOrigin.
	Catalog *catalogclient.Client
	Blocks  *blocks.Service

	options  Options
	streams  *streamSet
	lookups  lookupTable
	samples  sampleSharer
	watches  *watch.Hub
	health   *leaderCheck
	services []service
}

// New connects the services to each other.
func New(options Options) *Proxy {
	streams := newStreamSet(options.Scheduler, options.Caller)
	catalog := catalogclient.NewForProxy(
		options.Scheduler, streams, options.CatalogAddresses, catalogTimeout, options.Identity.Name)
	p := &Proxy{
		Catalog: catalog, options: options, streams: streams, health: newLeaderCheck(options.Scheduler, catalog),
		watches: watch.NewHub(options.Scheduler, 0, nil),
	}
	for _, topic := range protocol.ListTopics() {
		p.watches.AddSource(topic, func(ctx context.Context, publish func(*protocol.WatchResponse, error)) {
			// While the catalog fails, the watchers keep the last value.
			catalog.WatchEncoded(ctx, topic, func(value *protocol.WatchResponse) { publish(value, nil) })
		})
	}
	p.services = p.newServices()
	return p
}

// RegisterHandlers adds every method of a proxy to mux.
func (p *Proxy) RegisterHandlers(mux *rpc.Mux) {
	for _, method := range protocol.ListForwardedMethods() {
		mux.HandleEncoded(method, func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			return p.forwardRequest(ctx, method, body, payload)
		})
	}
	rpc.Handle(mux, protocol.Ping, func(context.Context, *protocol.Empty) (*protocol.Empty, error) { return nil, nil })
	rpc.Handle(mux, protocol.ProbeProxy, p.health.serveProbe)
	p.watches.RegisterHandlers(mux)
	for _, service := range p.services {
		service.RegisterHandlers(mux)
	}
}

// Run runs the proxy's background tasks until ctx ends.
func (p *Proxy) Run(ctx context.Context) {
	congestion := &congestionController{
		scheduler: p.options.Scheduler, caller: p.options.Caller, catalog: p.Catalog,
		reads:         p.streams.lanes[protocol.ReadLane],
		getBlockReads: func() flow.Statistics { return p.Blocks.GetQueueStatistics()["get"] },
	}
	tasks := []func(context.Context){
		p.streams.run, congestion.run, p.watches.Run, p.health.run,
		func(ctx context.Context) { p.Catalog.FollowMembership(ctx, membershipPollInterval) },
	}
	for _, service := range p.services {
		tasks = append(tasks, service.Run)
	}
	sched.RunAll(ctx, p.options.Scheduler, tasks...)
}

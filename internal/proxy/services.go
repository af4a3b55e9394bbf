package proxy

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/proxy/blocks"
	"github.com/timbrel-animation/cowstore/internal/proxy/changefeed"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
	"github.com/timbrel-animation/cowstore/internal/proxy/mountcache"
)

// service is a part of the proxy that has a package of its own.
type service interface {
	RegisterHandlers(*rpc.Mux)
	// Run returns when its context ends.
	Run(context.Context)
}

// newServices may use p.options and p.Catalog.
func (p *Proxy) newServices() []service {
	p.Blocks = blocks.New(blocks.Options{
		Scheduler: p.options.Scheduler, Caller: p.options.Caller, Catalog: p.Catalog,
	})
	return []service{
		p.Blocks,
		changefeed.New(p.options.Scheduler, p.options.Logger, admittedChangeSource{
			changefeed.RemoteSource{Catalog: p.Catalog}, p.streams.lanes[protocol.ReadLane],
		}),
		mountcache.New(p.options.Scheduler, mountcache.RemoteSource{Catalog: p.Catalog, Forward: p.forwardRequest}),
		liveness.New(liveness.Options{
			Scheduler: p.options.Scheduler, Logger: p.options.Logger, Catalog: p.Catalog,
			ObserveHealth: p.Blocks.ObserveHealth,
		}),
	}
}

// admittedChangeSource takes a credit for each request that it makes on behalf of a client.
type admittedChangeSource struct {
	changefeed.RemoteSource
	lane *lane
}

func (s admittedChangeSource) ListChanges(
	ctx context.Context, request *protocol.ListChangesRequest,
) (page *protocol.ChangePage, err error) {
	admitted := flow.Request{User: rpc.GetPeer(ctx).GetPrincipal(), Priority: rpc.GetPriority(ctx)}
	err = s.lane.runAdmitted(ctx, admitted, func(ctx context.Context) (err error) {
		page, err = s.RemoteSource.ListChanges(ctx, request)
		return err
	})
	return page, err
}

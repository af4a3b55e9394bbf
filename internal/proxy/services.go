package proxy

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/proxy/blocks"
	"github.com/timbrel-animation/cowstore/internal/proxy/changefeed"
	"github.com/timbrel-animation/cowstore/internal/proxy/liveness"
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
		changefeed.New(p.options.Scheduler, p.options.Logger, changefeed.RemoteSource{Catalog: p.Catalog}),
		liveness.New(liveness.Options{
			Scheduler: p.options.Scheduler, Logger: p.options.Logger, Catalog: p.Catalog,
			ObserveHealth: p.Blocks.ObserveHealth,
		}),
	}
}

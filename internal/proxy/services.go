package proxy

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
)

// service is a part of the proxy that has a package of its own.
type service interface {
	RegisterHandlers(*rpc.Mux)
	// Run returns when its context ends.
	Run(context.Context)
}

// newServices may use p.options and p.Catalog.
func (p *Proxy) newServices() []service {
	return []service{}
}

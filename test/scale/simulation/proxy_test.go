package simulation

import (
	"context"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/proxy"
)

// startProxy assembles a proxy as package node does.
func (c *cluster) startProxy(index int) *host {
	name := fmt.Sprintf("proxy-%d:1", index)
	started, identity := c.addHost(name), rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindProxy}
	server := proxy.New(proxy.Options{
		Scheduler: sched.System, Logger: newLogger(name), Identity: identity,
		Caller: c.network.newCaller(started, identity), CatalogAddresses: c.catalogAddresses,
	})
	mux := new(rpc.Mux)
	server.RegisterHandlers(mux)
	started.listener.Store(&listener{mux, func(*rpc.Descriptor) {}})
	registration := &protocol.Proxy{Address: name, Rack: c.addToRack(started, index)}
	c.runTasks(started, server.Run, func(ctx context.Context) {
		// The first start waits for the registration, and a later one needs none.
		_, _ = catalogclient.Call(ctx, server.Catalog, protocol.RegisterProxy, registration)
	})
	return started
}

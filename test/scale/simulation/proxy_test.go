package simulation

import (
	"context"
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/proxy"
)

// startProxies returns when the catalog has registered them.
func (c *cluster) startProxies() {
	for index := range *proxyCount {
		name := fmt.Sprintf("proxy-%d:1", index)
		started, identity := c.addHost(name), rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: rpc.KindProxy}
		server := proxy.New(proxy.Options{
			Scheduler: sched.System, Logger: newLogger(name), Identity: identity,
			Caller: c.network.newCaller(started, identity), CatalogAddresses: c.catalogAddresses,
		})
		mux := new(rpc.Mux)
		server.RegisterHandlers(mux)
		started.listener.Store(&listener{mux, func(*rpc.Descriptor) {}})
		c.runTasks(started, server.Run)
		_, err := catalogclient.Call(context.Background(), server.Catalog, protocol.RegisterProxy,
			&protocol.Proxy{Address: name, Rack: c.addToRack(started, index)})
		require.NoError(c.t, err)
		c.proxies = append(c.proxies, started)
	}
}

// Package connection turns a configuration into the RPC clients that administrative commands use.
package connection

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

// Connection calls one cluster as one identity. It is safe for concurrent use.
type Connection struct {
	Config  config.Client
	Caller  *Caller
	Catalog *catalogclient.Client
	timeout time.Duration
	cancel  context.CancelFunc
	saver   sync.WaitGroup
}

// Open prepares a connection that follows the catalog's membership and its proxies in the background. The timeout
// bounds each catalog request with its retries.
func Open(configuration config.Client, timeout time.Duration) (*Connection, error) {
	clientTLS, err := configuration.ClientTLS()
	if err != nil {
		return nil, err
	}
	caller := &Caller{Client: transport.NewClient(transport.ClientOptions{
		TLS:       clientTLS,
		Identity:  configuration.Peer(),
		ClusterID: configuration.ClusterID,
	})}
	catalog := catalogclient.New(sched.System, caller, configuration.Catalogs, timeout)
	file := getProxyFile(configuration.ClusterID)
	// A proxy forwards no request of a command that uses the authority's own credentials.
	if configuration.Peer().Role != rpc.RoleServer {
		catalog.UseProxies(file.loadProxies())
	}
	ctx, cancel := context.WithCancel(context.Background())
	go catalog.FollowMembership(ctx, time.Minute)
	go caller.reportSilentNodes(ctx, catalog)
	c := &Connection{Config: configuration, Caller: caller, Catalog: catalog, timeout: timeout, cancel: cancel}
	c.saver.Go(func() { file.saveChanges(ctx, catalog) })
	return c, nil
}

// Close closes the sockets.
func (c *Connection) Close() {
	c.cancel()
	c.Caller.Close()
	c.saver.Wait()
}

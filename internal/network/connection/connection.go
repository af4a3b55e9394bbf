// Package connection turns a configuration into the RPC clients that administrative commands use.
package connection

import (
	"context"
	"time"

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
}

// Open prepares a connection that follows the catalog's membership in the background. The timeout bounds each catalog
// request with its retries.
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
	ctx, cancel := context.WithCancel(context.Background())
	go catalog.FollowMembership(ctx, time.Minute)
	go caller.reportSilentNodes(ctx, catalog)
	return &Connection{Config: configuration, Caller: caller, Catalog: catalog, timeout: timeout, cancel: cancel}, nil
}

// Close closes the sockets.
func (c *Connection) Close() {
	c.cancel()
	c.Caller.Close()
}

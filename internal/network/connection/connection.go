// Package connection turns a configuration into the RPC clients that administrative commands use.
package connection

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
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
	client := transport.NewClient(transport.ClientOptions{
		TLS:       clientTLS,
		Identity:  configuration.Peer(),
		ClusterID: configuration.ClusterID,
	})
	ctx, cancel := context.WithCancel(context.Background())
	c := &Connection{Config: configuration, timeout: timeout, cancel: cancel}
	c.Caller = newCaller(client, func(report *protocol.ReportUnreachableRequest) {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		_, _ = catalogclient.Call(ctx, c.Catalog, protocol.ReportUnreachable, report) // A lasting fault is reported again.
	})
	c.Catalog = catalogclient.New(sched.System, c.Caller, configuration.Catalogs, timeout)
	go c.Catalog.FollowMembership(ctx, time.Minute)
	return c, nil
}

// Close closes the sockets.
func (c *Connection) Close() {
	c.cancel()
	c.Caller.Close()
}

// Package connection turns a configuration into the RPC clients that administrative commands use.
package connection

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
)

// Connection calls one cluster as one identity. It is safe for concurrent use.
type Connection struct {
	Config  config.Client
	Caller  *transport.Client
	Catalog *catalogclient.Client
	timeout time.Duration
}

// Open prepares a connection without any network traffic. The timeout bounds each catalog request with its retries.
func Open(configuration config.Client, timeout time.Duration) (*Connection, error) {
	clientTLS, err := configuration.ClientTLS()
	if err != nil {
		return nil, err
	}
	caller := transport.NewClient(transport.ClientOptions{
		TLS:       clientTLS,
		Identity:  configuration.Peer(),
		ClusterID: configuration.ClusterID,
	})
	return &Connection{
		Config:  configuration,
		Caller:  caller,
		Catalog: catalogclient.New(sched.System, caller, configuration.Catalogs, timeout),
		timeout: timeout,
	}, nil
}

// Close closes the sockets.
func (c *Connection) Close() { c.Caller.Close() }

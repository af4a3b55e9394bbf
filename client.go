package cowstore

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/admission"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/dircache"
	"github.com/timbrel-animation/cowstore/internal/client/diskcache"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

// Client is a connection to one cluster. It is safe for concurrent use, and shares no data with other Clients.
//
// While the cluster is slow, Begin and the reads of a Reader wait for earlier commits and reads. They fail at once with
// ErrOverloaded if 256 calls are waiting, the first for over 500 ms.
type Client struct {
	options    clientOptions
	mountPoint string
	// connection is nil if WithRuntime supplied the network.
	connection *connection.Connection
	// stopFollowing is nil unless followSimulatedMembership has started.
	stopFollowing context.CancelFunc

	catalog *catalogclient.Client
	blocks  *blockio.Client
	content *content.Client
	// diskCache is nil without WithDiskCache.
	diskCache *diskcache.Cache
	session   *session.Session
	limiter   *admission.Limiter
	// directoryCache is nil until NewDirectoryCache is called.
	directoryCache atomic.Pointer[dircache.Cache]
	// outage is nil if WithTimeout was given.
	outage *outage.Waiter
}

// Dial returns a Client for the cluster that config describes. It waits for no connection. The Client outlives ctx.
func Dial(ctx context.Context, config Config, options ...Option) (*Client, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if len(config.Catalogs) == 0 {
		return nil, errcode.InvalidArgument.Errorf("Config.Catalogs lists no catalog address")
	}
	parsed, err := parseClientOptions(options)
	if err != nil {
		return nil, err
	}
	queueTimeout := parsed.timeout
	if parsed.isResumable {
		queueTimeout = sched.NoTimeout
	}
	c := &Client{options: parsed, mountPoint: config.MountPoint}
	if err := c.openDiskCache(config.ClusterID); err != nil {
		return nil, err
	}
	caller, host := parsed.caller, "simulated"
	if caller == nil {
		host, _ = os.Hostname() // It is only displayed.
		if c.connection, err = connection.Open(config.encode(), parsed.timeout); err != nil {
			return nil, err
		}
		caller, c.catalog = c.connection.Caller, c.connection.Catalog
		c.catalog.TrackBlockServers()
	} else {
		c.catalog = catalogclient.New(parsed.scheduler, caller, config.Catalogs, parsed.timeout)
		c.followSimulatedMembership()
	}
	c.limiter = admission.NewLimiter(parsed.scheduler, queueTimeout, c.catalog.GetRetryBudget())
	if !parsed.hasTimeout {
		c.outage = outage.NewWaiter(parsed.scheduler, parsed.timeout, parsed.reportOutage)
	}
	c.blocks = blockio.New(blockio.Options{
		Scheduler: parsed.scheduler, Caller: caller, Catalog: c.catalog, CacheSize: parsed.cacheSize, Timeout: parsed.timeout,
		Outage: c.outage, Limiter: c.limiter, UsesProxies: true, DiskCache: c.diskCache,
	})
	c.content = content.NewClient(parsed.scheduler, c.blocks)
	c.content.IsResumable = parsed.isResumable
	c.session = session.New(session.Options{
		Scheduler: parsed.scheduler, Catalog: c.catalog, Logger: parsed.logger, Timeout: parsed.timeout,
		Host:            host,
		ObserveSettings: func(current settings.Settings) { c.blocks.SetDirectTransferSize(current.DirectTransferSize) },
		SetWritable: func(partitions *protocol.WritablePartitions) {
			c.blocks.SetWritable(partitions)
			c.catalog.ObserveBlockServers(partitions.GetRoutes())
		},
	})
	return c, nil
}

// followSimulatedMembership does what connection.Open does, if the Caller of WithRuntime has a saved list of proxies.
func (c *Client) followSimulatedMembership() {
	if saved, ok := c.options.caller.(interface{ LoadProxies() []*protocol.Proxy }); ok {
		c.catalog.UseProxies(saved.LoadProxies())
		ctx, cancel := context.WithCancel(context.Background())
		c.stopFollowing = cancel
		c.options.scheduler.Go(func() { c.catalog.FollowMembership(ctx, time.Minute) })
	}
}

// Close releases the client's lease and closes its connections. Transactions that are still open are aborted. If the
// catalog cannot be reached, the lease expires by itself and Close still succeeds.
func (c *Client) Close() error {
	c.outage.Close()
	c.blocks.Close()
	c.session.Close()
	if c.connection != nil {
		c.connection.Close()
	} else if c.stopFollowing != nil {
		c.stopFollowing()
	}
	return nil
}

// NewTransferContext returns a context for the calls of a transfer that has begun, such as the lookups between the
// files of a directory. Unless WithTimeout was given, they wait for 15 minutes during an outage, as open files do.
func (c *Client) NewTransferContext(ctx context.Context) context.Context {
	return outage.NewContext(ctx, c.outage)
}

// GetBlockSize returns the block size of new files. An existing file and its clones keep the one that it began with.
func (c *Client) GetBlockSize(ctx context.Context) (int, error) {
	settings, err := c.session.GetSettings(ctx)
	return settings.BlockSize, err
}

// Statistics counts a Client's traffic with the block servers.
type Statistics struct {
	// UploadedBytes counts each block once, not once for each replica.
	UploadedBytes   uint64
	DownloadedBytes uint64
}

// Statistics returns the totals since Dial.
func (c *Client) Statistics() Statistics {
	counters := c.blocks.Statistics()
	return Statistics{UploadedBytes: counters.UploadedBytes, DownloadedBytes: counters.DownloadedBytes}
}

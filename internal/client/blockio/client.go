// Package blockio reads and writes blocks on the block servers. It hides routing, replication and failures: a get
// succeeds while any replica answers, and a put while any writable partition has three working members.
package blockio

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/admission"
	"github.com/timbrel-animation/cowstore/internal/client/diskcache"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	defaultTimeout       = 30 * time.Second
	defaultNodeCacheSize = 16 << 20
)

// Options configures a Client.
type Options struct {
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	Catalog   *catalogclient.Client
	// CacheSize is the capacity of the data block cache in bytes. 0 disables it.
	CacheSize int64
	// DiskCache may be nil. Its calls block, so the simulation has none.
	DiskCache *diskcache.Cache
	// NodeCacheSize is the capacity of the tree node cache in bytes. 0 means 16 MiB, and a negative size disables it.
	NodeCacheSize int64
	// ReadsWrittenNodes lets written nodes fill the whole node cache, for a client that keeps editing its own trees.
	ReadsWrittenNodes bool
	// Timeout bounds one get or put with its retries, not counting the time in which it makes progress.
	// 0 means 30 seconds.
	Timeout time.Duration
	// Outage, which may be nil, extends Timeout.
	Outage *outage.Waiter
	// Limiter, which may be nil, is told of the operations that servers refuse.
	Limiter *admission.Limiter
	// UsesProxies sends tree nodes and small transfers through the proxy of Catalog, whenever it has one.
	UsesProxies bool
}

// Statistics counts a Client's work since it was created.
type Statistics struct {
	// GetCount is the number of blocks downloaded, and HedgeCount the number of extra requests sent for slow gets.
	GetCount, HedgeCount uint64
	DownloadedBytes      uint64
	// PutCount is the number of batches made durable, and RewriteCount the number of batches that failed or were slow.
	PutCount, RewriteCount uint64
	// UploadedBytes counts one replica of each durable batch.
	UploadedBytes uint64
}

// Client is safe for concurrent use. An idle Client runs no goroutine or timer, and its caches grow on demand.
type Client struct {
	scheduler sched.Scheduler
	caller    rpc.Caller
	catalog   *catalogclient.Client
	timeout   time.Duration
	outage    *outage.Waiter
	limiter   *admission.Limiter
	// lifetime is the context of work that is shared between callers.
	lifetime context.Context
	cancel   context.CancelFunc

	routes   *routeCache
	writable *writableSet
	health   *healthTable
	loads    *loadTable
	nodes    *nodeCache
	affinity partitionAffinity
	// diskCache may be nil.
	diskCache *diskcache.Cache

	// isForwarder is set in the Client of a Forwarder.
	usesProxies, walksTrees, isForwarder bool
	chooser                              proxyChooser
	// observeTransitTime is nil except in a Forwarder.
	observeTransitTime func(time.Duration)

	window  *putWindow
	retries *retry.Budget
	// forwardsFrom is the time.Duration from which large puts are forwarded.
	forwardsFrom atomic.Int64

	getLatency, putLatency, reserveLatency latencyTracker

	getCount, hedgeCount, downloadedBytes, putCount, rewriteCount, uploadedBytes atomic.Uint64
}

// New returns a Client. It makes no request.
func New(options Options) *Client {
	lifetime, cancel := context.WithCancel(context.Background())
	client := &Client{
		scheduler: options.Scheduler,
		caller:    options.Caller,
		timeout:   cmp.Or(options.Timeout, defaultTimeout),
		catalog:   options.Catalog,
		outage:    options.Outage,
		limiter:   options.Limiter,
		lifetime:  lifetime,
		cancel:    cancel,
		routes:    newRouteCache(lifetime, options.Scheduler, options.Catalog),
		writable:  &writableSet{lifetime: lifetime, scheduler: options.Scheduler, catalog: options.Catalog},
		nodes:     newNodeCache(cmp.Or(options.NodeCacheSize, defaultNodeCacheSize), options.ReadsWrittenNodes),
		window:    newPutWindow(options.Scheduler.Now()),
		retries:   options.Catalog.GetRetryBudget(),
	}
	// A walk would download the nodes that the disk cache has.
	client.usesProxies, client.walksTrees = options.UsesProxies, options.NodeCacheSize >= 0
	client.diskCache = options.DiskCache
	client.SetDirectTransferSize(settings.Default().DirectTransferSize)
	client.chooser.drainTime.Store(int64(options.Scheduler.Now()))
	client.chooser.nextBypassTime.Store(math.MinInt64)
	client.forwardsFrom.Store(math.MinInt64)
	client.health = newHealthTable(client)
	client.loads = newLoadTable(client, options.CacheSize)
	return client
}

// Close cancels loads, route requests and probes.
func (c *Client) Close() { c.cancel() }

// SetWritable replaces the partitions that puts choose from. It ignores nil.
func (c *Client) SetWritable(partitions *protocol.WritablePartitions) { c.writable.update(partitions) }

// Statistics returns the current counters.
func (c *Client) Statistics() Statistics {
	return Statistics{
		GetCount: c.getCount.Load(), HedgeCount: c.hedgeCount.Load(), DownloadedBytes: c.downloadedBytes.Load(),
		PutCount: c.putCount.Load(), RewriteCount: c.rewriteCount.Load(), UploadedBytes: c.uploadedBytes.Load(),
	}
}

// computeRequestTimeout bounds one request, so that a lost message leaves time for another try before deadline.
func (c *Client) computeRequestTimeout(deadline time.Duration) time.Duration {
	return min(c.timeout/2, deadline-c.scheduler.Now())
}

// detachContext returns a context with the values of ctx, such as the caller's identity, that ends only with c.
func (c *Client) detachContext(ctx context.Context) context.Context {
	return &detachedContext{c.lifetime, ctx}
}

type detachedContext struct {
	context.Context
	values context.Context
}

func (d *detachedContext) Value(key any) any {
	if value := d.Context.Value(key); value != nil {
		return value
	}
	return d.values.Value(key)
}

// extendDeadline returns the end of another timeout period, a whole number of seconds after startedAt.
func (c *Client) extendDeadline(startedAt time.Duration) time.Duration {
	return startedAt + (c.scheduler.Now() + c.timeout - startedAt).Round(time.Second)
}

// classifyTimeout returns the class of a get or put whose last try before the timeout failed with lastError.
func classifyTimeout(lastError error) errcode.Code {
	if errors.Is(lastError, errcode.Overloaded) {
		return errcode.Overloaded
	}
	return errcode.Unavailable
}

package mirror

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"os"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// nodeCacheSize keeps the nodes of recent steps, each of which saves a round trip between the sites.
const nodeCacheSize = 256 << 20

// ClusterOptions describe the access to one cluster.
type ClusterOptions struct {
	ID        string
	Scheduler sched.Scheduler
	Caller    rpc.Caller
	Catalog   *catalogclient.Client
	Logger    *slog.Logger
	// Timeout bounds each request with its retries.
	Timeout time.Duration
	// WaitsForOutages extends Timeout for the requests of a step, whose failure would discard its running transfers.
	WaitsForOutages bool
}

// Cluster is the source or the destination of one Mirror.
type Cluster struct {
	id        string
	scheduler sched.Scheduler
	catalog   *catalogclient.Client
	blocks    *blockio.Client
	content   *content.Client
	session   *session.Session
	// outage may be nil.
	outage *outage.Waiter
}

// NewCluster makes no request. The caller closes the result.
func NewCluster(options ClusterOptions) *Cluster {
	c := &Cluster{id: options.ID, scheduler: options.Scheduler, catalog: options.Catalog}
	if options.WaitsForOutages {
		c.outage = outage.NewWaiter(c.scheduler, options.Timeout, func(message string) { options.Logger.Warn(message) })
	}
	c.blocks = blockio.New(blockio.Options{
		Scheduler: c.scheduler, Caller: options.Caller, Catalog: c.catalog, Timeout: options.Timeout, Outage: c.outage,
		NodeCacheSize: nodeCacheSize, ReadsWrittenNodes: true, UsesProxies: true,
	})
	c.content = content.NewClient(c.scheduler, c.blocks)
	host, _ := os.Hostname() // It is only displayed.
	c.session = session.New(session.Options{
		Scheduler: c.scheduler, Catalog: c.catalog, Logger: options.Logger, Timeout: options.Timeout, Host: host,
		ObserveSettings: func(current settings.Settings) { c.blocks.SetDirectTransferSize(current.DirectTransferSize) },
		SetWritable: func(partitions *protocol.WritablePartitions) {
			c.blocks.SetWritable(partitions)
			c.catalog.ObserveBlockServers(partitions.GetRoutes())
		},
	})
	return c
}

// Close releases the lease.
func (c *Cluster) Close() {
	c.outage.Close()
	c.blocks.Close()
	c.session.Close()
}

// requireLevel also opens the lease.
func (c *Cluster) requireLevel(ctx context.Context) error {
	level, err := c.session.GetFeatureLevel(ctx)
	if err != nil {
		return err
	}
	return level.Require(feature.Level3, "a mirror")
}

// submitAttempt sends a mutation in transaction, and returns its refusal as an error.
func submitAttempt[Request any](
	ctx context.Context, c *Cluster, transaction *session.Transaction, method rpc.Method[Request, protocol.CommitResult],
	newRequest func(*protocol.CommitRequest) *Request,
) (*protocol.CommitResult, error) {
	result, err := transaction.SubmitAttempt(func(attempt *protocol.CommitRequest) (*protocol.CommitResult, error) {
		return catalogclient.CallMutation(ctx, c.catalog, method, newRequest(attempt))
	})
	return result, cmp.Or(err, result.GetRefusal().Decode())
}

// submitAlone is submitAttempt in a transaction of its own.
func submitAlone[Request any](
	ctx context.Context, c *Cluster, method rpc.Method[Request, protocol.CommitResult],
	newRequest func(*protocol.CommitRequest) *Request,
) (*protocol.CommitResult, error) {
	transaction, err := c.session.Begin(ctx)
	if err != nil {
		return nil, err
	}
	defer transaction.Abandon()
	return submitAttempt(ctx, c, transaction, method, newRequest)
}

// listSnapshots returns those at and below path, which need not exist.
func (c *Cluster) listSnapshots(ctx context.Context, path string) (snapshots []*protocol.Snapshot, _ error) {
	for request := (&protocol.ListSnapshotsRequest{Path: path}); ; {
		page, err := catalogclient.Call(ctx, c.catalog, protocol.ListSnapshots, request)
		if code := errcode.Classify(err); code == errcode.NotFound || code == errcode.NotDirectory {
			return nil, nil
		}
		snapshots = append(snapshots, page.GetSnapshots()...)
		if request.PageToken = page.GetNextPageToken(); len(request.PageToken) == 0 {
			return snapshots, err
		}
	}
}

// readLogEnd returns the current revision with the catalog's time.
func (c *Cluster) readLogEnd(ctx context.Context, root string) (*protocol.MirrorPoint, error) {
	page, err := catalogclient.Call(ctx, c.catalog, protocol.ListMirrorChanges,
		&protocol.ListMirrorChangesRequest{Root: root})
	return newRevisionPoint(protocol.GetChangeRevision(page.GetEndPosition()), page.GetTime()), err
}

// scanChanges yields the pages of the changes in the revisions (after, end]. An end of 0 is that of the log. The last
// page has a Position equal to its EndPosition. An error ends the sequence.
func (c *Cluster) scanChanges(
	ctx context.Context, root string, after, end uint64,
) iter.Seq2[*protocol.MirrorChangePage, error] {
	return func(yield func(*protocol.MirrorChangePage, error) bool) {
		request := &protocol.ListMirrorChangesRequest{Root: root, AfterPosition: protocol.GetRevisionEnd(after)}
		if end != 0 {
			request.EndPosition = protocol.GetRevisionEnd(end)
		}
		for {
			page, err := catalogclient.Call(ctx, c.catalog, protocol.ListMirrorChanges, request)
			if !yield(page, err) || err != nil || page.Position >= page.EndPosition {
				return
			}
			request.AfterPosition, request.EndPosition = page.Position, page.EndPosition
		}
	}
}

// isCursorInvalid reports whether err from scanChanges means that the log does not continue from the revision.
func isCursorInvalid(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.Conflict || code == errcode.InvalidArgument
}

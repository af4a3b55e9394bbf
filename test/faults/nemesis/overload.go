package nemesis

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
)

const (
	// overloadConcurrency exceeds the number of requests for one method that a replica always admits.
	overloadConcurrency = 2304
	// overloadDelay keeps the requests in progress, so that the overload needs little CPU time.
	overloadDelay = 50 * time.Millisecond
)

// NewOverload returns a fault in which the catalog leader refuses lookups and commits. Clients then read from the
// followers for a minute, and so during the next faults. It ignores its target, and serves one cluster at a time.
func NewOverload() Fault {
	delay := NewCatalogCondition(inject.Process{NetworkDelay: overloadDelay})
	var senders sync.WaitGroup
	var stopSenders context.CancelFunc
	return Fault{
		Begin: func(ctx context.Context, c *Cluster, _ string) error {
			replicas, err := c.ListCatalogs(ctx)
			if err != nil {
				return err
			}
			leader, err := c.nodes.GetNode(replicas[0])
			if err = errors.Join(err, delay.Begin(ctx, c, "")); err != nil {
				return err
			}
			ctx, stopSenders = context.WithCancel(ctx)
			for range overloadConcurrency {
				senders.Go(func() { repeatRequest(ctx, c, leader.Address, protocol.Lookup, &protocol.LookupRequest{Path: "/"}) })
				// The commit is logged and then fails, because it names no lease.
				commit := &protocol.CommitRequest{Attempt: &protocol.Attempt{}}
				senders.Go(func() { repeatRequest(ctx, c, leader.Address, protocol.Commit, commit) })
			}
			return nil
		},
		End: func(ctx context.Context, c *Cluster, _ string) error {
			stopSenders()
			senders.Wait()
			return delay.End(ctx, c, "")
		},
	}
}

// repeatRequest sends request at most once per pollInterval until ctx ends, and ignores the results.
func repeatRequest[Request, Response any](
	ctx context.Context, c *Cluster, address string, method rpc.Method[Request, Response], request *Request,
) {
	for ticks := time.Tick(pollInterval); ctx.Err() == nil; <-ticks {
		_, _ = method.Call(ctx, c.Admin.Caller, address, request)
	}
}

package blockio

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Put makes the blocks that build adds durable on all three members of one partition (R5). If a member fails or is
// slow, it calls build again with a batch for another partition, so that every block gets a new ID and nodes can
// reference their children's. Only the pointers of the last call are valid. An empty batch costs no request.
//
// It fails with errcode.NoSpace if the cluster is full and with errcode.Overloaded or errcode.Unavailable after the
// timeout. It does not use the blocks' content after it returns.
func (u *Upload) Put(ctx context.Context, family block.FamilyID, build func(*Batch) error) error {
	u.client.writable.refreshStandbyRoutes(ctx)
	client, now := u.client, u.client.scheduler.Now()
	state := failover{
		client:              client,
		upload:              u,
		failedRefreshCount:  -1,
		call:                client.retries.NewCall(),
		startedAt:           now,
		deadline:            now + client.timeout,
		initialRefreshCount: client.writable.getSnapshot().refreshCount,
	}
	state.call.JoinOperation(ctx)
	defer state.releasePermit()
	for {
		batch, err := u.buildBatch(family, state.chooseRoute(), build)
		if err != nil || batch.size == 0 {
			return err
		}
		if batch.route != nil {
			u.spreader.recordBatch(batch)
		}
		if batch.route != nil && (batch.size < LargeBatchSize || state.acquirePermit(ctx)) {
			if isDurable, err := state.tryBatch(ctx, batch); isDurable || err != nil {
				return err
			}
		}
		if err := state.waitForRoute(ctx); err != nil {
			return err
		}
	}
}

// tryBatch returns an error only if another try is pointless.
func (f *failover) tryBatch(ctx context.Context, batch *Batch) (isDurable bool, err error) {
	switch failures, proxyError := f.sendBatch(ctx, batch); {
	case proxyError == nil && len(failures) == 0:
		f.call.RecordSuccess()
		f.client.recordPut(batch)
		f.hasSucceeded = true
		return true, nil
	case ctx.Err() != nil:
		return false, ctx.Err()
	case proxyError != nil:
		return false, f.recordProxyFailure(ctx, proxyError)
	default:
		return false, f.recordFailures(failures)
	}
}

// bytesPerRetryToken lets a large put pay for several reservations, which cost the servers far less.
const bytesPerRetryToken = 128 << 10

func (c *Client) recordPut(batch *Batch) {
	c.putCount.Add(1)
	c.uploadedBytes.Add(uint64(batch.size))
	c.recordTransfer(batch.size)
	batch.upload.successTime.Store(int64(c.scheduler.Now()))
	batch.upload.Operation.RecordProgress(int64(batch.size))
	c.routes.addRoutes(batch.route)
	c.recordMembers(batch.route, batch.size)
	for _, written := range batch.nodes {
		c.nodes.addNode(c.nodes.written, written.key, written.node)
	}
}

// recordMembers follows a put of size bytes that all members have stored.
func (c *Client) recordMembers(route *protocol.Route, size int) {
	c.retries.AddTokens(retry.Cost(size / bytesPerRetryToken))
	for _, member := range route.Members {
		c.health.recordSuccess(member, putOperation)
	}
}

// putFailure is one member's failure to store a batch.
type putFailure struct {
	route  *protocol.Route
	member *protocol.Replica
	err    error
	// probeTimeout is the latency under which the member's server counts as responsive again. It is 0 if only the
	// store was slow.
	probeTimeout time.Duration
	// sparesServer leaves the other stores of the member's server usable.
	sparesServer bool
	// isStoreOffline extends errcode.Unavailable from one partition to all of the member's store.
	isStoreOffline bool
}

// excludes reports whether route would probably fail in the same way.
func (f putFailure) excludes(route *protocol.Route) bool {
	code := errcode.Classify(f.err)
	if code == errcode.StaleRoute || code == errcode.Unavailable && !f.isStoreOffline {
		return route.Partition == f.route.Partition && route.Generation == f.route.Generation
	}
	affectsServer := code != errcode.NoSpace && code != errcode.Overloaded && !f.sparesServer && !f.isStoreOffline
	return slices.ContainsFunc(route.Members, func(member *protocol.Replica) bool {
		return member.Store == f.member.Store || affectsServer && member.Address == f.member.Address
	})
}

func isUsable(route *protocol.Route, failures []putFailure) bool {
	return len(route.Members) == block.ReplicaCount &&
		!slices.ContainsFunc(failures, func(failure putFailure) bool { return failure.excludes(route) })
}

func hasUsableRoute(routes []*protocol.Route, failures []putFailure) bool {
	return slices.ContainsFunc(routes, func(route *protocol.Route) bool { return isUsable(route, failures) })
}

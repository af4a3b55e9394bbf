package blockio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Put makes the blocks that build adds durable on all three members of one partition (R5). If a member fails or is
// slow, it calls build again with a batch for another partition, so that every block gets a new ID and nodes can
// reference their children's. Only the pointers of the last call are valid. An empty batch costs no request.
//
// It fails with errcode.NoSpace if the cluster is full and with errcode.Unavailable after the timeout. It does not use
// the blocks' content after it returns.
func (u *Upload) Put(ctx context.Context, family block.FamilyID, build func(*Batch) error) error {
	client, now := u.client, u.client.scheduler.Now()
	state := failover{
		client:              client,
		spreader:            &u.spreader,
		startedAt:           now,
		deadline:            now + client.timeout,
		initialRefreshCount: client.writable.getSnapshot().refreshCount,
	}
	for {
		batch, err := u.buildBatch(family, state.chooseRoute(), build)
		if err != nil || batch.size == 0 {
			return err
		}
		if batch.route != nil {
			u.spreader.recordBatch(batch)
			failures := replicateBatch(ctx, batch, &state)
			if len(failures) == 0 {
				client.recordPut(batch)
				return nil
			}
			if err := cmp.Or(ctx.Err(), state.recordFailures(failures)); err != nil {
				return err
			}
		}
		if err := state.waitForRoute(ctx); err != nil {
			return err
		}
	}
}

func (c *Client) recordPut(batch *Batch) {
	c.putCount.Add(1)
	c.uploadedBytes.Add(uint64(batch.size))
	c.rewrites.recordSuccess()
	c.routes.addRoutes(batch.route)
	for _, member := range batch.route.Members {
		c.health.recordSuccess(member, putOperation)
	}
	for _, written := range batch.nodes {
		c.nodes.addNode(c.nodes.written, written.key, written.node)
	}
}

// putFailure is one member's failure to store a batch.
type putFailure struct {
	route  *protocol.Route
	member *protocol.Replica
	err    error
	// probeTimeout is the latency under which the member's server counts as responsive again.
	probeTimeout time.Duration
}

// excludes reports whether route would probably fail in the same way.
func (f putFailure) excludes(route *protocol.Route) bool {
	code := errcode.Classify(f.err)
	if code == errcode.StaleRoute || code == errcode.Unavailable {
		return route.Partition == f.route.Partition && route.Generation == f.route.Generation
	}
	return slices.ContainsFunc(route.Members, func(member *protocol.Replica) bool {
		return member.Store == f.member.Store || (code != errcode.NoSpace && member.Address == f.member.Address)
	})
}

func isUsable(route *protocol.Route, failures []putFailure) bool {
	return len(route.Members) == block.ReplicaCount &&
		!slices.ContainsFunc(failures, func(failure putFailure) bool { return failure.excludes(route) })
}

func hasUsableRoute(routes []*protocol.Route, failures []putFailure) bool {
	return slices.ContainsFunc(routes, func(route *protocol.Route) bool { return isUsable(route, failures) })
}

// failover chooses the partitions of one Put. It works in rounds: a round ends when its failures exclude every
// writable partition, and the next starts after a backoff, with new routes from the catalog.
type failover struct {
	client              *Client
	spreader            *storeSpreader
	startedAt, deadline time.Duration
	initialRefreshCount int

	round     int
	failures  []putFailure
	lastError error
	// stragglerCount is the number of tries that were abandoned because a member was slow.
	stragglerCount int
}

// chooseRoute returns a random usable route with the fewest avoided members, or nil.
func (f *failover) chooseRoute() *protocol.Route {
	routes := f.client.writable.getSnapshot().routes
	var best *protocol.Route
	bestCount := block.ReplicaCount + 1
	first := f.spreader.chooseIndex(routes, func() int {
		return f.client.affinity.drawIndex(f.client.scheduler, len(routes))
	})
	for i := 0; i < len(routes) && bestCount > 0; i++ {
		route := routes[(first+i)%len(routes)]
		if !isUsable(route, f.failures) {
			continue
		}
		avoidedCount := 0
		for _, member := range route.Members {
			if f.client.health.isAvoided(member, putOperation) {
				avoidedCount++
			}
		}
		if avoidedCount < bestCount {
			best, bestCount = route, avoidedCount
		}
	}
	return best
}

// hasRouteWithout reports whether a route would remain usable if stragglers counted as failures.
func (f *failover) hasRouteWithout(stragglers []putFailure) bool {
	return hasUsableRoute(f.client.writable.getSnapshot().routes, slices.Concat(f.failures, stragglers))
}

// recordFailures returns an error if no other partition would accept the batch either.
func (f *failover) recordFailures(failures []putFailure) error {
	for _, failure := range failures {
		f.lastError = fmt.Errorf("put blocks on server %s: %w", failure.member.Address, failure.err)
		switch errcode.Classify(failure.err) {
		case errcode.Aborted, errcode.LeaseExpired, errcode.PermissionDenied, errcode.InvalidArgument, errcode.LimitExceeded:
			return f.lastError
		case errcode.StaleRoute:
			f.client.writable.startRefresh()
		}
		f.client.health.recordFailure(failure.member, putOperation, failure.probeTimeout)
	}
	if len(f.failures) > 0 {
		// A second failed try suggests that many of the known partitions are down.
		f.client.writable.startRefresh()
	}
	f.failures = append(f.failures, failures...)
	f.client.rewriteCount.Add(1)
	return nil
}

// waitForRoute returns nil once a route is usable.
func (f *failover) waitForRoute(ctx context.Context) error {
	for {
		snapshot := f.client.writable.getSnapshot()
		if cause := f.findSpaceError(snapshot); cause != nil {
			return errcode.NoSpace.Errorf("the cluster is full: delete files or add block servers (%s)", cause.Error())
		}
		if f.client.scheduler.Now() >= f.deadline {
			err := errcode.Unavailable.Errorf("no partition stored %d replicas within %s; last error: %s",
				block.ReplicaCount, f.deadline-f.startedAt, fmt.Sprint(cmp.Or(snapshot.err, f.lastError)))
			if !f.client.outage.WaitForRetry(ctx, f.startedAt, err) {
				return err
			}
			f.deadline = f.client.extendDeadline(f.startedAt)
		}
		// In a long outage, each try on an outdated route would leave another copy on the members that are up.
		isOutdated := snapshot.err != nil && f.client.scheduler.Now()-f.startedAt >= f.client.timeout
		if !isOutdated && hasUsableRoute(snapshot.routes, f.failures) {
			return nil
		}
		if err := f.startRound(ctx, snapshot); err != nil {
			return err
		}
	}
}

func (f *failover) startRound(ctx context.Context, snapshot writableSnapshot) error {
	scheduler := f.client.scheduler
	refreshed := f.client.writable.startRefresh()
	backoff := f.client.computeBackoff(f.round, f.deadline)
	if snapshot.routes != nil || snapshot.err != nil || snapshot.refreshCount > 0 {
		// Only the catalog's first answer ends the backoff early.
		refreshed = nil
	}
	scheduler.Wait(ctx, refreshed, backoff)
	f.round++
	f.failures = nil
	return cmp.Or(ctx.Err(), f.client.lifetime.Err())
}

// findSpaceError returns non-nil if, by an answer of the catalog during this put, every partition has a full member.
func (f *failover) findSpaceError(snapshot writableSnapshot) error {
	if snapshot.refreshCount == f.initialRefreshCount {
		return nil
	}
	if errors.Is(snapshot.err, errcode.NoSpace) {
		return snapshot.err
	}
	full := slices.DeleteFunc(slices.Clone(f.failures), func(failure putFailure) bool {
		return !errors.Is(failure.err, errcode.NoSpace)
	})
	if len(full) == 0 || hasUsableRoute(snapshot.routes, full) {
		return nil
	}
	return full[0].err
}

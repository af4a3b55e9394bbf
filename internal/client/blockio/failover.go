package blockio

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// failover chooses the partitions of one Put. It works in rounds: a round ends when its failures exclude every
// writable partition, and the next starts after a backoff, with new routes from the catalog.
type failover struct {
	client     *Client
	upload     *Upload
	call       retry.Call
	proxyTries proxyTries
	// isRewritePaid means that the retry budget has paid for the next try.
	isRewritePaid bool
	// startedAt is the start of the timeout, which progress moves on.
	startedAt, deadline time.Duration
	initialRefreshCount int

	round     int
	failures  []putFailure
	lastError error
	// stragglerCount is the number of tries that were abandoned because a member was slow.
	stragglerCount        int
	forwardedRewriteCount int
	rewriteCount          int
	// refusedAddress is the last server that refused the handshake.
	refusedAddress string
	// denials are the failures with errcode.PermissionDenied, of all rounds.
	denials []putFailure
	// failedRefreshCount is the refreshCount of the routes on which the last round failed.
	failedRefreshCount int
	// creationDeadline ends the wait for a partition without a full member. It is 0 before that wait.
	creationDeadline time.Duration

	// hasPermit refers to the client's putWindow. transferTime is that of the try that succeeded.
	hasPermit, hasSucceeded bool
	transferTime            time.Duration
}

// acquirePermit reports whether a large put may be sent. Its wait counts only from the last success of another.
func (f *failover) acquirePermit(ctx context.Context) bool {
	client := f.client
	if !f.hasPermit {
		waitStart := client.scheduler.Now()
		f.hasPermit = client.scheduler.Wait(ctx, client.window.permits, sched.NoTimeout)
		if successTime := client.window.getSuccessTime(); successTime > waitStart {
			f.restartTimeout(successTime)
		}
	}
	return f.hasPermit && client.scheduler.Now() < f.deadline
}

func (f *failover) releasePermit() {
	if f.hasPermit && f.hasSucceeded {
		f.client.window.finishPut(f.client.scheduler.Now(), f.transferTime)
	} else if f.hasPermit {
		f.client.window.releasePermit()
	}
	f.hasPermit = false
}

func (f *failover) restartTimeout(progressTime time.Duration) {
	if progressTime > f.startedAt {
		f.startedAt, f.deadline = progressTime, progressTime+f.client.timeout
	}
}

func (f *failover) isOverloaded() bool { return errors.Is(f.lastError, errcode.Overloaded) }

// chooseRoute returns a random usable route with the fewest avoided members, or nil.
func (f *failover) chooseRoute() *protocol.Route {
	routes := f.client.writable.getSnapshot().routes
	var best *protocol.Route
	bestCount := math.MaxInt
	first := f.upload.spreader.chooseIndex(routes, func() int {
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

// forgetTransientFailures readmits the members that were only busy, which are now a better choice than a straggler.
func (f *failover) forgetTransientFailures() {
	f.failures = slices.DeleteFunc(f.failures, func(failure putFailure) bool {
		code := errcode.Classify(failure.err)
		return code == errcode.Overloaded || code == errcode.NoResponse && !f.client.health.isUnresponsive(failure.member)
	})
}

func (f *failover) refreshRoutes() { f.client.writable.startRefresh() }

// sendBatch makes one try. It returns no failures and no error only if every member has made the batch durable (R5).
// It does not use the payload after it returns.
func (f *failover) sendBatch(ctx context.Context, batch *Batch) (failures []putFailure, proxyError error) {
	client, upload := f.client, f.upload
	r := &replication{
		client: client, route: batch.route, alternatives: f, deadline: f.deadline, stragglerCount: f.stragglerCount,
		leaseToken: upload.leaseToken, transaction: upload.transaction,
		headers: batch.encodeHeaders(), payload: batch.payload, size: batch.size,
		priority: choosePriority(&f.call, upload.isAdmitted.Load()),
		// Otherwise each failed try would leave a copy on the members that accept it.
		reservesFirst: f.failedRefreshCount >= 0 || f.rewriteCount >= maxUnreservedTryCount ||
			upload.hasFoundFullStore.Load(),
		onReserved: func() { upload.isAdmitted.Store(true) },
	}
	failures, proxyError = f.replicate(ctx, r)
	f.deadline, f.stragglerCount, f.isRewritePaid = r.deadline, r.stragglerCount, r.isRewritePaid
	f.transferTime = r.transferTime
	switch {
	case len(failures) == 0 && r.lacksContact:
		return upload.confirmRoute(ctx, batch), nil
	case len(failures) > 0 && r.isForwarded && ctx.Err() == nil:
		f.recordForwardedFailure(failures[0].err)
	}
	return failures, proxyError
}

func (f *failover) recordForwardedFailure(err error) {
	if !errors.Is(err, errcode.Unavailable) && !errors.Is(err, errcode.NoResponse) {
		return
	}
	if f.forwardedRewriteCount++; f.forwardedRewriteCount >= maxForwardedRewriteCount {
		f.client.forwardsFrom.Store(int64(f.client.scheduler.Now() + forwardingPause))
	}
}

// recordFailures returns an error if no other partition would accept the batch either.
func (f *failover) recordFailures(failures []putFailure) error {
	if f.isOverloaded() && f.client.scheduler.Now() >= f.deadline {
		// Refusals have left the last try too little time to judge a server by.
		return nil
	}
	for _, failure := range failures {
		f.lastError = fmt.Errorf("put blocks on server %s: %w", failure.member.Address, failure.err)
		if f.isFinal(failure) {
			return f.lastError
		}
		if errors.Is(failure.err, errcode.NoSpace) {
			f.upload.hasFoundFullStore.Store(true)
		}
		if errors.Is(failure.err, errcode.StaleRoute) {
			f.client.writable.startRefresh()
		}
		if f.isOverloaded() {
			f.client.health.recordRefusal(failure.member, putOperation)
		} else {
			f.client.health.recordFailure(failure.member, putOperation, failure.probeTimeout)
		}
	}
	if isAnswer(f.lastError) {
		f.call.RecordSuccess()
	}
	if len(f.failures) > 0 && !f.isOverloaded() {
		// A second failed try suggests that many of the known partitions are down.
		f.client.writable.startRefresh()
	}
	f.failures = append(f.failures, failures...)
	f.rewriteCount++
	f.client.rewriteCount.Add(1)
	return nil
}

// isFinal attributes a refused handshake to the server, until a second one has refused too. It attributes a denial to
// the server, whose token_key may be wrong, until every partition has a member that has denied the put.
func (f *failover) isFinal(failure putFailure) bool {
	if errors.Is(failure.err, rpc.ErrHandshakeRefused) {
		previous := cmp.Or(f.refusedAddress, failure.member.Address)
		f.refusedAddress = failure.member.Address
		return previous != f.refusedAddress && !f.hasRouteWithout([]putFailure{failure})
	}
	switch errcode.Classify(failure.err) {
	case errcode.PermissionDenied:
		f.denials = append(f.denials, failure)
		return !hasUsableRoute(f.client.writable.getSnapshot().routes, f.denials)
	case errcode.Aborted, errcode.LeaseExpired, errcode.InvalidArgument, errcode.LimitExceeded:
		return true
	default:
		return false
	}
}

// waitForRoute returns nil once a route is usable.
func (f *failover) waitForRoute(ctx context.Context) error {
	if f.isOverloaded() {
		f.releasePermit()
		defer f.client.limiter.BeginWriteBackoff()()
	}
	if f.rewriteCount > 1 && errors.Is(f.lastError, errcode.NoSpace) {
		// Stores fill at about the same time, so the other known routes would mostly refuse too.
		f.client.writable.waitForRefresh(ctx)
	}
	for ctx.Err() == nil {
		f.restartTimeout(time.Duration(f.upload.successTime.Load()))
		snapshot := f.client.writable.getSnapshot()
		if cause := f.findSpaceError(snapshot); cause != nil {
			if f.waitForCreation(ctx, snapshot) {
				continue
			}
			return errcode.NoSpace.Errorf("the cluster is full: delete files or add block servers (%s)", cause.Error())
		}
		if f.client.scheduler.Now() >= f.deadline {
			err := classifyTimeout(f.lastError).Errorf("no partition stored %d replicas within %s; last error: %s",
				block.ReplicaCount, f.deadline-f.startedAt, fmt.Sprint(cmp.Or(snapshot.err, f.lastError)))
			if !f.client.outage.WaitForRetry(ctx, f.startedAt, err) {
				return err
			}
			f.deadline = f.client.extendDeadline(f.startedAt)
		}
		// In a long outage, each try on an outdated route would leave another copy on the members that are up.
		isOutdated := (snapshot.err != nil || snapshot.refreshCount == f.failedRefreshCount) && !f.isOverloaded() &&
			f.client.scheduler.Now()-f.startedAt >= min(f.client.timeout, defaultTimeout)
		if !isOutdated && hasUsableRoute(snapshot.routes, f.failures) {
			if f.isRewritePaid || f.lastError == nil || f.call.WaitForFailover(ctx, f.deadline) {
				return nil
			}
			continue
		}
		if err := f.startRound(ctx, snapshot); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// overloadedRoundsPerRefresh keeps refusals from loading the catalog.
const overloadedRoundsPerRefresh = 32

func (f *failover) startRound(ctx context.Context, snapshot writableSnapshot) error {
	var refreshed <-chan struct{}
	if !f.isOverloaded() || (f.round+1)%overloadedRoundsPerRefresh == 0 {
		refreshed = f.client.writable.startRefresh()
	}
	if len(f.failures) > 0 {
		f.failedRefreshCount = snapshot.refreshCount
	}
	if snapshot.routes == nil && snapshot.err == nil && snapshot.refreshCount == 0 {
		f.client.scheduler.Wait(ctx, refreshed, max(0, f.deadline-f.client.scheduler.Now()))
	} else {
		f.isRewritePaid = f.call.WaitForRetry(ctx, f.deadline, f.lastError)
		if !f.isRewritePaid && f.call.HasExpired(f.lastError) {
			return f.lastError
		}
	}
	f.round++
	f.failures = nil
	return cmp.Or(ctx.Err(), f.client.lifetime.Err())
}

// findSpaceError returns non-nil if, by a current answer of the catalog, every partition has a full member.
func (f *failover) findSpaceError(snapshot writableSnapshot) error {
	if snapshot.refreshCount == f.initialRefreshCount && !snapshot.isKnownFull(f.client.scheduler.Now()) {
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

// The catalog needs one heartbeat to learn that a store is full, and two more until a new partition accepts puts.
const (
	creationTimeout      = 3 * time.Second
	creationPollInterval = 250 * time.Millisecond
)

// waitForCreation polls the catalog once for a partition without a full member. It returns false if none is expected.
// It clears the failures, because rebalancing may free space on a full store.
func (f *failover) waitForCreation(ctx context.Context, snapshot writableSnapshot) bool {
	scheduler := f.client.scheduler
	f.creationDeadline = cmp.Or(f.creationDeadline, scheduler.Now()+creationTimeout)
	if !snapshot.canCreatePartition || scheduler.Now()+creationPollInterval >= min(f.deadline, f.creationDeadline) {
		return false
	}
	f.client.writable.startRefresh()
	scheduler.Wait(ctx, nil, creationPollInterval)
	f.failures = nil
	return true
}

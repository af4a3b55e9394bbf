package blockio

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// The gap between two retries is the lowest of: latencyFactor times the recent latency, so that they wait only while
	// the cluster is busy; intervalFactor times the client's usual time between requests, so that they add little to its
	// load; gapPerClient for each client of the cluster; and maxBacklogGap.
	latencyFactor  = 200
	intervalFactor = 32
	gapPerClient   = 4 * time.Millisecond
	maxBacklogGap  = 8 * time.Second
	// That gap doubles if several operations wait. It halves for each fastCountPerHalving consecutive requests that take
	// at most fastMargin more than the usual, so a cluster with spare capacity gets the backlog quickly.
	fastCountPerHalving = 4
	fastMargin          = 20 * time.Millisecond
	// A gap begins anew when a deferral ends, so that the backlog displaces no new operation. maxGapsPerTurn bounds that.
	maxGapsPerTurn = 4
	// Below minPacedClientCount, the clients' own concurrency limits bound the backlog that is in flight.
	minPacedClientCount = 64
	// minPacedOutage exceeds an election.
	minPacedOutage = 2 * time.Second
	// For recoveryPeriod after an outage, new operations join the backlog while requests take congestionMargin more than
	// congestionFactor times the usual. Otherwise the reconnections would delay all of them.
	recoveryPeriod   = time.Minute
	congestionMargin = 200 * time.Millisecond
	congestionFactor = 4
	// maxBacklogDelay bounds the wait of an operation that outlasts outages.
	maxBacklogDelay     = 5 * time.Minute
	backlogPollInterval = 250 * time.Millisecond
	// maxRequestInterval keeps an idle period from dominating the average.
	maxRequestInterval = time.Second
)

// backlogQueue paces the operations that have found none of their servers. Thousands of quiet clients would otherwise
// repeat all that an outage has delayed at once, each within its retry budget, and delay every new operation as long.
type backlogQueue struct {
	turn *sched.Semaphore

	mutex sync.Mutex
	// latency is a moving average. So are usualLatency and requestInterval, over the times at which no operation waits.
	latency, usualLatency, requestInterval   time.Duration
	lastSuccessAt, lastRetryAt, lastOutageAt time.Duration
	waiterCount                              int
	// startupEnd is recoveryPeriod after the creation of the client. Until deferralEnd, new operations join the backlog.
	startupEnd, deferralEnd, lastArrivalAt time.Duration
	// fastCount is the number of fast requests and lookups since the last that was not.
	fastCount int
	// isFailing holds from an outage of block servers until the next success.
	isFailing bool
}

func newBacklogQueue(scheduler sched.Scheduler) *backlogQueue {
	now := scheduler.Now()
	return &backlogQueue{
		turn: sched.NewSemaphore(scheduler, 1), lastSuccessAt: now, lastRetryAt: now - maxBacklogGap,
		lastOutageAt: now - reconnectionPeriod,
		startupEnd:   now + recoveryPeriod, deferralEnd: now - maxBacklogGap, lastArrivalAt: now,
	}
}

func (c *Client) recordLatency(sentAt time.Duration) {
	now := c.scheduler.Now()
	c.extendDeferral(now-sentAt, now)
	c.backlog.recordSuccess(sentAt, now, !c.isDelayedByStartup(now))
}

func (q *backlogQueue) recordSuccess(sentAt, now time.Duration, isUsual bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addSample(now - sentAt)
	if q.waiterCount == 0 {
		if isUsual {
			q.usualLatency += (now - sentAt - q.usualLatency) / 16
		}
		q.requestInterval += (min(now-q.lastSuccessAt, maxRequestInterval) - q.requestInterval) / 16
	}
	if q.isFailing {
		// Lookups are fast while the block servers are down.
		q.fastCount = 0
	}
	q.lastSuccessAt, q.isFailing = now, false
}

// RecordLookup reports a successful lookup that was sent at sentAt.
func (c *Client) RecordLookup(sentAt time.Duration) {
	c.backlog.mutex.Lock()
	defer c.backlog.mutex.Unlock()
	c.backlog.addSample(c.scheduler.Now() - sentAt)
}

// addSample requires the mutex.
func (q *backlogQueue) addSample(latency time.Duration) {
	q.latency += (latency - q.latency) / 8
	if q.fastCount++; latency > fastMargin+q.usualLatency {
		q.fastCount = 0
	}
}

func (q *backlogQueue) addWaiters(count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiterCount += count
}

func (q *backlogQueue) recordOutage(now time.Duration, lacksBlockServers bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isFailing, q.lastOutageAt, q.fastCount = q.isFailing || lacksBlockServers, now, 0
}

func (q *backlogQueue) hadOutageWithin(period, now time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return now-q.lastOutageAt < period
}

// takeRetry returns the remaining gap. If that is not positive, it starts the next one.
func (q *backlogQueue) takeRetry(turnStart, now time.Duration, clientCount uint64) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	gap := min(intervalFactor*q.requestInterval, time.Duration(clientCount)*gapPerClient, maxBacklogGap)
	if q.isFailing {
		// A new client has no requestInterval yet, and would retry without a pause.
		gap = max(gap, backlogPollInterval)
	} else {
		gap = min(gap, latencyFactor*q.latency) * time.Duration(min(q.waiterCount, 2)) >> (q.fastCount / fastCountPerHalving)
	}
	remaining := min(max(q.lastRetryAt, q.deferralEnd)+gap, turnStart+maxGapsPerTurn*gap) - now
	if remaining <= 0 {
		q.lastRetryAt = now
	}
	return remaining
}

// waitInBacklog leaves an operation that began at startedAt half of its timeout, unless it outlasts outages.
func (c *Client) waitInBacklog(ctx context.Context, startedAt time.Duration) {
	q, clientCount := c.backlog, c.routes.catalog.GetClientCount()
	q.addWaiters(1)
	defer q.addWaiters(-1)
	maxDelay := startedAt + c.timeout/2 - c.scheduler.Now()
	if c.outage != nil {
		maxDelay = maxBacklogDelay
	}
	ctx, cancel := c.scheduler.WithTimeout(ctx, max(0, maxDelay))
	defer cancel()
	if q.turn.Acquire(ctx) != nil {
		return
	}
	defer q.turn.Release()
	for turnStart := c.scheduler.Now(); ; {
		remaining := q.takeRetry(turnStart, c.scheduler.Now(), clientCount)
		if remaining <= 0 || sched.Sleep(ctx, c.scheduler, min(remaining, backlogPollInterval)) != nil {
			return
		}
	}
}

// PaceOperation follows the lookup with which an operation began at startedAt. It reports whether it has made the
// operation wait in the backlog: after an outage of the catalog, or while the cluster is still slow after any outage
// or after the start of many clients.
func (c *Client) PaceOperation(ctx context.Context, startedAt time.Duration, hasLackedLeader bool) bool {
	switch now := c.scheduler.Now(); {
	case !c.isPaced():
		return false
	case hasLackedLeader && now-startedAt >= minPacedOutage:
		c.backlog.recordOutage(now, false)
	case !c.extendDeferral(now-startedAt, now):
		return false
	}
	c.waitInBacklog(ctx, startedAt)
	return true
}

// paceRetry precedes the next round of a get or put that began at startedAt, and has found none of its servers.
func (c *Client) paceRetry(ctx context.Context, startedAt time.Duration) {
	if c.isPaced() {
		c.backlog.recordOutage(c.scheduler.Now(), true)
		c.waitInBacklog(ctx, startedAt)
	}
}

func (c *Client) isPaced() bool { return c.routes.catalog.GetClientCount() >= minPacedClientCount }

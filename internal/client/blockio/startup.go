package blockio

import (
	"context"
	"time"
)

// Thousands of clients that start at once need more CPU time for their handshakes than the cluster can spare. In FIFO
// order the backlog would keep every operation late for minutes. So a new client with slow handshakes follows each slow
// request by deferring its new operations, for deferralFactor times that request's latency.
const deferralFactor = 4

func (c *Client) isDelayedByStartup(now time.Duration) bool {
	return now < c.backlog.startupEnd && c.measureHandshakeDelay() > 0
}

// extendDeferral reports whether latency is far above the usual. The deferral of a busy client is short, because its
// own concurrency limit bounds its load.
func (c *Client) extendDeferral(latency, now time.Duration) bool {
	q := c.backlog
	isReconnecting := (now < q.startupEnd || q.hadOutageWithin(reconnectionPeriod, now)) && c.measureHandshakeDelay() > 0
	if !isReconnecting && !q.hadOutageWithin(recoveryPeriod, now) {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isSlow := latency > congestionMargin+congestionFactor*q.usualLatency
	if isSlow {
		q.deferralEnd = max(q.deferralEnd, now+min(deferralFactor*latency, intervalFactor*q.requestInterval, maxBacklogGap))
	}
	if isSlow && isReconnecting {
		q.lastOutageAt = now
	}
	return isSlow
}

// recordArrival reports whether new operations are deferred. A new client has too few results to estimate
// requestInterval from, so the arrivals count too.
func (q *backlogQueue) recordArrival(now time.Duration) (isDeferred bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now < q.startupEnd {
		q.requestInterval += (min(now-q.lastArrivalAt, maxRequestInterval) - q.requestInterval) / 16
		q.lastArrivalAt = now
	}
	return now < q.deferralEnd
}

// DeferOperation precedes the lookup with which an operation begins. It reports whether it has made the operation wait
// in the backlog, which then needs no PaceOperation.
func (c *Client) DeferOperation(ctx context.Context) bool {
	now := c.scheduler.Now()
	isDeferred := c.backlog.recordArrival(now)
	if isDeferred {
		c.waitInBacklog(ctx, now)
	}
	return isDeferred
}

package blockio

import (
	"context"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/retry"
)

const (
	// A get is hedged after hedgeFactor times the 95th percentile. A hedge usually costs a disk read, because only the
	// preferred replica has the block cached.
	hedgeFactor = 2
	// If over 5% of the servers are slow, that percentile is theirs. A quiet client asks each too rarely to avoid them, so
	// it hedges after medianHedgeFactor times the median at the latest.
	medianHedgeFactor = 3
	minHedgeDelay     = time.Millisecond
)

// IdleTimer is an rpc.Caller that observes its connections.
type IdleTimer interface {
	// GetIdleTime returns the time since the last byte from address was received.
	GetIdleTime(address string) time.Duration
}

func (d *download) waitWithHedging(ctx context.Context, done <-chan struct{}) error {
	for !d.client.scheduler.Wait(ctx, done, d.hedgeIfDue()) {
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// hedgeIfDue adds a worker if the last request is slow. It returns the time until the next check.
func (d *download) hedgeIfDue() time.Duration {
	if remainder := d.remainder.Load(); remainder != nil {
		return remainder.hedgeIfDue()
	}
	latency, size := &d.client.getLatency, d.selection.GetLength()
	tailDelay := max(minHedgeDelay, hedgeFactor*latency.estimateP95(size))
	delay := tailDelay
	if d.client.isQuiet() {
		delay = min(delay, medianHedgeFactor*latency.estimateMedian(size))
	}
	now := d.client.scheduler.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if remaining := d.lastSentAt + d.acceptedDelay + delay - now; d.isSent && remaining > 0 {
		return remaining
	}
	if !slices.ContainsFunc(d.sources, func(s *source) bool { return s.isBusy }) || d.workerCount >= len(d.sources) {
		return max(delay, (now-d.startedAt)/2)
	}
	if d.relayRequestCount > 0 || d.isWaitingForLink(now, tailDelay) {
		return delay
	}
	remaining := d.lastSentAt + exhaustedBudgetFactor*tailDelay - now
	isPaid := d.client.retries.TakeTokens(retry.HedgeCost)
	if remaining > 0 && !isPaid {
		return remaining
	}
	d.lastSentAt = now
	d.client.hedgeCount.Add(1)
	d.startWorker(isPaid)
	return delay
}

// isWaitingForLink reports whether the client's own link seems to delay the download, which a hedge would slow further:
// bytes are arriving from its server, and no later get has finished. It requires the mutex.
func (d *download) isWaitingForLink(now, hedgeDelay time.Duration) bool {
	timer, ok := d.client.caller.(IdleTimer)
	elapsed := now - d.lastSentAt
	latestStart, hasSamples := d.client.getLatency.getLatestStart(d.selection.GetLength())
	if !ok || hasSamples && (latestStart > d.lastSentAt || elapsed > exhaustedBudgetFactor*hedgeDelay) {
		return false
	}
	maxIdleTime := elapsed / 2
	if !hasSamples {
		// TCP's slow start overshoots a slow link, and then pauses for a retransmission timeout.
		maxIdleTime = max(maxIdleTime, exhaustedBudgetFactor*hedgeDelay)
	}
	return slices.ContainsFunc(d.sources, func(s *source) bool {
		return s.isBusy && timer.GetIdleTime(s.replica.Address) < min(now-s.sentAt, maxIdleTime)
	})
}

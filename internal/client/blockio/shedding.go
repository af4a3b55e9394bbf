package blockio

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/client/admission"
)

// Under overload, only the requests that accept the longest delay find room in a disk's queue. With a timeout below
// admission.LongTimeout, an operation that has been admitted accepts the most, then a new one, and one that has waited
// the least: it would finish late, and displace one that would not. journal/overload.md has the measurements.
const (
	// A put accepts newPutDelay in proportion to its remaining time, and twice that after its transaction's first.
	newPutDelay = time.Second
	// A transaction above bulkSize has no latency to lose. As with a long timeout, its oldest puts accept the most.
	bulkSize = 32 << 20
	// A read accepts newReadDelay until every replica has refused it, and then lateReadDelay.
	newReadDelay, lateReadDelay = 150 * time.Millisecond, 40 * time.Millisecond
)

// computeRemainingTime returns the time until deadline or the deadline of ctx, whichever is earlier.
func (c *Client) computeRemainingTime(ctx context.Context, deadline time.Duration) time.Duration {
	remaining := deadline - c.scheduler.Now()
	if callerDeadline, ok := ctx.Deadline(); ok {
		return min(remaining, time.Until(callerDeadline))
	}
	return remaining
}

// computeRefusalDelay returns the longest wait for a disk that the put accepts.
func (f *failover) computeRefusalDelay(ctx context.Context) time.Duration {
	limit, remaining := newPutDelay, f.client.computeRemainingTime(ctx, f.deadline)
	switch {
	case remaining >= admission.LongTimeout || f.upload.startedBytes.Load() > bulkSize:
		return min(limit+f.client.scheduler.Now()-f.createdAt, 2*limit, f.client.timeout/2)
	case f.upload.isAdmitted.Load():
		limit *= 2
	default:
		remaining -= f.upload.QueueDelay
	}
	return max(time.Millisecond, time.Duration(float64(limit)*float64(remaining)/float64(admission.LongTimeout)))
}

// Gate gives the downloads of a new read a low priority until one of them has succeeded. A nil Gate is open.
type Gate struct {
	client    *Client
	isRefused atomic.Bool
	onRefusal func()
	// The loadTable's mutex guards loads.
	loads []*Load
	// closed ends when the Gate opens.
	closed context.Context
	cancel context.CancelFunc
	// Either the first refusal or the first Open uses refusal. The former sets endBackoff.
	refusal    sync.Once
	endBackoff func()
}

// NewGate returns nil if the read has a long timeout. onRefusal is called at most once, when every replica of a block
// has refused it. The caller opens the Gate when the read ends.
func (c *Client) NewGate(ctx context.Context, onRefusal func()) *Gate {
	now := c.scheduler.Now()
	if c.computeRemainingTime(ctx, now+c.timeout) >= admission.LongTimeout {
		return nil
	}
	gate := &Gate{client: c, onRefusal: onRefusal}
	gate.closed, gate.cancel = context.WithCancel(context.Background())
	return gate
}

// Open gives the remaining downloads the normal priority, and ends their backoff. It is idempotent.
func (g *Gate) Open() {
	if g != nil {
		g.cancel()
		g.refusal.Do(func() { g.endBackoff = func() {} })
		g.endBackoff()
	}
}

func (g *Gate) isClosed() bool { return g != nil && g.closed.Err() == nil }

// computeRefusalDelay returns 0 for an open Gate.
func (g *Gate) computeRefusalDelay() time.Duration {
	switch {
	case !g.isClosed():
		return 0
	case g.isRefused.Load():
		return lateReadDelay
	}
	return newReadDelay
}

// recordRefusal also keeps later reads from sharing the loads, and with them their low priority and their deadline.
func (g *Gate) recordRefusal() {
	g.endBackoff = g.client.limiter.BeginBackoff(admission.Read)
	g.isRefused.Store(true)
	g.onRefusal()
	g.client.loads.mutex.Lock()
	defer g.client.loads.mutex.Unlock()
	for _, load := range g.loads {
		g.client.loads.removeSpans(load)
	}
}

// waitAfterRefusal paces the next round of a download that every replica has refused.
func (d *download) waitAfterRefusal(round int) {
	ctx, gate := d.ctx, d.gate
	if gate.isClosed() {
		ctx = gate.closed
		gate.refusal.Do(gate.recordRefusal)
	}
	d.client.retries.WaitForRetry(ctx, d.getDeadline())
	d.client.scheduler.Wait(ctx, nil, d.client.computeBackoff(round-1, d.getDeadline()))
}

// Package retry bounds the load that one client's retries and duplicate requests add to a saturated cluster.
package retry

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// Cost is the number of successful requests that pay for one extra request.
type Cost int

// The costs of repeating a refused request, and of duplicating a slow get or put.
const (
	RefusalCost Cost = 10
	HedgeCost   Cost = 20
	RewriteCost Cost = 50
)

const (
	capacity Cost = 200
	// probeInterval paces the retries of a client whose budget is exhausted.
	probeInterval = 200 * time.Millisecond
)

// Budget is a token bucket that successes refill. It is safe for concurrent use.
type Budget struct {
	scheduler sched.Scheduler

	mutex         sync.Mutex
	tokens        Cost
	nextProbeTime time.Duration
}

// NewBudget returns a full Budget.
func NewBudget(scheduler sched.Scheduler) *Budget {
	return &Budget{scheduler: scheduler, tokens: capacity, nextProbeTime: scheduler.Now()}
}

// RecordSuccess adds one token.
func (b *Budget) RecordSuccess() { b.AddTokens(1) }

// AddTokens records a success that was as much work as count small requests.
func (b *Budget) AddTokens(count Cost) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens = min(b.tokens+count, capacity)
}

// TakeTokens reports whether the budget has paid cost.
func (b *Budget) TakeTokens(cost Cost) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.tokens < cost {
		return false
	}
	b.tokens -= cost
	return true
}

// WaitForRetry returns once a refused request may be repeated, ctx has ended, or the scheduler has reached deadline.
func (b *Budget) WaitForRetry(ctx context.Context, deadline time.Duration) {
	backoff := sched.Backoff{Initial: probeInterval / 2, Limit: 5 * probeInterval}
	isAllowed := func() bool { return b.TakeTokens(RefusalCost) || b.takeProbe() }
	if !backoff.Retry(ctx, b.scheduler, max(0, deadline-b.scheduler.Now()), isAllowed) {
		_ = sched.Sleep(ctx, b.scheduler, deadline-b.scheduler.Now())
	}
}

func (b *Budget) takeProbe() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now := b.scheduler.Now()
	if now < b.nextProbeTime {
		return false
	}
	b.nextProbeTime = now + probeInterval
	return true
}

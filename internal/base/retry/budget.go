// Package retry is the one policy for repeating requests. Every retry and hedge of a process's client is charged to one
// Budget, which successes refill, so failed retries add at most about a tenth to its load, whatever their cause and the
// cluster's size. journal/retry-policy.md has the measurements.
package retry

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// Cost is the number of successful requests that pay for one extra request.
type Cost int

// The costs of repeating a failed request, and of duplicating a slow get or put.
const (
	RetryCost   Cost = 10
	HedgeCost   Cost = 20
	RewriteCost Cost = 50
)

const (
	capacity Cost = 250
	// failoverReserve is left to the first failovers of a call, so that calls which keep failing do not delay them.
	failoverReserve Cost = 50
	// resumptionReserve is left by operations that were shed, so that the hedges of new ones can find a faster proxy.
	resumptionReserve = failoverReserve + 4*HedgeCost
)

// A late operation would displace a new one. So it is retried only once no new one has been shed for quietFactor times
// the server's RetryDelay, and at least minQuietTime.
const quietFactor, minQuietTime = 2, 50 * time.Millisecond

// Shed operations resume one at a time, at first a RetryDelay/resumeDivisor apart. Each shortens that interval by
// 1/accelerationDivisor, and each refusal doubles it, up to maxResumeInterval. Tokens cannot pace them: the success of
// an operation's lookup says nothing about its later requests.
const resumeDivisor, accelerationDivisor, maxResumeInterval = 2, 32, time.Second

// probeBackoff paces the retries that an exhausted Budget still allows. A retry that succeeds restarts it.
var probeBackoff = sched.Backoff{Initial: 100 * time.Millisecond, Limit: time.Second, Factor: 1.25}

// Budget is a token bucket that successes refill. It is safe for concurrent use.
type Budget struct {
	// Backlog, if it is set before the first call, bounds the operations that wait after they were shed.
	Backlog *Backlog

	scheduler sched.Scheduler

	mutex  sync.Mutex
	tokens Cost
	// waiters is sorted by retryCount: the retries of a call that keeps failing are the least likely to succeed. Those
	// that resume an operation come last, newest first: if some must expire, those are the ones that are latest already.
	waiters []*waiter
	// probeCount is the number of probes since a retry last succeeded.
	probeCount    int
	nextProbeTime time.Duration
	// holdoffEnd is the latest time before which a server has asked for no new request.
	holdoffEnd time.Duration
	// Operations that were shed wait until resumeTime, which is quietTime after the last new one was.
	resumeTime, quietTime time.Duration
	// isSlowed means that resumeInterval has doubled since the last resumption.
	isSlowed       bool
	resumeInterval time.Duration
}

// waiter is a retry that waits for RetryCost. Only the first one takes tokens, and has a timer for the next probe.
type waiter struct {
	retryCount int
	// reserve is the number of tokens that it must leave.
	reserve Cost
	// isResumption means that it begins an operation that was shed.
	isResumption bool
	wakeup       sched.Signal
}

// NewBudget returns a full Budget.
func NewBudget(scheduler sched.Scheduler) *Budget {
	now := scheduler.Now()
	return &Budget{scheduler: scheduler, tokens: capacity, nextProbeTime: now, holdoffEnd: now, resumeTime: now}
}

// RecordSuccess adds one token.
func (b *Budget) RecordSuccess() { b.AddTokens(1) }

// AddTokens records a success that was as much work as count small requests.
func (b *Budget) AddTokens(count Cost) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens = min(b.tokens+count, capacity)
	if len(b.waiters) > 0 && b.tokens >= RetryCost+b.waiters[0].reserve {
		b.wakeFirstWaiter()
	}
}

// refundRetry records the success of a retry, and leaves enough tokens for one more.
func (b *Budget) refundRetry() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.tokens = min(max(b.tokens, failoverReserve)+RetryCost, capacity)
	b.probeCount, b.nextProbeTime = 0, min(b.nextProbeTime, b.scheduler.Now()+probeBackoff.Initial)
	b.wakeFirstWaiter()
}

// TakeTokens reports whether the budget has paid cost, which is that of a hedge or a rewrite. It does not wait.
func (b *Budget) TakeTokens(cost Cost) bool { return b.takeTokensAbove(cost, 0) }

// TakeSpareTokens is TakeTokens that leaves enough for the failovers after the loss of a proxy.
func (b *Budget) TakeSpareTokens(cost Cost) bool { return b.takeTokensAbove(cost, failoverReserve) }

func (b *Budget) takeTokensAbove(cost, reserve Cost) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.tokens < cost+reserve {
		return false
	}
	b.tokens -= cost
	return true
}

// waitForTokens reports whether it has taken RetryCost or a probe before deadline and the end of ctx.
func (b *Budget) waitForTokens(ctx context.Context, own *waiter, deadline time.Duration) bool {
	own.wakeup = sched.NewSignal()
	b.addWaiter(own)
	defer b.removeWaiter(own)
	for now := b.scheduler.Now(); ctx.Err() == nil && now < deadline; now = b.scheduler.Now() {
		isPaid, wakeupTime := b.payForRetry(own, now, deadline)
		if isPaid {
			return true
		}
		b.scheduler.Wait(ctx, own.wakeup, wakeupTime-now)
	}
	return false
}

// payForRetry returns, if own is not paid for, the time of its next try.
func (b *Budget) payForRetry(own *waiter, now, deadline time.Duration) (isPaid bool, wakeupTime time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case own.isResumption && b.waiters[0] != own:
		return false, deadline
	case own.isResumption && now < b.resumeTime:
		return false, min(b.resumeTime, deadline)
	case b.tokens >= own.reserve+RetryCost*Cost(slices.Index(b.waiters, own)+1):
		b.tokens -= RetryCost
	case b.waiters[0] != own:
		return false, deadline
	case now < b.nextProbeTime:
		return false, min(b.nextProbeTime, deadline)
	default:
		b.nextProbeTime = now + probeBackoff.DrawDelay(b.scheduler, b.probeCount)
		b.probeCount++
	}
	if own.isResumption {
		b.resumeTime, b.isSlowed = now+b.resumeInterval, false
		b.resumeInterval -= b.resumeInterval / accelerationDivisor
	}
	return true, now
}

func (b *Budget) addWaiter(added *waiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := sort.Search(len(b.waiters), func(i int) bool {
		other := b.waiters[i]
		if other.isResumption != added.isResumption {
			return other.isResumption
		}
		return other.retryCount > added.retryCount || added.isResumption && other.retryCount == added.retryCount
	})
	b.waiters = slices.Insert(b.waiters, index, added)
}

func (b *Budget) removeWaiter(removed *waiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.waiters, removed)
	if b.waiters = slices.Delete(b.waiters, index, index+1); index == 0 {
		b.wakeFirstWaiter()
	}
}

// wakeFirstWaiter requires the mutex.
func (b *Budget) wakeFirstWaiter() {
	if len(b.waiters) > 0 {
		b.waiters[0].wakeup.Notify()
	}
}

// recordShedding follows the first refusal of a request, which has no retryDelay if it was held off or shed locally.
func (b *Budget) recordShedding(now, retryDelay time.Duration, beginsOperation bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if retryDelay > 0 {
		b.holdoffEnd, b.quietTime = max(b.holdoffEnd, now+retryDelay), quietFactor*retryDelay
	} else if now >= b.resumeTime {
		b.quietTime = 0
	}
	if b.resumeTime = max(b.resumeTime, b.holdoffEnd); beginsOperation {
		b.resumeTime = max(b.resumeTime, now+max(b.quietTime, minQuietTime))
	}
}

// slowResumption follows each refusal by a server.
func (b *Budget) slowResumption(retryDelay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isSlowed {
		b.resumeInterval, b.isSlowed = 2*b.resumeInterval, true
	}
	b.resumeInterval = min(max(b.resumeInterval, retryDelay/resumeDivisor), maxResumeInterval)
}

func (b *Budget) isHeldOff() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.scheduler.Now() < b.holdoffEnd
}

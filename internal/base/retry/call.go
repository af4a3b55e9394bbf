package retry

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

var (
	failureBackoff  = sched.Backoff{Initial: 5 * time.Millisecond, Limit: 2 * time.Second}
	overloadBackoff = sched.Backoff{Initial: 50 * time.Millisecond, Limit: 2 * time.Second}
)

const promotionInterval = 4

// MaxBacklogLength bounds a Backlog. No program with at most as many concurrent operations reaches it.
const MaxBacklogLength = 1024

// Backlog counts the shed operations that wait for a retry, in one or more Budgets. Beyond MaxBacklogLength, a program
// offers load whatever the latency, and further ones fail at once: they would hold its memory until their timeout, and
// then prolong the overload. Later steps of an operation are not counted. The zero value is empty.
type Backlog struct{ length atomic.Int64 }

// Call is the state of one request with its retries. It is not safe for concurrent use. Each Wait method reports
// whether the request may be sent, and returns false once ctx has ended, the scheduler has reached deadline, or
// the Backlog has dropped the request.
type Call struct {
	budget *Budget
	// retryCount counts every retry, and backoffCount those that followed a backoff.
	retryCount, backoffCount int
	// isCharged means that the last try was a retry, and has not been refunded.
	isCharged, wasShed bool
	// beginsOperation is set by WaitForAdmission.
	beginsOperation bool
}

// NewCall returns the state of a request that has not been sent.
func (b *Budget) NewCall() Call { return Call{budget: b} }

// WaitForAdmission precedes the first try of a request that begins an operation. While the errcode.Error.RetryDelay
// of a shed request lasts, it sheds the request without a packet, and waits as WaitForRetry would after a refusal.
func (c *Call) WaitForAdmission(ctx context.Context, deadline time.Duration) bool {
	if c.beginsOperation = true; c.retryCount > 0 || c.budget.getHoldoff() <= 0 {
		return true
	}
	return c.WaitForRetry(ctx, deadline, errcode.Overloaded)
}

// WaitForFailover precedes a retry that needs no backoff, because it goes to a server that the request has not tried.
func (c *Call) WaitForFailover(ctx context.Context, deadline time.Duration) bool {
	c.retryCount++
	c.isCharged = true
	return c.budget.waitForTokens(ctx, c.retryCount, failoverReserve*Cost(min(c.backoffCount, 1)), deadline)
}

// WaitForRetry precedes any other retry, after a try that has failed with cause.
func (c *Call) WaitForRetry(ctx context.Context, deadline time.Duration, cause error) bool {
	scheduler, backoff, retryDelay := c.budget.scheduler, failureBackoff, time.Duration(0)
	if errors.Is(cause, errcode.Overloaded) {
		if refusal, ok := errors.AsType[*errcode.Error](cause); ok {
			retryDelay = refusal.RetryDelay
		}
		if !c.wasShed {
			// A server sheds retries first, so only the refusal of a new request shows that it has no room for new ones.
			c.budget.extendHoldoff(retryDelay)
		}
		backoff, c.wasShed = overloadBackoff, true
		if backlog := c.budget.Backlog; backlog != nil && c.beginsOperation {
			defer backlog.length.Add(-1)
			if backlog.length.Add(1) > MaxBacklogLength {
				return false
			}
		}
	}
	delay := backoff.DrawDelay(scheduler, c.backoffCount)
	c.backoffCount++
	if c.wasShed {
		delay += max(retryDelay, c.budget.getHoldoff())
	}
	scheduler.Wait(ctx, nil, max(0, min(delay, deadline-scheduler.Now())))
	return c.WaitForFailover(ctx, deadline)
}

// IsDemoted reports whether the next try goes behind new requests, unless it is a later step of an admitted operation.
// A request that was shed is late already, and would displace one that is not. Every promotionInterval-th retry
// competes equally, so that a steady load of new requests starves none.
func (c *Call) IsDemoted() bool { return c.wasShed && c.backoffCount%promotionInterval != 0 }

// RecordSuccess reports an answer, which may be an error that no retry would change. It refunds the last retry: only
// those that fail waste work, and a backlog would otherwise drain at a tenth of the rate of new requests.
func (c *Call) RecordSuccess() {
	if c.isCharged {
		c.isCharged = false
		c.budget.refundRetry()
	}
	c.budget.RecordSuccess()
}

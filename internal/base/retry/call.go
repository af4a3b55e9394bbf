package retry

import (
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

var (
	failureBackoff  = sched.Backoff{Initial: 5 * time.Millisecond, Limit: 2 * time.Second}
	overloadBackoff = sched.Backoff{Initial: 50 * time.Millisecond, Limit: 2 * time.Second}
)

const promotionInterval, minTryTime = 8, 500 * time.Millisecond

// Call is the state of one request with its retries. It is not safe for concurrent use. Each Wait method reports
// whether the request may be sent, and returns false once ctx has ended, the scheduler has reached deadline,
// the Backlog has dropped the request, or its Operation has expired.
type Call struct {
	budget *Budget
	// operation may be nil. startTime is that of JoinOperation, and lastRetryTime that of the current try if
	// isRetryOfShed.
	operation                *Operation
	startTime, lastRetryTime time.Duration
	isRetryOfShed            bool
	// retryCount counts every retry, and backoffCount those that followed a backoff.
	retryCount, backoffCount int
	// isCharged means that the last try was a retry, and has not been refunded.
	isCharged, wasShed bool
	// beginsOperation is set by WaitForAdmission.
	beginsOperation bool
}

// NewCall returns the state of a request that has not been sent.
func (b *Budget) NewCall() Call { return Call{budget: b} }

// JoinOperation precedes the first try of a request that uses ctx. The request of a late Operation counts as shed.
func (c *Call) JoinOperation(ctx context.Context) {
	c.operation, c.startTime = GetOperation(ctx), c.budget.scheduler.Now()
	c.wasShed = c.operation.IsLate()
}

func (c *Call) recordDelay() {
	if c.beginsOperation && c.operation != nil {
		c.operation.recordDelay(c.budget.scheduler.Now() - c.startTime)
	}
}

// WaitForAdmission precedes the first try of a request that begins an operation. While the errcode.Error.RetryDelay
// of a shed request lasts, it sheds the request without a packet, and waits as WaitForRetry would after a refusal.
func (c *Call) WaitForAdmission(ctx context.Context, deadline time.Duration) bool {
	if c.beginsOperation = true; c.retryCount > 0 || !c.budget.isHeldOff() {
		return true
	}
	return c.WaitForRetry(ctx, deadline, errcode.Overloaded)
}

// WaitForFailover precedes a retry that needs no backoff, because it goes to a server that the request has not tried.
func (c *Call) WaitForFailover(ctx context.Context, deadline time.Duration) bool {
	return c.waitForTokens(ctx, deadline, false)
}

func (c *Call) waitForTokens(ctx context.Context, deadline time.Duration, isResumption bool) bool {
	c.retryCount++
	c.isCharged = true
	own := &waiter{retryCount: c.retryCount, reserve: failoverReserve * Cost(min(c.backoffCount, 1))}
	if own.isResumption = isResumption; isResumption {
		own.reserve = resumptionReserve
	}
	return c.budget.waitForTokens(ctx, own, deadline)
}

// WaitForRetry precedes any other retry, after a try that has failed with cause.
func (c *Call) WaitForRetry(ctx context.Context, deadline time.Duration, cause error) bool {
	if !errors.Is(cause, errcode.Overloaded) {
		c.isRetryOfShed = false
		c.sleepUntil(ctx, min(c.drawBackoffEnd(failureBackoff), deadline))
		return c.WaitForFailover(ctx, deadline)
	}
	now := c.budget.scheduler.Now()
	if c.isRetryOfShed {
		c.operation.recordShedding(c.lastRetryTime, now)
	}
	c.operation.notifyObserver()
	isAllowed := c.waitAfterRefusal(ctx, c.operation.limitDeadline(now, deadline), cause)
	c.lastRetryTime, c.isRetryOfShed = c.budget.scheduler.Now(), true
	c.operation.recordShedding(now, c.lastRetryTime)
	return isAllowed
}

func (c *Call) waitAfterRefusal(ctx context.Context, deadline time.Duration, cause error) bool {
	budget, isNew := c.budget, !c.wasShed
	now, retryDelay := budget.scheduler.Now(), time.Duration(0)
	if refusal, ok := errors.AsType[*errcode.Error](cause); ok {
		retryDelay = refusal.RetryDelay
	}
	if retryDelay > 0 {
		budget.slowResumption(retryDelay)
	}
	if c.wasShed = true; isNew {
		// A server sheds retries first, so only the refusal of a new request shows that it has no room for new ones.
		budget.recordShedding(now, retryDelay, c.beginsOperation)
	}
	if backlog := budget.Backlog; backlog != nil && c.beginsOperation {
		var endWait func()
		ctx, endWait = backlog.addWait(ctx, now, isNew)
		defer endWait()
	}
	c.sleepUntil(ctx, min(c.drawBackoffEnd(overloadBackoff)+retryDelay, deadline))
	// A try just before the deadline would turn the refusal into a timeout.
	if c.waitForTokens(ctx, deadline-min(minTryTime, (deadline-now)/8), c.beginsOperation) {
		return true
	}
	c.sleepUntil(ctx, deadline)
	return false
}

func (c *Call) drawBackoffEnd(backoff sched.Backoff) time.Duration {
	c.backoffCount++
	return c.budget.scheduler.Now() + backoff.DrawDelay(c.budget.scheduler, c.backoffCount-1)
}

func (c *Call) sleepUntil(ctx context.Context, end time.Duration) {
	if remaining := end - c.budget.scheduler.Now(); remaining > 0 {
		c.budget.scheduler.Wait(ctx, nil, remaining)
	}
}

// IsDemoted reports whether the next try goes behind new requests, unless it is a later step of a prompt operation.
// A request that was shed is late already, and would displace one that is not. Every promotionInterval-th retry
// competes equally, so that a steady load of new requests starves none.
func (c *Call) IsDemoted() bool {
	c.recordDelay()
	c.wasShed = c.wasShed || c.operation.IsLate()
	return c.wasShed && (c.backoffCount == 0 || c.backoffCount%promotionInterval != 0)
}

// HasExpired reports whether err is a refusal after which the request's Operation allows no retry.
func (c *Call) HasExpired(err error) bool {
	return errors.Is(err, errcode.Overloaded) && c.operation.HasExpired()
}

// RecordSuccess reports an answer, which may be an error that no retry would change. It refunds the last retry: only
// those that fail waste work, and a backlog would otherwise drain at a tenth of the rate of new requests.
func (c *Call) RecordSuccess() {
	if c.recordDelay(); c.isCharged {
		c.isCharged = false
		c.budget.refundRetry()
	}
	c.budget.RecordSuccess()
}

// Package outage extends the timeout of requests whose failure would discard a transfer in progress.
package outage

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
)

const (
	// Timeout is how long a request of a transfer is retried.
	Timeout = 15 * time.Minute
	// reportInterval is the minimum time between two reports of one Waiter.
	reportInterval = time.Minute
	// retryDelay paces the requests that fail without waiting for their own timeout.
	retryDelay = 250 * time.Millisecond
)

// Waiter decides whether a request that has timed out is retried. It is safe for concurrent use. A nil Waiter allows
// no retry.
type Waiter struct {
	scheduler      sched.Scheduler
	requestTimeout time.Duration
	report         func(message string)

	mutex          sync.Mutex
	nextReportTime time.Duration
	isClosed       bool
}

// NewWaiter returns a Waiter for requests that time out after requestTimeout. It calls report while any is retried.
func NewWaiter(scheduler sched.Scheduler, requestTimeout time.Duration, report func(message string)) *Waiter {
	return &Waiter{scheduler: scheduler, requestTimeout: requestTimeout, report: report, nextReportTime: scheduler.Now()}
}

// WaitForRetry reports, after a short delay, whether a request that began at start and failed with cause gets another
// timeout period. An errcode.Overloaded that is early, or that has ended the retry.Operation of ctx, is load shedding
// and not an outage, so it gets none.
func (w *Waiter) WaitForRetry(ctx context.Context, start time.Duration, cause error) bool {
	if w == nil || ctx.Err() != nil || !errcode.IsTransient(cause) {
		return false
	}
	now := w.scheduler.Now()
	isShed := errcode.Classify(cause) == errcode.Overloaded
	if now-start >= Timeout || isShed && (now-start < w.requestTimeout || retry.GetOperation(ctx).HasExpired()) {
		return false
	}
	w.mutex.Lock()
	isClosed, isReportDue := w.isClosed, now >= w.nextReportTime
	if isReportDue {
		w.nextReportTime = now + reportInterval
	}
	w.mutex.Unlock()
	if isClosed {
		return false
	}
	if isReportDue {
		w.report(fmt.Sprintf("the cluster is unavailable; waiting for up to %s, of which %s have passed: %s",
			units.FormatDuration(Timeout), units.FormatDuration((now - start).Round(time.Second)), cause.Error()))
	}
	return sched.Sleep(ctx, w.scheduler, retryDelay) == nil
}

// Close refuses all later retries.
func (w *Waiter) Close() {
	if w == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
}

type contextKey struct{}

// NewContext marks the requests that use the returned context as part of a transfer.
func NewContext(ctx context.Context, waiter *Waiter) context.Context {
	return context.WithValue(ctx, contextKey{}, waiter)
}

// FromContext returns the Waiter that NewContext stored in ctx, or nil.
func FromContext(ctx context.Context) *Waiter {
	waiter, _ := ctx.Value(contextKey{}).(*Waiter)
	return waiter
}

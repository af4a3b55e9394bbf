package sched

import (
	"cmp"
	"context"
	"math"
	"time"
)

// Backoff is a policy of exponentially growing delays.
type Backoff struct {
	// Initial is the first delay, and Limit the longest.
	Initial, Limit time.Duration
	// Factor multiplies the delay after each retry. 0 means 2.
	Factor float64
}

// ComputeDelay returns the delay that follows retryCount earlier retries.
func (b Backoff) ComputeDelay(retryCount int) time.Duration {
	return time.Duration(min(float64(b.Initial)*math.Pow(cmp.Or(b.Factor, 2), float64(retryCount)), float64(b.Limit)))
}

// DrawDelay returns ComputeDelay less a random share of up to half, so that callers that failed together retry apart.
func (b Backoff) DrawDelay(scheduler Scheduler, retryCount int) time.Duration {
	delay := b.ComputeDelay(retryCount)
	return delay - time.Duration(scheduler.Uint64()%uint64(delay/2+1))
}

// Retry calls try until it returns true, ctx ends, or the next call would start after timeout, which may be NoTimeout.
// It returns the last result of try.
func (b Backoff) Retry(ctx context.Context, scheduler Scheduler, timeout time.Duration, try func() (isDone bool)) bool {
	deadline := scheduler.Now() + timeout
	for retryCount := 0; !try(); retryCount++ {
		delay := b.DrawDelay(scheduler, retryCount)
		if (timeout != NoTimeout && scheduler.Now()+delay >= deadline) || Sleep(ctx, scheduler, delay) != nil {
			return false
		}
	}
	return true
}

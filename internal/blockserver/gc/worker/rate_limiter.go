package worker

import (
	"context"
	"time"
)

// rateLimiter holds a pass to the operator's mark rate, and follows changes of that rate within one poll.
type rateLimiter struct {
	worker *Worker
	// excessNodeCount is the number of visited nodes beyond what the rate allowed up to updateTime.
	excessNodeCount float64
	updateTime      time.Duration
}

func (r *rateLimiter) LimitRate(ctx context.Context, nodeCount int) error {
	scheduler := r.worker.options.Scheduler
	r.excessNodeCount += float64(nodeCount)
	for ctx.Err() == nil {
		rate, now := float64(r.worker.directive.Load().MarkRate), scheduler.Now()
		r.excessNodeCount -= rate * (now - r.updateTime).Seconds()
		r.updateTime = now
		if rate == 0 || r.excessNodeCount < 1 {
			r.excessNodeCount = 0
			break
		}
		delay := time.Duration(r.excessNodeCount / rate * float64(time.Second))
		scheduler.Wait(ctx, nil, min(max(delay, time.Millisecond), r.worker.getPollInterval()))
	}
	return ctx.Err()
}

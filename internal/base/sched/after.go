package sched

import (
	"context"
	"time"
)

// RunAfter runs task concurrently after delay, unless stop is called first. With System it starts no goroutine until
// then.
func RunAfter(scheduler Scheduler, delay time.Duration, task func()) (stop func()) {
	if scheduler == System {
		timer := time.AfterFunc(delay, task)
		return func() { timer.Stop() }
	}
	ctx, cancel := context.WithCancel(context.Background())
	scheduler.Go(func() {
		if Sleep(ctx, scheduler, delay) == nil {
			task()
		}
	})
	return cancel
}

package rpc

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// ProgressMeter is a Caller on a network of limited bandwidth.
type ProgressMeter interface {
	// StartTransferTimer returns a function that tells for how long, from now on, payloads have been moving to or from
	// address. Every call to that address waits behind them. A stall counts only once the transfer has resumed.
	StartTransferTimer(address string) (getTransferTime func() time.Duration)
}

// StartTransferTimer calls the method of a ProgressMeter. The transfers of any other Caller take no time.
func StartTransferTimer(caller Caller, address string) (getTransferTime func() time.Duration) {
	if meter, ok := caller.(ProgressMeter); ok {
		return meter.StartTransferTimer(address)
	}
	return func() time.Duration { return 0 }
}

// maxTransferTime bounds what WithProgressTimeout adds, for a connection that other calls keep busy. It lets a
// client's concurrent puts cross a link of 32 kbit/s.
const maxTransferTime = 4 * time.Hour

// progressPollInterval paces the readings of a transfer timer, which sees the kernel's queue only when it is read.
const progressPollInterval = time.Second

// WithProgressTimeout returns the context of a call to address. Its timeout excludes the connection's transfer time.
// A ProgressMeter requires a scheduler on the clock of package time.
func WithProgressTimeout(
	ctx context.Context, scheduler sched.Scheduler, caller Caller, address string, timeout time.Duration,
) (context.Context, context.CancelFunc) {
	meter, ok := caller.(ProgressMeter)
	if !ok || timeout <= 0 {
		return scheduler.WithTimeout(ctx, timeout)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	getTransferTime, deadline := meter.StartTransferTimer(address), scheduler.Now()+timeout
	timer := time.AfterFunc(min(timeout, progressPollInterval), func() {
		for ctx.Err() == nil {
			remaining := deadline + min(getTransferTime(), maxTransferTime) - scheduler.Now()
			if remaining <= 0 {
				cancel(context.DeadlineExceeded)
			}
			_ = sched.Sleep(ctx, scheduler, min(remaining, progressPollInterval))
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

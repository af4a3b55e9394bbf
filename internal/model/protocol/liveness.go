package protocol

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// livenessInterval is both the time between the pings of WithLivenessCheck and their timeout.
const livenessInterval = 2 * time.Second

// WithLivenessCheck is rpc.WithProgressTimeout for a call that may wait in a long queue. The context ends early if
// address misses a Ping.
func WithLivenessCheck(
	ctx context.Context, scheduler sched.Scheduler, caller rpc.Caller, address string, timeout time.Duration,
) (context.Context, context.CancelFunc) {
	ctx, cancel := rpc.WithProgressTimeout(ctx, scheduler, caller, address, timeout)
	scheduler.Go(func() {
		defer cancel()
		for sched.Sleep(ctx, scheduler, livenessInterval) == nil {
			pingContext, cancelPing := rpc.WithProgressTimeout(ctx, scheduler, caller, address, livenessInterval)
			_, err := Ping.Call(pingContext, caller, address, &Empty{})
			cancelPing()
			if rpc.IsUnanswered(err) {
				return
			}
		}
	})
	return ctx, cancel
}

package flow

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// lateScheduler fires its timers late, as a process without CPU time does.
type lateScheduler struct {
	sched.Scheduler
	delay, timerCount atomic.Int64
}

func (s *lateScheduler) Wait(ctx context.Context, signal <-chan struct{}, timeout time.Duration) bool {
	if timeout != sched.NoTimeout {
		s.timerCount.Add(1)
		timeout += time.Duration(s.delay.Load())
	}
	return s.Scheduler.Wait(ctx, signal, timeout)
}

func TestCapacityFallsOnlyWhileALackOfProcessorTimeSlowsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, minCapacity = 1000, 10
		scheduler := &lateScheduler{Scheduler: sched.System}
		queue := NewProcessorQueue(scheduler, Options{Capacity: capacity}, minCapacity)
		go queue.Run(t.Context())
		runRequests := func(cost int64, latency, timerDelay time.Duration) (finalCapacity int64) {
			scheduler.delay.Store(int64(timerDelay))
			for range 500 {
				ticket, err := queue.Acquire(t.Context(), Request{Cost: cost})
				require.NoError(t, err)
				time.Sleep(latency)
				ticket.Release()
			}
			return queue.GetStatistics().Capacity
		}
		const fast, slow = targetLatency / 3, 2 * targetLatency
		require.EqualValues(t, capacity, runRequests(1, slow, 2*maxTimerDelay))
		require.Zero(t, scheduler.timerCount.Load())
		require.EqualValues(t, capacity, runRequests(100, slow, 0))
		require.EqualValues(t, capacity, runRequests(100, fast, 2*maxTimerDelay))
		require.EqualValues(t, minCapacity, runRequests(100, slow, 2*maxTimerDelay))
		require.EqualValues(t, capacity, runRequests(1, slow, 0))
	})
}

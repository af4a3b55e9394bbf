package relay

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// virtualClock is the Scheduler of a synctest bubble.
type virtualClock struct {
	sched.Scheduler
	origin time.Time
}

func (c virtualClock) Now() time.Duration { return time.Since(c.origin) }

func newTestQueue() *sendQueue {
	return &sendQueue{scheduler: virtualClock{sched.System, time.Now()}, window: minWindow}
}

// queueReaders queues count responses in order. The returned function waits for them, and returns their start times.
func (q *sendQueue) queueReaders(ctx context.Context, count int, sendTime time.Duration) func() []time.Duration {
	var group sync.WaitGroup
	startTimes := make([]time.Duration, count)
	for index := range startTimes {
		group.Go(func() {
			sending, err := q.startTransmission(ctx, false)
			defer q.finishTransmission(sending)
			if startTimes[index] = q.scheduler.Now(); err == nil {
				time.Sleep(sendTime)
			}
		})
		synctest.Wait()
	}
	return func() []time.Duration {
		group.Wait()
		return startTimes
	}
}

func TestCopyOvertakesSlowReadersWhichStartInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTestQueue()
		waitForReaders := queue.queueReaders(t.Context(), 3*minWindow, time.Hour)
		sending, err := queue.startTransmission(t.Context(), true)
		require.NoError(t, err)
		require.Zero(t, queue.scheduler.Now())
		defer queue.finishTransmission(sending)
		for index, startTime := range waitForReaders() {
			require.Equal(t, time.Duration(index/minWindow)*maxSendTime, startTime)
		}
	})
}

func TestWindowDoublesWhileTransmissionsAreQuick(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTimes := newTestQueue().queueReaders(t.Context(), 15*minWindow, time.Millisecond)()
		require.Equal(t, 3*time.Millisecond, startTimes[len(startTimes)-1])
	})
}

func TestCancelledReadersLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newTestQueue()
		ctx, cancel := context.WithCancel(t.Context())
		defer queue.queueReaders(ctx, 3*minWindow, time.Hour)()
		cancel()
		require.Equal(t, []time.Duration{maxSendTime}, queue.queueReaders(t.Context(), 1, 0)())
	})
}

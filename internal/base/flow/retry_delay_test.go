package flow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestRetryDelayGrowsOnlyWhileNewRequestsAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelay = 100 * time.Millisecond
		queue := New(sched.System, Options{Capacity: 1, MaxWaitingCost: 10, MaxDelay: maxDelay})
		defer queue.TryAcquire(Request{}).Release()
		shedRequests := func(duration time.Duration, priority Priority) (lastDelay time.Duration) {
			for range duration / maxDelay {
				_, err := queue.Acquire(t.Context(), Request{Priority: priority})
				lastDelay = errcode.Convert(err).RetryDelay
			}
			return lastDelay
		}
		require.InEpsilon(t, minRetryDelay, shedRequests(maxDelay, PriorityNormal), 0.5)
		require.InEpsilon(t, 200*time.Millisecond, shedRequests(600*time.Millisecond, PriorityNormal), 0.5)
		require.InEpsilon(t, maxRetryDelay, shedRequests(10*time.Second, PriorityNormal), 0.5)
		require.InEpsilon(t, minRetryDelay, shedRequests(3*time.Second, PriorityRetry), 0.5)
	})
}

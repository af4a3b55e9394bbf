package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A handler that completes 10,000 requests a second is offered 20,000 for two seconds of virtual time.
func TestOverloadKeepsThroughputAndBoundsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workers := sched.NewSemaphore(sched.System, 10)
		var executedCount atomic.Int64
		handler := limitDelay(sched.System, func(ctx context.Context, _, _ []byte) (rpc.Message, error) {
			err := workers.Acquire(ctx)
			defer workers.Release()
			time.Sleep(time.Millisecond)
			executedCount.Add(1)
			return rpc.Message{}, err
		})
		var requests sync.WaitGroup
		for range 40_000 {
			time.Sleep(50 * time.Microsecond)
			requests.Go(func() {
				start := time.Now()
				if _, err := handler(t.Context(), nil, nil); err != nil {
					assert.ErrorIs(t, err, errcode.Overloaded)
					assert.Zero(t, time.Since(start))
				}
				assert.Less(t, time.Since(start), maximumDelay*11/10)
			})
		}
		require.InEpsilon(t, 20_000, executedCount.Load(), 0.01)
		requests.Wait()
	})
}

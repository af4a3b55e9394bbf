package repair

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestPauseGrowsWithThePutRateWithinBounds(t *testing.T) {
	const step = 10 * time.Millisecond
	require.Zero(t, computePause(step, busyPutRate-1))
	require.Equal(t, 3*step, computePause(step, 3*busyPutRate))
	require.Equal(t, maxPauseFactor*step, computePause(step, 1000*busyPutRate))
	require.Equal(t, maxPause, computePause(time.Minute, 1000*busyPutRate))
}

func TestSharedStepsOverlapOnlyWithinTheRateAndBesideFewPuts(t *testing.T) {
	const stepCount, stepDuration, bytesPerSecond = 40, 100 * time.Millisecond, 1000
	for name, test := range map[string]struct {
		isShared           bool
		stepBytes, putRate int64
		expected           time.Duration
	}{
		"shared":       {true, 0, 0, stepCount / 2 * stepDuration},
		"unshared":     {false, 0, 0, stepCount * stepDuration},
		"rate limit":   {true, bytesPerSecond, 0, stepCount * time.Second},
		"busy clients": {true, 0, 3 * busyPutRate / 2, stepCount * 2 * stepDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			limiter := &throttle{
				scheduler: sched.System, bytesPerSecond: bytesPerSecond,
				nextStart: sched.System.Now(), lastEnd: sched.System.Now(),
				countPutBlocks: func() int64 { return test.putRate * time.Since(startTime).Milliseconds() / 1000 },
			}
			var steps sync.WaitGroup
			for range stepCount {
				steps.Go(func() {
					_ = limiter.runStep(t.Context(), &waiter{urgency: 2, isShared: test.isShared}, func() (int64, error) {
						time.Sleep(stepDuration)
						return test.stepBytes, nil
					})
				})
			}
			steps.Wait()
			require.InEpsilon(t, test.expected, time.Since(startTime), 0.1, name)
		})
	}
}

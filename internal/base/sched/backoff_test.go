package sched

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffGrowsToItsLimit(t *testing.T) {
	backoff := Backoff{Initial: time.Second, Limit: time.Minute}
	for retryCount, expected := range map[int]time.Duration{
		0: time.Second, 3: 8 * time.Second, 6: time.Minute, 1 << 20: time.Minute,
	} {
		require.Equal(t, expected, backoff.ComputeDelay(retryCount))
		require.InDelta(t, expected*3/4, backoff.DrawDelay(System, retryCount), float64(expected/4))
	}
	backoff.Factor = 4
	require.Equal(t, 16*time.Second, backoff.ComputeDelay(2))
}

func TestRetryEndsOnSuccessTimeoutOrCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backoff, callCount := Backoff{Initial: time.Millisecond, Limit: time.Second}, 0
		require.True(t, backoff.Retry(t.Context(), System, NoTimeout, func() bool { callCount++; return callCount == 30 }))

		startTime := time.Now()
		require.False(t, backoff.Retry(t.Context(), System, time.Minute, func() bool { return false }))
		require.WithinRange(t, time.Now(), startTime.Add(59*time.Second), startTime.Add(time.Minute))

		ctx, cancel := context.WithCancel(t.Context())
		require.False(t, backoff.Retry(ctx, System, NoTimeout, func() bool { cancel(); return false }))
	})
}

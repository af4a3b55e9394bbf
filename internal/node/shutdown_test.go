package node

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestShutdownWaitsForANodeButNotForAHungSystemCall(t *testing.T) {
	for delay, expected := range map[time.Duration]error{shutdownTimeout / 2: io.EOF, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			start := time.Now()
			require.Equal(t, expected, runUntilShutdown(ctx, func() error {
				_ = sched.Sleep(t.Context(), sched.System, time.Minute+delay) // The end of the test interrupts it.
				return io.EOF
			}))
			require.Equal(t, time.Minute+min(delay, shutdownTimeout), time.Since(start))
		})
	}
}

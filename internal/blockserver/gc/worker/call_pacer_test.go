package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestPacedRateGrowsAndAnIdleTimeAllowsNoBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callSize = 32 << 10
		pacer := newCallPacer(sched.System, time.Second, initialByteRate)
		measureBytes := func() (byteCount int) {
			for start := time.Now(); time.Since(start) < time.Second; byteCount += callSize {
				pacer.waitForTurn(t.Context(), callSize)
			}
			return byteCount
		}
		for index := range 3 {
			require.InEpsilon(t, (1.5+float64(index))*initialByteRate, measureBytes(), 0.02)
			time.Sleep(time.Minute)
		}
	})
}

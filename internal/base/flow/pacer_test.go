package flow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

func TestPacerDoublesShortStepsButNotStalls(t *testing.T) {
	for stepDuration, expected := range map[time.Duration]time.Duration{
		time.Millisecond: 200 * time.Millisecond, time.Second: 100 * (time.Second + maxPause),
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, pacer := time.Now(), NewPacer(sched.System)
			for range 100 {
				time.Sleep(stepDuration)
				require.NoError(t, pacer.Pause(t.Context()))
			}
			require.Equal(t, expected, time.Since(startTime))
		})
	}
}

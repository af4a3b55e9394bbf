package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseGrowsWithThePutRateWithinBounds(t *testing.T) {
	const step = 10 * time.Millisecond
	require.Zero(t, computePause(step, busyPutRate-1))
	require.Equal(t, 3*step, computePause(step, 3*busyPutRate))
	require.Equal(t, maxPauseFactor*step, computePause(step, 1000*busyPutRate))
	require.Equal(t, maxPause, computePause(time.Minute, 1000*busyPutRate))
}

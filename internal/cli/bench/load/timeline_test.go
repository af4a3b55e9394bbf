package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReorderSecondsFindsAnOperationThatAnotherProcessOvertook(t *testing.T) {
	newTimeline := func(startAndEndSeconds ...[2]int64) Timeline {
		timeline := Timeline{}
		for _, seconds := range startAndEndSeconds {
			latency := time.Duration(seconds[1]-seconds[0]) * time.Second
			timeline.AddOperation(LoggedOperation{time.Unix(seconds[1], 0), "publish", latency, true, nil})
		}
		return timeline
	}
	merged := newTimeline([2]int64{100, 101}, [2]int64{100, 130}, [2]int64{101, 131}, [2]int64{120, 150})
	require.Zero(t, merged.ComputeReorderSeconds()["publish"])
	merged.AddTimeline(newTimeline([2]int64{110, 112}))
	require.EqualValues(t, 10, merged.ComputeReorderSeconds()["publish"])
}

package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacedEpoch returns the time at which pacer finishes rowCount rows in rounds of roundDuration.
func runPacedEpoch(pacer *taskPacer, now, interval, roundDuration time.Duration, rowCount int) time.Duration {
	pacer.beginEpoch(now, interval)
	for ; rowCount > 0; rowCount -= taskBatchRowCount {
		now += roundDuration
		now += pacer.computePause(now, uint64(min(rowCount, taskBatchRowCount)))
	}
	return now
}

func TestSteadyTasksAreSpreadOverTheirEpoch(t *testing.T) {
	const interval, rowCount = 2 * time.Second, 16_000
	var pacer taskPacer
	var startTime, endTime time.Duration
	for range 10 {
		startTime = max(startTime+interval, endTime)
		endTime = runPacedEpoch(&pacer, startTime, interval, 5*time.Millisecond, rowCount)
	}
	require.InEpsilon(t, interval.Seconds()/taskRateMargin, (endTime - startTime).Seconds(), 0.01)
}

func TestTaskBacklogTakesHalfOfTheTimeAfterOneEpoch(t *testing.T) {
	const interval, roundDuration, roundCount = time.Second, 5 * time.Millisecond, 10_000
	endTime := runPacedEpoch(&taskPacer{}, 0, interval, roundDuration, roundCount*taskBatchRowCount)
	require.InDelta(t, (interval + 2*roundCount*roundDuration).Seconds(), endTime.Seconds(), interval.Seconds()/2)
}

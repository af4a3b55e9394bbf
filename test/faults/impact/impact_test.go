package impact

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

func TestImpactOfAGapAndAHalvedRate(t *testing.T) {
	const faultStart, gap = 10 * time.Second, 700 * time.Millisecond
	record := history.Record{Header: history.Header{StartTime: time.Now()}}
	addCommits := func(first, end, period, latency time.Duration) {
		for ; first < end; first += period {
			record.Events = append(record.Events, history.Event{Kind: history.KindCommit, Start: first - latency, End: first})
		}
	}
	addCommits(0, faultStart, 10*time.Millisecond, time.Millisecond)
	addCommits(faultStart+gap, time.Minute, 20*time.Millisecond, 3*time.Millisecond)
	record.Events = append(record.Events,
		history.Event{Kind: history.KindRead, Start: faultStart, End: time.Minute, Outcome: history.Unavailable},
		history.Event{Kind: history.KindCommit, Start: faultStart, End: faultStart + gap/2, Outcome: history.Conflict})

	trial := Trial{faultStart: record.StartTime.Add(faultStart)}
	require.Equal(t, Impact{
		Trial: trial, MaxGapMilliseconds: gap.Milliseconds(), FailedCallCount: 1,
		Healthy: Window{CommitsPerSecond: 100, CommitP99Milliseconds: 1},
		Faulty:  Window{CommitsPerSecond: 50, CommitP99Milliseconds: 3},
	}, trial.ComputeImpact(record))
}

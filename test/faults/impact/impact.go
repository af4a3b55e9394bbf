package impact

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// Impact compares the time of a fault with the time just before it.
type Impact struct {
	Trial
	// MaxGapMilliseconds is the longest time without a successful commit during the fault.
	MaxGapMilliseconds int64 `json:"max_gap_ms"`
	// FailedCallCount covers the calls that overlap the fault. Conflicts and absent files are not failures.
	FailedCallCount int `json:"failed_calls"`
	// Faulty begins recoveryTime after the fault does.
	Healthy Window `json:"healthy"`
	Faulty  Window `json:"faulty"`
}

// Window describes the successful calls that returned in an interval.
type Window struct {
	CommitsPerSecond      float64 `json:"commits_per_s"`
	CommitP99Milliseconds float64 `json:"commit_p99_ms"`
	ReadP99Milliseconds   float64 `json:"read_p99_ms"`
}

// ComputeImpact evaluates the record of a recorder that ran on this machine during the trial.
func (t Trial) ComputeImpact(record history.Record) Impact {
	start := t.faultStart.Sub(record.StartTime)
	end := start + faultTime
	result := Impact{
		Trial:   t,
		Healthy: computeWindow(record.Events, start-baselineTime, start),
		Faulty:  computeWindow(record.Events, start+recoveryTime, end),
	}
	commitTimes := []time.Duration{start, end}
	for _, event := range record.Events {
		switch {
		case event.End < start || event.Start > end, event.Outcome == history.Conflict, event.Outcome == history.NotFound:
		case event.Outcome != history.OK || event.WasUnknown:
			result.FailedCallCount++
		case event.Kind == history.KindCommit:
			commitTimes = append(commitTimes, min(event.End, end))
		}
	}
	slices.Sort(commitTimes)
	for index, next := range commitTimes[1:] {
		result.MaxGapMilliseconds = max(result.MaxGapMilliseconds, (next - commitTimes[index]).Milliseconds())
	}
	return result
}

func computeWindow(events []history.Event, start, end time.Duration) Window {
	latencies := map[history.Kind][]time.Duration{}
	for _, event := range events {
		if event.Outcome == history.OK && event.End >= start && event.End < end {
			latencies[event.Kind] = append(latencies[event.Kind], event.End-event.Start)
		}
	}
	return Window{
		CommitsPerSecond:      float64(len(latencies[history.KindCommit])) / (end - start).Seconds(),
		CommitP99Milliseconds: ComputeP99Milliseconds(latencies[history.KindCommit]),
		ReadP99Milliseconds:   ComputeP99Milliseconds(latencies[history.KindRead]),
	}
}

// ComputeP99Milliseconds sorts latencies. It returns 0 if there are none.
func ComputeP99Milliseconds(latencies []time.Duration) float64 {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return float64(latencies[len(latencies)*99/100].Microseconds()) / 1000
}

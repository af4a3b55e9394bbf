package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

const testRate = 300

// newTestRun has two load hosts with one phase from second 1000 to 1020. getOutcome describes every operation.
func newTestRun(t *testing.T, getOutcome func(host, second, index int) (latency time.Duration, isOK bool)) *run {
	r := &run{latencies: load.Timeline{}}
	for host := range 2 {
		var log, reduced strings.Builder
		for second := range 20 {
			for _, kind := range kinds {
				for index := range int(testRate * kind.countPerPublish) {
					latency, isOK := getOutcome(host, second, index)
					end := time.Unix(int64(1000+second), 0).Add(latency)
					fmt.Fprintf(&log, "%d,%s,%d,%t\n", end.UnixMilli(), kind.name, latency.Microseconds(), isOK)
				}
			}
		}
		path := filepath.Join(t.TempDir(), "studio-1.csv")
		require.NoError(t, os.WriteFile(path, []byte(log.String()+"10200"), 0o600))
		command := newReduceCommand()
		command.SetOut(&reduced)
		require.NoError(t, command.RunE(command, []string{path}))
		require.NoError(t, r.addReducedLatencies(reduced.String()))
		require.NoError(t, r.addPhase(fmt.Sprint("target studio 1000 1020 ", testRate)))
	}
	return r
}

func TestLimitsApplyToThePooledOperations(t *testing.T) {
	for _, test := range []struct {
		name           string
		period         int
		latency        time.Duration
		isOK, expected bool
	}{
		{"all of one host at the limit", 1, 100 * time.Millisecond, true, true},
		{"2% of one host over the limit", 50, time.Second, true, true},
		{"4% of one host just over the limit", 25, 100*time.Millisecond + time.Microsecond, true, false},
		{"1% of one host failed", 100, time.Millisecond, false, false},
	} {
		r := newTestRun(t, func(host, _, index int) (time.Duration, bool) {
			if host == 0 && index%test.period == 0 {
				return test.latency, test.isOK
			}
			return time.Millisecond, true
		})
		target := r.findPhase("target", "studio")
		require.Equal(t, test.expected, r.isWithinLimits(target, target.start, target.end), test.name)
		target.rate *= 1.05
		require.False(t, r.isWithinLimits(target, target.start, target.end), "%s, with operations missing", test.name)
	}
}

func TestRecoveryEndsAfterTheLastRelapse(t *testing.T) {
	r := newTestRun(t, func(_, second, _ int) (time.Duration, bool) {
		return time.Millisecond, second < 2 || second > 4 && second != 12
	})
	powerLoss := &phase{workload: "studio", start: 1004, end: 1020, rate: 2 * testRate}
	require.EqualValues(t, 1013, r.findRecoveryTime(powerLoss))
}

func TestGarbageIsOverdueIfTheFileSystemsKeepGrowing(t *testing.T) {
	for reclaimDelay, expectedMissCount := range map[int]int{100: 0, 150: 1} {
		metrics := hostMetrics{}
		for second := 0; second <= 300; second += 5 {
			for name, value := range map[string]int{
				"gc_completed_cycles": 1 + second/20, "gc_garbage_age_seconds": 30,
				"store_written_bytes_total": second, "file_system_bytes": 1000 + min(second, reclaimDelay),
			} {
				require.NoError(t, metrics.addSample(fmt.Sprintln(second, name, value)))
			}
		}
		hosts := map[string][]hostMetrics{roleBlockServer: {metrics}, roleCatalog: {metrics}}
		r := &report{run: &run{hosts: hosts}, output: t.Output(), garbageDeadline: 2 * time.Minute}
		r.judgeGarbage(&phase{end: 300})
		require.Equal(t, expectedMissCount, r.missCount)
	}
}

func TestOverloadCountsOnlyTimelySuccesses(t *testing.T) {
	// One operation in three is timely, one is late and one fails.
	r := &report{output: t.Output(), run: newTestRun(t, func(_, _, index int) (time.Duration, bool) {
		return time.Duration(index%3) * time.Second, index%3 < 2
	})}
	overload := r.findPhase("target", "studio")
	r.judgeOverload(overload, overload.rate/4)
	require.Zero(t, r.missCount)
	r.judgeOverload(overload, overload.rate/2)
	require.Equal(t, len(kinds), r.missCount)
}

func TestFaultPhaseRequiresItsFault(t *testing.T) {
	r := &report{output: t.Output(), run: newTestRun(t, func(_, _, _ int) (time.Duration, bool) { return 0, true })}
	p := r.findPhase("target", "studio")
	r.judgeFault(p)
	require.Equal(t, len(kinds), r.missCount)
	r.missCount, r.results = 0, map[string][]float64{"target_faults": {1}}
	r.judgeFault(p)
	require.Zero(t, r.missCount)
}

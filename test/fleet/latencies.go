package main

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
)

// latencies has a series for each "WORKLOAD_KIND".
type latencies map[string]series

// series maps a Unix time to that second's operations.
type series map[int64]*operations

// operations describes an interval. Except for CompletedCount, an operation belongs to the interval in which it was
// scheduled, so that a backlog counts against the load that caused it.
type operations struct {
	// Histogram counts the successes by latency in microseconds, rounded up to two digits. The limits have fewer digits,
	// so the rounding never changes a verdict.
	Histogram      map[int64]int64
	FailedCount    int64
	CompletedCount int64
}

func (l latencies) getOperations(name string, second int64) *operations {
	if l[name] == nil {
		l[name] = series{}
	}
	if l[name][second] == nil {
		l[name][second] = &operations{Histogram: map[int64]int64{}}
	}
	return l[name][second]
}

func (l latencies) addLog(path string) error {
	workload, _, _ := strings.Cut(filepath.Base(path), "-")
	logged, err := load.ReadLatencyLog(path)
	for _, operation := range logged {
		name := workload + "_" + operation.Kind
		scheduled := l.getOperations(name, operation.GetScheduledTime().Unix())
		if operation.HasSucceeded {
			scheduled.Histogram[roundUpToTwoDigits(operation.Latency.Microseconds())]++
			l.getOperations(name, operation.End.Unix()).CompletedCount++
		} else {
			scheduled.FailedCount++
		}
	}
	return err
}

func roundUpToTwoDigits(value int64) int64 {
	unit := int64(1)
	for value > 100*unit {
		unit *= 10
	}
	return (value + unit - 1) / unit * unit
}

func (l latencies) addLatencies(other latencies) {
	for name, seconds := range other {
		for second, added := range seconds {
			l.getOperations(name, second).addOperations(added)
		}
	}
}

func (o *operations) addOperations(other *operations) {
	o.FailedCount += other.FailedCount
	o.CompletedCount += other.CompletedCount
	for latency, count := range other.Histogram {
		o.Histogram[latency] += count
	}
}

// sumInterval excludes the second end.
func (s series) sumInterval(start, end int64) *operations {
	sum := &operations{Histogram: map[int64]int64{}}
	for second := start; second < end; second++ {
		if s[second] != nil {
			sum.addOperations(s[second])
		}
	}
	return sum
}

func (o *operations) countSuccesses() (sum int64) {
	for _, count := range o.Histogram {
		sum += count
	}
	return sum
}

func (o *operations) getPercentile(percent int64) time.Duration {
	remaining := (o.countSuccesses()*percent + 99) / 100
	for _, latency := range slices.Sorted(maps.Keys(o.Histogram)) {
		if remaining -= o.Histogram[latency]; remaining <= 0 {
			return time.Duration(latency) * time.Microsecond
		}
	}
	return 0
}

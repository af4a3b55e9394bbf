package load

import (
	"maps"
	"slices"
	"time"
)

// Histogram counts operations by their latency in microseconds, rounded up to two digits. Latency limits have fewer
// digits, so the rounding never changes a verdict. Histograms are merged by adding their counts.
type Histogram map[int64]int64

func roundUpToTwoDigits(value int64) int64 {
	unit := int64(1)
	for value > 100*unit {
		unit *= 10
	}
	return (value + unit - 1) / unit * unit
}

// AddHistogram adds the counts of other.
func (h Histogram) AddHistogram(other Histogram) {
	for latency, count := range other {
		h[latency] += count
	}
}

// CountOperations returns the sum of the counts.
func (h Histogram) CountOperations() (sum int64) {
	for _, count := range h {
		sum += count
	}
	return sum
}

// GetPercentile returns 0 for an empty histogram.
func (h Histogram) GetPercentile(percent int64) time.Duration {
	remaining := (h.CountOperations()*percent + 99) / 100
	for _, latency := range slices.Sorted(maps.Keys(h)) {
		if remaining -= h[latency]; remaining <= 0 {
			return time.Duration(latency) * time.Microsecond
		}
	}
	return 0
}

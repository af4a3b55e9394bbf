package blockio

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	windowLength = 64
	// The percentile is recomputed once in this many samples.
	recomputeInterval = 8
	// Until a size class has samples, a request is expected to take initialLatency plus its size at 100 MB/s.
	initialLatency        = 20 * time.Millisecond
	initialLatencyPerByte = 10 * time.Nanosecond
)

// latencyTracker estimates the 95th percentile of recent requests of similar size. The zero value is ready to use.
type latencyTracker struct {
	mutex   sync.Mutex
	windows [8]*latencyWindow
}

type latencyWindow struct {
	samples     [windowLength]time.Duration
	sampleCount int
	median, p95 time.Duration
	// latestStart is the latest time at which a request was sent that has since finished.
	latestStart time.Duration
}

// findSizeClass puts sizes below 32 KiB in class 0. Each further class is 4 times as large, with the usual block sizes
// in its middle.
func (t *latencyTracker) findSizeClass(size int) int {
	return min(bits.Len(uint(size>>14))/2, len(t.windows)-1)
}

func (t *latencyTracker) addSample(size int, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	class := t.findSizeClass(size)
	if t.windows[class] == nil {
		t.windows[class] = &latencyWindow{latestStart: math.MinInt64}
	}
	window := t.windows[class]
	window.samples[window.sampleCount%windowLength] = latency
	window.sampleCount++
	if window.sampleCount < recomputeInterval || window.sampleCount%recomputeInterval == 0 {
		samples := window.samples
		sorted := samples[:min(window.sampleCount, windowLength)]
		slices.Sort(sorted)
		window.median = sorted[len(sorted)/2]
		window.p95 = sorted[min(len(sorted)*95/100+1, len(sorted)-1)]
	}
}

func computeInitialLatency(size int) time.Duration {
	return initialLatency + time.Duration(size)*initialLatencyPerByte
}

// estimateMedian is never below half of computeInitialLatency, so that cache hits do not make a read from a disk slow.
func (t *latencyTracker) estimateMedian(size int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if window := t.windows[t.findSizeClass(size)]; window != nil {
		return max(window.median, computeInitialLatency(size)/2)
	}
	return computeInitialLatency(size)
}

func (t *latencyTracker) estimateP95(size int) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	initial := computeInitialLatency(size)
	switch window := t.windows[t.findSizeClass(size)]; {
	case window == nil:
		return initial
	case window.sampleCount < recomputeInterval:
		return max(initial, window.p95)
	default:
		return window.p95
	}
}

// recordStart follows the addSample of a request that was sent at sentAt.
func (t *latencyTracker) recordStart(size int, sentAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	window := t.windows[t.findSizeClass(size)]
	window.latestStart = max(window.latestStart, sentAt)
}

func (t *latencyTracker) getLatestStart(size int) (sentAt time.Duration, hasSamples bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if window := t.windows[t.findSizeClass(size)]; window != nil {
		return window.latestStart, true
	}
	return 0, false
}

package blocks

import (
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
)

// journal/block-path-overload.md has the measurements behind these values.
const (
	// minReadCapacity is about 5 reads of 64 KiB, which cause no queue.
	minReadCapacity = 512 << 10
	// targetQueueDelay is how much the median transit time may exceed its uncongested value. A read has about five such
	// round trips in a row.
	targetQueueDelay = 4 * time.Millisecond
	// The capacity changes once in transitSampleCount gets, by 1/capacityStepDivisor.
	transitSampleCount, capacityStepDivisor = 64, 8
	// A stall of the host delays at most toleratedSlowCount medians in a row, and is no reason to admit less.
	toleratedSlowCount = 2
)

// readWindow sizes the queue of gets and walks, so that an excess waits there, where it can be shed, and not in a
// network interface or a run queue. Its signal is the transit time of the proxy's gets: their latency without the wait
// for a disk. The median covers whatever most of them share, which is the proxy's link, its CPU time and that of the
// block servers, and ignores single slow servers.
type readWindow struct {
	queue *flow.Queue

	mutex   sync.Mutex
	samples []time.Duration
	// baseline is the median transit time without congestion, or 0 before the first.
	baseline time.Duration
	// slowCount is the number of the latest medians that have all exceeded the target.
	slowCount int
}

// recordTransitTime is safe for concurrent use.
func (w *readWindow) recordTransitTime(transitTime time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.samples = append(w.samples, transitTime); len(w.samples) < transitSampleCount {
		return
	}
	slices.Sort(w.samples)
	median, statistics := w.samples[transitSampleCount/2], w.queue.GetStatistics()
	w.samples = w.samples[:0]
	capacity := statistics.Capacity
	switch {
	case w.baseline == 0 || median < w.baseline:
		w.baseline = median
	case capacity == minReadCapacity:
		// The proxy's own load does not cause this delay.
		w.baseline += (median - w.baseline) / 2
	}
	if w.slowCount++; median <= w.baseline+targetQueueDelay {
		w.slowCount = 0
	}
	switch {
	case w.slowCount > toleratedSlowCount:
		capacity = min(capacity, 2*statistics.RunningCost)
		capacity -= capacity / capacityStepDivisor
	case w.slowCount > 0:
	case statistics.WaitingCount > 0 && median <= w.baseline+targetQueueDelay/4:
		capacity += capacity / 2
	case statistics.WaitingCount > 0:
		capacity += capacity / capacityStepDivisor
	default:
		// A pause in an overload must not open the window wide.
		capacity += capacity / (capacityStepDivisor * capacityStepDivisor)
	}
	w.queue.SetCapacity(min(max(capacity, minReadCapacity), readQueueOptions.Capacity))
}

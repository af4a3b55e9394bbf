package blocks

import (
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
)

// journal/block-path-overload.md has the measurements behind these values.
const (
	// minReadCapacity is about 20 reads of 64 KiB, which carry a proxy's usual load even if its host is slow.
	minReadCapacity = 2 << 20
	// targetQueueDelay is how much the median transit time may exceed its uncongested value. A read has about five such
	// round trips in a row.
	targetQueueDelay = 5 * time.Millisecond
	// The capacity changes once in transitSampleCount gets, by 1/capacityStepDivisor.
	transitSampleCount, capacityStepDivisor = 64, 8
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
		w.baseline += (median - w.baseline) / capacityStepDivisor
	}
	if median > w.baseline+targetQueueDelay {
		capacity = min(capacity, statistics.RunningCost)
		capacity -= capacity / capacityStepDivisor
	} else {
		capacity += capacity / capacityStepDivisor
	}
	w.queue.SetCapacity(min(max(capacity, minReadCapacity), readQueueOptions.Capacity))
}

package store

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// StallCheckInterval is the period at which a store's owner calls CheckForStall.
	StallCheckInterval = 10 * time.Second
	// stallTimeout outlasts the kernel's 30 s timeout of a disk command and a reset of the device.
	stallTimeout = 2 * time.Minute
)

// stallDetector watches one kind of disk operation.
type stallDetector struct {
	startedCount, finishedCount atomic.Int64
	// Only CheckForStall uses these.
	previousFinishedCount int64
	stallDuration         time.Duration
}

func (d *stallDetector) recordStart()  { d.startedCount.Add(1) }
func (d *stallDetector) recordFinish() { d.finishedCount.Add(1) }

// measureStall returns for how long operations have been in progress while none has finished.
func (d *stallDetector) measureStall() time.Duration {
	d.stallDuration += StallCheckInterval
	finishedCount := d.finishedCount.Load()
	if finishedCount != d.previousFinishedCount || finishedCount == d.startedCount.Load() {
		d.previousFinishedCount, d.stallDuration = finishedCount, 0
	}
	return d.stallDuration
}

// CheckForStall takes the store offline if its disk hangs without returning errors. It counts its calls instead of
// reading a clock, so a pause of the process is not a stall. It never waits for the disk. Calls must not overlap.
func (d *disk) CheckForStall() {
	var stall time.Duration
	lacksDescriptors := d.index.HasWaitedForDescriptor()
	for _, detector := range []*stallDetector{&d.lookups, &d.reads, &d.writes, &d.flushes} {
		if lacksDescriptors {
			detector.stallDuration = 0
		}
		stall = max(stall, detector.measureStall())
	}
	if stall < stallTimeout {
		return
	}
	d.TakeOffline(fmt.Errorf("the disk has not completed an operation for %s", stallTimeout))
}

// TakeOffline makes every later operation fail with cause. The store then changes nothing on its disk.
func (d *disk) TakeOffline(cause error) {
	d.queue.Fail(d.index.Fail(cause))
}

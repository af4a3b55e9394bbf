package diskqueue

import (
	"math"
	"time"
)

const (
	// The initial speed lies between those of flash and of a hard disk.
	initialSeekNanoseconds, initialByteNanoseconds = 1e6, 2
	minSeekNanoseconds, minByteNanoseconds         = 1e3, 0.02
	// sampleDuration is the estimated or the measured busy time, whichever is greater, between two calibrations.
	sampleDuration = 200 * time.Millisecond
	// maxSampleRatio bounds the effect of one sample, which may include a pause of the process.
	maxSampleRatio = 16.0
	// A hard disk with the initial speed announces too short a delay, and attracts the reads of its peers. So the first
	// firstSampleDuration of busy time lowers the speed in one step, by up to maxFirstSampleRatio.
	firstSampleDuration, maxFirstSampleRatio = 30 * time.Millisecond, 5.0
)

// Cost is an amount of disk work.
type Cost struct{ Seeks, Bytes int64 }

func (c *Cost) add(other Cost, sign int64) {
	c.Seeks += sign * other.Seeks
	c.Bytes += sign * other.Bytes
}

// speedEstimator converts a Cost to disk time, and fits its two parameters to the disk's measured busy time.
type speedEstimator struct {
	seekNanoseconds, byteNanoseconds float64
	sampleCost                       Cost
	sampleBusyTime                   time.Duration
	isCalibrated                     bool
}

func (e *speedEstimator) estimateTime(cost Cost) time.Duration {
	return time.Duration(float64(cost.Seeks)*e.seekNanoseconds + float64(cost.Bytes)*e.byteNanoseconds)
}

// recordWork corrects each parameter in proportion to its part of the sample's estimate.
func (e *speedEstimator) recordWork(cost Cost, busyTime time.Duration) {
	e.sampleCost.add(cost, +1)
	e.sampleBusyTime += busyTime
	estimate := e.estimateTime(e.sampleCost)
	if !e.isCalibrated && estimate > 0 && e.sampleBusyTime >= firstSampleDuration {
		e.isCalibrated = true
		ratio := min(max(float64(e.sampleBusyTime)/float64(estimate), 1), maxFirstSampleRatio)
		e.seekNanoseconds, e.byteNanoseconds = ratio*e.seekNanoseconds, ratio*e.byteNanoseconds
		estimate = e.estimateTime(e.sampleCost)
	}
	if estimate == 0 || max(estimate, e.sampleBusyTime) < sampleDuration {
		return
	}
	ratio := min(max(float64(e.sampleBusyTime)/float64(estimate), 1/maxSampleRatio), maxSampleRatio)
	seekPart := min(float64(e.sampleCost.Seeks)*e.seekNanoseconds/float64(estimate), 1)
	// The constant term lets a parameter recover after its part has become negligible.
	e.seekNanoseconds = max(e.seekNanoseconds*math.Pow(ratio, 0.2+seekPart/2), minSeekNanoseconds)
	e.byteNanoseconds = max(e.byteNanoseconds*math.Pow(ratio, 0.2+(1-seekPart)/2), minByteNanoseconds)
	e.sampleCost, e.sampleBusyTime, e.isCalibrated = Cost{}, 0, true
}

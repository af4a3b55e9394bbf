package diskqueue

import "time"

// The RefusalDelay of requests orders them under overload. A closed loop that merely saturates the disk must not be
// ordered so: each request that ends is followed by a new one, so the queue never falls to the delay that a retry
// accepts. Unlike an overload, it has only as many new requests refused as retries are admitted.
// journal/closed-loop-on-hard-disks.md has the measurements.
const (
	// A retry accepts at most 1/retryDelayDivisor of its class's limit, and a new request more.
	retryDelayDivisor = 4
	// maxRefusalExcess bounds the memory of overloadDetector in both directions.
	maxRefusalExcess = 8
)

// saturationDelays has the least RefusalDelay of each class without an overload.
var saturationDelays = [ClassCount]time.Duration{Read: policies[Read].maxDelay, Put: policies[Put].maxDelay / 2}

// overloadDetector compares the refusals of a class's recent new requests with their admissions.
type overloadDetector struct{ refusalExcess int }

// getRefusalDelay returns the RefusalDelay that applies to request.
func (d *overloadDetector) getRefusalDelay(request Request) time.Duration {
	if d.refusalExcess > 0 {
		return request.RefusalDelay
	}
	return max(request.RefusalDelay, saturationDelays[request.Class])
}

// recordResult ignores a read that is declined, because its client asks again if no other replica is better.
func (d *overloadDetector) recordResult(request Request, isAdmitted bool) {
	switch {
	case request.RefusalDelay <= policies[request.Class].maxDelay/retryDelayDivisor:
	case isAdmitted:
		d.refusalExcess = max(d.refusalExcess-1, -maxRefusalExcess)
	case request.MaxDelay == 0:
		d.refusalExcess = min(d.refusalExcess+1, maxRefusalExcess)
	}
}

package diskqueue

import "time"

// The RefusalDelay of reads orders them under overload. A closed loop that merely saturates the disk must not be
// ordered so: each read that ends is followed by a new one, so the queue never falls to the delay that a retry accepts.
// Unlike an overload, it has only as many new reads refused as retries are admitted.
// journal/closed-loop-on-hard-disks.md has the measurements.
const (
	// maxRetryDelay separates the RefusalDelay of a retry from that of a new read.
	maxRetryDelay = 100 * time.Millisecond
	// maxRefusalExcess bounds the memory of overloadDetector in both directions.
	maxRefusalExcess = 8
)

// overloadDetector compares the refusals of recent new reads with their admissions.
type overloadDetector struct{ refusalExcess int }

func (d *overloadDetector) isOverloaded() bool { return d.refusalExcess > 0 }

// recordResult ignores a read that is declined, because its client asks again if no other replica is better.
func (d *overloadDetector) recordResult(request Request, isAdmitted bool) {
	switch {
	case request.Class != Read || request.RefusalDelay <= maxRetryDelay:
	case isAdmitted:
		d.refusalExcess = max(d.refusalExcess-1, -maxRefusalExcess)
	case request.MaxDelay == 0:
		d.refusalExcess = min(d.refusalExcess+1, maxRefusalExcess)
	}
}

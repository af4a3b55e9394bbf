package credits

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The throughput is the highest of periodCount periods, so that a stall does not shrink the windows.
	measurementPeriod = 100 * time.Millisecond
	periodCount       = 20
	// A lane is saturated after slowPeriodCount slow periods in a row. A stall ends many slow requests in only one.
	slowPeriodCount = 3
	// minShare keeps each of many proxies from waiting for single answers.
	minShare = 32
)

// lane sizes the windows of one protocol.Lane.
//
// Together they hold maxCost, so that a backlog drains quickly, until requests keep taking longer than targetLatency
// inside the replica. Then they hold the cost that it finishes in that time, which by Little's law bounds the latency
// on any hardware. journal/credit-windows.md has the measurements.
type lane struct {
	targetLatency    time.Duration
	minCost, maxCost int64

	period usage
	// recentCosts has, for each recent period, the cost that its throughput finishes in targetLatency.
	recentCosts [periodCount]int64
	// slowCount counts the slow periods, and is at least slowPeriodCount while the lane is saturated.
	slowCount int
	share     int64
}

// usage counts finished requests.
type usage struct {
	cost int64
	// timedCount and latencySum omit the requests that were suspended.
	timedCount int64
	latencySum time.Duration
}

func (u usage) getMeanLatency() time.Duration {
	return u.latencySum / time.Duration(max(u.timedCount, 1))
}

// newLanes has maxima that fit the replica's admission queues, so that requests wait at the proxies instead. A read
// waits for the commits before it, so these get little more time than it has.
func newLanes() [protocol.LaneCount]lane {
	return [...]lane{
		protocol.ReadLane:  {targetLatency: 50 * time.Millisecond, minCost: 1024, maxCost: 4096},
		protocol.WriteLane: {targetLatency: 60 * time.Millisecond, minCost: 512, maxCost: 2048},
		protocol.BulkLane:  {minCost: 8192, maxCost: 8192},
	}
}

func (l *lane) endPeriod(elapsed time.Duration) {
	shift := min(int(elapsed/measurementPeriod), periodCount)
	copy(l.recentCosts[shift:], l.recentCosts[:])
	clear(l.recentCosts[:shift])
	l.recentCosts[0] = l.period.cost * int64(l.targetLatency) / int64(elapsed)
	switch latency := l.period.getMeanLatency(); {
	case latency > l.targetLatency:
		l.slowCount++
	case l.period.timedCount == 0 && shift < periodCount:
		// The replica is stalled, or has no requests.
	case l.slowCount < slowPeriodCount || latency < l.targetLatency/2:
		l.slowCount = 0
	}
	l.period = usage{}
}

// getPeakRate returns the highest recent cost a second. The lane has a targetLatency.
func (l *lane) getPeakRate() int64 {
	return slices.Max(l.recentCosts[:]) * int64(time.Second) / int64(l.targetLatency)
}

func (l *lane) computeShare(streamCount int64) {
	total := l.maxCost
	if l.slowCount >= slowPeriodCount {
		total = min(max(slices.Max(l.recentCosts[:]), l.minCost), l.maxCost)
	}
	l.share = max(total/max(streamCount, 1), minShare)
}

package credits

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The throughput is the highest of periodCount periods, so that a short stall does not shrink the windows.
	measurementPeriod = 100 * time.Millisecond
	periodCount       = 10
	// minShare keeps each of many proxies from waiting for single answers.
	minShare = 16
)

// lane sizes the windows of one protocol.Lane. Together they hold the cost that the replica finishes in targetLatency.
// By Little's law that bounds the mean latency of a saturated replica on any hardware, and they grow by
// targetLatency over the actual latency in each period until it saturates.
type lane struct {
	targetLatency    time.Duration
	minCost, maxCost int64

	// finishedCost counts the current period.
	finishedCost int64
	// recentCosts has, for each recent period, the cost that its throughput finishes in targetLatency.
	recentCosts [periodCount]int64
	share       int64
}

// newLanes has maxima that fit the replica's admission queues, so that requests wait at the proxies instead.
func newLanes() [protocol.LaneCount]lane {
	return [...]lane{
		protocol.ReadLane:  {targetLatency: 30 * time.Millisecond, minCost: 256, maxCost: 4096},
		protocol.WriteLane: {targetLatency: 100 * time.Millisecond, minCost: 512, maxCost: 2048},
		protocol.BulkLane:  {minCost: 8192, maxCost: 8192},
	}
}

func (l *lane) endPeriod(elapsed time.Duration) {
	shift := min(int(elapsed/measurementPeriod), periodCount)
	copy(l.recentCosts[shift:], l.recentCosts[:])
	clear(l.recentCosts[:shift])
	l.recentCosts[0], l.finishedCost = l.finishedCost*int64(l.targetLatency)/int64(elapsed), 0
}

func (l *lane) computeShare(streamCount int64) {
	total := min(max(slices.Max(l.recentCosts[:]), l.minCost), l.maxCost)
	l.share = max(total/max(streamCount, 1), minShare)
}

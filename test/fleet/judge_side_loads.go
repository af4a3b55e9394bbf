package main

import (
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	minStrictRate    = 30
	maxDeliveryDelay = 100 * time.Millisecond
	// maxReorderSeconds allows for the rounding of both the scheduled and the end times to seconds.
	maxReorderSeconds = 2
)

// judgeSideLoads judges the phases of scripts/fleet_side_load.sh.
func (r *report) judgeSideLoads() {
	reorderSeconds := r.latencies.ComputeReorderSeconds()
	for _, phaseName := range []string{"merged-commits", "strict-writers", "large-commits", "followers"} {
		p := r.requirePhase(phaseName)
		if p == nil {
			continue
		}
		r.printVerdict(r.isWithinLimits(p, p.start, p.end), "%s: the main load stays within the limits", phaseName)
		name, _, _ := strings.Cut(phaseName, "-")
		r.judgeCheck(name+"_answers", 1)
		kind := name + "_publish"
		sum := r.latencies.SumAllSeconds(kind)
		count, p99 := sum.Latencies.CountOperations(), sum.Latencies.GetPercentile(99)
		if count == 0 {
			r.printVerdict(false, "%s: none succeeded, and %d failed", phaseName, sum.FailedCount)
			continue
		}
		rate := float64(count) / float64(sum.LastEndSecond+1-slices.Min(slices.Collect(maps.Keys(r.latencies[kind]))))
		isMet := reorderSeconds[kind] <= maxReorderSeconds
		switch name {
		case "merged":
			isMet = p99 <= kinds[0].p99Limit
		case "followers":
			isMet = p99 <= maxDeliveryDelay
		case "strict":
			isMet = isMet && rate >= minStrictRate
		}
		r.printVerdict(isMet && float64(sum.FailedCount) <= maxFailedShare*float64(count),
			"%s: %.1f/s p99=%s succeeded=%d failed=%d, overtaken by at most %d s",
			phaseName, rate, p99, count, sum.FailedCount, reorderSeconds[kind])
	}
}

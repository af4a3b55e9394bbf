package placement

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
)

const (
	// The history spans fillCycleCount times cycle_interval, so that it includes a whole sweep.
	fillCycleCount  = 2
	fillSampleCount = 32
)

// fillHistory holds recent samples of the cluster's fill, oldest first. Only the controller uses it.
type fillHistory struct{ samples []fillSample }

type fillSample struct {
	fill float64
	time time.Duration
}

// annotateCluster sets cluster.Fluctuation. A new store changes the fill without any upload or sweep,
// so it ends the history.
func (h *fillHistory) annotateCluster(cluster *policy.Cluster, now, cycleInterval time.Duration) {
	window, fill := fillCycleCount*cycleInterval, cluster.ComputeFill()
	h.samples = slices.DeleteFunc(h.samples, func(sample fillSample) bool {
		return cluster.IsGrowing || now-sample.time > window
	})
	isSampleDue := len(h.samples) == 0 || now-h.samples[len(h.samples)-1].time >= window/fillSampleCount
	if isSampleDue && !cluster.HasUnknownLiveness() {
		h.samples = append(h.samples, fillSample{fill, now})
	}
	lowest, highest := fill, fill
	for _, sample := range h.samples {
		lowest, highest = min(lowest, sample.fill), max(highest, sample.fill)
	}
	cluster.Fluctuation = highest - lowest
}

package gc

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// catchUpTimeout lets a replica that has just joined or returned sweep from its peers, before its backlog counts.
const catchUpTimeout = 20 * time.Second

// sweepProgress dates a worker's oldest swept cycle without its row, which trimming or a restore may have deleted.
type sweepProgress struct {
	cycle uint64
	// releaseEpoch is that of the newest release that the worker had swept at a poll since startTime, or 0.
	releaseEpoch uint64
	// startTime is that of the worker's first poll or of the last decrease of cycle, or the earlier start of its stall.
	startTime time.Duration
}

func (p *sweepProgress) recordPoll(report *protocol.PollGCRequest, control *gcpb.Control, now time.Duration) {
	cycle := findOldestSweptCycle([]*protocol.PollGCRequest{report}, control.ReleasedCycle)
	if cycle < p.cycle {
		*p = sweepProgress{startTime: now}
	}
	p.startTime = min(p.startTime, now-time.Duration(report.StallTime))
	if p.cycle = cycle; cycle == control.ReleasedCycle {
		p.releaseEpoch = control.ReleaseEpoch
	}
}

// getUndatedGarbageAge returns the highest garbage age among the workers whose swept cycle has no row. A backlog that
// began before this leader's observations counts as being as old as the cluster.
func (r *registry) getUndatedGarbageAge(reader state.Reader) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	epoch := namespace.GetEpoch(reader)
	oldestEpoch := epoch
	for _, worker := range r.workers {
		p := worker.progress
		if worker.pollTime-p.startTime >= catchUpTimeout && !cycleTable.Has(reader, state.NewKey(p.cycle)) {
			oldestEpoch = min(oldestEpoch, max(p.releaseEpoch, 1))
		}
	}
	return time.Duration(epoch-oldestEpoch) * namespace.GetSettings(reader).EpochInterval
}

package worker

import (
	"context"
	"crypto/sha256"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// fetchSweepPlan does not download the frontier of the previous plan again, which is half of a usual one.
func (w *Worker) fetchSweepPlan(ctx context.Context, cycle uint64) (*protocol.SweepPlan, error) {
	previous := w.previousPlan.Load().GetClosed()
	digest := sha256.Sum256(previous)
	plan, err := catalogclient.Call(ctx, w.options.Catalog, protocol.GetSweepPlan,
		&protocol.GetSweepPlanRequest{Cycle: cycle, KnownFrontierDigest: digest[:]})
	if err != nil {
		return nil, err
	}
	if plan.IsSinceClosedKnown {
		plan.SinceClosed = previous
	}
	w.previousPlan.Store(plan)
	return plan, nil
}

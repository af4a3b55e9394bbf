package worker

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// fetchSweepPlan downloads only the differences from the frontier of the previous plan.
func (w *Worker) fetchSweepPlan(ctx context.Context, cycle uint64) (*protocol.SweepPlan, error) {
	previous := w.previousPlan.Load()
	digest := sha256.Sum256(previous.GetClosed())
	plan, err := catalogclient.Call(ctx, w.options.Catalog, protocol.GetSweepPlan, &protocol.GetSweepPlanRequest{
		Cycle: cycle, KnownFrontierDigest: digest[:], KnownCycle: previous.GetCycle().GetNumber(),
	})
	if err == nil && plan.HasDeltas {
		err = expandDeltas(plan, previous.GetClosed())
	}
	if err != nil {
		return nil, err
	}
	w.previousPlan.Store(plan)
	return plan, nil
}

func expandDeltas(plan *protocol.SweepPlan, encodedBase []byte) error {
	base, baseError := frontier.Decode(encodedBase)
	closed, closedError := frontier.DecodeDelta(plan.Closed, base)
	sinceClosed, sinceError := frontier.DecodeDelta(plan.SinceClosed, base)
	plan.Closed, plan.SinceClosed, plan.HasDeltas = closed.Encode(), sinceClosed.Encode(), false
	return errors.Join(baseError, closedError, sinceError)
}

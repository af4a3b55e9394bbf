package worker

import (
	"context"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// sweepFromSpool sweeps the replicas that the spooled results of cycle cover.
func (w *Worker) sweepFromSpool(ctx context.Context, cycle uint64) (sweepResult, error) {
	return w.sweepCycle(ctx, cycle, w.listUnsweptReplicas(cycle), func(sweep *cycleSweep, plan *protocol.SweepPlan) error {
		live, spoolStores, err := w.spools.openLiveSet(plan, sweep.plan.Skipped)
		if err != nil {
			return err
		}
		sweep.sourceStores = spoolStores
		sweep.readKeys = func(replica localReplica) (iter.Seq2[block.Key, error], error) {
			return live.ReadKeys(replica.partition)
		}
		sweep.plan.SinceCycle, sweep.plan.Marked = plan.SinceCycle, live.Marked
		sweep.plan.SinceClosed, err = frontier.Decode(plan.SinceClosed)
		return err
	})
}

// sweepFromPeers sweeps the replicas that have no result of the released cycle, because they joined or were away during
// its mark. A peer that has swept the cycle has a row for exactly those blocks of its closed transactions that are not
// dead (R11). Its index is therefore the live set of a full pass.
func (w *Worker) sweepFromPeers(ctx context.Context, cycle uint64) (sweepResult, error) {
	replicas := w.listUnsweptReplicas(cycle)
	// The leader is asked for the plan only once some replica can use it.
	var firstRows []store.Row
	first := slices.IndexFunc(replicas, func(replica localReplica) bool {
		var err error
		firstRows, err = w.listPeerRows(ctx, replica, cycle)
		return err == nil
	})
	if first < 0 {
		return sweepResult{omittedReplicaCount: len(replicas)}, nil
	}
	firstReplica := replicas[first]
	result, err := w.sweepCycle(ctx, cycle, replicas[first:], func(sweep *cycleSweep, _ *protocol.SweepPlan) error {
		tested := frontier.SweepState{}.Advance(cycle, sweep.plan.Closed, sweep.plan.Skipped)
		sweep.readKeys = func(replica localReplica) (iter.Seq2[block.Key, error], error) {
			rows, err := firstRows, error(nil)
			if replica != firstReplica {
				rows, err = w.listPeerRows(ctx, replica, cycle)
			}
			return func(yield func(block.Key, error) bool) {
				for _, row := range rows {
					// The peer's rows of a skipped family may be dead here, and must not become missing rows.
					if tested.Covers(row.Key) && !yield(row.Key, nil) {
						return
					}
				}
			}, err
		}
		return nil
	})
	result.omittedReplicaCount += first
	return result, err
}

func (w *Worker) listPeerRows(ctx context.Context, replica localReplica, cycle uint64) ([]store.Row, error) {
	if w.directive.Load().ReleasedCycle != cycle {
		return nil, errcode.Conflict.Errorf("cycle=%d is no longer the newest released one", cycle)
	}
	return w.options.ListSweptRows(ctx, replica.store.ID(), replica.partition, cycle)
}

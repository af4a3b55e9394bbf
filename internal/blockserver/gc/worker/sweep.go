package worker

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// localReplica is a partition replica on one of this server's stores.
type localReplica struct {
	store      *store.Store
	partition  block.PartitionID
	sweptCycle uint64
	// seenRevision is the highest catalog revision that the store had seen when the replica was listed.
	seenRevision uint64
}

// listReplicas omits offline stores, which must not hold back S.
func (w *Worker) listReplicas() []localReplica {
	var replicas []localReplica
	for _, localStore := range w.options.Stores.ListOpenStores() {
		if localStore.Err() != nil {
			continue
		}
		revision := localStore.GetRevision()
		for _, replica := range localStore.ListReplicas() {
			replicas = append(replicas, localReplica{localStore, replica.Partition, replica.SweepState.Cycle, revision})
		}
	}
	return replicas
}

type sweepResult struct {
	blockCount, byteCount uint64
	sweptReplicaCount     int
	// omittedReplicaCount counts the replicas that were not swept, and firstFailure says why.
	omittedReplicaCount int
	firstFailure        error
}

// cycleSweep is the input of R10 for one cycle.
type cycleSweep struct {
	plan            store.SweepPlan
	catalogRevision uint64
	// readKeys returns the ascending live keys of a replica's partition. It reads from the disks of sourceStores.
	readKeys     func(localReplica) (iter.Seq2[block.Key, error], error)
	sourceStores []*store.Store
}

// sourceOpener completes a cycleSweep with a source of live keys.
type sourceOpener func(*cycleSweep, *protocol.SweepPlan) error

func (w *Worker) listUnsweptReplicas(cycle uint64) []localReplica {
	return slices.DeleteFunc(w.listReplicas(), func(replica localReplica) bool { return replica.sweptCycle >= cycle })
}

// sweepCycle sweeps replicas, which are behind cycle. An error means that trying the same cycle again may succeed.
// The replicas are listed before the plan is requested, because heartbeats keep raising the stores' revisions.
func (w *Worker) sweepCycle(
	ctx context.Context, cycle uint64, replicas []localReplica, openSource sourceOpener,
) (sweepResult, error) {
	if len(replicas) == 0 {
		return sweepResult{}, nil
	}
	var sweep *cycleSweep
	plan, err := w.fetchSweepPlan(ctx, cycle)
	if err == nil {
		sweep, err = prepareSweep(plan, openSource)
	} else if !errors.Is(err, errcode.NotFound) {
		return sweepResult{}, err
	}
	if err != nil {
		return sweepResult{omittedReplicaCount: len(replicas), firstFailure: err}, nil
	}
	slices.SortStableFunc(replicas, func(left, right localReplica) int {
		return cmp.Compare(left.partition, right.partition)
	})
	result, err := w.sweepReplicas(ctx, sweep, replicas)
	if result.sweptReplicaCount == 0 {
		return result, err
	}
	for _, localStore := range w.options.Stores.ListOpenStores() {
		if localStore.Err() == nil {
			result.firstFailure = cmp.Or(result.firstFailure, localStore.Flush())
		}
	}
	w.updateQuarantines(ctx)
	return result, err
}

func prepareSweep(plan *protocol.SweepPlan, openSource sourceOpener) (*cycleSweep, error) {
	closed, err := frontier.Decode(plan.Closed)
	if err != nil {
		return nil, err
	}
	sweep := &cycleSweep{catalogRevision: plan.CatalogRevision, plan: store.SweepPlan{
		Cycle:     plan.Cycle.GetNumber(),
		Closed:    closed,
		Skipped:   appendFamilies(nil, plan.SkippedFamilies...),
		DryRun:    plan.DryRun,
		LastLease: block.LeaseID(plan.LastLease),
	}}
	return sweep, openSource(sweep, plan)
}

func (w *Worker) sweepReplicas(ctx context.Context, sweep *cycleSweep, replicas []localReplica) (sweepResult, error) {
	var result sweepResult
	for _, replica := range replicas {
		if !sweep.plan.DryRun && w.directive.Load().Paused {
			return result, errcode.Conflict.Errorf("garbage collection is paused")
		}
		err := w.runBackgroundStep(ctx, replica.store, func() error {
			freed, err := runUnlessOffline(w.options.Scheduler, func() (store.SweepResult, error) {
				return sweep.sweepReplica(replica)
			}, append([]*store.Store{replica.store}, sweep.sourceStores...)...)
			if err != nil {
				result.omittedReplicaCount++
				result.firstFailure = cmp.Or(result.firstFailure, err)
				return nil
			}
			result.sweptReplicaCount++
			result.blockCount += uint64(freed.FreedCount)
			result.byteCount += uint64(freed.FreedBytes)
			if !sweep.plan.DryRun {
				w.sweptReplicaCount.Add(1)
				w.freedBlockCount.Add(uint64(freed.FreedCount))
				w.freedBytes.Add(uint64(freed.FreedBytes))
			}
			return nil
		})
		if err != nil {
			return result, err
		}
	}
	return result, nil
}

// runUnlessOffline runs operation, and stops waiting for it once one of stores is offline. A read from a disk that
// hangs cannot be canceled, and would keep the server's other stores from being swept.
func runUnlessOffline[T any](
	scheduler sched.Scheduler, operation func() (T, error), stores ...*store.Store,
) (T, error) {
	var result, zero T
	var operationError error
	if err := checkOnline(stores); err != nil {
		return zero, err
	}
	finished := sched.NewSignal()
	scheduler.Go(func() {
		result, operationError = operation()
		finished.Notify()
	})
	for !scheduler.Wait(context.Background(), finished, store.StallCheckInterval) {
		if err := checkOnline(stores); err != nil {
			return zero, err
		}
	}
	return result, operationError
}

func checkOnline(stores []*store.Store) (err error) {
	for _, localStore := range stores {
		err = cmp.Or(err, localStore.Err())
	}
	return err
}

func (s *cycleSweep) sweepReplica(replica localReplica) (store.SweepResult, error) {
	if s.catalogRevision < replica.seenRevision {
		// A catalog that was rolled back does not know the newest versions, and would free their blocks.
		return store.SweepResult{}, errcode.Conflict.Errorf(
			"the catalog is at revision=%d, and the store has seen revision=%d",
			s.catalogRevision, replica.seenRevision)
	}
	keys, err := s.readKeys(replica)
	if err != nil {
		return store.SweepResult{}, err
	}
	replica.store.RecordRevision(s.catalogRevision)
	return replica.store.Sweep(replica.partition, s.plan, keys)
}

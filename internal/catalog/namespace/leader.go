package namespace

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// RunLeader advances the epoch and runs the due tasks until ctx ends. It is called while this replica is the leader.
func (s *Service) RunLeader(ctx context.Context) {
	scheduler := s.options.Scheduler
	epochAdvanced := sched.NewSignal()
	// Tasks have their own goroutine, so that a long purge delays no epoch.
	group := sched.NewGroup(scheduler, 0)
	group.Go(func() error {
		s.runTasksOfEachEpoch(ctx, epochAdvanced)
		return nil
	})
	group.Go(func() error {
		s.logFailure(ctx, "search for entries with many attributes", s.searchCostlyRows(ctx))
		return nil
	})
	group.Go(func() error {
		s.runIndexer(ctx)
		return nil
	})
	group.Go(func() error {
		s.runSnapshotSchedules(ctx)
		return nil
	})
	for ctx.Err() == nil {
		// The epoch is read before the wait, so it has lasted a whole interval when the proposal ends it (R3).
		var epoch uint64
		interval := time.Second
		err := s.readLocal(func(reader state.Reader) {
			epoch, interval = GetEpoch(reader), GetSettings(reader).EpochInterval
		})
		if s.epochTimer.waitForEpochEnd(ctx, scheduler, epoch, interval) == nil && err == nil {
			s.logFailure(ctx, "advance epoch", s.advanceEpoch(ctx, epoch))
			epochAdvanced.Notify()
		}
	}
	_ = group.Wait() // The tasks return no error.
}

// epochTimer sums the time for which this replica has led during one epoch, so that short terms also end it. The time
// between its terms does not count, because no lease can be renewed without a leader.
type epochTimer struct {
	epoch       uint64
	elapsedTime time.Duration
}

func (t *epochTimer) waitForEpochEnd(
	ctx context.Context, scheduler sched.Scheduler, epoch uint64, interval time.Duration,
) error {
	if t.epoch != epoch {
		*t = epochTimer{epoch: epoch}
	}
	startTime := scheduler.Now()
	if err := sched.Sleep(ctx, scheduler, max(interval-t.elapsedTime, 0)); err != nil {
		t.elapsedTime += scheduler.Now() - startTime
		return err
	}
	t.elapsedTime = 0
	return nil
}

// advanceEpoch proposes the end of fromEpoch, with the results of a scan of the leases and directory clones.
func (s *Service) advanceEpoch(ctx context.Context, fromEpoch uint64) error {
	command := &catalogpb.AdvanceEpoch{FromEpoch: fromEpoch, MinimumObservedEpoch: fromEpoch}
	err := s.readLocal(func(reader state.Reader) {
		var leaseCount uint64
		for key, row := range liveLeases.Scan(reader, nil, nil) {
			leaseCount++
			command.MinimumObservedEpoch = min(command.MinimumObservedEpoch, row.ObservedEpoch)
			if row.ExpiryEpoch <= fromEpoch && len(command.ExpiringLeases) < batchRowCount {
				command.ExpiringLeases = append(command.ExpiringLeases, key.Uint64(0))
			}
		}
		s.counters.liveLeases.Store(leaseCount)
		for key, row := range directoryClones.Scan(reader, nil, nil) {
			command.MinimumObservedEpoch = min(command.MinimumObservedEpoch, row.ObservedEpoch)
			_, isRunning := s.cloneRuns.Load(newCloneKey(row.User, row.Attempt))
			if !isRunning && len(command.OrphanedClones) < batchRowCount {
				command.OrphanedClones = append(command.OrphanedClones, key.Uint64(0))
			}
		}
	})
	if err != nil {
		return err
	}
	_, err = advanceEpochCommand.Propose(ctx, s.options.Database, command)
	return err
}

// readLocal reads this replica's state, which may be stale.
func (s *Service) readLocal(read func(state.Reader)) error {
	return s.options.Database.ReadLocal(func(reader state.Reader) error {
		read(reader)
		return nil
	})
}

// logFailure reports a step that the next epoch repeats.
func (s *Service) logFailure(ctx context.Context, step string, err error) {
	if err != nil && ctx.Err() == nil {
		s.options.Logger.Warn("catalog leader step failed", "step", step, "error", err)
	}
}

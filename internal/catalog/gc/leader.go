package gc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// A worker is unreachable once it has missed missedPollLimit polls and minWorkerTimeout has passed.
	missedPollLimit  = 6
	minWorkerTimeout = 3 * time.Second
	// A shard gets another worker after speculationPollCount polls and minSpeculationDelay, plus the time that the
	// operator's mark rate requires for maxShardNodes.
	speculationPollCount = 12
	minSpeculationDelay  = 10 * time.Second
	maxShardNodes        = maxShardReferences / 256
	// Replicas that are behind cause at most maxRecentFullPasses within recentCycleCount cycles.
	maxRecentFullPasses, recentCycleCount = 2, 4
	// If minInterruptedPercent of the servers have lost a result, 42% of the partitions have no replica that can sweep.
	minInterruptedPercent = 75
	// A periodic cycle waits up to sweepPollCount polls for the sweeps of the previous one. It would otherwise follow an
	// older S and repeat that cycle's mark, which makes it late for the next one in turn.
	sweepPollCount = 3
	// A new leader waits warmUpPollCount poll intervals to learn the swept cycles and the shards in progress.
	warmUpPollCount = 2
	// A family can be marked whole, so a cycle_interval of seconds would spend ever more time on a growing one. The next
	// periodic cycle therefore waits delayPerRoot for each root of this one.
	// maxCycleDelay bounds how much later space returns.
	delayPerRoot  = 200 * time.Microsecond
	maxCycleDelay = 8 * time.Second
)

// RunLeader drives cycles until ctx ends. It derives each step from the replicated state, so it continues wherever
// the previous leader stopped.
func (s *Service) RunLeader(ctx context.Context) {
	scheduler := s.options.Scheduler
	workers := newRegistry()
	startTime := scheduler.Now()
	workers.sweepDeadline = startTime
	s.registry.Store(workers)
	s.earliestBeginTime.Store(int64(startTime))
	for ctx.Err() == nil {
		pollInterval := time.Second // unless the settings are readable
		err := s.options.Database.ReadLocal(func(reader state.Reader) error {
			pollInterval = s.getPollInterval(reader)
			return errors.Join(s.proposeFreedTotals(ctx, reader), s.proposeRelease(ctx, reader))
		})
		workers.expireWorkers(scheduler.Now() - max(missedPollLimit*pollInterval, minWorkerTimeout))
		if scheduler.Now()-startTime >= warmUpPollCount*pollInterval {
			workers.isComplete.Store(true)
			err = errors.Join(err, s.advanceMarking(ctx))
		}
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("garbage collection step failed", "error", err)
		}
		scheduler.Wait(ctx, s.wakeup, pollInterval)
	}
}

// advanceMarking takes a new snapshot for each step, so that a step sees the effect of the previous one.
func (s *Service) advanceMarking(ctx context.Context) error {
	database := s.options.Database
	return errors.Join(
		database.ReadLocal(func(reader state.Reader) error { return s.abandonInterruptedCycle(ctx, reader) }),
		database.ReadLocal(func(reader state.Reader) error { return s.proposeBegin(ctx, reader) }),
		database.ReadLocal(func(reader state.Reader) error { return s.proposePlan(ctx, reader) }),
		database.ReadLocal(func(reader state.Reader) error {
			s.assignShards(reader)
			return nil
		}),
	)
}

func (s *Service) assignShards(reader state.Reader) {
	delay := max(speculationPollCount*s.getPollInterval(reader), minSpeculationDelay)
	if rate := getControl(reader).MarkRate; rate != 0 {
		delay += time.Duration(maxShardNodes/rate) * time.Second
	}
	s.registry.Load().assignShards(listUnfinishedShards(reader), s.options.Scheduler.Now(), delay)
}

// abandonInterruptedCycle ends a mark during which most servers have restarted. The spools are not synced, so after a
// power loss the cycle would free nothing, and the rest of its mark would only delay the next one.
func (s *Service) abandonInterruptedCycle(ctx context.Context, reader state.Reader) error {
	cycle := getMarkingCycle(reader, getControl(reader))
	if cycle == nil {
		return nil
	}
	reports, restartCount := s.registry.Load().listReports(), 0
	for _, report := range reports {
		if report.GetInterruptedCycle() == cycle.Id.Number {
			restartCount++
		}
	}
	if restartCount < block.ReplicaCount || 100*restartCount < minInterruptedPercent*len(reports) {
		return nil
	}
	_, err := abandonCycleCommand.Propose(ctx, s.options.Database, cycle.Id)
	if err == nil {
		s.options.Logger.Warn("abandoned a garbage collection cycle", "cycle", cycle.Id.Number,
			"restarted_server_count", restartCount)
	}
	return err
}

func (s *Service) proposeBegin(ctx context.Context, reader state.Reader) error {
	control := getControl(reader)
	current := namespace.GetSettings(reader)
	isDelayed := control.Request == nil && (s.options.Scheduler.Now() < time.Duration(s.earliestBeginTime.Load()) ||
		namespace.GetEpoch(reader) < control.BeginEpoch+current.CountEpochs(current.GetCycleSpacing()))
	if isDelayed || !isCycleDue(reader, control) {
		return nil
	}
	reports := s.registry.Load().listReports()
	if len(reports) == 0 {
		// Nothing could mark the cycle, and S would be chosen without knowing any replica.
		return nil
	}
	oldestSweptCycle := findOldestSweptCycle(selectServedReports(reader, control, reports), control.ReleasedCycle)
	if control.Request == nil && oldestSweptCycle < control.ReleasedCycle && control.LastCycle == control.ReleasedCycle &&
		s.options.Scheduler.Now() < s.registry.Load().sweepDeadline {
		return nil
	}
	command := &gcpb.BeginCycle{
		Id:               &protocol.CycleID{Number: namespace.GetNextCycle(reader), Nonce: s.options.Scheduler.Uint64()},
		OldestSweptCycle: oldestSweptCycle,
	}
	if state.GetLevel(reader) >= feature.Level3 {
		command.IsSpaceLow = s.registry.Load().growth.isSpaceLow(s.options.MeasureSpace(reader), control.CompleteCycle)
		command.Time = s.options.Scheduler.WallTime().UnixNano()
	}
	_, err := beginCycleCommand.Propose(ctx, s.options.Database, command)
	return err
}

// selectServedReports returns the reports of the servers that the next cycle must serve. After repeated full passes, it
// omits those that need another: passes that fail, such as for lack of space, must not keep the others from sweeping.
func selectServedReports(
	reader state.Reader, control *gcpb.Control, reports []*protocol.PollGCRequest,
) []*protocol.PollGCRequest {
	current := slices.DeleteFunc(slices.Clone(reports), func(report *protocol.PollGCRequest) bool {
		return !isUsableSinceCycle(reader, control, report.GetOldestSweptCycle())
	})
	fullPassCount := 0
	for age := range min(recentCycleCount, control.LastCycle) {
		if cycle := getCycle(reader, control.LastCycle-age); cycle != nil && cycle.SinceCycle == 0 && !cycle.DryRun {
			fullPassCount++
		}
	}
	if len(current) > 0 && fullPassCount >= maxRecentFullPasses {
		return current
	}
	return reports
}

func (s *Service) proposePlan(ctx context.Context, reader state.Reader) error {
	cycle := getMarkingCycle(reader, getControl(reader))
	if cycle == nil || cycle.ShardCount != 0 {
		return nil
	}
	deferred := &deferrals{reader: reader, cycle: cycle}
	deferred.allowAdditions(min(maxSmallFamilyVersions, s.options.MaxShardVersions))
	boundaries, rootCount, err := findShardBoundaries(ctx, reader, cycle, s.options.MaxShardVersions,
		s.registry.Load().countWorkers(), deferred)
	if err != nil {
		return err
	}
	s.earliestBeginTime.Store(int64(s.options.Scheduler.Now() + min(time.Duration(rootCount)*delayPerRoot, maxCycleDelay)))
	s.options.Logger.Debug("marking", "cycle", cycle.Id.Number, "since_cycle", cycle.SinceCycle,
		"shard_count", len(boundaries)+1)
	_, err = planCycleCommand.Propose(ctx, s.options.Database, &gcpb.PlanCycle{
		Id: cycle.Id, Boundaries: boundaries, DeferredFamilies: deferred.added,
	})
	return err
}

func (s *Service) proposeRelease(ctx context.Context, reader state.Reader) error {
	if len(listReleasableCycles(reader, getControl(reader))) == 0 {
		return nil
	}
	_, err := releaseCyclesCommand.Propose(ctx, s.options.Database, &protocol.Empty{})
	s.registry.Load().sweepDeadline = s.options.Scheduler.Now() + sweepPollCount*s.getPollInterval(reader)
	return err
}

// proposeFreedTotals logs the totals of all workers that have freed more, in one entry.
func (s *Service) proposeFreedTotals(ctx context.Context, reader state.Reader) error {
	command := &gcpb.RecordFreed{}
	for _, report := range s.registry.Load().listReports() {
		total := &gcpb.FreedTotal{Address: report.Address, Incarnation: report.Incarnation, FreedBytes: report.FreedBytes}
		if countUnrecordedBytes(reader, total) > 0 {
			command.Totals = append(command.Totals, total)
		}
	}
	if len(command.Totals) == 0 {
		return nil
	}
	_, err := recordFreedCommand.Propose(ctx, s.options.Database, command)
	return err
}

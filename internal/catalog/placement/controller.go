package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// maxBatchSize bounds the partitions of one log entry, so that it does not delay commits.
	maxBatchSize  = 512
	minPassGap    = 10 * time.Millisecond
	scanGapFactor = 4
	// maxScanGap keeps a stall of the process during a scan from being multiplied by scanGapFactor.
	maxScanGap = 750 * time.Millisecond
	// passPeriodPerPartition keeps the passes that no event has started to about 3% of a core.
	passPeriodPerPartition = 50 * time.Microsecond
	// downtimeRecordCount is how many times an outage is recorded in the log before it reaches repair_delay.
	downtimeRecordCount = 64
)

// proposal appends one command to the log.
type proposal func(context.Context, *state.Database) error

func newProposal[Request any](command state.Command[Request, protocol.Empty], request *Request) proposal {
	return func(ctx context.Context, database *state.Database) error {
		_, err := command.Propose(ctx, database, request)
		return err
	}
}

// RunLeader runs the controller and the monitor until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.endTerm()
	sched.RunAll(ctx, s.options.Scheduler, s.runController, s.runMonitor)
}

func (s *Service) runController(ctx context.Context) {
	scheduler := s.options.Scheduler
	for ctx.Err() == nil {
		start := scheduler.Now()
		proposals, err := s.planPass()
		gap := max(minPassGap, computeScanGap(scheduler.Now()-start))
		for index := 0; index < len(proposals) && err == nil; index++ {
			if err = proposals[index](ctx, s.options.Database); err == nil {
				s.changed.Notify()
			}
		}
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cluster map update failed", "error", err)
		}
		scheduler.Wait(ctx, nil, gap)
		scheduler.Wait(ctx, s.changed, max(s.getNextPassTime(start)-scheduler.Now(), 0))
	}
}

// computeScanGap returns the pause after a scan of the whole map, which bounds the scans' share of a core
// and of the mutex.
func computeScanGap(scanDuration time.Duration) time.Duration {
	return min(scanGapFactor*scanDuration, maxScanGap)
}

func (s *Service) getNextPassTime(previousStart time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := previousStart + max(s.detector.interval, time.Duration(len(s.clusterMap.partitions))*passPeriodPerPartition)
	if s.growthDeadline > previousStart {
		return min(next, s.growthDeadline)
	}
	return next
}

// endTerm discards everything that heartbeats reported, which would be stale in a later term.
func (s *Service) endTerm() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detector.isLeading = false
	s.detector.serverLists, s.summary = serverLists{}, nil
	clear(s.sessions)
	for _, server := range s.clusterMap.servers {
		s.clusterMap.clearReports(server)
	}
	s.writable.Store(nil)
}

// planPass publishes the writable partitions and returns the commands to propose. The policy runs without the mutex.
func (s *Service) planPass() (proposals []proposal, err error) {
	err = s.options.Database.ReadLocal(func(reader state.Reader) error {
		unlock := s.lockMap(reader)
		now := s.options.Scheduler.Now()
		s.updateLiveness(now)
		cluster, routes := s.buildSnapshot(), s.clusterMap.listRoutes()
		formerMemberUpdates := s.clusterMap.planFormerMemberUpdates(cluster.Stores)
		serverUpdates, adoptions := s.planServerUpdates(now), s.clusterMap.planAdoptions()
		serverUpdates = slices.Concat(serverUpdates, s.planStoreRecords(reader), s.planSpaceSample(reader, cluster))
		s.fills.annotateCluster(cluster, now, s.settings.CycleInterval)
		isAwaitingServers := cluster.IsGrowing || s.detector.isAwaitingServers(now)
		maintenanceNames := s.maintenanceNames
		unlock()

		writable := findWritableRoutes(cluster, routes)
		writable.maintenanceNames = maintenanceNames
		s.recordStandbyOffer(writable.Writable, now)
		s.writable.Store(writable)
		s.moves.annotateStores(cluster, now)
		plan := policy.ComputePlan(cluster, s.options.Scheduler)
		s.moves.recordMoves(cluster, plan, now)
		plan.Creations = chooseCreations(plan.Creations, adoptions, isAwaitingServers)
		s.recordPlan(plan, formerMemberUpdates)
		// Replacements go first: of two updates of one partition, only the first takes effect.
		for batch := range slices.Chunk(append(encodeReplacements(plan.Replacements), formerMemberUpdates...), maxBatchSize) {
			proposals = append(proposals, newProposal(updatePartitionsCommand, &placementpb.UpdatePartitions{Updates: batch}))
		}
		proposals = slices.Concat(proposals,
			s.encodeCreations(reader, len(cluster.Partitions), plan.Creations), serverUpdates)
		return nil
	})
	return proposals, err
}

func (s *Service) recordPlan(plan policy.Plan, formerMemberUpdates []*placementpb.PartitionUpdate) {
	if len(plan.Replacements)+len(plan.Creations) > 0 {
		reasonCounts := map[policy.Reason]int{}
		for _, replacement := range plan.Replacements {
			reasonCounts[replacement.Reason]++
		}
		s.options.Logger.Info("changing the cluster map",
			"new_partition_count", len(plan.Creations), "replacement_counts", reasonCounts)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.backlog = plan.Backlog
	s.statistics.CreatedPartitionCount += uint64(len(plan.Creations))
	s.statistics.ReplacementCount += uint64(len(plan.Replacements))
	for _, update := range formerMemberUpdates {
		if update.GetRelease() != nil {
			s.statistics.ReleaseCount++
		}
	}
}

// planServerUpdates records outages, and declares the stores of removed servers lost.
func (s *Service) planServerUpdates(now time.Duration) []proposal {
	var proposals []proposal
	for _, server := range s.clusterMap.servers {
		row, delay := server.row, s.settings.RepairDelay
		liveness, downtime := s.detector.getLiveness(server, now)
		recorded := time.Duration(row.Downtime)
		switch {
		case liveness == policy.Down && row.State == protocol.ServerState_SERVER_STATE_REMOVED &&
			s.shouldDeclareLost(server, downtime):
			registration := proto.CloneOf(row.Registration)
			registration.Stores = nil
			proposals = append(proposals, newProposal(registerServerCommand,
				&placementpb.RegisterServer{ExpectedVersion: row.Version, Registration: registration}))
		case liveness == policy.Up && recorded > 0, recorded <= delay && downtime > recorded+delay/downtimeRecordCount:
			proposals = append(proposals, newProposal(recordDowntimeCommand,
				&placementpb.RecordDowntime{Server: row.Registration.Name, Downtime: int64(downtime)}))
		}
	}
	return proposals
}

func encodeReplacements(replacements []policy.Replacement) []*placementpb.PartitionUpdate {
	var updates []*placementpb.PartitionUpdate
	for _, replacement := range replacements {
		updates = append(updates, &placementpb.PartitionUpdate{
			Partition: uint32(replacement.Partition), ExpectedVersion: replacement.Version,
			Kind: &placementpb.PartitionUpdate_Replace_{Replace: &placementpb.PartitionUpdate_Replace{
				OldStore: uint64(replacement.Old), NewStore: uint64(replacement.New),
				IsPlanned: replacement.Reason.IsPlanned(), IsRevocable: replacement.Reason == policy.MemberDown,
			}},
		})
	}
	return updates
}

// encodeCreations returns the commands that add creations to a map of partitionCount partitions.
func (s *Service) encodeCreations(reader state.Reader, partitionCount int, creations []policy.Creation) []proposal {
	if len(creations) == 0 {
		return nil
	}
	sweepState := s.options.GetReleasedSweepState(reader).LimitSize()
	initialState := &protocol.InitialSweepState{Encoded: sweepState.Encode()}
	var proposals []proposal
	for batch := range slices.Chunk(creations, maxBatchSize) {
		command := &placementpb.CreatePartitions{
			ExpectedPartitionCount: uint64(partitionCount), InitialCycle: sweepState.Cycle, InitialSweepState: initialState,
		}
		for _, creation := range batch {
			members := &placementpb.CreatePartitions_Members{ExcludedRack: creation.ExcludedRack}
			for _, store := range creation.Members {
				if store != 0 {
					members.Stores = append(members.Stores, uint64(store))
				}
			}
			command.Partitions = append(command.Partitions, members)
		}
		proposals = append(proposals, newProposal(createPartitionsCommand, command))
		partitionCount += len(batch)
	}
	return proposals
}

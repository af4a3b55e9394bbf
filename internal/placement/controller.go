package placement

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/protocol"
	"github.com/timbrel-animation/cowstore/internal/state"
)

const (
	// maxBatchSize bounds the partitions of one log entry, so that it does not delay commits.
	maxBatchSize = 512
	// Between passes the controller sleeps for minPassGap, and for passGapFactor times the duration of the last one.
	// That bounds its share of a core, and of the mutex, at any cluster size.
	minPassGap    = 10 * time.Millisecond
	passGapFactor = 4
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

// RunLeader runs the controller until ctx ends.
func (s *Service) RunLeader(ctx context.Context) {
	defer s.endTerm()
	scheduler := s.options.Scheduler
	for ctx.Err() == nil {
		var proposals []proposal
		var gap, interval time.Duration
		err := s.readLocalMap(func(reader state.Reader) error {
			start := scheduler.Now()
			proposals = s.planPass(reader)
			gap, interval = max(minPassGap, passGapFactor*(scheduler.Now()-start)), s.detector.interval
			// A pause of the process must not be multiplied.
			gap = min(gap, s.detector.getTimeout()/2)
			return nil
		})
		for index := 0; index < len(proposals) && err == nil; index++ {
			if err = proposals[index](ctx, s.options.Database); err == nil {
				s.recordProgress()
			}
		}
		if err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cluster map update failed", "error", err)
		}
		scheduler.Wait(ctx, nil, gap)
		scheduler.Wait(ctx, s.changed, max(interval-gap, 0))
	}
}

// recordProgress notes that a proposal was committed, which shows that this leader is not stalled.
func (s *Service) recordProgress() {
	s.changed.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detector.recordActivity(s.clusterMap.servers, s.options.Scheduler.Now())
}

// endTerm discards everything that heartbeats reported, which would be stale in a later term.
func (s *Service) endTerm() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.detector.isLeading, s.detector.downServers = false, nil
	clear(s.sessions)
	for _, server := range s.clusterMap.servers {
		s.clusterMap.clearReports(server)
	}
	s.writable.Store(nil)
}

// planPass publishes the writable partitions and returns the commands to propose. It requires the mutex.
func (s *Service) planPass(reader state.Reader) []proposal {
	now := s.options.Scheduler.Now()
	s.detector.recordActivity(s.clusterMap.servers, now)
	s.detector.updateDownServers(s.clusterMap.servers, now)
	cluster := s.buildSnapshot()
	s.publishWritable(cluster)
	plan := policy.ComputePlan(cluster, s.options.Scheduler)
	return slices.Concat(
		s.planPartitionUpdates(cluster, plan.Replacements), s.planCreations(reader, plan.Creations), s.planServerUpdates(now))
}

// planServerUpdates records outages, and declares the stores of a removed server lost once it is down.
func (s *Service) planServerUpdates(now time.Duration) []proposal {
	var proposals []proposal
	for _, server := range s.clusterMap.servers {
		row, delay := server.row, s.settings.RepairDelay
		liveness, downtime := s.detector.getLiveness(server, now)
		recorded := time.Duration(row.Downtime)
		switch {
		case liveness == policy.Down && row.State == protocol.ServerState_SERVER_STATE_REMOVED && len(server.stores) > 0:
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

// planPartitionUpdates puts replacements first: of two updates of one partition, only the first takes effect.
func (s *Service) planPartitionUpdates(cluster *policy.Cluster, replacements []policy.Replacement) []proposal {
	var updates []*placementpb.PartitionUpdate
	reasonCounts := map[policy.Reason]int{}
	for _, replacement := range replacements {
		update := s.clusterMap.getPartition(uint32(replacement.Partition)).newUpdate()
		update.Kind = &placementpb.PartitionUpdate_Replace_{Replace: &placementpb.PartitionUpdate_Replace{
			OldStore: uint64(replacement.Old), NewStore: uint64(replacement.New),
			IsPlanned: replacement.Reason.IsPlanned(), IsRevocable: replacement.Reason == policy.MemberDown,
		}}
		updates = append(updates, update)
		reasonCounts[replacement.Reason]++
		s.statistics.ReplacementCount++
	}
	if len(replacements) > 0 {
		s.options.Logger.Info("replacing partition members", "reason_counts", reasonCounts)
	}
	for _, partition := range s.clusterMap.partitions {
		if update := partition.planFormerMemberUpdate(cluster.Stores); update != nil {
			updates = append(updates, update)
			if update.GetRelease() != nil {
				s.statistics.ReleaseCount++
			}
		}
	}
	var proposals []proposal
	for batch := range slices.Chunk(updates, maxBatchSize) {
		proposals = append(proposals, newProposal(updatePartitionsCommand, &placementpb.UpdatePartitions{Updates: batch}))
	}
	return proposals
}

func (s *Service) planCreations(reader state.Reader, creations []policy.Creation) []proposal {
	if len(creations) == 0 {
		return nil
	}
	s.options.Logger.Info("creating partitions", "partition_count", len(creations))
	s.statistics.CreatedPartitionCount += uint64(len(creations))
	sweepState := s.options.GetReleasedSweepState(reader)
	initialState := &protocol.InitialSweepState{Encoded: sweepState.Encode()}
	var proposals []proposal
	partitionCount := len(s.clusterMap.partitions)
	for batch := range slices.Chunk(creations, maxBatchSize) {
		command := &placementpb.CreatePartitions{
			ExpectedPartitionCount: uint64(partitionCount), InitialCycle: sweepState.Cycle, InitialSweepState: initialState,
		}
		for _, creation := range batch {
			members := &placementpb.CreatePartitions_Members{ExcludedRack: creation.ExcludedRack}
			for _, store := range creation.Members {
				members.Stores = append(members.Stores, uint64(store))
			}
			command.Partitions = append(command.Partitions, members)
		}
		proposals = append(proposals, newProposal(createPartitionsCommand, command))
		partitionCount += len(batch)
	}
	return proposals
}

package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// buildSnapshot converts the map and the heartbeats to the input of package policy. It requires the mutex, and its
// result does not. Cluster.Partitions is parallel to clusterMap.partitions.
func (s *Service) buildSnapshot() *policy.Cluster {
	now := s.options.Scheduler.Now()
	cluster := &policy.Cluster{
		Partitions: make([]policy.Partition, len(s.clusterMap.partitions)), ReplicasPerStore: s.options.ReplicasPerStore,
		RepairDelay: s.settings.RepairDelay, MinFreeBytes: int64(s.settings.BlockSize), IsGrowing: now < s.growthDeadline,
		IsPaused: s.clusterMap.repairControl.isPaused,
	}
	faultDurations := s.options.ListFaultDurations()
	for _, server := range s.clusterMap.servers {
		liveness, downtime := s.detector.getLiveness(server, now)
		faultDuration, isFaulty := faultDurations[server.row.Registration.Address]
		if s.isDownByFault(server, faultDurations, now) {
			liveness, downtime = policy.Down, faultDuration
		}
		isFaulty = isFaulty || s.detector.isUnreachable(server)
		isInMaintenance := s.isInMaintenance(server)
		for _, store := range server.stores {
			liveness, downtime := liveness, downtime
			if store.isOpening() {
				liveness, downtime = policy.Down, downtime+time.Duration(store.usage.OpeningTime)
			}
			store.index = len(cluster.Stores)
			cluster.Stores = append(cluster.Stores, &policy.Store{
				Index: store.index, ID: block.StoreID(store.id),
				Machine: server.row.Registration.Machine, Rack: server.row.Registration.Rack,
				Liveness: liveness, Downtime: downtime, IsDraining: !store.isActive(), IsInMaintenance: isInMaintenance,
				EarlierDowntime: server.outages.getDowntime(now - downtime),
				IsUnreliable:    server.outages.isFlapping(now, cluster.RepairDelay) || isFaulty,
				UsedBytes:       store.usage.GetUsedBytes(), FreeBytes: store.usage.GetFreeBytes(),
				PutLatency: time.Duration(store.usage.GetPutLatency()),
			})
		}
	}
	members := make([][block.ReplicaCount]policy.Member, len(cluster.Partitions))
	for index, partition := range s.clusterMap.partitions {
		cluster.Partitions[index] = partition.buildSnapshot(cluster.Stores, members[index][:0])
	}
	return cluster
}

// isDownByFault reports whether server sends heartbeats, and has failed its checks for repair_delay.
func (s *Service) isDownByFault(server *serverEntry, faultDurations map[string]time.Duration, now time.Duration) bool {
	faultDuration, isFaulty := faultDurations[server.row.Registration.Address]
	return isFaulty && faultDuration >= s.settings.RepairDelay && s.detector.isUp(server, now)
}

// listFaultyServers returns ServerHeartbeatResponse.FaultyServers.
func (s *Service) listFaultyServers(now time.Duration) (names []string) {
	faultDurations := s.options.ListFaultDurations()
	for _, server := range s.clusterMap.servers {
		if s.isDownByFault(server, faultDurations, now) {
			names = append(names, server.row.Registration.Name)
		}
	}
	return names
}

// memberSummary is what a partition's row and its members' reports imply. It is cached inline, because following the
// pointers to 460,000 reports would dominate every scan of a large map.
type memberSummary struct {
	isValid bool
	// partition has neither list, and members have no Store: those refer to one snapshot.
	partition                    policy.Partition
	members                      [block.ReplicaCount]policy.Member
	stores                       [block.ReplicaCount]*storeEntry
	unavailableCount             int64
	isUnaudited, hasSkippedPeers bool
}

func (p *partitionEntry) getMemberSummary() *memberSummary {
	summary := &p.summary
	if summary.isValid {
		return summary
	}
	*summary = memberSummary{
		isValid: true,
		partition: policy.Partition{
			ID: block.PartitionID(p.row.Id), Version: p.row.Version, ExcludedRack: p.row.ExcludedRack,
		},
	}
	for index, member := range p.members {
		report := member.report
		summary.stores[index] = member.store
		summary.members[index] = policy.Member{
			AcceptsPuts: report.GetWritableGeneration() == p.row.Generation,
			IsCurrent:   p.isCurrent(member), IsComplete: p.isComplete(member), MissingCount: report.GetMissingCount(),
		}
		summary.partition.BlockCount = max(summary.partition.BlockCount, report.GetBlockCount()+report.GetMissingCount())
		summary.partition.Bytes = max(summary.partition.Bytes, report.GetLiveBytes())
		if report.GetSync() != nil && report.MissingCount == 0 {
			summary.members[index].Bytes = report.LiveBytes
		}
		// A store that has returned since an earlier sync round may hold the blocks.
		if p.isCurrent(member) {
			summary.unavailableCount = max(summary.unavailableCount, report.GetUnavailableCount())
		}
		summary.isUnaudited = summary.isUnaudited || report.GetIsUnaudited()
		summary.hasSkippedPeers = summary.hasSkippedPeers || report.GetSync().GetHasSkippedPeers()
	}
	return summary
}

// buildSnapshot appends the members to memberBuffer.
func (p *partitionEntry) buildSnapshot(stores []*policy.Store, memberBuffer []policy.Member) policy.Partition {
	summary := p.getMemberSummary()
	snapshot := summary.partition
	snapshot.Members = append(memberBuffer, summary.members[:len(p.members)]...)
	for index := range snapshot.Members {
		snapshot.Members[index].Store = stores[summary.stores[index].index]
	}
	for index, former := range p.formerMembers {
		row := p.row.FormerMembers[index]
		snapshot.FormerMembers = append(snapshot.FormerMembers, policy.FormerMember{
			Store: stores[former.store.index], Substitute: block.StoreID(row.Substitute),
			IsComplete: row.IsComplete && former.report.GetMissingCount() == 0, IsReleased: isReleased(row),
			IsStalled: p.isHeldByUnreadableBlock(former),
		})
		snapshot.BlockCount = max(snapshot.BlockCount, former.report.GetBlockCount())
		snapshot.Bytes = max(snapshot.Bytes, former.report.GetLiveBytes())
	}
	snapshot.Bytes = cmp.Or(snapshot.MeasureUpMembers(), snapshot.Bytes)
	return snapshot
}

// isCurrent reports whether member has a row for every acknowledged block. By R5, that holds for the first members of a
// partition until a sync round starts, and a planned move does not change it for the members that stay.
func (p *partitionEntry) isCurrent(member *replicaEntry) bool {
	result := member.report.GetSync()
	return result.GetSyncRound() == p.row.SyncRound && (result != nil || block.IsFirstGeneration(p.row.Generation))
}

// isComplete reports whether member has finished a sync that began at the current generation and sync round, and lacks
// only blocks that no peer has.
func (p *partitionEntry) isComplete(member *replicaEntry) bool {
	report := member.report
	return report.GetSync().GetGeneration() == p.row.Generation && p.isCurrent(member) &&
		report.MissingCount == report.UnavailableCount
}

// hasCompleteMembers reports whether three members have every block.
func (p *partitionEntry) hasCompleteMembers() bool {
	return len(p.members) == block.ReplicaCount && !slices.ContainsFunc(p.members, func(member *replicaEntry) bool {
		return !p.isComplete(member) || member.report.MissingCount > 0
	})
}

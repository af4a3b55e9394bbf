package placement

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// unknownBlockCount stands for the size of a partition that no store has reported to this leader. It exceeds the rows
// that a sync can list.
const unknownBlockCount = 1_000_000_000

// summary is the state of the block servers and of replication.
type summary struct {
	// The summary may be reused at mapVersion until expiry.
	mapVersion uint64
	expiry     time.Duration

	isBootstrapping bool
	// servers omits the removed servers that hold nothing.
	servers []*protocol.ServerInfo
	// runningRemovedNames names those omitted servers that send heartbeats.
	runningRemovedNames []string
	// unregisteredRefusals describes the running servers that have never been accepted.
	unregisteredRefusals []string
	// stores has the failed ones too.
	stores []*protocol.StoreInfo
	// writeError is why no partition is writable.
	writeError        error
	damagedPartitions []uint32
	// freeBytes is what uploads may still use on the active servers.
	freeBytes int64
	trend     *protocol.SpaceTrend
	copyBacklog

	underReplicatedBlockCount, unavailableBlockCount int64
	// Partitions that lack a member, that have an unaudited one, and in which a member has not listed every peer.
	vacantPartitionCount, unauditedPartitionCount, unsyncedPartitionCount int
	// Partitions whose copies are all on servers that are down, and unaudited ones of which no store reports a copy.
	unreadablePartitionCount, lostPartitionCount int
}

// getSummary requires the mutex. It reuses a recent result, so that status requests cannot starve heartbeats.
func (s *Service) getSummary() *summary {
	start := s.options.Scheduler.Now()
	if s.summary == nil || s.summary.mapVersion != s.clusterMap.version || start >= s.summary.expiry {
		s.summary = s.computeSummary()
		end := s.options.Scheduler.Now()
		s.summary.expiry = end + computeScanGap(end-start)
	}
	return s.summary
}

func (s *Service) computeSummary() *summary {
	cluster := s.buildSnapshot()
	result := &summary{mapVersion: s.clusterMap.version, isBootstrapping: cluster.IsBootstrapping()}
	_, result.writeError = policy.FindWritable(cluster)
	owners := make([]replicaOwner, len(cluster.Stores))
	storeCounts := s.countStoresByFileSystem()
	slowStores := s.newSlowStoreDetector(cluster)
	shortfalls := make([]int64, len(cluster.Stores))
	if slices.ContainsFunc(cluster.Stores, func(store *policy.Store) bool { return store.IsDraining }) {
		shortfalls = policy.MeasureDrainShortfall(cluster, s.options.Scheduler)
	}
	result.unregisteredRefusals = s.listUnregisteredRefusals()
	for _, server := range s.clusterMap.servers {
		info, stores := s.describeServer(server), s.describeStores(server, storeCounts)
		result.servers, result.stores = append(result.servers, info), append(result.stores, stores...)
		for index, store := range server.stores {
			owners[store.index] = replicaOwner{info, stores[index]}
			stores[index].DrainShortfallBytes = shortfalls[store.index]
			if store.isActive() {
				result.freeBytes += store.usage.GetFreeBytes() / max(1, storeCounts[newFileSystemID(server, store.usage)])
			}
			if info.Up {
				stores[index].Slowness = slowStores.describeSlowness(store.usage)
			}
		}
	}
	result.trend = fitSpaceTrend(s.clusterMap.spaceHistory, s.sampleSpace(cluster))
	result.trend.FreeBytes = result.freeBytes
	isAwaitingServers := s.detector.isAwaitingServers(s.options.Scheduler.Now())
	for index, partition := range s.clusterMap.partitions {
		result.addPartition(partition, &cluster.Partitions[index], owners, s.clusterMap.eraBase)
		if partition.isUnreadable(cluster.Stores) && !partition.isEmptyStandby(&cluster.Partitions[index]) {
			result.unreadablePartitionCount++
			if !partition.hasReportedCopy() {
				result.underReplicatedBlockCount += unknownBlockCount
			}
		}
		incrementIf(&result.lostPartitionCount,
			partition.getMemberSummary().isUnaudited && !isAwaitingServers && !partition.hasAuditedCopy())
	}
	for _, owner := range owners {
		owner.addStoreToServer()
	}
	result.servers = slices.DeleteFunc(result.servers, func(info *protocol.ServerInfo) bool {
		isUnused := info.State == protocol.ServerState_SERVER_STATE_REMOVED && info.MemberCount+info.FormerMemberCount == 0
		if isUnused && info.Up {
			result.runningRemovedNames = append(result.runningRemovedNames, info.Registration.Name)
		}
		return isUnused
	})
	return result
}

// fileSystemID identifies a file system in the cluster. The host is that of the server's address, because the servers
// of a development cluster share a host and name different machines.
type fileSystemID struct{ host, device string }

func newFileSystemID(server *serverEntry, usage *protocol.StoreUsage) fileSystemID {
	host, _, _ := net.SplitHostPort(server.row.Registration.Address)
	return fileSystemID{host, usage.GetDevice()}
}

// countStoresByFileSystem counts the stores that report the size of each file system as their capacity.
func (s *Service) countStoresByFileSystem() map[fileSystemID]int64 {
	counts := map[fileSystemID]int64{}
	for _, server := range s.clusterMap.servers {
		for _, store := range server.stores {
			if store.usage.GetDevice() != "" && server.row.State != protocol.ServerState_SERVER_STATE_REMOVED {
				counts[newFileSystemID(server, store.usage)]++
			}
		}
	}
	return counts
}

func (s *Service) describeServer(server *serverEntry) *protocol.ServerInfo {
	info := &protocol.ServerInfo{Registration: server.row.Registration, State: server.row.State}
	info.Up, info.InMaintenance = s.detector.isUp(server, s.options.Scheduler.Now()), s.isInMaintenance(server)
	if info.Up {
		info.StoreErrors = server.contact.storeErrors
		if s.detector.isUnreachable(server) {
			info.ProbeError = server.probe.err.Error()
		}
		// A failed store counts through its partitions, until they have three copies again.
		info.Current = info.ProbeError == "" && !server.contact.mayBeStale && !server.hasOverdueHeartbeat()
	} else {
		info.Refusal = s.getRefusal(info.Registration.Name)
		if info.State == protocol.ServerState_SERVER_STATE_REMOVED && !server.isRemovalForced {
			info.LastCopyCount = s.countLastCopies(server.stores, matchAnyServer)
		}
	}
	return info
}

// replicaOwner is where the replicas of one registered store are counted.
type replicaOwner struct {
	server *protocol.ServerInfo
	store  *protocol.StoreInfo
}

func (o replicaOwner) addStoreToServer() {
	server, store := o.server, o.store
	server.CapacityBytes += store.CapacityBytes
	server.UsedBytes += store.UsedBytes
	server.MemberCount += store.MemberCount
	server.FormerMemberCount += store.FormerMemberCount
	server.IncompleteMoveCount += store.IncompleteMoveCount
	server.UnreadableMoveCount += store.UnreadableMoveCount
	server.AwaitingFullPassCount += store.AwaitingFullPassCount
	server.DrainShortfallBytes += store.DrainShortfallBytes
	if store.IsOpening {
		server.Current, server.OpeningStores = false, append(server.OpeningStores, store.Directory)
	}
}

// countEndangeredPartitions returns an upper bound of the partitions in which no running store has some block.
func (s *summary) countEndangeredPartitions() int64 {
	return int64(max(len(s.damagedPartitions), s.unreadablePartitionCount, s.unauditedPartitionCount))
}

func (s *summary) addPartition(
	partition *partitionEntry, snapshot *policy.Partition, owners []replicaOwner, eraBase uint64,
) {
	summary := partition.getMemberSummary()
	s.copyBacklog.addPartition(partition, snapshot)
	for index, member := range snapshot.Members {
		owner := owners[member.Store.Index]
		owner.store.MemberCount++
		if slices.ContainsFunc(partition.formerMembers, partition.isHeldByUnreadableBlock) {
			owner.store.UnreadableMoveCount++
		}
		isMoveDestination := index == len(snapshot.Members)-1 && snapshot.IsMoving()
		if !isMoveDestination && (!member.IsCurrent || member.MissingCount > 0) {
			owner.server.Current = false
		}
	}
	for _, former := range partition.formerMembers {
		store := owners[former.store.index].store
		store.FormerMemberCount++
		if !partition.hasCompleteMembers() {
			store.IncompleteMoveCount++
		}
		if partition.isHeldByUnreadableBlock(former) {
			store.UnreadableMoveCount++
		}
		if partition.isAwaitingFullPass(former.store, eraBase) {
			store.AwaitingFullPassCount++
		}
	}
	s.underReplicatedBlockCount += snapshot.CountUnderReplicatedBlocks()
	s.unavailableBlockCount += summary.unavailableCount
	if mayHaveLostBlocks(snapshot) {
		s.damagedPartitions = append(s.damagedPartitions, partition.row.Id)
	}
	incrementIf(&s.vacantPartitionCount, len(partition.members) < block.ReplicaCount)
	incrementIf(&s.unauditedPartitionCount, summary.isUnaudited)
	incrementIf(&s.unsyncedPartitionCount, summary.hasSkippedPeers)
}

func incrementIf(counter *int, condition bool) {
	if condition {
		*counter++
	}
}

// ReportStatus adds the block servers, the state of replication and alerts to status. It clears status.Healthy unless
// every block server is up and current, every block has three copies and uploads are accepted, and never sets it.
func (s *Service) ReportStatus(reader state.Reader, status *protocol.ClusterStatus) {
	defer s.lockMap(reader)()
	result := s.getSummary()
	isHealthy := !result.isBootstrapping && result.writeError == nil && result.underReplicatedBlockCount == 0 &&
		result.vacantPartitionCount+result.unauditedPartitionCount+result.unsyncedPartitionCount == 0
	for _, server := range result.servers {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{
			Name: server.Registration.Name, Role: protocol.BlockServerRole, Address: server.Registration.Address,
			Up: server.Up, Current: server.Current, Rack: server.Registration.Rack,
			UsedBytes: server.UsedBytes, CapacityBytes: server.CapacityBytes, FailedStoreCount: int64(len(server.StoreErrors)),
		})
		status.UsedBytes += uint64(server.UsedBytes)
		status.CapacityBytes += uint64(server.CapacityBytes)
		isHealthy = isHealthy && server.Current
	}
	status.Healthy = status.Healthy && isHealthy
	status.UnderReplicatedBlocks = uint64(result.underReplicatedBlockCount)
	status.Alerts = append(status.Alerts, result.listAlerts(s.settings, s.clusterMap.repairControl)...)
}

func (s *Service) handleListServers(ctx context.Context, _ *protocol.Empty) (*protocol.ListServersResponse, error) {
	if err := s.WaitForServers(ctx); err != nil {
		return nil, err
	}
	response := &protocol.ListServersResponse{}
	return response, s.readMap(ctx, func(state.Reader) error {
		result := s.getSummary()
		response.Servers, response.Trend = result.servers, result.trend
		return nil
	})
}

package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// filterLostBlockPartitions returns those of ids in which a block that no replica has is lost, not merely unavailable.
func (s *Service) filterLostBlockPartitions(ids []uint32) []uint32 {
	now := s.options.Scheduler.Now()
	if len(ids) == 0 || s.detector.isAwaitingServers(now) {
		return nil
	}
	var offlinePartitions []uint32
	for _, server := range s.clusterMap.servers {
		partitions, isKnown := s.listOfflineCopies(server)
		if !isKnown {
			return nil
		}
		offlinePartitions = append(offlinePartitions, partitions...)
	}
	isDown := func(replica *replicaEntry) bool { return !s.detector.isUp(replica.store.server, now) }
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool {
		partition := s.clusterMap.getPartition(id)
		return partition == nil || !partition.hasListedEveryCopy() || slices.Contains(offlinePartitions, id) ||
			slices.ContainsFunc(slices.Concat(partition.members, partition.formerMembers), isDown)
	})
}

// listOfflineCopies returns the partitions of which the failed stores of server may have a copy. isKnown is false if
// server may have a copy that neither they, its reports nor the map account for.
func (s *Service) listOfflineCopies(server *serverEntry) (partitions []uint32, isKnown bool) {
	row, latest, isUp := server.row, server.contact, s.detector.isUp(server, s.options.Scheduler.Now())
	switch {
	case !isUp && row.State == removedState && len(server.stores) == 0:
		return nil, true
	case latest == nil:
		isUnlisted := func(store *protocol.ServerRegistration_Store) bool {
			return !hasListedCopies(findStoreRecord(row, store.Id), store.BootId)
		}
		if len(row.StoreRecords) == 0 || slices.ContainsFunc(row.Registration.Stores, isUnlisted) {
			return nil, false
		}
	// A registration is applied before the store errors and reports of its heartbeat are recorded.
	case slices.ContainsFunc(server.stores, (*storeEntry).isOpening), server.hasOverdueHeartbeat(),
		!proto.Equal(latest.registration, row.Registration):
		return nil, false
	case len(latest.storeErrors) == 0:
		return nil, true
	}
	failedCount := 0
	for _, record := range s.listStoreRecords(server) {
		if s.clusterMap.isRegistered(record.Id) {
			continue
		}
		if failedCount++; !isUp && !isKept(record) {
			continue
		}
		if record.ListedBootId == 0 {
			return nil, false
		}
		partitions = append(partitions, record.LostPartitions...)
	}
	return partitions, latest == nil || failedCount >= len(latest.storeErrors)
}

// hasListedCopies reports whether the map has listed every copy of the store in its boot bootID. record may be nil.
func hasListedCopies(record *placementpb.StoreRecord, bootID uint64) bool {
	return bootID != 0 && record.GetListedBootId() == bootID
}

// mayHaveUnlistedCopies requires that the server of store is up, with the registration of its row.
func (m *clusterMap) mayHaveUnlistedCopies(store *storeEntry) bool {
	for id, replica := range store.replicas {
		if partition := m.getPartition(id); replica.report.GetHasCopy() &&
			(partition == nil || slices.Contains(partition.unlisted, replica)) {
			return true
		}
	}
	return store.usage == nil || store.isOpening()
}

// hasListedEveryCopy reports whether each member has copied what any store that reports the partition has.
func (p *partitionEntry) hasListedEveryCopy() bool {
	summary := p.getMemberSummary()
	isRegistered := func(replica *replicaEntry) bool { return replica.store.isRegistered() }
	return !slices.ContainsFunc(p.unlisted, isRegistered) && !summary.hasSkippedPeers &&
		!slices.ContainsFunc(p.members, func(member *replicaEntry) bool { return !p.isComplete(member) })
}

// isUnreadable reports whether the partition may have blocks, and every store that may have a copy is down.
func (p *partitionEntry) isUnreadable(stores []*policy.Store) bool {
	mayHaveBlocks := false
	for _, replicas := range [][]*replicaEntry{p.members, p.formerMembers} {
		for _, replica := range replicas {
			switch liveness := stores[replica.store.index].Liveness; {
			case liveness == policy.Down:
				// A report's block count may be stale, so even a count of 0 proves nothing.
				mayHaveBlocks = true
			case liveness == policy.Unknown || replica.report.GetHasCopy():
				return false
			}
		}
	}
	return mayHaveBlocks
}

// hasReportedCopy reports whether the leader knows the size of any copy.
func (p *partitionEntry) hasReportedCopy() bool {
	return slices.ContainsFunc(slices.Concat(p.members, p.formerMembers), func(replica *replicaEntry) bool {
		return replica.report.GetHasCopy()
	})
}

// hasAuditedCopy reports whether a store has a copy from which the unaudited members will learn the partition's blocks.
func (p *partitionEntry) hasAuditedCopy() bool {
	return slices.ContainsFunc(slices.Concat(p.members, p.formerMembers, p.unlisted), func(replica *replicaEntry) bool {
		return replica.store.isRegistered() && replica.report.GetHasCopy() && !replica.report.IsUnaudited
	})
}

package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// filterLostBlockPartitions returns those of ids in which a block that no replica has is lost, not merely unavailable.
func (s *Service) filterLostBlockPartitions(ids []uint32) []uint32 {
	now := s.options.Scheduler.Now()
	if len(ids) == 0 || s.detector.isAwaitingServers(now) ||
		slices.ContainsFunc(s.clusterMap.servers, s.mayHaveUnreportedCopies) {
		return nil
	}
	isDown := func(replica *replicaEntry) bool { return !s.detector.isUp(replica.store.server, now) }
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool {
		partition := s.clusterMap.getPartition(id)
		return partition == nil || !partition.hasListedEveryCopy() ||
			slices.ContainsFunc(slices.Concat(partition.members, partition.formerMembers), isDown)
	})
}

// mayHaveUnreportedCopies reports whether server may have a store whose partitions are unknown: one that has failed, or
// any if the server has sent no heartbeat in this term. One such store defers the conclusion for all partitions.
func (s *Service) mayHaveUnreportedCopies(server *serverEntry) bool {
	if !s.detector.isUp(server, s.options.Scheduler.Now()) {
		if server.row.State == protocol.ServerState_SERVER_STATE_REMOVED {
			return len(server.stores) > 0
		}
		if server.contact == nil {
			return true
		}
	}
	// A registration is applied before the store errors and reports of its heartbeat are recorded.
	return len(server.contact.storeErrors) > 0 || slices.ContainsFunc(server.stores, (*storeEntry).isOpening) ||
		server.hasOverdueHeartbeat() || !proto.Equal(server.contact.registration, server.row.Registration)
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

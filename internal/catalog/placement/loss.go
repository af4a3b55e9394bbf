package placement

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// filterLostBlockPartitions returns those of ids in which a block that no replica has is lost, not merely unavailable.
func (s *Service) filterLostBlockPartitions(ids []uint32) []uint32 {
	if len(ids) == 0 || s.detector.isAwaitingServers(s.options.Scheduler.Now()) ||
		slices.ContainsFunc(s.clusterMap.servers, s.mayHaveUnreportedCopies) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ids), func(id uint32) bool {
		partition := s.clusterMap.getPartition(id)
		return partition == nil || !partition.hasListedEveryCopy()
	})
}

// mayHaveUnreportedCopies reports whether server has a store that may return. The map does not record which partitions
// a failed store had, so one such store defers the conclusion for all of them.
func (s *Service) mayHaveUnreportedCopies(server *serverEntry) bool {
	if !s.detector.isUp(server, s.options.Scheduler.Now()) {
		return server.row.State != protocol.ServerState_SERVER_STATE_REMOVED || len(server.stores) > 0
	}
	// A registration is applied before the store errors and reports of its heartbeat are recorded.
	return len(server.contact.storeErrors) > 0 || slices.ContainsFunc(server.stores, (*storeEntry).isOpening) ||
		!proto.Equal(server.contact.registration, server.row.Registration)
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

package placement

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
)

// standbyUploadPeriod outlasts the 3 s for which a client uses standby routes, and the put that it has begun then.
const standbyUploadPeriod = 10 * time.Second

// recordStandbyOffer notes the standby partitions that are offered to clients.
func (s *Service) recordStandbyOffer(writable policy.Writable, now time.Duration) {
	if !writable.IsStandby {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range writable.ListPartitions() {
		if partition := s.clusterMap.getPartition(uint32(id)); partition != nil {
			partition.standbyUploadDeadline = now + standbyUploadPeriod
		}
	}
}

// isEmptyStandby reports whether every copy of a standby partition was reported empty after its last possible upload.
func (p *partitionEntry) isEmptyStandby(snapshot *policy.Partition) bool {
	mayHaveBlocks := func(replica *replicaEntry) bool {
		report, latest := replica.report, replica.store.server.contact
		return !report.GetHasCopy() || report.BlockCount+report.MissingCount > 0 || report.IsUnaudited ||
			latest == nil || latest.time < p.standbyUploadDeadline
	}
	return snapshot.IsStandby() && !slices.ContainsFunc(slices.Concat(p.members, p.formerMembers), mayHaveBlocks)
}

package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// removalRecord tracks a server that the operator has removed. If it is down, that declares its disks lost: the routes
// omit its copies until it returns.
type removalRecord struct {
	isCanceled bool
	// omissionTimes holds when the catalog last served each partition's route without the server.
	omissionTimes map[block.PartitionID]time.Duration
	// relistedPartitions have listed the server since the cancellation, so the removal explains no later omission.
	relistedPartitions map[block.PartitionID]bool
}

func (s *storageOracle) recordRemoval(server string) {
	if s.removals[server] == nil {
		s.removals[server] = &removalRecord{omissionTimes: map[block.PartitionID]time.Duration{}}
	}
	s.removals[server].isCanceled, s.removals[server].relistedPartitions = false, map[block.PartitionID]bool{}
}

func (s *storageOracle) cancelRemoval(server string) {
	if removal := s.removals[server]; removal != nil {
		removal.isCanceled = true
	}
}

func (s *storageOracle) observeRoutes(routes []*protocol.Route) {
	for _, route := range routes {
		partition, replicas := block.PartitionID(route.Partition), slices.Concat(route.Members, route.FormerMembers)
		for server, removal := range s.removals {
			if slices.ContainsFunc(replicas, func(replica *protocol.Replica) bool { return replica.Address == server }) {
				removal.relistedPartitions[partition] = removal.isCanceled
			} else if !removal.relistedPartitions[partition] {
				removal.omissionTimes[partition] = s.Now()
			}
		}
	}
}

// isExplainedByRemoval reports whether err names a block that still has a copy, and whose every copy a removal has kept
// out of the routes during an operation that began at startTime.
func (s *storageOracle) isExplainedByRemoval(err error, startTime time.Duration) bool {
	for key := range s.protection.blocks {
		if !strings.Contains(err.Error(), fmt.Sprintf("block %s serves an intact copy", key.ID)) {
			continue
		}
		holders := s.listHolders(key)
		return len(holders) > 0 && !slices.ContainsFunc(holders, func(server string) bool {
			// The operation may have joined a download in progress.
			return !s.removals[server].wasOmittedSince(key.Partition, startTime-catalogTimeout)
		})
	}
	return false
}

// wasOmittedSince accepts a nil removalRecord.
func (r *removalRecord) wasOmittedSince(partition block.PartitionID, startTime time.Duration) bool {
	return r != nil && r.omissionTimes[partition] > max(startTime, 0)
}

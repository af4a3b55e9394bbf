package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Adopted without its holders, a partition would get empty members and be reported as lost.
func TestAdoptionWaitsForServersThatTheBackupDoesNotList(t *testing.T) {
	h := newHarness(t, 3, 1)
	partitionCount := len(h.clusterMap.partitions)
	reportCopy := func(request *protocol.ServerHeartbeatRequest, partitionID int) {
		request.Reports = append(request.Reports, &protocol.PartitionReport{
			Store: request.Usage[0].Store, Partition: uint32(partitionID), HasCopy: true,
		})
		h.sendHeartbeats()
		h.runPass()
	}
	h.endTerm()
	h.sendHeartbeats()
	reportCopy(h.requests[0], partitionCount+2)

	unlisted := newHeartbeat(3, 1)
	h.requests = append(h.requests, unlisted)
	h.sendHeartbeats()
	reportCopy(unlisted, partitionCount+1)
	for range 3 {
		h.now += h.detector.getTimeout()
		h.sendHeartbeats()
	}
	h.runPass()
	require.Equal(t, []uint64{unlisted.Usage[0].Store}, h.clusterMap.partitions[partitionCount].row.Members)
}

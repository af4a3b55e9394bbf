package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestReportOnAnotherServersStoreIsIgnored(t *testing.T) {
	h := newHarness(t, 3, 1)
	h.requests[0].Reports = []*protocol.PartitionReport{
		{Store: h.requests[1].Usage[0].Store, Partition: 1, MissingCount: 5},
	}
	h.sendHeartbeats()
	require.True(t, h.getStatus().Healthy)
}

func TestNewLeaderCountsUnreportedPartitionsAsUnderReplicated(t *testing.T) {
	h := newHarness(t, 3, 1)
	h.endTerm()
	for range 100 {
		h.now += h.detector.interval
		h.runPass()
	}
	require.GreaterOrEqual(t, h.getStatus().UnderReplicatedBlocks, uint64(1<<20))
}

func TestMapOfNewEraHasNoRowsOfThePreviousOne(t *testing.T) {
	h, restored := newHarness(t, 4, 1), newHarness(t, 3, 1)
	restored.machine.ApplyAndRewrite(nil, block.RevisionStride, nil, func(tx *state.Tx) { SkipEras(tx, 1) })
	require.NoError(t, restored.options.Database.ReadLocal(func(reader state.Reader) error {
		h.lockMap(reader)()
		return nil
	}))
	require.Len(t, h.clusterMap.servers, 3)
	require.Len(t, h.clusterMap.partitions, len(restored.clusterMap.partitions))
}

func TestCommandsOnAbsentRowsChangeNothing(t *testing.T) {
	h := newHarness(t, 3, 1)
	version := h.clusterMap.version
	_, err := recordDowntimeCommand.Propose(t.Context(), h.options.Database, &placementpb.RecordDowntime{Server: "absent"})
	require.ErrorIs(t, err, errcode.NotFound)
	h.applyProposals(newProposal(updatePartitionsCommand,
		&placementpb.UpdatePartitions{Updates: []*placementpb.PartitionUpdate{{Partition: 1000}}}))
	require.Equal(t, version, h.clusterMap.version)
}

func TestMoveIsIncompleteUntilTheNewMemberHasSynced(t *testing.T) {
	h := newHarness(t, 4, 1)
	_, err := h.handleSetServerState(t.Context(),
		&protocol.SetServerStateRequest{Name: "server-0", State: protocol.ServerState_SERVER_STATE_DRAINING})
	require.NoError(t, err)
	h.runPass()
	draining := h.computeSummary().servers[0]
	require.Positive(t, draining.FormerMemberCount)
	require.Equal(t, draining.FormerMemberCount, draining.IncompleteMoveCount)
	h.sendHeartbeats()
	require.Zero(t, h.computeSummary().servers[0].IncompleteMoveCount)
}

func TestAddressOfAReplacementIsNotDown(t *testing.T) {
	h := newHarness(t, 3, 1)
	h.requests[0] = newHeartbeat(3, 1)
	replacement := h.requests[0]
	replacement.Registration.Address, h.requests = "server-0", h.requests[1:]
	for range 100 {
		h.now += h.detector.interval
		h.sendHeartbeats()
	}
	h.requests = append(h.requests, replacement)
	h.sendHeartbeats()
	require.Equal(t, []string{"server-0"}, h.detector.downServers)
	require.Empty(t, h.detector.downAddresses)
}

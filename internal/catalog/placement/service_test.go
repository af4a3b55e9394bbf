package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/placementpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// restartServer gives the first store of a server a new boot ID.
func (h *harness) restartServer(index int) {
	request := h.requests[index]
	request.Incarnation++
	request.Registration.Stores[0].BootId++
	h.sendHeartbeats()
}

func TestDelayedHeartbeatOfAnEarlierProcessIsIgnored(t *testing.T) {
	h := newHarness(t, 3, 1)
	delayed := proto.CloneOf(h.requests[0])
	delayed.Sequence += 100
	h.restartServer(0)
	version := h.clusterMap.version
	response, err := h.handleHeartbeat(t.Context(), delayed)
	require.NoError(t, err)
	require.NotEqual(t, delayed.Session, response.Session)
	h.sendHeartbeats()
	require.Equal(t, version, h.clusterMap.version)
	require.True(t, h.getStatus().Healthy)
}

func TestNameOrStoreOfARunningServerIsRefused(t *testing.T) {
	h := newHarness(t, 3, 1)
	sameName, sameStore := newHeartbeat(3, 1), newHeartbeat(4, 1)
	sameName.Registration.Name = h.requests[0].Registration.Name
	sameStore.Registration.Stores[0].Id = 1
	for _, request := range []*protocol.ServerHeartbeatRequest{sameName, sameStore} {
		response, err := h.handleHeartbeat(t.Context(), request)
		require.NoError(t, err)
		request.Session = response.Session
		_, err = h.handleHeartbeat(t.Context(), request)
		require.ErrorIs(t, err, errcode.Conflict)
	}
}

func (h *harness) removeFirstServer() {
	_, err := h.handleSetServerState(h.t.Context(), &protocol.SetServerStateRequest{
		Name: h.requests[0].Registration.Name, State: protocol.ServerState_SERVER_STATE_REMOVED,
	})
	require.NoError(h.t, err)
}

// runWithoutFirstServer runs the controller for duration, with heartbeats from every server but the first.
func (h *harness) runWithoutFirstServer(duration time.Duration) {
	requests := h.requests
	h.requests = requests[1:]
	for deadline := h.now + duration; h.now < deadline; {
		h.now += time.Second
		h.sendHeartbeats()
		h.runPass()
	}
	h.requests = requests
}

func TestServerThatStopsDuringRemovalIsLostOnlyAfterRepairDelay(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.removeFirstServer()
	h.sendHeartbeats()
	h.runWithoutFirstServer(h.settings.RepairDelay - time.Second)
	require.Len(t, h.clusterMap.servers[0].stores, 1)
	h.runWithoutFirstServer(time.Second)
	require.Empty(t, h.clusterMap.servers[0].stores)
}

func TestServerThatStopsJustBeforeRemovalIsLostAfterHeartbeatTimeout(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.removeFirstServer()
	h.runWithoutFirstServer(2 * time.Second)
	require.Empty(t, h.clusterMap.servers[0].stores)
}

func TestRepeatedRemovalDeclaresDownServerLost(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.removeFirstServer()
	h.endTerm()
	h.runWithoutFirstServer(10 * time.Second)
	require.Len(t, h.clusterMap.servers[0].stores, 1)
	h.removeFirstServer()
	h.runPass()
	require.Empty(t, h.clusterMap.servers[0].stores)
}

func TestListRoutesPagesAndReturnsOnlyChanges(t *testing.T) {
	h := newHarness(t, 130, 12)
	listChanges := func(version uint64) (map[uint32]bool, uint64) {
		partitions := map[uint32]bool{}
		for hasMore := true; hasMore; {
			response, err := h.handleListRoutes(t.Context(), &protocol.ListRoutesRequest{SinceVersion: version})
			require.NoError(t, err)
			for _, route := range response.Routes {
				partitions[route.Partition] = true
			}
			version, hasMore = response.Version, response.HasMore
		}
		return partitions, version
	}
	all, version := listChanges(0)
	require.Greater(t, len(all), maxRouteCount)
	require.Len(t, all, len(h.clusterMap.partitions))
	h.restartServer(0)
	changed, _ := listChanges(version)
	require.Len(t, changed, len(h.clusterMap.storesByID[1].replicas))

	response, err := h.handleGetRoutes(t.Context(), &protocol.GetRoutesRequest{Partitions: []uint32{0, 7, 1 << 30}})
	require.NoError(t, err)
	require.Len(t, response.Routes, 1)
	require.EqualValues(t, 7, response.Routes[0].Partition)
}

// addConfirmedFormerMember makes the one store that partition 1 does not list a former member that R13 lets go.
func (h *harness) addConfirmedFormerMember() (*partitionEntry, uint64) {
	partition, former := h.clusterMap.getPartition(1), uint64(1+2+3+4)
	for _, member := range partition.row.Members {
		former -= member
	}
	update := partition.newUpdate()
	update.Kind = &placementpb.PartitionUpdate_AddFormerMember{AddFormerMember: former}
	h.applyProposals(newProposal(updatePartitionsCommand, &placementpb.UpdatePartitions{
		Updates: []*placementpb.PartitionUpdate{update},
	}))
	h.sendHeartbeats()
	for index, member := range partition.members {
		member.report.Sync.Confirmations = []*protocol.ReleaseConfirmation{
			{FormerStore: former, BootId: 1, IsVerified: index == 0},
		}
	}
	return partition, former
}

func TestR13ReleaseNeedsEveryCondition(t *testing.T) {
	for name, changeReport := range map[string]func(*protocol.PartitionReport){
		"all conditions hold":      func(*protocol.PartitionReport) {},
		"a member did not confirm": func(report *protocol.PartitionReport) { report.Sync.Confirmations = nil },
		"no CRC check": func(report *protocol.PartitionReport) {
			report.Sync.Confirmations[0].IsVerified = false
		},
		"another boot ID":      func(report *protocol.PartitionReport) { report.Sync.Confirmations[0].BootId++ },
		"earlier generation":   func(report *protocol.PartitionReport) { report.Sync.Generation-- },
		"earlier sync round":   func(report *protocol.PartitionReport) { report.Sync.SyncRound-- },
		"a block went missing": func(report *protocol.PartitionReport) { report.MissingCount++ },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4, 1)
			partition, former := h.addConfirmedFormerMember()
			changeReport(partition.members[0].report)
			h.runPass()
			require.Equal(t, name == "all conditions hold", isReleased(findFormerMember(partition.row, former)))
		})
	}
}

func TestR13RestartVoidsAReleaseInFlightOrRecorded(t *testing.T) {
	for _, isRecorded := range []bool{false, true} {
		h := newHarness(t, 4, 1)
		partition, former := h.addConfirmedFormerMember()
		proposals := h.planProposals()
		require.EqualValues(t, 1, h.Statistics().ReleaseCount)
		if isRecorded {
			h.applyProposals(proposals...)
		}
		h.restartServer(int(former - 1))
		h.applyProposals(proposals...)
		require.Nil(t, findFormerMember(partition.row, former).ReleasedBootId)
	}
}

func BenchmarkLeaderOf1200Machines(b *testing.B) {
	h := newHarness(b, 1200, 12)
	h.planProposals()
	require.Len(b, h.GetWritablePartitions().Routes, 256)
	encodedRequests := make([][]byte, len(h.requests))
	for index, request := range h.requests {
		for _, store := range request.Registration.Stores[:1] {
			for _, replica := range h.clusterMap.storesByID[store.Id].replicas {
				request.Reports = append(request.Reports, replica.report)
			}
		}
		request.Reports = request.Reports[:16]
		encodedRequests[index], _ = proto.Marshal(request)
	}
	b.Run("Heartbeat", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			var request protocol.ServerHeartbeatRequest
			require.NoError(b, proto.Unmarshal(encodedRequests[index%len(encodedRequests)], &request))
			_, err := h.handleHeartbeat(b.Context(), &request)
			require.NoError(b, err)
		}
	})
	b.Run("GetWritablePartitions", func(b *testing.B) {
		for b.Loop() {
			_, err := proto.Marshal(h.GetWritablePartitions())
			require.NoError(b, err)
		}
	})
	// One round of heartbeats changes a report of every eighth partition.
	invalidateMemberSummary := func() {
		for index := 0; index < len(h.clusterMap.partitions); index += 8 {
			h.clusterMap.partitions[index].summary.isValid = false
		}
	}
	b.Run("ControllerPass", func(b *testing.B) {
		for b.Loop() {
			invalidateMemberSummary()
			h.planProposals()
		}
	})
	b.Run("Snapshot", func(b *testing.B) {
		for b.Loop() {
			invalidateMemberSummary()
			h.buildSnapshot()
		}
	})
	b.Run("Status", func(b *testing.B) {
		for b.Loop() {
			h.getStatus()
		}
	})
}

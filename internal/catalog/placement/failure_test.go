package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

// runFor advances the clock by duration, while only the servers of requests send heartbeats.
func (h *harness) runFor(duration time.Duration, requests []*protocol.ServerHeartbeatRequest) {
	all := h.requests
	defer func() { h.requests = all }()
	h.requests = requests
	for end := h.now + duration; h.now < end; {
		h.now += time.Second
		h.sendHeartbeats()
		h.runPass()
	}
}

func (h *harness) getServerInfo(index int) *protocol.ServerInfo {
	return h.computeSummary().servers[index]
}

func (h *harness) setRepairDelay(delay time.Duration) {
	current := settings.Default()
	current.RepairDelay = delay
	h.options.GetSettings = func(state.Reader) settings.Settings { return current }
}

func TestRepeatedOutagesAddUpToRepairDelay(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.setRepairDelay(time.Minute)
	for range 10 {
		h.runFor(10*time.Second, h.requests[1:])
		h.runFor(2*time.Second, h.requests)
	}
	require.Zero(t, h.getServerInfo(0).MemberCount)
}

func TestRestartAfterOneLongOutageStartsNoRepair(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.setRepairDelay(time.Minute)
	for _, outage := range []time.Duration{55 * time.Second, 20 * time.Second} {
		h.runFor(outage, h.requests[1:])
		h.runFor(2*time.Second, h.requests)
	}
	require.Zero(t, h.Statistics().ReplacementCount)
}

func TestOutageOfAllCopiesIsReportedAsUnavailable(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.runFor(5*time.Second, h.requests[2:])
	require.NotContains(t, fmt.Sprint(h.getStatus().Alerts), "blocks_unavailable")
	for range 2 {
		h.runFor(5*time.Second, h.requests[3:])
		alerts := fmt.Sprint(h.getStatus().Alerts)
		require.Contains(t, alerts, "blocks_unavailable")
		require.NotRegexp(t, "server remove|automatic", alerts)
		h.endTerm()
	}
}

func TestOutageOfOneOfTwoRacksLeavesOnlyUsedStandbyPartitionsUnavailable(t *testing.T) {
	h := newUnstartedHarness(t, 6, 1)
	for index, request := range h.requests {
		request.Registration.Rack = fmt.Sprint("rack-", index/3)
	}
	h.runFor(time.Minute, h.requests)
	h.runFor(5*time.Second, h.requests[:3])
	require.True(t, h.GetWritablePartitions().IsStandby)
	require.NotContains(t, fmt.Sprint(h.getStatus().Alerts), "blocks_unavailable")
	// The first rack may have taken an upload that it has not reported.
	h.runFor(5*time.Second, h.requests[3:])
	require.Contains(t, fmt.Sprint(h.getStatus().Alerts), "blocks_unavailable")
}

func TestHeartbeatNamesServersThatFailedTheirChecksForRepairDelay(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.setRepairDelay(time.Minute)
	h.options.ListFaultDurations = func() map[string]time.Duration {
		return map[string]time.Duration{"server-1": time.Minute, "server-2": time.Second}
	}
	h.runFor(time.Second, h.requests)
	response, err := h.handleHeartbeat(t.Context(), h.requests[0])
	require.NoError(t, err)
	require.Equal(t, []string{"server-1"}, response.FaultyServers)
}

func TestClusterThatRefusesUploadsIsNotHealthy(t *testing.T) {
	h := newHarness(t, 3, 1)
	h.requests[0].Usage[0].FreeBytes = 0
	h.runFor(time.Second, h.requests)
	require.False(t, h.getStatus().Healthy)
}

func TestMovedStoreIsAcceptedAndItsOlderImageIsNot(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.runFor(5*time.Second, h.requests[1:])
	original, request := h.requests[0].Registration.Stores[0], h.requests[1]
	usage := &protocol.StoreUsage{Store: original.Id, BootHistory: []uint64{original.BootId + 1}}
	request.Usage = append(request.Usage, usage)
	request.Registration.Stores = append(request.Registration.Stores, &protocol.ServerRegistration_Store{Id: original.Id})
	response, err := h.handleHeartbeat(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []uint64{original.Id}, slices.Collect(maps.Keys(response.RefusedStores)))

	usage.BootHistory = append(usage.BootHistory, original.BootId)
	h.runFor(time.Second, h.requests[1:])
	require.Len(t, h.getServerInfo(1).Registration.Stores, 2)

	response, err = h.handleHeartbeat(t.Context(), h.requests[0])
	require.NoError(t, err)
	require.Equal(t, []uint64{original.Id}, slices.Collect(maps.Keys(response.RefusedStores)))

	registration := h.requests[0].Registration
	registration.Stores = append(registration.Stores, registration.Stores[0])
	_, err = h.handleHeartbeat(t.Context(), h.requests[0])
	require.ErrorIs(t, err, errcode.Conflict)
	alerts := fmt.Sprint(h.getStatus().Alerts)
	require.Contains(t, alerts, "block_server_refused")
	require.NotContains(t, alerts, "block_server_down")
}

func TestStoreIsTakenOfflineOnlyIfItsOwnerKeepsRunning(t *testing.T) {
	h := newHarness(t, 5, 1)
	request := h.requests[1]
	request.Registration.Stores = append(request.Registration.Stores, h.requests[0].Registration.Stores[0])
	_, err := h.handleHeartbeat(t.Context(), request)
	require.ErrorIs(t, err, errcode.Conflict)

	h.runFor(time.Second, h.requests[:1])
	response, err := h.handleHeartbeat(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, response.RefusedStores, 1)
}

func TestLossIsConfirmedOnlyWhileNoStoreIsOffline(t *testing.T) {
	h, partitions := newHarness(t, 5, 1), []uint32{1}
	h.runFor(5*time.Second, h.requests)
	require.Equal(t, partitions, h.filterLostBlockPartitions(partitions))
	for _, request := range h.requests {
		request.StoreErrors = []string{"offline"}
		h.sendHeartbeats()
		require.Empty(t, h.filterLostBlockPartitions(partitions))
		request.StoreErrors = nil
	}
	h.runFor(5*time.Second, slices.DeleteFunc(slices.Clone(h.requests), func(r *protocol.ServerHeartbeatRequest) bool {
		return r.Usage[0].Store == h.clusterMap.getPartition(1).row.Members[0]
	}))
	require.Empty(t, h.filterLostBlockPartitions(partitions))
}

func TestStoppedServerDefersOnlyTheLossOfItsOwnPartitions(t *testing.T) {
	h := newHarness(t, 5, 1)
	h.runFor(5*time.Second, h.requests[1:])
	var all, expected []uint32
	for _, partition := range h.clusterMap.partitions {
		if all = append(all, partition.row.Id); !slices.Contains(listStores(partition.row), h.requests[0].Usage[0].Store) {
			expected = append(expected, partition.row.Id)
		}
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, h.filterLostBlockPartitions(all))

	h.clusterMap.clearReports(h.clusterMap.servers[0])
	require.Empty(t, h.filterLostBlockPartitions(all), "a new leader does not know the server's failed stores")
	h.requests[0].StoreErrors = []string{"offline"}
	h.sendHeartbeats()
	h.runFor(5*time.Second, h.requests[1:])
	require.Empty(t, h.filterLostBlockPartitions(all), "the stopped server had a failed store")
}

func TestNewClusterIsHealthyOnlyOnceItsStoresHaveEveryPartition(t *testing.T) {
	h := newUnstartedHarness(t, 3, 1)
	h.sendHeartbeats()
	h.runPass()
	h.sendHeartbeats()
	require.False(t, h.getStatus().Healthy, "with the first partitions")
	h.now += computeGrowthPeriod(3)
	h.sendHeartbeats()
	require.False(t, h.getStatus().Healthy, "before the other partitions are in the map")
	h.runPass()
	require.False(t, h.getStatus().Healthy, "before the stores have created them")
	h.sendHeartbeats()
	require.True(t, h.getStatus().Healthy)
}

func TestNearlyFullFileSystemsRaiseAnAlertDespiteAHigherCapacity(t *testing.T) {
	h := newHarness(t, 4, 1)
	for freeBytes, expectsAlert := range map[int64]bool{20 << 30: false, 5 << 30: true} {
		for _, request := range h.requests {
			usage := request.Usage[0]
			usage.CapacityBytes, usage.UsedBytes, usage.FreeBytes = 1<<40, 80<<30, freeBytes
		}
		h.runFor(time.Second, h.requests)
		require.Equal(t, expectsAlert, strings.Contains(fmt.Sprint(h.getStatus().Alerts), "cluster_nearly_full"))
	}
}

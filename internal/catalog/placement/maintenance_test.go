package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// setMaintenance replaces the servers in maintenance. indexes are sorted, and below 10.
func (h *harness) setMaintenance(indexes ...int) {
	names := listServerNames(indexes...)
	h.options.ListNamesInMaintenance = func(state.Reader) []string { return names }
}

func listServerNames(indexes ...int) (names []string) {
	for _, index := range indexes {
		names = append(names, fmt.Sprint("server-", index))
	}
	return names
}

func (h *harness) checkMaintenance(indexes ...int) (singleCopyPartitionCount int64, err error) {
	h.options.Scheduler = heartbeatingScheduler{h}
	h.now += time.Millisecond
	return h.CheckMaintenance(h.t.Context(), listServerNames(indexes...))
}

// countWritablePartitions counts those that have a member on the server at index.
func (h *harness) countWritablePartitions(index int) (count int) {
	isOnServer := func(member *replicaEntry) bool { return member.store.server == h.clusterMap.servers[index] }
	for _, id := range h.writable.Load().ListPartitions() {
		incrementIf(&count, slices.ContainsFunc(h.clusterMap.getPartition(uint32(id)).members, isOnServer))
	}
	return count
}

func TestMaintenanceIsRefusedIfItMakesABlockUnreadable(t *testing.T) {
	h := newHarness(t, 6, 1)
	singleCopyCount, err := h.checkMaintenance(0)
	require.NoError(t, err)
	require.Zero(t, singleCopyCount)

	h.setMaintenance(0)
	singleCopyCount, err = h.checkMaintenance(1)
	require.NoError(t, err)
	require.Positive(t, singleCopyCount)

	members := h.clusterMap.partitions[0].members
	var indexes []int
	for _, member := range members {
		indexes = append(indexes, slices.Index(h.clusterMap.servers, member.store.server))
	}
	h.setMaintenance(indexes[0])
	// The server has just stopped, and still counts as up.
	h.requests = slices.Delete(h.requests, indexes[1], indexes[1]+1)
	_, err = h.checkMaintenance(indexes[2])
	require.ErrorIs(t, err, errcode.Conflict)
	require.ErrorContains(t, err, "no complete copy")

	_, err = h.checkMaintenance(indexes[1])
	require.NoError(t, err, "a server that is down already")
}

func TestMaintenanceIsRefusedIfItStopsUploads(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.setMaintenance(0)
	_, err := h.checkMaintenance(1)
	require.ErrorIs(t, err, errcode.Conflict)
	require.ErrorContains(t, err, "uploads would be refused")

	for _, request := range h.requests {
		request.Usage[0].FreeBytes = 0
	}
	h.setMaintenance()
	_, err = h.checkMaintenance(1)
	require.NoError(t, err, "a full cluster may need its servers stopped for new disks")
}

func TestUploadsReturnToAServerInMaintenanceOnlyIfNoOtherCanTakeThem(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.setMaintenance(0)
	h.runPass()
	require.Zero(t, h.countWritablePartitions(0))
	require.Positive(t, h.countWritablePartitions(1))

	h.runFor(5*time.Second, h.requests[:3])
	require.Positive(t, h.countWritablePartitions(0))
}

func TestMaintenancePostponesRepairUntilItEnds(t *testing.T) {
	h := newHarness(t, 6, 1)
	h.setRepairDelay(10 * time.Second)
	h.setMaintenance(0)
	h.runFor(time.Minute, h.requests[1:])
	require.Zero(t, h.statistics.ReplacementCount)
	for _, alert := range h.getStatus().Alerts {
		require.NotEqual(t, "block_server_down", alert.Name)
	}

	h.setMaintenance()
	h.runFor(2*time.Second, h.requests[1:])
	require.Zero(t, h.getServerInfo(0).MemberCount)
}

func TestMaintenanceDoesNotPostponeTheRepairOfALastCopy(t *testing.T) {
	h := newHarness(t, 6, 1)
	h.setRepairDelay(10 * time.Second)
	h.setMaintenance(0, 1)
	h.runFor(time.Minute, h.requests[2:])
	isStopped := func(member *replicaEntry) bool { return slices.Index(h.clusterMap.servers, member.store.server) < 2 }
	var maxStoppedCount int
	for _, partition := range h.clusterMap.partitions {
		stoppedCount := 0
		for _, member := range partition.members {
			incrementIf(&stoppedCount, isStopped(member))
		}
		maxStoppedCount = max(maxStoppedCount, stoppedCount)
	}
	require.Positive(t, h.statistics.ReplacementCount)
	require.Equal(t, 1, maxStoppedCount)
}

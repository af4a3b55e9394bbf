package placement

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestServerThatStopsDuringRemovalKeepsItsLastCopiesUntilForced(t *testing.T) {
	h := newHarness(t, 6, 1)
	h.setRepairDelay(time.Minute)
	h.removeFirstServer()
	h.sendHeartbeats()
	h.now += 2 * h.detector.getTimeout()
	h.runFor(2*time.Minute, h.requests[4:])
	require.Len(t, h.clusterMap.servers[0].stores, 1)
	require.Positive(t, h.getServerInfo(0).LastCopyCount)

	_, err := h.handleSetServerState(t.Context(),
		&protocol.SetServerStateRequest{Name: "server-0", State: protocol.ServerState_SERVER_STATE_REMOVED, Force: true})
	require.NoError(t, err)
	h.runPass()
	require.Empty(t, h.clusterMap.servers[0].stores)
}

func TestRemovedServerIsNotLostWhileThoseThatStoppedWithItCountAsUp(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.removeFirstServer()
	h.requests = h.requests[1:]
	h.now += time.Second
	h.sendHeartbeats()
	h.runPass()
	h.now += time.Second
	h.runPass()
	require.False(t, h.getServerInfo(0).Up)
	require.True(t, h.getServerInfo(1).Up)
	require.Len(t, h.clusterMap.servers[0].stores, 1)
}

// advancingScheduler advances the harness's clock instead of waiting.
type advancingScheduler struct{ *harness }

func (s advancingScheduler) Wait(_ context.Context, _ <-chan struct{}, timeout time.Duration) bool {
	s.now += timeout
	return false
}

func TestFailedStoreIsNotRemovedWhileStoppedServersCountAsUp(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.options.Scheduler = advancingScheduler{h}
	// A failed store is not registered.
	removal := departure{server: "server-0", store: 99, state: removedState}
	_, err := h.checkDeparture(t.Context(), removal)
	require.NoError(t, err)

	h.now += time.Millisecond
	h.requests = h.requests[:1]
	h.sendHeartbeats()
	require.True(t, h.getServerInfo(1).Up)
	_, err = h.checkDeparture(t.Context(), removal)
	require.ErrorIs(t, err, errcode.Conflict)
}

func TestRunningServerIsNotRemovedWhileItsFailedStoreMayHaveLastCopies(t *testing.T) {
	h := newHarness(t, 6, 2)
	h.options.Scheduler = advancingScheduler{h}
	failed := h.requests[0]
	// The placement is random, so the servers that stop are the other members of a partition of the failed store.
	members := listStores(h.clusterMap.partitions[slices.IndexFunc(h.clusterMap.partitions, func(p *partitionEntry) bool {
		return slices.Contains(listStores(p.row), failed.Usage[1].Store)
	})].row)
	failed.Registration = proto.CloneOf(failed.Registration)
	failed.Registration.Stores, failed.Usage = failed.Registration.Stores[:1], failed.Usage[:1]
	failed.StoreErrors, failed.FailedDirectories = []string{"input/output error"}, []string{"/disk2"}
	h.sendHeartbeats()
	h.sendHeartbeats()
	removal := departure{server: "server-0", state: removedState}
	_, err := h.checkDeparture(t.Context(), removal)
	require.NoError(t, err)

	h.requests = slices.DeleteFunc(h.requests, func(request *protocol.ServerHeartbeatRequest) bool {
		return request != failed &&
			(slices.Contains(members, request.Usage[0].Store) || slices.Contains(members, request.Usage[1].Store))
	})
	require.Len(t, h.requests, 4)
	h.now += 2 * h.detector.getTimeout()
	h.options.Scheduler = heartbeatingScheduler{h}
	h.runFor(2*h.detector.getTimeout(), nil)
	_, err = h.checkDeparture(t.Context(), removal)
	require.ErrorIs(t, err, errcode.Conflict)
	require.ErrorContains(t, err, "on a disk that has failed")

	for _, permitted := range []departure{
		{server: h.requests[1].Registration.Name, state: removedState},
		{server: "server-0", state: removedState, isForced: true},
		{server: "server-0", state: protocol.ServerState_SERVER_STATE_DRAINING},
	} {
		_, err = h.checkDeparture(t.Context(), permitted)
		require.NoError(t, err)
	}
}

// heartbeatingScheduler is an advancingScheduler under which the harness's servers stay up.
type heartbeatingScheduler struct{ *harness }

func (s heartbeatingScheduler) Wait(_ context.Context, _ <-chan struct{}, timeout time.Duration) bool {
	s.now += timeout
	s.sendHeartbeats()
	return false
}

func TestFailedStoreIsRemovedBesideLostBlocksOfOtherPartitionsOnly(t *testing.T) {
	for _, isOwnPartition := range []bool{false, true} {
		h := newRecordingHarness(t)
		failed := h.requests[0].Usage[1]
		all, others := h.listPartitionsWithout(failed)
		index := slices.IndexFunc(all, func(id uint32) bool { return slices.Contains(others, id) != isOwnPartition })
		failSecondStore(h.requests[0])
		h.runFor(10*time.Second, h.requests)
		for _, member := range h.clusterMap.partitions[index].members {
			report := proto.CloneOf(member.report)
			report.BlockCount, report.MissingCount, report.UnavailableCount = 1, 1, 1
			h.clusterMap.setReport(member.store, all[index], report)
		}
		h.options.Scheduler = heartbeatingScheduler{h}
		h.summary = nil
		_, err := h.checkDeparture(t.Context(), departure{server: "server-0", store: failed.Store, state: removedState})
		if isOwnPartition {
			require.ErrorIs(t, err, errcode.Conflict)
		} else {
			require.NoError(t, err)
		}
	}
}

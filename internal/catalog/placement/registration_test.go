package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestAnotherMachineTakesANameOnlyIfEveryBlockIsAvailable(t *testing.T) {
	for runningCount, expectedError := range map[int]error{0: errcode.Conflict, 3: nil} {
		h := newHarness(t, 4, 1)
		for _, request := range h.requests {
			request.MapVersion = 0
			response, err := h.handleHeartbeat(t.Context(), request)
			require.NoError(t, err)
			request.MapVersion = response.MapVersion
			for _, assignment := range response.Assignments {
				request.Reports = append(request.Reports, &protocol.PartitionReport{
					Store: assignment.Store, Partition: assignment.Partition, HasCopy: true, BlockCount: 1,
				})
			}
		}
		h.sendHeartbeats()
		h.requests = append(h.requests[:runningCount], newHeartbeat(5, 1))
		for range 20 {
			h.now += time.Second / 2
			h.sendHeartbeats()
		}
		request := newHeartbeat(4, 1)
		request.Registration.Name = "server-3"
		response, err := h.handleHeartbeat(t.Context(), request)
		require.NoError(t, err)
		request.Session = response.Session
		_, err = h.handleHeartbeat(t.Context(), request)
		require.ErrorIs(t, err, expectedError)
		require.Equal(t, err != nil, strings.Contains(fmt.Sprint(h.getStatus().Alerts), "block_server_refused"))
	}
}

func TestServersWithOneAddressRaiseACriticalAlert(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.requests = append(h.requests, newHeartbeat(4, 1))
	h.requests[4].Registration.Address = h.requests[3].Registration.Address
	h.sendHeartbeats()
	alerts := h.getStatus().Alerts
	require.Len(t, alerts, 1)
	require.True(t, alerts[0].Critical)
	require.Contains(t, alerts[0].Message, `"server-3" and "server-4"`)
}

func TestRemovedServerIsReportedWhileItRuns(t *testing.T) {
	h := newHarness(t, 4, 1)
	h.requests = append(h.requests, newHeartbeat(4, 1))
	h.sendHeartbeats()
	_, err := setServerStateCommand.Propose(t.Context(), h.options.Database,
		&protocol.SetServerStateRequest{Name: "server-4", State: protocol.ServerState_SERVER_STATE_REMOVED})
	require.NoError(t, err)
	h.sendHeartbeats()
	require.Contains(t, fmt.Sprint(h.getStatus().Alerts), "block_server_removed")
	require.True(t, h.getStatus().Healthy)
}

func TestServerWithoutRackIsRefusedInAClusterWithRacks(t *testing.T) {
	for name, index := range map[string]int{"new server": 4, "server that had a rack": 0} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 4, 1)
			h.runFor(5*time.Second, h.requests[1:])
			request := newHeartbeat(index, 1)
			request.Registration.Rack = ""
			response, err := h.handleHeartbeat(t.Context(), request)
			require.NoError(t, err)
			request.Session = response.Session
			_, err = h.handleHeartbeat(t.Context(), request)
			require.ErrorIs(t, err, errcode.InvalidArgument)
			require.Regexp(t, "block_server_refused.*has no rack", h.getStatus().Alerts)
		})
	}
}

func TestRegisteredServerWithoutRackRestartsBesideRacks(t *testing.T) {
	h := newUnstartedHarness(t, 4, 1)
	h.requests[0].Registration.Rack = ""
	h.runFor(time.Minute, h.requests)
	h.restartServer(0)
	h.runFor(5*time.Second, h.requests)
	require.True(t, h.getStatus().Healthy)
	require.Contains(t, fmt.Sprint(h.getStatus().Alerts), "block_server_without_rack")
}

func TestOnlyADuplicateThatHasMissedAMoveIsDisplaced(t *testing.T) {
	h := newRecordingHarness(t)
	id := h.requests[0].Usage[1].Store
	offerStore := func(request *protocol.ServerHeartbeatRequest, bootID uint64, history ...uint64) {
		request.Usage = append(request.Usage[:2:2], &protocol.StoreUsage{Store: id, BootHistory: history})
		request.Registration.Stores = append(request.Registration.Stores[:2:2],
			&protocol.ServerRegistration_Store{Id: id, BootId: bootID})
	}
	h.runFor(5*time.Second, h.requests[1:])
	offerStore(h.requests[1], 2, 100, 1)
	h.runFor(5*time.Second, h.requests[1:])
	offerStore(h.requests[1], 3, 100, 1, 2)
	h.runFor(5*time.Second, h.requests[1:])
	for _, test := range []struct{ history, expected []uint64 }{
		{[]uint64{100, 1}, []uint64{id}},
		{[]uint64{100}, nil},
		{[]uint64{100, 1, 2}, nil},
	} {
		offerStore(h.requests[2], 4, test.history...)
		response, err := h.handleHeartbeat(t.Context(), h.requests[2])
		require.NoError(t, err)
		require.Contains(t, response.RefusedStores, id)
		require.Equal(t, test.expected, response.DisplacedStores, test.history)
	}
}

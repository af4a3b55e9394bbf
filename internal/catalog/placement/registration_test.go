package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestAnotherMachineCannotTakeTheNameOfAStoppedServer(t *testing.T) {
	h := newHarness(t, 4, 1)
	stopped := h.requests[3]
	h.requests = h.requests[:3]
	for range 20 {
		h.now += time.Second / 2
		h.sendHeartbeats()
	}
	request := newHeartbeat(4, 1)
	request.Registration.Name = stopped.Registration.Name
	response, err := h.handleHeartbeat(t.Context(), request)
	require.NoError(t, err)
	request.Session = response.Session
	_, err = h.handleHeartbeat(t.Context(), request)
	require.ErrorIs(t, err, errcode.Conflict)
	require.Contains(t, fmt.Sprint(h.getStatus().Alerts), "block_server_refused")
	require.Contains(t, h.clusterMap.storesByID, stopped.Registration.Stores[0].Id)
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

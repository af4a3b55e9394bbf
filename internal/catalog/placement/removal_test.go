package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedHeartbeatsOfAStoppedServerDoNotMakeTheStatusHealthy(t *testing.T) {
	h := newHarness(t, 4, 1)
	requests := h.requests
	// The leader resumes from a pause, during which server-0 sent heartbeats and then stopped.
	h.now += time.Minute
	h.sendHeartbeats()
	require.False(t, h.getStatus().Healthy)

	h.now, h.requests = h.now+h.detector.interval, requests[1:]
	h.sendHeartbeats()
	for _, node := range h.getStatus().Nodes {
		require.Equal(t, node.Name != "server-0", node.Current, node.Name)
	}

	h.now, h.requests = h.now+h.detector.interval, requests
	h.sendHeartbeats()
	require.True(t, h.getStatus().Healthy)
}

package placement

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

// stalledLog is the log of a leader whose applier makes no progress.
type stalledLog struct {
	state.Log
	arrivals chan struct{}
}

func (l stalledLog) ReadBarrier(ctx context.Context) error {
	l.arrivals <- struct{}{}
	<-ctx.Done()
	return ctx.Err()
}

const missedHeartbeatLimit = 3

func TestStalledApplierCountsOnlySilentServersAsDown(t *testing.T) {
	h := newHarness(t, 4, 1)
	log, results := stalledLog{state.NewLocalLog(h.machine), make(chan struct{})}, make(chan error)
	h.options.Database = state.NewDatabase(h.machine, log)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	// server-0 is silent, and server-1's heartbeat is from an earlier session.
	h.requests[1].Session++
	for _, request := range h.requests[1:] {
		go func() {
			_, err := h.handleHeartbeat(ctx, request)
			results <- err
		}()
		<-log.arrivals
	}
	runPasses := func(count int) {
		for range count {
			h.now += h.detector.interval
			h.planProposals()
		}
	}
	runPasses(10 * missedHeartbeatLimit)
	require.Equal(t, []string{"server-0", "server-1"}, h.detector.downServers)
	cancel()
	for range h.requests[1:] {
		require.Error(t, <-results)
	}
	runPasses(missedHeartbeatLimit)
	require.Len(t, h.detector.downServers, 2)
	runPasses(1)
	require.Len(t, h.detector.downServers, 4)
}

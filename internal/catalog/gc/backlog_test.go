package gc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// backlogOptions make garbage overdue after 3 * (cycle_interval + grace_period) = 615 s.
var backlogOptions = gctest.Options{Settings: []string{"cycle_interval=200s"}}

func (w *testWorker) listBacklogAlerts() []*protocol.Alert {
	status := &protocol.ClusterStatus{Nodes: []*protocol.NodeStatus{{Name: "worker", Address: "worker"}}}
	w.sendPoll(nil, nil)
	w.ReadState(func(reader state.Reader) { w.Leader.Collector.ReportStatus(reader, status) })
	return status.Alerts
}

func (w *testWorker) requireBacklogAlert(expectedText string) {
	w.t.Helper()
	alerts := w.listBacklogAlerts()
	require.Len(w.t, alerts, 1)
	require.Equal(w.t, "gc_stalled", alerts[0].Name)
	require.True(w.t, alerts[0].Critical)
	require.Contains(w.t, alerts[0].Message, expectedText)
}

func (w *testWorker) sendPolls(duration time.Duration) {
	for range duration / time.Second {
		w.sendPoll(nil, nil)
		time.Sleep(time.Second)
	}
}

// A restore and trust-disk also delete the row of the swept cycle.
func TestBacklogIsReportedAfterTheRowOfTheSweptCycleIsDeleted(t *testing.T) {
	runWorker(t, backlogOptions, func(t *testing.T, worker *testWorker) {
		completeCycles := func(duration time.Duration) {
			for startTime := time.Now(); time.Since(startTime) < duration; {
				worker.markShards(worker.beginCycle())
				worker.sendPolls(7 * time.Second)
			}
		}
		completeCycles(400 * time.Second)
		worker.sweptCycle = new(worker.GetStatus().ReleasedCycle)
		completeCycles(400 * time.Second)
		_, err := worker.getSweepPlan(*worker.sweptCycle)
		require.ErrorContains(t, err, "is not in the cycles table")
		require.Empty(t, worker.listBacklogAlerts())

		completeCycles(250 * time.Second)
		worker.requireBacklogAlert("(worker)")

		worker.ChangeLeader()
		require.Empty(t, worker.listBacklogAlerts(), "a server has time to sweep from its peers")
		worker.sendPolls(25 * time.Second)
		worker.requireBacklogAlert("(worker)")

		worker.sweptCycle = new(worker.GetStatus().ReleasedCycle)
		require.Empty(t, worker.listBacklogAlerts())
	})
}

func TestBacklogIsReportedAfterTheLateReleaseOfACycle(t *testing.T) {
	runWorker(t, backlogOptions, func(t *testing.T, worker *testWorker) {
		shard := worker.beginCycle()
		worker.sendPolls(25 * time.Minute)
		worker.markShards(shard)
		worker.WaitUntil(func() bool { return worker.GetStatus().ReleasedCycle == shard.Cycle.Number })
		worker.requireBacklogAlert("began 25m")

		worker.completeCycle()
		require.Empty(t, worker.listBacklogAlerts())
	})
}

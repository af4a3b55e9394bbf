package namespace

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// runPacedEpoch returns the time at which pacer finishes rowCount rows in rounds of roundDuration.
func runPacedEpoch(pacer *taskPacer, now, interval, roundDuration time.Duration, rowCount int) time.Duration {
	pacer.beginEpoch(now, interval, 0)
	for ; rowCount > 0; rowCount -= taskBatchRowCount {
		now += roundDuration
		pause, _ := pacer.planRound(now, uint64(min(rowCount, taskBatchRowCount)), 0)
		now += pause
	}
	return now
}

func TestSteadyTasksAreSpreadOverTheirEpoch(t *testing.T) {
	const interval, rowCount = 2 * time.Second, 16_000
	var pacer taskPacer
	var startTime, endTime time.Duration
	for range 10 {
		startTime = max(startTime+interval, endTime)
		endTime = runPacedEpoch(&pacer, startTime, interval, 5*time.Millisecond, rowCount)
	}
	require.InEpsilon(t, interval.Seconds()/taskRateMargin, (endTime - startTime).Seconds(), 0.01)
}

func TestTaskBacklogTakesHalfOfTheTimeAfterOneEpoch(t *testing.T) {
	const interval, roundDuration, roundCount = time.Second, 5 * time.Millisecond, 10_000
	endTime := runPacedEpoch(&taskPacer{}, 0, interval, roundDuration, roundCount*taskBatchRowCount)
	require.InDelta(t, (interval + 2*roundCount*roundDuration).Seconds(), endTime.Seconds(), interval.Seconds()/2)
}

func TestBacklogOutpacesTheCommitsAtAnyRoundTripTime(t *testing.T) {
	const commitRate, batchDuration, duration = 6000, 3 * time.Millisecond, time.Minute
	for roundTripTime := time.Duration(0); roundTripTime <= 60*time.Millisecond; roundTripTime += 2 * time.Millisecond {
		var pacer taskPacer
		var now, pause time.Duration
		rowCount, batchCount := 0, 1
		for pacer.beginEpoch(0, time.Second, 0); now < duration; now += pause {
			now, rowCount = now+roundTripTime+time.Duration(batchCount)*batchDuration, rowCount+batchCount*taskBatchRowCount
			pause, batchCount = pacer.planRound(now, uint64(batchCount*taskBatchRowCount), uint64(commitRate*now.Seconds()))
			require.LessOrEqual(t, batchCount, 2+int(roundTripTime/(12*time.Millisecond)))
		}
		require.Greater(t, float64(rowCount)/duration.Seconds(), 2.5*commitRate, "round_trip_time=%s", roundTripTime)
	}
}

// runSlowLeader calls test while the leader's tasks run, each of whose entries takes roundTripTime.
func runSlowLeader(t *testing.T, roundTripTime time.Duration, test func(*testing.T, *client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "epoch_interval=1s", "retention=0", "lease_ttl=1m", "cycle_interval=1s", "grace_period=1s")
		f.options.Database = state.NewDatabase(f.machine, slowTaskLog{f.log, roundTripTime})
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() { f.RunLeader(ctx) })
		test(t, f.newClient("alice"))
	})
}

type slowTaskLog struct {
	state.Log
	delay time.Duration
}

func (l slowTaskLog) Propose(ctx context.Context, command []byte) (any, error) {
	tasks, _ := runTasksCommand.Encode(&catalogpb.RunTasks{})
	if command[0] == tasks[0] && sched.Sleep(ctx, sched.System, l.delay) != nil {
		return nil, ctx.Err()
	}
	return l.Log.Propose(ctx, command)
}

// replaceFiles supersedes fileCount versions in each of commitCount commits, which take a second in all.
func (c *client) replaceFiles(commitCount, fileCount int) {
	for range commitCount {
		operations := make([]*protocol.Operation, fileCount)
		for index := range operations {
			operations[index] = withForce(newCreate(fmt.Sprint("/file-", index), 1))
		}
		c.requireCommit(operations...)
		time.Sleep(time.Second / time.Duration(commitCount))
	}
	c.renewLease(&protocol.RenewLeaseRequest{})
}

func TestPurgesKeepUpOverASlowLog(t *testing.T) {
	const commitCount, fileCount = 50, 10
	runSlowLeader(t, 500*time.Millisecond, func(t *testing.T, alice *client) {
		for range 30 {
			alice.replaceFiles(commitCount, fileCount)
		}
		require.Less(t, countRows(alice.fixture, versions), 6*commitCount*fileCount)
	})
}

func TestPurgeBacklogThatLastsIsCritical(t *testing.T) {
	runSlowLeader(t, time.Hour, func(t *testing.T, alice *client) {
		for _, expectedCount := range []int{0, 1} {
			for range 35 {
				alice.replaceFiles(1, 1)
			}
			var status protocol.ClusterStatus
			alice.readLocal(func(reader state.Reader) { alice.ReportStatus(reader, &status) })
			require.Len(t, status.Alerts, expectedCount)
			require.True(t, expectedCount == 0 || status.Alerts[0].Name == "purge_backlog" && status.Alerts[0].Critical)
		}
	})
}

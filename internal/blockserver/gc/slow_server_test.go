package gc_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// measureMark returns the virtual time from the request of a full pass to the end of its mark.
func measureMark(cluster *gctest.Cluster) time.Duration {
	start, cycle := time.Now(), gctest.CallCatalog(cluster, protocol.RunGC, &protocol.RunGCRequest{Full: true}).Cycle
	cluster.WaitUntil(func() bool {
		status := cluster.GetStatus()
		return status.ReleasedCycle >= cycle || len(status.PendingCycles) > 0 && !status.PendingCycles[0].Marking
	})
	duration := time.Since(start)
	cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle >= cycle })
	return duration
}

// The servers are up for the leader, as overloaded ones are. The files have 4 levels of nodes, which a mark fetches
// one after the other.
func TestMarkDoesNotWaitForServersThatAnswerLateOrNever(t *testing.T) {
	const serverCount, pollInterval = 20, 2 * time.Second
	for _, delay := range []time.Duration{0, 3 * time.Second, time.Hour} {
		gctest.Run(t, gctest.Options{ServerCount: serverCount}, func(t *testing.T, cluster *gctest.Cluster) {
			var files []gctest.File
			for index := range 20 {
				files = append(files, cluster.CreateFile(fmt.Sprint("/file-", index), uint64(100+index)))
			}
			time.Sleep(time.Minute) // The leader has heard every worker.
			var readCount atomic.Int64
			cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
				if request.Method != protocol.ReadNodes.Descriptor {
					return nil
				}
				readCount.Add(1)
				isSlow := slices.Contains([]string{"server-3", "server-4", "server-10", "server-15"}, request.Destination)
				if isSlow && sched.Sleep(ctx, sched.System, delay) != nil {
					return errcode.NoResponse.Errorf("injected delay=%s", delay)
				}
				return nil
			})
			duration := measureMark(cluster)
			t.Logf("delay=%s: duration=%s read_count=%d", delay, duration, readCount.Load())
			require.Positive(t, readCount.Load())
			require.LessOrEqual(t, duration, 2*pollInterval)
			require.Zero(t, cluster.GetStatus().SkippedFamilyCount)
			cluster.WaitForSweep(cluster.GetStatus().ReleasedCycle)
			cluster.RequireBlocks(files...)
		})
	}
}

// Three missed servers that share no partition leave each replica a peer to sweep from.
func TestMissedServersCauseNoRerunWhileEachPartitionHasAResult(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 9, CanListPeers: true}, func(t *testing.T, cluster *gctest.Cluster) {
		file := cluster.CreateFile("/file", 20)
		createGarbage(cluster)
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.DeliverChunk.Descriptor &&
				slices.Contains([]string{"server-2", "server-5", "server-8"}, request.Destination) {
				return errcode.Unreachable
			}
			return nil
		})
		cluster.RunCycle()
		cluster.RequireBlocks(file)
		var attemptCount uint64
		for _, server := range cluster.Servers {
			attemptCount += server.Services.Collector.Statistics().MarkedShardCount
		}
		require.EqualValues(t, 1, attemptCount)
	})
}

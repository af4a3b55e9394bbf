package gc_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func cyclePower(servers []*gctest.Server) {
	for _, server := range servers {
		server.Crash()
	}
	for _, server := range servers {
		server.Start()
	}
}

// No replica can sweep the released cycle, from its spool or from a peer, until the next one.
func TestServersThatAllLostTheirResultsDoNotPollTheLeader(t *testing.T) {
	options := gctest.Options{ServerCount: 8, CanListPeers: true, Settings: []string{"grace_period=1m"}}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		file := cluster.CreateFile("/file", 20)
		createGarbage(cluster)
		cycle := cluster.RequestCycle()
		cluster.WaitUntil(func() bool {
			pending := cluster.GetStatus().PendingCycles
			return len(pending) == 1 && !pending[0].Marking
		})
		cyclePower(cluster.Servers)
		waitForFailure(cluster, fmt.Sprint("did not sweep cycle ", cycle))
		time.Sleep(time.Minute)
		var planCount atomic.Int64
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.GetSweepPlan.Descriptor {
				planCount.Add(1)
			}
			return nil
		})
		listingCount := cluster.PeerListingCount.Load()
		time.Sleep(2 * time.Minute)
		listingCount = cluster.PeerListingCount.Load() - listingCount
		t.Logf("in 60 poll intervals: plan_count=%d listing_count=%d", planCount.Load(), listingCount)
		require.Zero(t, planCount.Load())
		require.LessOrEqual(t, listingCount, int64(8*3*options.ServerCount), "8 for each replica")
		cluster.RunCycle()
		cluster.RequireBlocks(file)
	})
}

func TestCycleIsAbandonedIfMostServersRestartDuringItsMark(t *testing.T) {
	for restartCount, expectedRestartCount := range map[int]uint64{2: 0, 8: 1} {
		options := gctest.Options{ServerCount: 8, MaxShardVersions: 1, CanListPeers: true}
		gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
			files := []gctest.File{cluster.CreateFile("/first", 20), cluster.CreateFile("/second", 20)}
			createGarbage(cluster)
			paused := pauseFirstRequest(cluster, matchMethod(protocol.ScanShard.Descriptor))
			cycle := cluster.RequestCycle()
			paused.waitForSource()
			cluster.WaitUntil(func() bool { return cluster.GetStatus().PendingCycles[0].FinishedShardCount > 0 })
			cluster.StopLeader()
			cyclePower(cluster.Servers[:restartCount])
			paused.resumeRequest()
			cluster.StartLeader()
			cluster.WaitForSweep(cycle)
			cluster.RequireBlocks(files...)
			require.Equal(t, cycle+expectedRestartCount, cluster.GetStatus().ReleasedCycle)
		})
	}
}

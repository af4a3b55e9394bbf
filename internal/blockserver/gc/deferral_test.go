package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// runLargeFamily calls test with the original of a large family and a patched version, just after a complete cycle.
func runLargeFamily(t *testing.T, test func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File)) {
	options := gctest.Options{ServerCount: 4, MaxShardVersions: 4, Settings: []string{"cycle_interval=1m"}}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		original := cluster.CreateFile("/original", 20)
		cluster.CloneFile(original, "/clones", 2*options.MaxShardVersions)
		patched := cluster.PatchFile(original, "/patched", 3)
		cluster.RunCycle()
		test(t, cluster, original, patched)
	})
}

func waitForPeriodicCycles(cluster *gctest.Cluster, cycleCount uint64) {
	cluster.WaitForSweep(cluster.GetStatus().ReleasedCycle + cycleCount)
}

func TestPurgeInALargeFamilyWaitsForTheSixthCycle(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		small := cluster.CreateFile("/small", 5)
		waitForPeriodicCycles(cluster, 1)
		cluster.PurgeFiles(patched, small)
		waitForPeriodicCycles(cluster, 4)
		cluster.RequireBlocks(original, patched)
		waitForPeriodicCycles(cluster, 1)
		cluster.RequireBlocks(original)
	})
}

func TestRequestedCycleDefersNoPurge(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		cluster.PurgeFiles(patched)
		waitForPeriodicCycles(cluster, 1)
		cluster.RequireBlocks(original, patched)
		cluster.RunCycle()
		cluster.RequireBlocks(original)
	})
}

// The sweep tests the blocks of the new version's transaction, and only the clone references them.
func TestDeferringCycleKeepsTheCloneOfAPurgedNewVersion(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		cloned, discarded := cluster.PatchFile(original, "/cloned", 2), cluster.PatchFile(original, "/discarded", 2)
		cluster.CloneFile(cloned, "/copy", 1)
		cluster.PurgeFiles(cloned, discarded, patched)
		completeCycle := cluster.GetStatus().ReleasedCycle
		waitForPeriodicCycles(cluster, 1)
		require.Equal(t, completeCycle+1, cluster.GetStatus().ReleasedCycle)
		cluster.RequireBlocks(original, patched, cloned)
	})
}

func TestServerThatMissedTheCompleteCycleSweepsItsPurges(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		cluster.PurgeFiles(patched)
		waitForPeriodicCycles(cluster, 2)
		cluster.Servers[0].Stop()
		cluster.RunCycle()
		cluster.Servers[0].RequireBlocks(original, patched)
		cluster.Servers[0].Start()
		waitForPeriodicCycles(cluster, 1)
		cluster.RequireBlocks(original)
	})
}

// Each mark outlasts cycle_interval, so the next cycle is due at its release.
func TestCycleThatIsDueAtAReleaseDoesNotRepeatItsMark(t *testing.T) {
	options := gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=8s", "grace_period=1s"}}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		delays := map[*rpc.Descriptor]time.Duration{
			protocol.DeliverChunk.Descriptor: 3 * time.Second, protocol.ScanShard.Descriptor: 3 * time.Second,
			protocol.GetSweepPlan.Descriptor: time.Second,
		}
		cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
			return sched.Sleep(ctx, sched.System, delays[request.Method])
		})
		waitForPeriodicCycles(cluster, 5)
		for cycle := uint64(2); cycle <= 5; cycle++ {
			plan := gctest.CallCatalog(cluster, protocol.GetSweepPlan, &protocol.GetSweepPlanRequest{Cycle: cycle})
			require.Equal(t, cycle-1, plan.SinceCycle)
		}
	})
}

func TestCatalogOutageOfADayRaisesAnAlertAndEndsTheDeferrals(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		cluster.PurgeFiles(patched)
		waitForPeriodicCycles(cluster, 1)
		require.Empty(t, cluster.ListAlerts())
		cluster.StopLeader()
		for _, server := range cluster.Servers {
			server.Stop()
		}
		time.Sleep(24 * time.Hour)
		cluster.StartLeader()
		for _, server := range cluster.Servers {
			server.Start()
		}
		requireAlert(t, cluster, "gc_stalled", "deleted in the last 1d.* may still take space")
		waitForPeriodicCycles(cluster, 1)
		cluster.RequireBlocks(original)
		require.Empty(t, cluster.ListAlerts())
	})
}

// The cycles begin at twice their interval, so the third is as late as the sixth should be.
func TestLateCyclesShortenTheDeferral(t *testing.T) {
	runLargeFamily(t, func(t *testing.T, cluster *gctest.Cluster, original, patched gctest.File) {
		cluster.PurgeFiles(patched)
		for cycleCount := range uint64(3) {
			cluster.RequireBlocks(original, patched)
			gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(true)})
			time.Sleep(2 * time.Minute)
			gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(false)})
			cluster.WaitForSweep(2 + cycleCount)
		}
		cluster.RequireBlocks(original)
	})
}

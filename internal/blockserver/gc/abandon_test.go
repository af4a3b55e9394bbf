package gc_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// The families are dirty only in the abandoned cycle, whose first shard has delivered its result.
func TestCycleWithDisputedRootsIsAbandonedAndItsFamiliesAreMarked(t *testing.T) {
	var disputedCycle atomic.Uint64
	options := gctest.Options{ServerCount: 4, MaxShardVersions: 1}
	options.ConfirmInput = func(_ context.Context, input *protocol.GCInput, _ *protocol.StateHash) error {
		shard := input.GetRoots().GetRequest().GetShard()
		if shard.GetIndex() > 0 && shard.Cycle.Number == disputedCycle.Load() {
			return errcode.Corrupt.Errorf("injected dispute")
		}
		return nil
	}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		purged, clean := cluster.CreateFile("/purged", 20), cluster.CreateFile("/clean", 20)
		cluster.RunCycle()
		patched, created := cluster.PatchFile(purged, "/patched", 5), cluster.CreateFile("/created", 20)
		cluster.PurgeFiles(purged)

		cycle := cluster.GetStatus().ReleasedCycle + 1
		disputedCycle.Store(cycle)
		require.Equal(t, cycle, cluster.RequestCycle())
		cluster.WaitForSweep(cycle + 1)
		cluster.RequireBlocks(clean, patched, created)
		require.Equal(t, cycle-1,
			gctest.CallCatalog(cluster, protocol.GetSweepPlan, &protocol.GetSweepPlanRequest{Cycle: cycle + 1}).SinceCycle)
		_, err := catalogclient.Call(t.Context(), cluster.Catalog, protocol.GetSweepPlan,
			&protocol.GetSweepPlanRequest{Cycle: cycle})
		require.ErrorIs(t, err, errcode.NotFound)
	})
}

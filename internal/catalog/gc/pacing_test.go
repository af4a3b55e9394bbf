package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

func TestCyclesAreEvenlySpacedUnderALongGracePeriod(t *testing.T) {
	options := gctest.Options{ServerCount: 3, Settings: []string{"cycle_interval=1s", "grace_period=140s"}}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		time.Sleep(150 * time.Second)
		for range 10 {
			earlier := cluster.GetStatus().ReleasedCycle
			time.Sleep(15 * time.Second)
			require.Greater(t, cluster.GetStatus().ReleasedCycle, earlier)
		}
	})
}

func TestAbandonedCycleDoesNotHideSkippedFamilies(t *testing.T) {
	disputeRoots := func(_ context.Context, input *protocol.GCInput, _ *protocol.StateHash) error {
		if input.GetRoots().GetRequest().GetShard().GetCycle().GetNumber() > 1 {
			return errcode.Corrupt
		}
		return nil
	}
	runWorker(t, gctest.Options{ConfirmInput: disputeRoots}, func(t *testing.T, worker *testWorker) {
		plan, _ := worker.completeCycle(&protocol.SkippedFamily{Family: getFamily(worker.CreateFile("/damaged", 0))})
		require.Positive(t, plan.LastLease)
		request := &protocol.ScanShardRequest{Shard: worker.beginCycle()}
		time.Sleep(time.Minute)
		_, err := catalogclient.Call(t.Context(), worker.Catalog, protocol.ScanShard, request)
		require.ErrorIs(t, err, errcode.Corrupt)
		require.EqualValues(t, 1, worker.GetStatus().SkippedFamilyCount)
	})
}

func TestStatusHasTheCauseOfAFailedConfirmation(t *testing.T) {
	cause := errcode.Corrupt.Errorf("the roots differ")
	refuseInput := func(context.Context, *protocol.GCInput, *protocol.StateHash) error { return cause }
	runWorker(t, gctest.Options{ConfirmInput: refuseInput}, func(t *testing.T, worker *testWorker) {
		worker.CreateFile("/file", 0)
		request := &protocol.ScanShardRequest{Shard: worker.beginCycle()}
		_, err := catalogclient.Call(t.Context(), worker.Catalog, protocol.ScanShard, request)
		require.Error(t, err)
		require.Equal(t, []string{cause.Error()}, worker.GetStatus().Failures)
	})
}

func TestNewLeaderReportsNoSweepResultBeforeEveryWorkerCanHavePolled(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		worker.completeCycle()
		cycle := gctest.CallCatalog(worker.Cluster, protocol.RunGC, &protocol.RunGCRequest{DryRun: true}).Cycle
		worker.WaitUntil(func() bool {
			response := worker.sendPoll(nil, nil)
			worker.markShards(response.Shard)
			return response.DryRunCycle == cycle
		})
		reportResult := func(address string) {
			gctest.CallCatalog(worker.Cluster, protocol.PollGC,
				&protocol.PollGCRequest{Address: address, DryRun: &protocol.DryRunResult{Cycle: cycle, BlockCount: 1}})
		}
		worker.ChangeLeader()
		time.Sleep(time.Second)
		reportResult("first")
		require.Nil(t, worker.GetStatus().DryRun)
		require.Zero(t, worker.GetStatus().SweptCycle)
		reportResult("second")
		worker.WaitUntil(func() bool { return worker.GetStatus().DryRun.GetBlockCount() == 2 })
	})
}

package gc_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// runWithManyShards creates enough files that every worker gets a shard.
func runWithManyShards(t *testing.T, test func(*testing.T, *gctest.Cluster, []gctest.File)) {
	gctest.Run(t, gctest.Options{ServerCount: 8, MaxShardVersions: 1}, func(t *testing.T, cluster *gctest.Cluster) {
		var files []gctest.File
		for index := range 20 {
			files = append(files, cluster.CreateFile(fmt.Sprint("/file-", index), 20))
		}
		createGarbage(cluster)
		test(t, cluster, files)
	})
}

func TestShardOfFaultyWorkerIsRerunInTheSameCycle(t *testing.T) {
	failIf := func(condition bool, err error) error {
		if condition {
			return err
		}
		return nil
	}
	for name, fault := range map[string]gctest.Interceptor{
		"no connection to peers": func(_ context.Context, request gctest.Request) error {
			return failIf(request.Destination != gctest.CatalogAddress, errcode.Unreachable)
		},
		"no connection to one partition": func(_ context.Context, request gctest.Request) error {
			return failIf(request.Destination >= "server-4" && request.Destination <= "server-6", errcode.Unreachable)
		},
		"refused deliveries": func(_ context.Context, request gctest.Request) error {
			return failIf(request.Method == protocol.DeliverChunk.Descriptor, errcode.PermissionDenied)
		},
		"no progress": func(ctx context.Context, request gctest.Request) error {
			if request.Method == protocol.ScanShard.Descriptor {
				_ = sched.Sleep(ctx, sched.System, time.Hour) // The call fails in either case.
				return errcode.NoResponse
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithManyShards(t, func(t *testing.T, cluster *gctest.Cluster, files []gctest.File) {
				cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
					if request.Source != cluster.Servers[0].Address {
						return nil
					}
					return fault(ctx, request)
				})
				cluster.RunCycle()
				cluster.RequireBlocks(files...)
				require.Zero(t, cluster.GetStatus().SkippedFamilyCount)
				waitForFailure(cluster, "failed on "+cluster.Servers[0].Address)
			})
		})
	}
}

func TestServersThatNoWorkerReachesCauseFewReruns(t *testing.T) {
	runWithManyShards(t, func(t *testing.T, cluster *gctest.Cluster, files []gctest.File) {
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.DeliverChunk.Descriptor && request.Destination > cluster.Servers[2].Address {
				return errcode.Unreachable
			}
			return nil
		})
		cycle := cluster.RequestCycle()
		cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle >= cycle })
		attemptCount := 0
		for _, server := range cluster.Servers {
			attemptCount += int(server.Services.Collector.Statistics().MarkedShardCount)
		}
		require.Less(t, attemptCount, 2*len(files))
	})
}

func TestServerThatNeverSweepsDoesNotMakeEveryCycleAFullPass(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.Servers[2].Store.RecordRevision(1_000_000)
		for range 3 {
			cycle := cluster.RequestCycle()
			cluster.WaitUntil(func() bool { return cluster.Servers[0].GetSweptCycle() == cycle })
			waitForFailure(cluster, fmt.Sprint("did not sweep cycle ", cycle))
			time.Sleep(time.Minute)
		}
		plan := gctest.CallCatalog(cluster, protocol.GetSweepPlan, &protocol.GetSweepPlanRequest{Cycle: 3})
		require.EqualValues(t, 2, plan.SinceCycle)
	})
}

func TestFamilyThatStaysSkippedIsCritical(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=10s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		file := cluster.UploadFile(gctest.File{}, 3)
		file.Root.Pointer.ID.Sequence += 100
		file = cluster.CommitFile("/lost", file, gctest.File{})
		isCritical := func() bool { return slices.ContainsFunc(cluster.ListAlerts(), (*protocol.Alert).GetCritical) }
		cluster.WaitUntil(isCritical)
		cluster.PurgeFiles(file)
		cluster.WaitUntil(func() bool { return !isCritical() })
	})
}

func TestGarbagePastItsDeadlineIsCriticalUnlessPaused(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=10s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		cluster.Servers[2].Store.RecordRevision(1_000_000)
		cluster.WaitUntil(func() bool { return len(cluster.ListAlerts()) > 0 })
		requireAlert(t, cluster, "gc_stalled", `^1 block servers have swept no garbage .* \(`+cluster.Servers[2].Address)
		require.True(t, cluster.ListAlerts()[0].Critical)
		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(true)})
		require.False(t, cluster.ListAlerts()[0].Critical)
	})
}

func TestFrequentElectionsHideNoBacklog(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=10s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		cluster.Servers[2].Store.RecordRevision(1_000_000)
		time.Sleep(11 * time.Minute)
		// As after a restore, the swept cycle has no row, and no remaining row is overdue.
		gctest.CallCatalog(cluster, protocol.SetSettings,
			&protocol.SetSettingsRequest{Assignments: []string{"cycle_interval=200s"}})
		for range 3 {
			cluster.ChangeLeader()
			time.Sleep(15 * time.Second)
			requireAlert(t, cluster, "gc_stalled", `^1 block servers have swept no garbage`)
		}
	})
}

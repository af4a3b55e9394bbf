package gc_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func countLiveBytes(cluster *gctest.Cluster) (byteCount uint64) {
	for _, server := range cluster.Servers {
		byteCount += uint64(server.Store.Usage().LiveBytes)
	}
	return byteCount
}

// The abandoned upload belongs to a family that is not dirty, so only the frontier of S tells its blocks from the
// family's live ones.
func TestR10OpenTransactionIsKeptAndAbandonedOneIsFreed(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		unchanged := cluster.CreateFile("/unchanged", 20)
		abandoned, pending := cluster.UploadFile(unchanged, 5), cluster.UploadFile(gctest.File{}, 20)
		cluster.RunCycle()
		cluster.RunCycle()
		cluster.RequireBlocks(unchanged, abandoned, pending)

		cluster.AbandonFile(abandoned)
		paused := pauseFirstRequest(cluster, matchMethod(protocol.ScanShard.Descriptor))
		cycle := cluster.RequestCycle()
		paused.waitForSource()
		committedDuringMark := cluster.CommitFile("/pending", pending, gctest.File{})
		paused.resumeRequest()
		cluster.WaitForSweep(cycle)
		cluster.RequireBlocks(unchanged, committedDuringMark)
		cluster.RunCycle()
		cluster.RequireBlocks(unchanged, committedDuringMark)
	})
}

func TestFullPassKeepsFamiliesThatAreNotDirty(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=1s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		unchanged := cluster.CreateFile("/unchanged", 20)
		cluster.WaitForSweep(40) // The dirty row of the file is trimmed by then.
		cluster.WaitForSweep(gctest.CallCatalog(cluster, protocol.RunGC, &protocol.RunGCRequest{Full: true}).Cycle)
		cluster.RequireBlocks(unchanged)
	})
}

func TestReturningServerCatchesUpInOneCycle(t *testing.T) {
	for name, missedCycleCount := range map[string]int{"within the cycles table": 3, "older than the cycles table": 40} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
				kept, deleted := cluster.CreateFile("/kept", 20), cluster.CreateFile("/deleted", 20)
				cluster.RunCycle()
				cluster.Servers[0].Stop()
				cluster.PurgeFiles(deleted)
				for range missedCycleCount {
					cluster.RunCycle()
				}
				cluster.RequireBlocks(kept)
				cluster.Servers[0].RequireBlocks(kept, deleted)

				cluster.Servers[0].Start()
				cluster.WaitUntil(func() bool { return cluster.GetStatus().SweptCycle == 1 })
				cluster.RunCycle()
				cluster.RequireBlocks(kept)
			})
		})
	}
}

func TestCycleDoesNotWaitForSilentServer(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		live, silent := cluster.CreateFile("/live", 2000), cluster.Servers[1]
		createGarbage(cluster)
		silent.Stop()
		cluster.SetInterceptor(func(ctx context.Context, request gctest.Request) error {
			if request.Destination == silent.Address {
				<-ctx.Done()
			}
			return ctx.Err()
		})
		startTime := time.Now()
		cluster.RunCycle()
		cluster.RequireBlocks(live)
		require.Less(t, time.Since(startTime), 20*time.Second, "virtual time")
	})
}

func TestWorkerThatCannotReachAServerIsReplaced(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"cycle_interval=10s"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Source == cluster.Servers[0].Address && request.Destination == cluster.Servers[3].Address {
				return errcode.Unreachable
			}
			return nil
		})
		createGarbage(cluster)
		cluster.WaitForSweep(2)
		cluster.RequireBlocks()
		require.EqualValues(t, 1, cluster.Servers[0].Services.Collector.Statistics().MarkedShardCount)
	})
}

func TestOneFamilyIsSpreadOverAllWorkers(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, MaxShardVersions: 3}, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.RunCycle()
		files := []gctest.File{cluster.CreateFile("/original", 64)}
		for index := range 30 {
			files = append(files, cluster.PatchFile(files[index], fmt.Sprint("/clone", index), uint64(index%7)))
		}
		cluster.PurgeFiles(files[:10]...)
		cluster.RunCycle()
		cluster.RequireBlocks(files[10:]...)
		for _, server := range cluster.Servers {
			require.NotZero(t, server.Services.Collector.Statistics().FetchedNodeCount, server.Address)
		}
	})
}

func TestMalformedTreeSkipsOnlyItsFamily(t *testing.T) {
	for name, modify := range map[string]func(*block.Pointer){
		"length":    func(pointer *block.Pointer) { pointer.Length -= block.PointerSize },
		"crc":       func(pointer *block.Pointer) { pointer.CRC++ },
		"digest":    func(pointer *block.Pointer) { pointer.Digest[0]++ },
		"partition": func(pointer *block.Pointer) { pointer.ID.Partition = 1 << 31 },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
				sound, unrelated := cluster.CreateFile("/sound", 20), cluster.CreateFile("/unrelated", 20)
				malformed := cluster.UploadFile(sound, 0)
				modify(&malformed.Root.Pointer)
				cluster.CommitFile("/malformed", malformed, sound)
				cluster.PurgeFiles(cluster.PatchFile(unrelated, "/garbage", 5))
				cluster.RunCycle()
				cluster.RequireBlocks(sound, unrelated)
				requireAlert(t, cluster, "gc_skipped_family", `tree of "/malformed" version \d+: `)
			})
		})
	}
}

func TestSlowMarkAndCountersSurviveLeaderChanges(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		const nodeCount = 1 + 4 + 16 + 64
		live := cluster.CreateFile("/live", 256)
		liveBytes := countLiveBytes(cluster)
		createGarbage(cluster)
		garbageBytes := countLiveBytes(cluster) - liveBytes
		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{MarkRate: new(uint64(1))})
		startTime, cycle := time.Now(), cluster.RequestCycle()
		for range 3 {
			time.Sleep(20 * time.Second)
			cluster.ChangeLeader()
		}
		cluster.WaitForSweep(cycle)
		require.InDelta(t, nodeCount+5, time.Since(startTime).Seconds(), 10, "virtual time of one mark at 1 node/s")
		cluster.RequireBlocks(live)

		cluster.ChangeLeader()
		cluster.WaitUntil(func() bool { return cluster.GetStatus().FreedBytes >= garbageBytes })
		cluster.Servers[1].Stop()
		cluster.Servers[1].Start()
		cluster.ChangeLeader()
		time.Sleep(time.Minute)
		require.Equal(t, garbageBytes, cluster.GetStatus().FreedBytes)
		require.EqualValues(t, 1, cluster.GetStatus().CompletedCycles)
	})
}

func TestSpooledResultsSurviveRestartAndPause(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4, Settings: []string{"grace_period=1m"}}, func(
		t *testing.T, cluster *gctest.Cluster,
	) {
		garbage := createGarbage(cluster)
		cycle := cluster.RequestCycle()
		time.Sleep(59 * time.Second)
		cluster.RequireBlocks(garbage)

		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(true)})
		for _, server := range cluster.Servers {
			server.Stop()
			server.Start()
		}
		time.Sleep(5 * time.Minute)
		cluster.RequireBlocks(garbage)

		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(false)})
		cluster.WaitForSweep(cycle)
		cluster.RequireBlocks()
	})
}

func TestDryRunCountsGarbageAndFreesNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		live, garbage := cluster.CreateFile("/live", 20), cluster.CreateFile("/garbage", 20)
		cluster.RunCycle()
		cluster.PurgeFiles(garbage)
		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(true)})
		gctest.CallCatalog(cluster, protocol.RunGC, &protocol.RunGCRequest{DryRun: true})
		cluster.WaitUntil(func() bool { return cluster.GetStatus().DryRun != nil })
		result := cluster.GetStatus().DryRun
		require.EqualValues(t, block.ReplicaCount*len(garbage.ListKeys()), result.BlockCount)

		gctest.CallCatalog(cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(false)})
		time.Sleep(time.Minute)
		cluster.RequireBlocks(live, garbage)
		cluster.RunCycle()
		cluster.RequireBlocks(live)
		cluster.WaitUntil(func() bool { return cluster.GetStatus().FreedBytes == result.ByteCount })
		require.EqualValues(t, 2, cluster.GetStatus().CompletedCycles)
	})
}

func TestSweepFromOlderCatalogRevisionIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		garbage := createGarbage(cluster)
		cluster.Servers[2].Store.RecordRevision(1_000_000)
		cluster.RequestCycle()
		waitForFailure(cluster, "the store has seen revision=1000000")
		cluster.Servers[2].RequireBlocks(garbage)
	})
}

// Without garbage, no reclamation flushes the index.
func TestSweepThatFreesNothingSurvivesACrash(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.RunCycle()
		time.Sleep(time.Second)
		restarted := storetest.Open(t, cluster.Servers[0].Disk.Crash(nil), 1)
		require.EqualValues(t, 1, restarted.ListReplicas()[0].SweepState.Cycle)
	})
}

func TestLargeCycleDelaysTheNextPeriodicOne(t *testing.T) {
	options := gctest.Options{
		ServerCount: 3, Settings: []string{"epoch_interval=100ms", "cycle_interval=200ms", "grace_period=100ms"},
	}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		// countCycles returns the cycles that are released in the 1.5 s after a full pass has been swept.
		countCycles := func() uint64 {
			cycle := gctest.CallCatalog(cluster, protocol.RunGC, &protocol.RunGCRequest{Full: true}).Cycle
			cluster.WaitForSweep(cycle)
			time.Sleep(1500 * time.Millisecond)
			return cluster.GetStatus().ReleasedCycle - cycle
		}
		base := cluster.CreateFile("/base", 1)
		require.Greater(t, countCycles(), uint64(3))
		cluster.CloneFile(base, "/clones", 10_000)
		cluster.CloneFile(base, "/more-clones", 5000)
		require.Zero(t, countCycles(), "15,000 roots delay the next cycle by 3 s")
		fullCycle := cluster.GetStatus().ReleasedCycle
		time.Sleep(2 * time.Second)
		require.Greater(t, cluster.GetStatus().ReleasedCycle, fullCycle, "the delay exceeds 3.5 s")
	})
}

package gc_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestScenario01FailedRootPage(t *testing.T) {
	gctest.Run(t, gctest.Options{ServerCount: 4}, func(t *testing.T, cluster *gctest.Cluster) {
		first := cluster.CreateFile("/first", 20)
		cluster.CloneFile(first, "/clones", 9000)
		onSecondPage, garbage := cluster.CreateFile("/last", 20), createGarbage(cluster)
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if decodeRequest(t, protocol.ScanShard, request).GetFrom() != nil {
				return errcode.Internal.Errorf("injected failure")
			}
			return nil
		})
		cycle := cluster.RequestCycle()
		waitForFailure(cluster, "list roots: injected failure")
		time.Sleep(10 * time.Second)
		cluster.RequireBlocks(first, onSecondPage, garbage)

		cluster.SetInterceptor(nil)
		cluster.WaitForSweep(cycle)
		cluster.RequireBlocks(first, onSecondPage)
	})
}

// The skipped family does not change between the cycles, so only the skip makes it dirty again.
func TestScenario01UnreachableTreeNode(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		cluster.RunCycle()
		damaged := cluster.CreateFile("/damaged", 20)
		sameFamily := cluster.PatchFile(damaged, "/patched", 5)
		cluster.PurgeFiles(sameFamily, cluster.CreateFile("/unrelated", 20))
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.ReadNodes.Descriptor {
				return errcode.Unreachable.Errorf("injected failure")
			}
			return nil
		})
		cluster.RunCycle()
		cluster.RequireBlocks(damaged, sameFamily)
		requireAlert(t, cluster, "gc_skipped_family", `"/damaged" version .*injected failure`)

		cluster.SetInterceptor(nil)
		cluster.RunCycle()
		cluster.RequireBlocks(damaged)
		require.Empty(t, cluster.ListAlerts())
	})
}

func TestScenario01UnknownNodeFormat(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		createGarbage(cluster)
		file := cluster.UploadFile(gctest.File{}, 3)
		keys := file.ListKeys()
		node, err := file.LoadNode(t.Context(), file.Root.Family, file.Root.Pointer)
		require.NoError(t, err)
		id := block.ID{Transaction: file.Root.Pointer.ID.Transaction, Sequence: 100, Partition: 1}
		file.Root.Pointer = cluster.PutBlock(file.Root.Family, id, append([]byte{99}, node.Bytes()[1:]...))
		file = cluster.CommitFile("/future", file, gctest.File{})
		cluster.RunCycle()
		require.EqualValues(t, block.ReplicaCount*(len(keys)+1), countBlocks(cluster))
		requireAlert(t, cluster, "gc_skipped_family", `"/future" version .*format version 99`)

		cluster.PurgeFiles(file)
		cluster.RunCycle()
		cluster.RequireBlocks()
	})
}

func TestScenario01KilledWorker(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		live, garbage := cluster.CreateFile("/live", 500), createGarbage(cluster)
		paused := pauseFirstRequest(cluster, isTrailer)
		cycle := cluster.RequestCycle()
		server := paused.waitForSource()
		server.Stop()
		require.Zero(t, cluster.GetStatus().ReleasedCycle)
		cluster.RequireBlocks(live, garbage)

		waitForFailure(cluster, server.Address+": the worker stopped polling")
		cluster.WaitForSweep(cycle)
		cluster.RequireBlocks(live)
	})
}

func TestScenario01TruncatedShardResult(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		live, garbage, affected := cluster.CreateFile("/live", 500), createGarbage(cluster), cluster.Servers[2]
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if isTrailer(request) && request.Destination == affected.Address {
				return errcode.Unreachable
			}
			return nil
		})
		cycle := cluster.RequestCycle()
		waitForFailure(cluster, "result is truncated")
		affected.RequireBlocks(live, garbage)
		cluster.WaitUntil(func() bool { return cluster.Servers[1].GetSweptCycle() == cycle })

		cluster.SetInterceptor(nil)
		cluster.RunCycle()
		cluster.RequireBlocks(live)
	})
}

func isTrailer(request gctest.Request) bool {
	if request.Method != protocol.DeliverChunk.Descriptor {
		return false
	}
	chunk, err := shardresult.DecodeChunk(request.Payload[0])
	return err == nil && chunk.Trailer != nil
}

func TestScenario02ReferenceMovesDuringMark(t *testing.T) {
	for name, moveReference := range map[string]func(*gctest.Cluster, gctest.File){
		"clone and delete": func(cluster *gctest.Cluster, file gctest.File) {
			cluster.PatchFile(file, "/a", 0)
			cluster.PurgeFiles(file)
		},
		"rename": func(cluster *gctest.Cluster, file gctest.File) { cluster.RenameFile(file, "/a") },
	} {
		t.Run(name, func(t *testing.T) {
			gctest.Run(t, gctest.Options{ServerCount: 4, MaxShardVersions: 1}, func(t *testing.T, cluster *gctest.Cluster) {
				first, moved := cluster.CreateFile("/m", 20), cluster.CreateFile("/z", 20)
				paused := pauseFirstRequest(cluster, func(request gctest.Request) bool {
					return decodeRequest(t, protocol.ScanShard, request).GetShard().GetIndex() == 1
				})
				cycle := cluster.RequestCycle()
				paused.waitForSource()
				moveReference(cluster, moved)
				paused.resumeRequest()
				cluster.WaitForSweep(cycle)
				cluster.RequireBlocks(first, moved)
				cluster.RunCycle()
				cluster.RequireBlocks(first, moved)
			})
		})
	}
}

// The second case uploads while some servers have swept and one is about to.
func TestScenario03NewCommitRepeatsGarbageContent(t *testing.T) {
	for name, method := range map[string]*rpc.Descriptor{
		"after the mark":   protocol.DeliverChunk.Descriptor,
		"during the sweep": protocol.GetSweepPlan.Descriptor,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
				garbage := createGarbage(cluster)
				paused := pauseFirstRequest(cluster, matchMethod(method))
				cycle := cluster.RequestCycle()
				paused.waitForSource()
				sameContent := cluster.CreateFile("/new", garbage.Root.BlockCount())
				paused.resumeRequest()
				cluster.WaitForSweep(cycle)
				cluster.RequireBlocks(sameContent)
				requireIntactReplicas(t, cluster)
			})
		})
	}
}

// The results and the outcome of one cycle arrive again, in both orders, while the next cycle has none.
func TestScenario07DelayedResultsOfEarlierPass(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		original := cluster.CreateFile("/original", 100)
		var mutex sync.Mutex
		var recorded []gctest.Request
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			mutex.Lock()
			defer mutex.Unlock()
			if request.Method == protocol.DeliverChunk.Descriptor ||
				decodeRequest(t, protocol.PollGC, request).GetOutcome() != nil {
				recorded = append(recorded, request)
			}
			return nil
		})
		cluster.RunCycle()
		clone := cluster.PatchFile(original, "/clone", 10)
		cluster.PurgeFiles(original)

		paused := pauseFirstRequest(cluster, matchMethod(protocol.ScanShard.Descriptor))
		cycle := cluster.RequestCycle()
		paused.waitForSource()
		for range 2 {
			slices.Reverse(recorded)
			for _, request := range recorded {
				// A chunk that arrives out of order is refused.
				_, _ = cluster.Call(t.Context(), request.Destination, request.Method, request.Body, request.Payload)
			}
		}
		time.Sleep(20 * time.Second)
		cluster.RequireBlocks(original, clone)

		paused.resumeRequest()
		cluster.WaitForSweep(cycle)
		cluster.RequireBlocks(clone)
	})
}

func TestScenario07PausedWorkerResumesAfterAnotherFinished(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		original := cluster.CreateFile("/original", 100)
		paused := pauseFirstRequest(cluster, matchMethod(protocol.DeliverChunk.Descriptor))
		cycle := cluster.RequestCycle()
		server := paused.waitForSource()
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Source == server.Address {
				<-paused.resumed
			}
			return nil
		})
		clone := cluster.PatchFile(original, "/clone", 10)
		cluster.PurgeFiles(original)
		cluster.WaitUntil(func() bool { return cluster.GetStatus().SweptCycle == cycle })

		cycle = cluster.RequestCycle()
		paused.resumeRequest()
		cluster.WaitUntil(func() bool { return cluster.GetStatus().ReleasedCycle == cycle })
		cluster.RunCycle()
		cluster.RequireBlocks(clone)
	})
}

func TestScenario12LargeAndEmptyLiveSet(t *testing.T) {
	runCluster(t, func(t *testing.T, cluster *gctest.Cluster) {
		var chunkCount, oversizedCount atomic.Int64
		cluster.SetInterceptor(func(_ context.Context, request gctest.Request) error {
			if request.Method == protocol.DeliverChunk.Descriptor {
				if chunkCount.Add(1); len(request.Payload[0]) > 2*gctest.MaxChunkSize {
					oversizedCount.Add(1)
				}
			}
			return nil
		})
		large := cluster.CreateFile("/large", 3000)
		createGarbage(cluster)
		cluster.RunCycle()
		cluster.RequireBlocks(large)
		require.Greater(t, chunkCount.Swap(0), int64(100))
		require.Zero(t, oversizedCount.Load())

		cluster.PurgeFiles(large)
		cluster.RunCycle()
		cluster.RequireBlocks()
		require.EqualValues(t, len(cluster.Servers), chunkCount.Load())
	})
}

func TestScenario13CyclesCompleteUnderLoad(t *testing.T) {
	options := gctest.Options{
		ServerCount: 4, MaxShardVersions: 16, Settings: []string{"cycle_interval=2s", "grace_period=2s"},
	}
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) {
		files := slices.Repeat([]gctest.File{cluster.CreateFile("/0", 64), cluster.CreateFile("/1", 64)}, 5)
		grant := gctest.CallCatalog(cluster, protocol.OpenLease, &protocol.ClientInfo{})
		var peakBlockCounts [2]int64
		for step := range 800 {
			index := step % len(files)
			if step >= len(files) && step%3 == 0 {
				cluster.RemovePath(files[index].Path)
			}
			files[index] = cluster.PatchFile(files[(index+8)%len(files)], fmt.Sprint("/", index), uint64(step%6))
			renewal := &protocol.RenewLeaseRequest{Lease: grant.Lease, Sequence: uint64(step + 1), ObservedEpoch: grant.Epoch}
			grant = gctest.CallCatalog(cluster, protocol.RenewLease, renewal).Grant
			peakBlockCounts[step/400] = max(peakBlockCounts[step/400], countBlocks(cluster))
			time.Sleep(50 * time.Millisecond)
		}
		status := cluster.GetStatus()
		require.GreaterOrEqual(t, status.CompletedCycles, uint64(10))
		require.Empty(t, strings.Join(status.Failures, "; "))
		require.Less(t, time.Duration(status.LastCycleAge), 5*time.Second)
		require.Less(t, peakBlockCounts[1], peakBlockCounts[0]*5/4)

		gctest.CallCatalog(cluster, protocol.ReleaseLease, &protocol.ReleaseLeaseRequest{Lease: grant.Lease})
		time.Sleep(30 * time.Second)
		cluster.RequireBlocks(files...)
		requireIntactReplicas(t, cluster)
	})
}

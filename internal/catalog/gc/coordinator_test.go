package gc_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/gctest"
	"github.com/timbrel-animation/cowstore/internal/catalog/gc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// testWorker lets a test make a worker's calls one at a time. The cluster has no servers, so its files are empty.
type testWorker struct {
	*gctest.Cluster
	t          *testing.T
	sweptCycle *uint64
}

func runWorker(t *testing.T, options gctest.Options, test func(*testing.T, *testWorker)) {
	gctest.Run(t, options, func(t *testing.T, cluster *gctest.Cluster) { test(t, &testWorker{Cluster: cluster, t: t}) })
}

func (w *testWorker) sendPoll(shard *protocol.ShardID, outcome *protocol.ShardOutcome) *protocol.PollGCResponse {
	request := &protocol.PollGCRequest{Address: "worker", OldestSweptCycle: w.sweptCycle, Shard: shard, Outcome: outcome}
	return gctest.CallCatalog(w.Cluster, protocol.PollGC, request)
}

// beginCycle returns the first shard of a new cycle.
func (w *testWorker) beginCycle() (shard *protocol.ShardID) {
	w.sendPoll(nil, nil)
	w.RequestCycle()
	w.WaitUntil(func() bool {
		shard = w.sendPoll(nil, nil).Shard
		return shard != nil
	})
	return shard
}

// markShards scans and finishes shard and the cycle's later ones.
func (w *testWorker) markShards(
	shard *protocol.ShardID, skipped ...*protocol.SkippedFamily,
) (families, versions []uint64) {
	for ; shard != nil; shard = w.sendPoll(shard, &protocol.ShardOutcome{Skipped: skipped}).Shard {
		request := &protocol.ScanShardRequest{Shard: shard}
		for hasMore := true; hasMore; hasMore = request.From != nil {
			page := gctest.CallCatalog(w.Cluster, protocol.ScanShard, request)
			families = append(families, page.MarkedFamilies...)
			for _, root := range page.Roots {
				versions = append(versions, root.Version)
			}
			request.From = page.Next
		}
	}
	return families, versions
}

func (w *testWorker) getSweepPlan(cycle uint64) (*protocol.SweepPlan, error) {
	return catalogclient.Call(w.t.Context(), w.Catalog, protocol.GetSweepPlan, &protocol.GetSweepPlanRequest{Cycle: cycle})
}

// completeCycle returns the sweep plan and the marked families of a new cycle.
func (w *testWorker) completeCycle(skipped ...*protocol.SkippedFamily) (*protocol.SweepPlan, []uint64) {
	shard := w.beginCycle()
	families, _ := w.markShards(shard, skipped...)
	w.WaitUntil(func() bool { return w.GetStatus().ReleasedCycle == shard.Cycle.Number })
	plan, err := w.getSweepPlan(shard.Cycle.Number)
	require.NoError(w.t, err)
	return plan, families
}

func getFamily(file gctest.File) uint64 { return uint64(file.Root.Family) }

func TestR8RootsAndMarkedFamiliesAreFixedWhenTheCycleBegins(t *testing.T) {
	runWorker(t, gctest.Options{MaxShardVersions: 1}, func(t *testing.T, worker *testWorker) {
		clean, emptied := worker.CreateFile("/clean", 0), worker.CreateFile("/emptied", 0)
		worker.completeCycle()
		worker.PurgeFiles(emptied)
		purgedLater := worker.CreateFile("/purged-later", 0)

		shard := worker.beginCycle()
		worker.PatchFile(purgedLater, "/created-later", 0)
		worker.PatchFile(clean, "/dirty-later", 0)
		worker.PurgeFiles(purgedLater)
		families, versions := worker.markShards(shard)
		require.Equal(t, []uint64{getFamily(emptied)}, families, "a write alone does not mark its family whole")
		require.Equal(t, []uint64{purgedLater.Version}, versions)

		_, err := catalogclient.Call(t.Context(), worker.Catalog, protocol.ScanShard,
			&protocol.ScanShardRequest{Shard: shard})
		require.ErrorIs(t, err, errcode.Conflict)
	})
}

func TestShardsAndPagesListEveryRootOnce(t *testing.T) {
	for _, maxShardVersions := range []int{1000, 0} {
		runWorker(t, gctest.Options{MaxShardVersions: maxShardVersions}, func(t *testing.T, worker *testWorker) {
			worker.completeCycle()
			// The second family starts exactly at a page boundary, and the third spans one.
			for index, cloneCount := range []int{8190, 808, 9000} {
				file := worker.CreateFile(fmt.Sprint("/file", index), 0)
				worker.CloneFile(file, fmt.Sprint("/clones", index), cloneCount)
				worker.PurgeFiles(worker.PatchFile(file, "/purged", 0))
			}
			families, versions := worker.markShards(worker.beginCycle())
			require.Len(t, families, 3)
			require.Len(t, versions, 18001)
			require.IsIncreasing(t, versions)
		})
	}
}

// A follower confirms a page at a later log index, at which the same request would end its page elsewhere.
func TestHashOfAPageDoesNotDependOnTheLogIndex(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		first := worker.CreateFile("/first", 0)
		worker.CloneFile(worker.CreateFile("/second", 0), "/clones", 9000)
		request := &protocol.ScanShardRequest{Shard: worker.beginCycle()}
		for pageIndex := range 2 {
			page := gctest.CallCatalog(worker.Cluster, protocol.ScanShard, request)
			require.Equal(t, pageIndex == 0, page.Next != nil)
			worker.CloneFile(first, fmt.Sprint("/later", pageIndex), 10)

			encoded, err := proto.Marshal(page)
			require.NoError(t, err)
			input := &protocol.GCInput{
				Kind: &protocol.GCInput_Roots_{Roots: &protocol.GCInput_Roots{Request: request, End: page.Next}},
			}
			require.Equal(t, sha256.Sum256(encoded),
				[sha256.Size]byte(gctest.CallCatalog(worker.Cluster, protocol.HashGCInput, input).Digest))
			request.From = page.Next
		}
	})
}

func TestNoCycleBeginsOrIsReleasedWhileOneIsMarking(t *testing.T) {
	runWorker(t, gctest.Options{MaxShardVersions: 1, Settings: []string{"cycle_interval=1s"}},
		func(t *testing.T, worker *testWorker) {
			worker.CloneFile(worker.CreateFile("/file", 0), "/clones", 1)
			shard := worker.beginCycle()
			for range 200 {
				worker.RequestCycle()
				worker.sendPoll(shard, &protocol.ShardOutcome{})
				time.Sleep(time.Second)
			}
			pending := worker.GetStatus().PendingCycles
			require.Len(t, pending, 1)
			require.True(t, pending[0].Marking)
			require.EqualValues(t, 1, pending[0].FinishedShardCount)
			_, err := worker.getSweepPlan(shard.Cycle.Number)
			require.ErrorIs(t, err, errcode.Conflict)
			require.Equal(t, "gc_stalled", worker.ListAlerts()[0].Name)
		})
}

func TestSinceCycleFollowsTheOldestReplicaWithinTheTable(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		var dirtyFamilies []uint64
		for index := range 40 {
			file := worker.CreateFile(fmt.Sprint("/", index), 0)
			worker.PurgeFiles(file)
			dirtyFamilies = append(dirtyFamilies, getFamily(file))
			plan, _ := worker.completeCycle()
			require.EqualValues(t, index, plan.SinceCycle)
		}
		_, err := worker.getSweepPlan(8)
		require.ErrorContains(t, err, "since_cycle=7 of cycle=8 is not in the cycles table")

		worker.sweptCycle = new(uint64(8))
		plan, families := worker.completeCycle()
		require.EqualValues(t, 8, plan.SinceCycle)
		require.Equal(t, dirtyFamilies[8:], families)
		plan, _ = worker.completeCycle()
		require.Zero(t, plan.SinceCycle)
	})
}

func TestFullPassRunsDaily(t *testing.T) {
	runWorker(t, gctest.Options{Settings: []string{"epoch_interval=1m"}}, func(t *testing.T, worker *testWorker) {
		var sinceCycles []uint64
		for range 5 {
			plan, _ := worker.completeCycle()
			sinceCycles = append(sinceCycles, plan.SinceCycle)
			time.Sleep(9 * time.Hour)
		}
		require.Equal(t, []uint64{0, 1, 2, 0, 4}, sinceCycles)
	})
}

func TestR9SkippedFamilyStaysDirtyAndKeepsItsFrontier(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		const familyCount = 2500
		var skipped []*protocol.SkippedFamily
		for family := range uint64(familyCount) {
			skipped = append(skipped, &protocol.SkippedFamily{Family: family + 1})
		}
		earlier := block.TransactionID(getFamily(worker.CreateFile("/earlier", 0)))
		worker.completeCycle()
		later := block.TransactionID(getFamily(worker.CreateFile("/later", 0)))
		worker.completeCycle(skipped...)
		plan, families := worker.completeCycle(skipped...)
		require.Len(t, families, familyCount)
		require.Equal(t, families, plan.SkippedFamilies)
		require.Contains(t, worker.ListAlerts()[10].Message, "2490 more families")

		worker.ReadState(func(reader state.Reader) {
			sweepState := gc.GetReleasedSweepState(reader)
			require.True(t, sweepState.Covers(block.Key{Family: 1, ID: block.ID{Transaction: earlier}}))
			require.False(t, sweepState.Covers(block.Key{Family: 1, ID: block.ID{Transaction: later}}))
			require.True(t, sweepState.Covers(block.Key{Family: familyCount + 1, ID: block.ID{Transaction: later}}))
		})
	})
}

func TestPauseRefusesRequestsAndSweepPlans(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		worker.completeCycle()
		require.True(t,
			gctest.CallCatalog(worker.Cluster, protocol.ConfigureGC, &protocol.ConfigureGCRequest{Paused: new(true)}).Paused)
		_, err := catalogclient.Call(t.Context(), worker.Catalog, protocol.RunGC, &protocol.RunGCRequest{})
		require.ErrorContains(t, err, "cowstore gc resume")
		_, err = worker.getSweepPlan(1)
		require.ErrorContains(t, err, "paused")
	})
}

func TestSweepPlanOmitsOnlyTheFrontierThatItsCallerHas(t *testing.T) {
	runWorker(t, gctest.Options{}, func(t *testing.T, worker *testWorker) {
		var plans []*protocol.SweepPlan
		for index := range 3 {
			worker.CreateFile(fmt.Sprint("/", index), 0)
			plan, _ := worker.completeCycle()
			plans = append(plans, plan)
		}
		for index, known := range plans {
			digest := sha256.Sum256(known.Closed)
			request := &protocol.GetSweepPlanRequest{
				Cycle: plans[2].Cycle.Number, KnownFrontierDigest: digest[:], KnownCycle: known.Cycle.Number,
			}
			plan := gctest.CallCatalog(worker.Cluster, protocol.GetSweepPlan, request)
			require.True(t, plan.HasDeltas)
			require.Equal(t, index == 1, len(plan.SinceClosed) == 0)
			base, err := frontier.Decode(known.Closed)
			require.NoError(t, err)
			for _, pair := range [][2][]byte{{plans[2].Closed, plan.Closed}, {plans[2].SinceClosed, plan.SinceClosed}} {
				decoded, err := frontier.DecodeDelta(pair[1], base)
				require.NoError(t, err)
				require.Equal(t, pair[0], decoded.Encode())
			}

			// A restored catalog may have another frontier under the same number.
			digest[0]++
			plan = gctest.CallCatalog(worker.Cluster, protocol.GetSweepPlan, request)
			require.False(t, plan.HasDeltas)
			require.Equal(t, plans[2].Closed, plan.Closed)
		}
	})
}

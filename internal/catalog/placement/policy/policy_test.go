package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestClusterStaysBalancedThroughRegistrationFillAndGrowth(t *testing.T) {
	m, result := runLifecycle(t, 120)
	require.GreaterOrEqual(t, result.minReplicaCount, ReplicasPerStore-3)
	require.LessOrEqual(t, result.maxReplicaCount, ReplicasPerStore+3)
	require.Less(t, result.spread, 0.05)
	require.Less(t, result.spreadAfterGrowth, 0.05)
	require.InDelta(t, 1, result.movedShare, 0.15)
	for _, partition := range m.Partitions {
		require.Equal(t, block.ReplicaCount, countRacks(partition))
	}
}

func BenchmarkLifecycleOf1200Machines(b *testing.B) {
	for b.Loop() {
		_, result := runLifecycle(b, 1200)
		b.Logf("%+v", result)
	}
}

func TestStoresOfDifferentSizesFillEvenly(t *testing.T) {
	m := newModel(t)
	for index := range 30 {
		m.addMachine(index%5, 2, diskCapacity*int64(1+index%2))
	}
	m.converge()
	m.upload(70)
	m.converge()
	require.Less(t, m.getFillSpread(), 0.05)
}

func TestEveryRackIsAbsentFromAWritablePartition(t *testing.T) {
	for rackCount := 2; rackCount <= 4; rackCount++ {
		m := newBalancedModel(t, 3*rackCount, 2, rackCount)
		spreadCount := countFunc(m.Partitions, func(partition Partition) bool {
			return countRacks(partition) == min(rackCount, 3)
		})
		require.Greater(t, spreadCount, len(m.Partitions)*8/10)
		for _, failed := range m.Stores {
			for _, store := range m.Stores {
				if store.Liveness = Up; store.Rack == failed.Rack {
					store.Liveness = Down
				}
			}
			_, err := FindWritable(&m.Cluster)
			require.NoError(t, err)
		}
	}
}

func TestUploadsSpanBothOfTwoRacksWhileBothAreUp(t *testing.T) {
	m := newBalancedModel(t, 6, 2, 2)
	writable, err := FindWritable(&m.Cluster)
	require.NoError(t, err)
	for _, id := range writable.partitions {
		require.Equal(t, 2, countRacks(m.Partitions[id-1]))
	}
}

func TestSlowStoreGetsFewUploadsUnlessAllAreSlow(t *testing.T) {
	m := newBalancedModel(t, 20, 1, 1)
	measureShare := func() float64 {
		before := m.Stores[0].UsedBytes
		m.uploadSamples(0.01, 10)
		return float64(m.Stores[0].UsedBytes-before) / (0.01 * m.Stores[0].getCapacity())
	}
	m.Stores[0].PutLatency = time.Second
	require.InDelta(t, 0.08, measureShare(), 0.07)
	for _, store := range m.Stores {
		store.PutLatency = time.Second
	}
	require.Greater(t, measureShare(), 0.7)
}

func TestAnyThreeMachinesBecomeWritable(t *testing.T) {
	m := newBalancedModel(t, 40, 1, 1)
	for _, store := range m.Stores[3:] {
		store.Liveness = Down
	}
	m.converge()
	_, err := FindWritable(&m.Cluster)
	require.NoError(t, err)

	m.Stores[0].FreeBytes = 0
	_, err = FindWritable(&m.Cluster)
	require.ErrorIs(t, err, errcode.NoSpace)
	m.Stores[0].Liveness = Down
	_, err = FindWritable(&m.Cluster)
	require.ErrorIs(t, err, errcode.Unavailable)
	require.ErrorContains(t, err, "2 are up")
}

func TestReplacementDelayDependsOnTheCopiesLeft(t *testing.T) {
	for _, test := range []struct {
		downCount  int
		downtime   time.Duration
		isReplaced bool
	}{
		{1, 179 * time.Minute, false}, {1, 3 * time.Hour, true},
		{2, 4 * time.Minute, false}, {2, 5 * time.Minute, true},
		{3, 100 * time.Hour, false},
	} {
		m := newBalancedModel(t, 20, 1, 1)
		for _, member := range m.Partitions[0].Members[:test.downCount] {
			member.Store.Liveness, member.Store.Downtime = Down, test.downtime
		}
		isReplaced := slices.ContainsFunc(ComputePlan(&m.Cluster, m.random).Replacements, func(replacement Replacement) bool {
			return replacement.Partition == 1
		})
		require.Equal(t, test.isReplaced, isReplaced, "%+v", test)
	}
}

func TestRepairOfAMachineIsSpreadOverManyStores(t *testing.T) {
	m := newBalancedModel(t, 120, 12, 10)
	for _, store := range m.Stores[:12] {
		store.Liveness, store.Downtime = Down, m.RepairDelay
	}
	incomingCounts := make([]int, len(m.Stores))
	plan := ComputePlan(&m.Cluster, m.random)
	for _, replacement := range plan.Replacements {
		incomingCounts[replacement.New-1]++
	}
	require.InDelta(t, 12*ReplicasPerStore, len(plan.Replacements), 12)
	require.LessOrEqual(t, slices.Max(incomingCounts), 2)
}

func TestDrainEmptiesTheStore(t *testing.T) {
	m := newBalancedModel(t, 4, 2, 1)
	m.upload(50)
	m.Stores[0].IsDraining, m.Stores[1].IsDraining = true, true
	m.converge()
	require.Equal(t, []int{0, 0}, m.countReplicasByStore()[:2])
}

func TestUploadsFavourStoresWithMoreFreeSpace(t *testing.T) {
	m := newBalancedModel(t, 6, 1, 1)
	addBytes(m.Stores[0], diskCapacity*9/10)
	m.upload(5)
	require.Less(t, m.Stores[0].UsedBytes-diskCapacity*9/10, m.Stores[1].UsedBytes/3)
}

func TestOnlyALargeImbalanceReversesARecentMove(t *testing.T) {
	for _, test := range []struct {
		recentMove   Direction
		addedPercent int64
		isMoved      bool
	}{{0, 8, true}, {Outgoing, 8, true}, {Incoming, 8, false}, {Incoming, 40, true}} {
		m := newBalancedModel(t, 12, 1, 1)
		m.upload(40)
		m.converge()
		grown := m.Stores[0]
		grown.RecentMove = test.recentMove
		for index := range m.Partitions {
			if partition := &m.Partitions[index]; partition.hasStore(grown) {
				partition.Bytes += diskCapacity * test.addedPercent / 100 / ReplicasPerStore
			}
		}
		isMoved := slices.ContainsFunc(ComputePlan(&m.Cluster, m.random).Replacements, func(replacement Replacement) bool {
			return replacement.Old == grown.ID
		})
		require.Equal(t, test.isMoved, isMoved, "%+v", test)
	}
}

// Fifty clients fill 1,200 stores by 4% per lease renewal, so each partition is in about one client's sample at a time.
func TestFastFillMovesFewPartitions(t *testing.T) {
	const clientCount, fillPerRenewal, renewalCount = 50, 0.04, 18
	m := newBalancedModel(t, 150, 8, 10)
	m.moveCount = 0
	for renewal := range renewalCount {
		m.uploadSamples(fillPerRenewal, clientCount)
		m.Fluctuation = fillPerRenewal * float64(min(renewal+1, 4))
		m.converge()
	}
	m.Fluctuation = 0
	m.converge()
	t.Logf("move_count=%d spread=%.3f", m.moveCount, m.getFillSpread())
	require.Less(t, m.moveCount, len(m.Stores)/10)
	require.Less(t, m.getFillSpread(), 0.05)
}

func TestStoreUnderRepairGetsFewUploads(t *testing.T) {
	m := newBalancedModel(t, 20, 1, 1)
	member := &m.Partitions[0].Members[0]
	member.IsComplete, member.MissingCount = false, 1000
	before := member.Store.UsedBytes
	m.uploadSamples(0.01, 10)
	require.InDelta(t, 0.15, float64(member.Store.UsedBytes-before)/(0.01*member.Store.getCapacity()), 0.1)
}

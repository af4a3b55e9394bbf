package policy

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestEachDiskOfALargeClusterTakesOnePartInARepair(t *testing.T) {
	m := newBalancedModel(t, 150, 12, 15)
	m.upload(20)
	m.stopStores(m.RepairDelay, func(store *Store) bool { return store.Machine == "machine-7" })
	receivedBytes, suppliedBytes := map[block.StoreID]int64{}, map[block.StoreID]int64{}
	for _, replacement := range ComputePlan(&m.Cluster, m.random).Replacements {
		partition := m.Partitions[replacement.Partition-1]
		require.NotContains(t, receivedBytes, replacement.New)
		receivedBytes[replacement.New] = partition.Bytes
		for _, member := range partition.Members {
			suppliedBytes[member.Store.ID] += partition.Bytes
		}
	}
	require.Len(t, receivedBytes, 384)
	overlapCount := 0
	for id, size := range receivedBytes {
		// Each of two sources reads half of a partition, and measureRepairWork rounds a quarter of size down to 0.
		require.LessOrEqual(t, suppliedBytes[id], size/2, "store=%d", id)
		if suppliedBytes[id] > 0 {
			overlapCount++
		}
	}
	require.LessOrEqual(t, overlapCount, len(receivedBytes)/50)
}

func TestNewPartitionsOfAStoreHaveManyPeers(t *testing.T) {
	const storeCount = 12
	m := newModel(t)
	m.IsGrowing = true
	for range storeCount {
		m.addMachine(0, 1, diskCapacity)
		m.applyPlan()
	}
	m.IsGrowing = false
	m.converge()
	sharedCounts := map[[2]block.StoreID]int{}
	for _, partition := range m.Partitions {
		for _, member := range partition.Members {
			for _, other := range partition.listOtherStores(member.Store) {
				sharedCounts[[2]block.StoreID{member.Store.ID, other.ID}]++
			}
		}
	}
	const meanSharedCount = 2.0 * ReplicasPerStore / (storeCount - 1)
	require.Len(t, sharedCounts, storeCount*(storeCount-1))
	require.Less(t, float64(slices.Max(slices.Collect(maps.Values(sharedCounts)))), 1.5*meanSharedCount)
}

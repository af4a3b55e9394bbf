package policy

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// measureRepairOverlap plans the repair of one machine. It returns the most partitions that one store receives, and the
// number of stores that both receive and supply.
func (m *model) measureRepairOverlap(machine string) (maxReceivedCount, overlapCount int) {
	m.stopStores(m.RepairDelay, func(store *Store) bool { return store.Machine == machine })
	receivedCounts, isSource := map[block.StoreID]int{}, map[block.StoreID]bool{}
	for _, replacement := range ComputePlan(&m.Cluster, m.random).Replacements {
		receivedCounts[replacement.New]++
		for _, member := range m.Partitions[replacement.Partition-1].Members {
			isSource[member.Store.ID] = true
		}
	}
	for id := range receivedCounts {
		if isSource[id] {
			overlapCount++
		}
	}
	return slices.Max(slices.Collect(maps.Values(receivedCounts))), overlapCount
}

func TestEachDiskOfALargeClusterTakesOnePartInARepair(t *testing.T) {
	m := newBalancedModel(t, 150, 12, 15)
	m.upload(20)
	maxReceivedCount, overlapCount := m.measureRepairOverlap("machine-7")
	require.Equal(t, 1, maxReceivedCount)
	// Of the 384 destinations, some supply a partition that is too small to count.
	require.Less(t, overlapCount, 384/20)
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

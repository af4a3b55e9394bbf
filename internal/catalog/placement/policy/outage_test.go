package policy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOutagesOfTheLargestMachineNeedNoNewPartition(t *testing.T) {
	m := newModel(t)
	for _, factor := range []int64{3, 1, 1, 1} {
		m.addMachine(0, 1, factor*diskCapacity)
	}
	m.converge()
	var partitionCounts []int
	for range 15 {
		m.Stores[0].Liveness = Down
		m.converge()
		_, err := FindWritable(&m.Cluster)
		require.NoError(t, err)
		m.Stores[0].Liveness = Up
		m.converge()
		partitionCounts = append(partitionCounts, len(m.Partitions))
	}
	require.Len(t, slices.Compact(partitionCounts), 1)
}

func TestPartitionLimitDoesNotStopUploads(t *testing.T) {
	m := newBalancedModel(t, 3, 1, 1)
	m.addMachine(0, 1, diskCapacity)
	m.ReplicasPerStore, m.Stores[0].Liveness = 4, Down
	m.converge()
	_, err := FindWritable(&m.Cluster)
	require.NoError(t, err)
}

func TestBlocksStayInTwoRacksAfterTheLossOfTheThird(t *testing.T) {
	m := newBalancedModel(t, 9, 1, 3)
	m.upload(10)
	for _, store := range m.Stores {
		if store.Rack == "rack-0" {
			store.Liveness, store.IsDraining = Down, true
		}
	}
	m.converge()
	for _, partition := range m.Partitions {
		if partition.Bytes > 0 {
			require.Equal(t, 2, countRacks(partition), "partition=%d", partition.ID)
		}
	}
}

func TestBlocksWrittenDuringRackOutageMoveToBothRacks(t *testing.T) {
	m := newBalancedModel(t, 6, 1, 2)
	for _, liveness := range []Liveness{Down, Up, Down, Up} {
		for _, store := range m.Stores {
			if store.Rack == "rack-0" {
				store.Liveness = liveness
			}
		}
		m.upload(1)
		m.converge()
	}
	for _, partition := range m.Partitions {
		if partition.Bytes > 0 {
			require.Equal(t, 2, countRacks(partition), "partition=%d", partition.ID)
		}
	}
}

func TestFullMemberThatLacksBlocksIsReplaced(t *testing.T) {
	m := newBalancedModel(t, 4, 1, 1)
	m.upload(10)
	member := &m.Partitions[0].Members[0]
	member.IsComplete, member.MissingCount, member.Store.FreeBytes = false, 100, 0
	replacements := ComputePlan(&m.Cluster, m.random).Replacements
	require.Len(t, replacements, 1)
	require.Equal(t, m.Partitions[0].ID, replacements[0].Partition)
	require.Equal(t, member.Store.ID, replacements[0].Old)
}

func TestLargestMachineLacksOnlyThePartitionThatItsOutageNeeds(t *testing.T) {
	m := newBalancedModel(t, 4, 1, 1)
	m.Stores[0].FreeBytes *= 3
	m.converge()
	lacksMachine := func(partition Partition) bool { return !partition.hasStore(m.Stores[0]) }
	require.Equal(t, 1, countFunc(m.Partitions, lacksMachine))
}

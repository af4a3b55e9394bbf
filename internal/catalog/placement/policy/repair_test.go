package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestPartitionWithTwoMembersOnOneMachineTakesNoUploadsAndMoves(t *testing.T) {
	m := newBalancedModel(t, 6, 1, 1)
	partition := &m.Partitions[0]
	partition.BlockCount = 10
	partition.Members[2].Store.Machine = partition.Members[0].Store.Machine
	require.EqualValues(t, 10, partition.CountUnderReplicatedBlocks())
	writable, err := FindWritable(&m.Cluster)
	require.NoError(t, err)
	require.NotContains(t, writable.partitions, partition.ID)
	m.converge()
}

func TestThirdCopyLeavesSpaceForLastCopy(t *testing.T) {
	const unit = 1 << 30
	for name, test := range map[string]struct {
		downtime      time.Duration
		lastCopyBytes int64
		expected      []block.PartitionID
	}{
		"that is due":               {time.Hour, 2 * unit, []block.PartitionID{2}},
		"that waits for its delay":  {time.Minute, 2 * unit, nil},
		"that waits for more space": {time.Hour, 4 * unit, nil},
		"that leaves enough":        {time.Hour, unit / 2, []block.PartitionID{2, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t)
			for _, freeBytes := range []int64{0, 0, 0, 0, 3 * unit} {
				m.addMachine(0, 1, freeBytes)
			}
			for _, store := range m.Stores[2:4] {
				store.Liveness, store.Downtime = Down, test.downtime
			}
			m.Partitions = []Partition{
				{ID: 1, Bytes: 2 * unit, Members: []Member{m.newMember(1), m.newMember(2)}},
				{ID: 2, Bytes: test.lastCopyBytes, Members: []Member{m.newMember(1), m.newMember(3), m.newMember(4)}},
			}
			var repaired []block.PartitionID
			for _, replacement := range ComputePlan(&m.Cluster, m.random).Replacements {
				repaired = append(repaired, replacement.Partition)
			}
			require.Equal(t, test.expected, repaired)
		})
	}
}

func (m *model) stopStores(downtime time.Duration, isStopped func(*Store) bool) {
	for _, store := range m.Stores {
		if isStopped(store) {
			store.Liveness, store.Downtime = Down, downtime
		}
	}
}

func TestThirdCopiesDuringRackOutageLeaveSpaceForUploads(t *testing.T) {
	m := newBalancedModel(t, 9, 4, 3)
	m.upload(75)
	m.stopStores(m.RepairDelay, func(store *Store) bool { return store.Rack == "rack-0" })
	m.converge()
	require.Positive(t, m.moveCount)
	m.upload(7)
	for _, store := range m.Stores {
		require.Positive(t, store.FreeBytes)
	}
}

func TestNearlyFullClusterReplacesOneServerThatIsDown(t *testing.T) {
	m := newBalancedModel(t, 100, 1, 10)
	m.upload(90)
	m.stopStores(m.RepairDelay, func(store *Store) bool { return store.Index == 0 })
	m.converge()
	require.Zero(t, m.countReplicasByStore()[0])
}

func TestSecondCopiesWaitLongerWhileManyStoresAreDown(t *testing.T) {
	for downCount, delay := range map[int]time.Duration{10: 5 * time.Minute, 11: 30 * time.Minute} {
		m := newBalancedModel(t, 100, 1, 10)
		isStopped := func(store *Store) bool { return store.Index < downCount }
		m.stopStores(delay-time.Second, isStopped)
		require.Empty(t, ComputePlan(&m.Cluster, m.random).Replacements)
		m.stopStores(delay, isStopped)
		require.NotEmpty(t, ComputePlan(&m.Cluster, m.random).Replacements)
	}
}

func TestExpansionOfFullClusterKeepsPartitionsSmall(t *testing.T) {
	m := newBalancedModel(t, 30, 4, 3)
	for index := range m.Partitions {
		m.Partitions[index].Bytes = diskCapacity / ReplicasPerStore
		// A move takes hours, so none ends while the uploads arrive.
		m.Partitions[index].Members[0].IsComplete = false
	}
	for _, store := range m.Stores {
		addBytes(store, diskCapacity)
	}
	for rack := range 3 {
		m.addMachine(rack, 4, diskCapacity)
	}
	for range 150 {
		m.applyPlan()
		m.uploadSamples(0.0005, 1)
	}
	for _, partition := range m.Partitions {
		require.Less(t, partition.Bytes, int64(2*diskCapacity/ReplicasPerStore))
	}
}

func TestFullStoreInEveryPartitionDoesNotFillTheCluster(t *testing.T) {
	m := newBalancedModel(t, 6, 1, 1)
	for index := range m.Partitions {
		m.Partitions[index].Members = []Member{m.newMember(1), m.newMember(2), m.newMember(3)}
	}
	full := m.Stores[0]
	addBytes(full, diskCapacity)
	_, err := FindWritable(&m.Cluster)
	require.NotErrorIs(t, err, errcode.NoSpace)
	creations := ComputePlan(&m.Cluster, m.random).Creations
	require.NotEmpty(t, creations)
	for _, creation := range creations {
		require.NotContains(t, creation.Members, full.ID)
	}
}

func TestPartitionsCreatedDuringAnOutageUseEveryStore(t *testing.T) {
	m := newBalancedModel(t, 7, 1, 1)
	for index := range m.Partitions {
		m.Partitions[index].Members = []Member{m.newMember(1), m.newMember(block.StoreID(2 + index%3)),
			m.newMember(block.StoreID(5 + index%3))}
	}
	m.Partitions[0].Bytes = diskCapacity / 50
	m.stopStores(time.Second, func(store *Store) bool { return store.Index == 0 })
	var members []block.StoreID
	for _, creation := range ComputePlan(&m.Cluster, m.random).Creations {
		members = append(members, creation.Members[:]...)
	}
	require.Subset(t, members, []block.StoreID{2, 3, 4, 5, 6, 7})
}

func TestStandbyPartitionsDoNotPreventCreation(t *testing.T) {
	m := newBalancedModel(t, 6, 1, 2)
	for index := range m.Partitions {
		if partition := &m.Partitions[index]; !partition.IsStandby() {
			partition.Bytes = m.computeMaxPartitionBytes() + 1
		}
	}
	require.NotEmpty(t, ComputePlan(&m.Cluster, m.random).Creations)
}

package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const diskCapacity = 20 << 40

// model is a Cluster to which plans and uploads apply at once.
type model struct {
	Cluster
	t            testing.TB
	random       *rand.Rand
	machineCount int
	movedBytes   int64
	moveCount    int
}

func newModel(t testing.TB) *model {
	return &model{
		t: t, random: rand.New(rand.NewPCG(1, 2)), Cluster: Cluster{RepairDelay: 3 * time.Hour, MinFreeBytes: 4 << 20},
	}
}

func newBalancedModel(t testing.TB, machineCount, disksPerMachine, rackCount int) *model {
	m := newModel(t)
	for index := range machineCount {
		m.addMachine(index%rackCount, disksPerMachine, diskCapacity)
	}
	m.converge()
	return m
}

func (m *model) addMachine(rack, diskCount int, capacity int64) {
	m.machineCount++
	machineName, rackName := fmt.Sprint("machine-", m.machineCount), fmt.Sprint("rack-", rack)
	for range diskCount {
		index := len(m.Stores)
		m.Stores = append(m.Stores, &Store{
			Index: index, ID: block.StoreID(index + 1), Machine: machineName, Rack: rackName, FreeBytes: capacity,
		})
	}
}

func (m *model) newMember(id block.StoreID) Member {
	return Member{Store: m.Stores[id-1], AcceptsPuts: true, IsCurrent: true, IsComplete: true}
}

func addBytes(store *Store, byteCount int64) {
	store.UsedBytes += byteCount
	store.FreeBytes -= byteCount
}

// applyPlan returns false if the plan was empty.
func (m *model) applyPlan() bool {
	plan := ComputePlan(&m.Cluster, m.random)
	for _, replacement := range plan.Replacements {
		partition := &m.Partitions[replacement.Partition-1]
		partition.Members = slices.DeleteFunc(partition.Members, func(member Member) bool {
			return member.Store.ID == replacement.Old
		})
		partition.Members = append(partition.Members, m.newMember(replacement.New))
		addBytes(m.Stores[replacement.Old-1], -partition.Bytes)
		addBytes(m.Stores[replacement.New-1], partition.Bytes)
		m.movedBytes += partition.Bytes
		m.moveCount++
	}
	for _, creation := range plan.Creations {
		partition := Partition{ID: block.PartitionID(len(m.Partitions) + 1), ExcludedRack: creation.ExcludedRack}
		for _, id := range creation.Members {
			partition.Members = append(partition.Members, m.newMember(id))
		}
		m.Partitions = append(m.Partitions, partition)
	}
	return len(plan.Replacements)+len(plan.Creations) > 0
}

// converge also asserts that every partition is on three machines.
func (m *model) converge() {
	for planCount := 0; m.applyPlan(); planCount++ {
		require.Less(m.t, planCount, 1000, "the plans do not converge")
	}
	for _, partition := range m.Partitions {
		require.Equal(m.t, block.ReplicaCount, countDistinct(partition, func(store *Store) string { return store.Machine }))
	}
}

func countDistinct(partition Partition, getLabel func(*Store) string) int {
	labels := map[string]bool{}
	for _, member := range partition.Members {
		labels[getLabel(member.Store)] = true
	}
	return len(labels)
}

func countRacks(partition Partition) int {
	return countDistinct(partition, func(store *Store) string { return store.Rack })
}

// upload writes percent of the cluster's capacity to sampled partitions.
func (m *model) upload(percent int) {
	for range percent {
		m.uploadSamples(0.01, 1+len(m.Partitions)/maxSampleSize)
	}
}

// uploadSamples writes fraction of the cluster's capacity evenly to sampleCount samples of the writable partitions.
func (m *model) uploadSamples(fraction float64, sampleCount int) {
	var capacity float64
	for _, store := range m.Stores {
		capacity += store.getCapacity()
	}
	writable, err := FindWritable(&m.Cluster)
	require.NoError(m.t, err)
	for range sampleCount {
		sample := writable.Sample(m.random)
		byteCount := int64(capacity * fraction / block.ReplicaCount / float64(sampleCount*len(sample)))
		for _, id := range sample {
			partition := &m.Partitions[id-1]
			partition.Bytes += byteCount
			for _, member := range partition.Members {
				addBytes(member.Store, byteCount)
			}
		}
	}
}

// getFillSpread returns the difference between the fullest and the emptiest store, as a fraction of capacity.
func (m *model) getFillSpread() float64 {
	var fills []float64
	for _, store := range m.Stores {
		fills = append(fills, float64(store.UsedBytes)/store.getCapacity())
	}
	return slices.Max(fills) - slices.Min(fills)
}

func (m *model) countReplicasByStore() []int {
	counts := make([]int, len(m.Stores))
	for _, partition := range m.Partitions {
		for _, member := range partition.Members {
			counts[member.Store.Index]++
		}
	}
	return counts
}

// lifecycle is what happens to a cluster that registers rack by rack, fills to 80%, and gains one machine.
type lifecycle struct {
	minReplicaCount, maxReplicaCount, startupMoveCount int
	spread, spreadAfterGrowth                          float64
	// movedShare is the bytes moved for the added machine, over its share of all bytes.
	movedShare float64
}

func runLifecycle(t testing.TB, machineCount int) (*model, lifecycle) {
	const disksPerMachine, rackCount, registrationPlanCount = 12, 30, 120
	m := newModel(t)
	m.IsGrowing = true
	for index := range machineCount {
		m.addMachine(index*rackCount/machineCount, disksPerMachine, diskCapacity)
		if index%max(machineCount/registrationPlanCount, 1) == 0 {
			m.applyPlan()
		}
	}
	m.IsGrowing = false
	m.converge()
	counts := m.countReplicasByStore()
	result := lifecycle{
		minReplicaCount: slices.Min(counts), maxReplicaCount: slices.Max(counts), startupMoveCount: m.moveCount,
	}
	m.upload(80)
	m.converge()
	result.spread, m.movedBytes = m.getFillSpread(), 0
	m.addMachine(0, disksPerMachine, diskCapacity)
	m.converge()
	result.spreadAfterGrowth = m.getFillSpread()
	result.movedShare = float64(m.movedBytes) / (0.8 * disksPerMachine * diskCapacity * float64(
		machineCount) / float64(machineCount+1))
	return m, result
}

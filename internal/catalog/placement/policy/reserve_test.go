package policy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireUploadReserve checks the stores that are up and not draining.
func (m *model) requireUploadReserve() {
	var capacity, freeBytes float64
	for _, store := range m.Stores {
		if store.Liveness == Up && !store.IsDraining {
			capacity, freeBytes = capacity+store.getCapacity(), freeBytes+float64(store.FreeBytes)
			require.GreaterOrEqual(m.t, store.FreeBytes, m.MinFreeBytes)
		}
	}
	require.GreaterOrEqual(m.t, 100*freeBytes/capacity, float64(UploadReservePercent))
	_, err := FindWritable(&m.Cluster)
	require.NoError(m.t, err)
}

func TestMovesThatCannotFinishLeaveTheUploadReserve(t *testing.T) {
	for name, liveness := range map[string]Liveness{"drain": Up, "repair of a removed server": Down} {
		for _, machineCount := range []int{4, 8} {
			t.Run(name, func(t *testing.T) {
				m := newBalancedModel(t, machineCount, 2, 1)
				m.upload(102 * (machineCount - 1) / machineCount)
				for _, store := range m.Stores[:2] {
					store.Liveness, store.IsDraining = liveness, true
				}
				m.converge()
				require.Positive(t, m.moveCount)
				require.Positive(t, m.Stores[0].UsedBytes+m.Stores[1].UsedBytes)
				m.requireUploadReserve()
			})
		}
	}
}

func TestShortfallPredictsWhetherADrainFinishes(t *testing.T) {
	for fillPercent, isFitting := range map[int]bool{10: true, 68: true, 74: false, 90: false} {
		m := newBalancedModel(t, 4, 1, 1)
		m.upload(fillPercent)
		m.Stores[0].IsDraining = true
		require.Equal(t, isFitting, slices.Max(MeasureDrainShortfall(&m.Cluster, m.random)) == 0, "fill=%d", fillPercent)
		m.converge()
		require.Equal(t, isFitting, m.countReplicasByStore()[0] == 0, "fill=%d", fillPercent)
	}
}

func TestDrainThatWaitsForAServerHasNoShortfall(t *testing.T) {
	m := newBalancedModel(t, 4, 1, 1)
	m.upload(10)
	m.Stores[0].IsDraining, m.Stores[1].Liveness = true, Down
	require.Zero(t, slices.Max(MeasureDrainShortfall(&m.Cluster, m.random)))
}

func TestNewMachineRelievesAClusterWithoutAReserve(t *testing.T) {
	for _, isDraining := range []bool{false, true} {
		m := newBalancedModel(t, 3, 1, 1)
		m.upload(98)
		m.addMachine(0, 1, 2*diskCapacity)
		m.Stores[0].IsDraining = isDraining
		require.Zero(t, slices.Max(MeasureDrainShortfall(&m.Cluster, m.random)))
		m.converge()
		require.Less(t, m.Stores[0].UsedBytes, int64(diskCapacity*0.8))
	}
}

func TestClusterThatIs95PercentFullReplacesAMachine(t *testing.T) {
	m := newBalancedModel(t, 100, 4, 10)
	m.upload(95)
	m.stopStores(m.RepairDelay, func(store *Store) bool { return store.Index < 4 })
	m.converge()
	require.Zero(t, slices.Max(m.countReplicasByStore()[:4]))
	m.requireUploadReserve()
}

package store_test

import (
	"maps"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// model is the specification of a store's visible state: R10, R11 and R12 on two maps.
type model struct {
	States map[block.PartitionID]frontier.SweepState
	// Rows maps each key that has a row to whether its block is present.
	Rows map[block.Key]bool
}

func newModel() model {
	return model{States: map[block.PartitionID]frontier.SweepState{}, Rows: map[block.Key]bool{}}
}

// newModelBlock returns the one content that tests with a model use for key.
func newModelBlock(key block.Key) store.Block {
	return newBlock(key, []int{100, 9000, 20000}[(uint64(key.Transaction)+uint64(key.Sequence))%3])
}

func newModelBlocks(keys []block.Key) (blocks []store.Block) {
	for _, key := range keys {
		blocks = append(blocks, newModelBlock(key))
	}
	return blocks
}

func (m model) clone() model { return model{States: maps.Clone(m.States), Rows: maps.Clone(m.Rows)} }

func (m model) listKeys() []block.Key { return slices.SortedFunc(maps.Keys(m.Rows), block.Key.Compare) }

func (m model) putBlocks(keys []block.Key) {
	for _, key := range keys {
		m.Rows[key] = true
	}
}

func (m model) fillBlocks(keys []block.Key) (filledCount int) {
	for _, key := range keys {
		if isPresent, hasRow := m.Rows[key]; hasRow && !isPresent {
			m.Rows[key] = true
			filledCount++
		}
	}
	return filledCount
}

func (m model) addMissing(
	partition block.PartitionID, keys []block.Key, joinState frontier.SweepState,
) (addedCount int) {
	state, exists := m.States[partition]
	for _, key := range keys {
		if _, hasRow := m.Rows[key]; !hasRow && !state.Covers(key) {
			m.Rows[key] = false
			addedCount++
		}
	}
	if !exists {
		m.States[partition] = joinState
	}
	return addedCount
}

func (m model) sweepPartition(
	partition block.PartitionID, plan store.SweepPlan, live []block.Key,
) (result store.SweepResult) {
	for key, isPresent := range m.Rows {
		isMarked := plan.SinceCycle == 0 || slices.Contains(plan.Marked, key.Family)
		if key.Partition == partition && plan.Closed.Contains(key.Transaction) &&
			!slices.Contains(plan.Skipped, key.Family) &&
			(isMarked || !plan.SinceClosed.Contains(key.Transaction)) && !slices.Contains(live, key) {
			delete(m.Rows, key)
			if isPresent {
				result.FreedCount++
				result.FreedBytes += int64(len(newModelBlock(key).Data))
			}
		}
	}
	for _, key := range live {
		if _, hasRow := m.Rows[key]; !hasRow {
			m.Rows[key] = false
			result.AddedMissingCount++
		}
	}
	m.States[partition] = m.States[partition].Advance(plan.Cycle, plan.Closed, plan.Skipped)
	return result
}

func (m model) dropReplica(partition block.PartitionID) {
	delete(m.States, partition)
	maps.DeleteFunc(m.Rows, func(key block.Key, _ bool) bool { return key.Partition == partition })
}

// readModel returns the store's visible state, after checking its counters and the content of every present block.
func (f *fixture) readModel() model {
	observed := newModel()
	for _, replica := range f.ListReplicas() {
		observed.States[replica.Partition] = replica.SweepState
		var missing, uncovered []store.Row
		var blockCount, liveBytes int64
		for _, row := range f.listRows(replica.Partition, store.AllRows) {
			observed.Rows[row.Key] = !row.IsMissing
			if !replica.SweepState.Covers(row.Key) {
				uncovered = append(uncovered, row)
			}
			if row.IsMissing {
				missing = append(missing, row)
				continue
			}
			expected := newModelBlock(row.Key)
			f.requireReadable(expected)
			blockCount, liveBytes = blockCount+1, liveBytes+int64(len(expected.Data))
		}
		require.Equal(f.t, missing, f.listRows(replica.Partition, store.MissingRows))
		require.Equal(f.t, uncovered, f.listRows(replica.Partition, store.UncoveredRows))
		require.Equal(f.t, []int64{blockCount, int64(len(missing)), liveBytes},
			[]int64{replica.BlockCount, replica.MissingCount, replica.LiveBytes})
	}
	return observed
}

// requireNoLeak drops every replica and checks that all space returns.
func (f *fixture) requireNoLeak() {
	for _, replica := range f.ListReplicas() {
		require.NoError(f.t, releaseReplica(f.Store, replica.Partition))
	}
	require.NoError(f.t, reclaimAll(f.Store))
	require.Empty(f.t, f.listFiles("segments"))
	require.Zero(f.t, f.Usage().AllocatedBytes)
}

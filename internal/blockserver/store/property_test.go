package store_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// TestStoreMatchesModel runs random operations, some of them in the middle of a sweep, with crashes and corruption, and
// compares the store with the model after each. Pass -rapid.seed to try other sequences.
func TestStoreMatchesModel(t *testing.T) { compareWithModel(t, 0) }

func compareWithModel(t *testing.T, smallBlockLength int64) {
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		require.NoError(t, flag.Set("rapid.seed", "1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		m := &stateMachine{
			f: openFixture(t, newOptions(storetest.NewDisk())), model: newModel(), damaged: map[block.Key]bool{},
			smallBlockLength: smallBlockLength,
		}
		defer func() { require.NoError(t, m.f.Close()) }()
		m.AddMissing(t)
		t.Repeat(rapid.StateMachineActions(m))
		m.f.requireNoLeak()
	})
}

// stateMachine applies each operation to a store and to the model. Cycle N has closed the transactions up to N.
type stateMachine struct {
	f     *fixture
	model model
	// damaged holds the missing rows whose content the store knows.
	damaged          map[block.Key]bool
	smallBlockLength int64
}

func (m *stateMachine) drawReplica(t *rapid.T) block.PartitionID {
	if len(m.model.States) == 0 {
		t.Skip("no replica")
	}
	return rapid.SampledFrom(slices.Sorted(maps.Keys(m.model.States))).Draw(t, "partition")
}

func (m *stateMachine) drawKeys(t *rapid.T, partition block.PartitionID, maxCount int) []block.Key {
	nextCycle := int(m.model.States[partition].Cycle) + 1
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) block.Key {
		transaction := max(1, nextCycle+rapid.SampledFrom([]int{0, 1, 0, 2, 3, -1, -2}).Draw(t, "transaction"))
		return newKey(partition, block.FamilyID(rapid.IntRange(1, 4).Draw(t, "family")),
			block.TransactionID(transaction), rapid.Uint32Range(0, 2).Draw(t, "sequence"))
	}), 1, maxCount).Draw(t, "keys")
}

func drawSubset[T any](t *rapid.T, label string, values []T) []T {
	return slices.DeleteFunc(values, func(T) bool { return rapid.Bool().Draw(t, label) })
}

// drawRows returns some of a partition's keys with rows, and one or two arbitrary keys.
func (m *stateMachine) drawRows(t *rapid.T, partition block.PartitionID) []block.Key {
	keys := slices.DeleteFunc(m.model.listKeys(), func(key block.Key) bool { return key.Partition != partition })
	return append(drawSubset(t, "omit row", keys), m.drawKeys(t, partition, 2)...)
}

func (m *stateMachine) Check(t *rapid.T) {
	m.f.SeparateSmallBlocks(m.smallBlockLength) // A restart resets it.
	require.Equal(t, m.model, m.f.readModel())
	maps.DeleteFunc(m.damaged, func(key block.Key, _ bool) bool {
		_, hasRow := m.model.Rows[key]
		return !hasRow
	})
}

func (m *stateMachine) PutBlocks(t *rapid.T) {
	for range 3 {
		partition := m.drawReplica(t)
		keys := m.drawKeys(t, partition, 4)
		err := m.f.Put(partition, generation, newModelBlocks(keys))
		if slices.ContainsFunc(keys, func(key block.Key) bool {
			return !m.model.Rows[key] && !m.damaged[key] && m.model.States[partition].Covers(key)
		}) {
			require.ErrorIs(t, err, errcode.Aborted)
			continue
		}
		require.NoError(t, err)
		m.model.putBlocks(keys)
	}
}

func (m *stateMachine) FillBlocks(t *rapid.T) {
	keys := m.drawRows(t, m.drawReplica(t))
	filledCount, err := m.f.Fill(newModelBlocks(keys))
	require.NoError(t, err)
	require.Equal(t, m.model.fillBlocks(keys), filledCount)
}

func (m *stateMachine) AddMissing(t *rapid.T) {
	partition := block.PartitionID(rapid.IntRange(1, 2).Draw(t, "partition"))
	keys := m.drawKeys(t, partition, 5)
	cycle := rapid.Uint64Range(0, 2).Draw(t, "cycle")
	joinState := frontier.SweepState{Cycle: cycle, Closed: newFrontier(block.TransactionID(cycle + 1))}
	addedCount, err := m.f.AddMissing(partition, keys, &joinState)
	require.NoError(t, err)
	require.Equal(t, m.model.addMissing(partition, keys, joinState), addedCount)
	m.f.SetRole(partition, generation, true)
}

func (m *stateMachine) SweepTwice(t *rapid.T) {
	partition := m.drawReplica(t)
	for range 2 {
		m.sweepPartition(t, partition)
		m.Check(t)
	}
}

func (m *stateMachine) sweepPartition(t *rapid.T, partition block.PartitionID) {
	swept := m.model.States[partition].Cycle
	since := swept - min(swept, rapid.SampledFrom([]uint64{0, 1, 2, swept}).Draw(t, "lag"))
	plan := store.SweepPlan{
		Cycle: swept + 1, Closed: newFrontier(block.TransactionID(swept + 2)),
		SinceCycle: since, SinceClosed: newFrontier(block.TransactionID(since + 1)),
		Marked:  drawSubset(t, "omit marked", []block.FamilyID{1, 2, 3, 4}),
		Skipped: drawSubset(t, "omit skipped", []block.FamilyID{3}),
	}
	live := m.drawRows(t, partition)
	concurrent := drawSubset(t, "omit concurrent", []func(
		*rapid.T,
	){m.PutBlocks, m.CorruptBlock, m.FillBlocks, m.ReclaimSpace})
	result, err := m.f.Sweep(partition, plan, func(yield func(block.Key, error) bool) {
		iterateKeys(live)(yield)
		for _, operation := range concurrent {
			operation(t)
		}
	})
	require.NoError(t, err)
	require.Equal(t, m.model.sweepPartition(partition, plan, live), result)
}

func (m *stateMachine) CorruptBlock(t *rapid.T) {
	present := slices.DeleteFunc(m.model.listKeys(), func(key block.Key) bool { return !m.model.Rows[key] })
	if len(present) == 0 {
		return
	}
	b := newModelBlock(rapid.SampledFrom(present).Draw(t, "key"))
	m.f.corruptBlock(b, 0)
	require.ErrorIs(t, m.f.CheckBlock(b.Family, b.Pointer), errcode.Corrupt)
	m.model.Rows[b.Key()], m.damaged[b.Key()] = false, true
}

func (m *stateMachine) ReclaimSpace(t *rapid.T) { require.NoError(t, reclaimAll(m.f.Store)) }

func (m *stateMachine) RemoveSecondReplica(t *rapid.T) {
	require.NoError(t, releaseReplica(m.f.Store, 2))
	m.model.dropReplica(2)
}

func (m *stateMachine) WriteAndCrash(t *rapid.T) {
	require.NoError(t, m.f.Flush())
	m.PutBlocks(t)
	m.FillBlocks(t)
	m.f.options.FS = m.f.getDisk().Crash(rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0)))
	m.f.restart()
}

package store_test

import (
	"errors"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestSweepWithInvalidInputChangesNothing(t *testing.T) {
	f := newFixture(t)
	keys := newKeys(1, 3, 0, 1, 2)
	f.sweepPartition(newFullPass(2, 2), nil)
	f.putBlocks(newModelBlocks(keys), 3)
	expected, plan := f.readModel(), newFullPass(5, 9)
	requireRefusal := func(expectedErr error, plan store.SweepPlan, last block.Key, lastErr error) {
		_, err := f.Sweep(1, plan, func(yield func(block.Key, error) bool) {
			_ = yield(keys[1], nil) && yield(last, lastErr)
		})
		require.ErrorIs(t, err, expectedErr)
		require.Equal(t, expected, f.readModel())
	}
	requireRefusal(errcode.Corrupt, plan, block.Key{}, errcode.Corrupt)
	requireRefusal(errcode.InvalidArgument, plan, keys[0], nil)
	requireRefusal(errcode.InvalidArgument, plan, newKey(2, 1, 3, 0), nil)
	requireRefusal(errcode.InvalidArgument, store.SweepPlan{Cycle: 5, Skipped: []block.FamilyID{2, 1}}, keys[2], nil)
	requireRefusal(errcode.Conflict, newFullPass(2, 9), keys[2], nil)
	requireRefusal(errcode.Conflict, store.SweepPlan{Cycle: 5, SinceCycle: 3, Closed: plan.Closed}, keys[2], nil)
	_, err := f.Sweep(2, plan, iterateKeys(nil))
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestDryRunPredictsSweep(t *testing.T) {
	f := newFixture(t)
	f.putBlocks(newModelBlocks(newKeys(1, 3, 0, 1, 2)), 3)
	before, plan, live := f.readModel(), newFullPass(1, 4), newModelBlocks(newKeys(1, 3, 2, 3))
	expected := store.SweepResult{FreedCount: 2, FreedBytes: 9100, AddedMissingCount: 1}
	plan.DryRun = true
	require.Equal(t, expected, f.sweepPartition(plan, live))
	require.Equal(t, before, f.readModel())
	plan.DryRun = false
	require.Equal(t, expected, f.sweepPartition(plan, live))
}

// A sweep that exceeds Pebble's memtable takes another path through it, and must be just as atomic.
func TestLargeSweepIsAtomicInCrash(t *testing.T) {
	const rowCount = 30000
	f := newFixture(t)
	f.putBlocks(newBlocks(1, rowCount, 1), 1000)
	var mutex sync.Mutex
	var images []vfs.FS
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind == storetest.Sync {
			images = append(images, f.getDisk().Crash(nil))
		}
		return nil
	})
	f.sweepPartition(newFullPass(1, 2), nil)
	require.NoError(t, f.Close())
	for _, image := range append(images, f.getDisk().Crash(nil)) {
		recovered := openFixture(t, newOptions(image))
		page, err := recovered.ListRows(1, store.AllRows, block.Key{}, rowCount)
		require.NoError(t, errors.Join(err, recovered.Close()))
		require.Equal(t, rowCount*(1-int(page.Replica.SweepState.Cycle)), len(page.Rows))
	}
}

func TestDigestDependsOnlyOnCoveredKeys(t *testing.T) {
	blocks := newBlocks(1, 3, 100)
	computeDigest := func(stored, live []store.Block) block.Digest {
		f := newFixture(t)
		f.putBlocks(stored, 1)
		f.sweepPartition(newFullPass(1, 2), live)
		_, digest, err := f.ComputeDigest(1)
		require.NoError(t, err)
		return digest
	}
	expected := computeDigest(blocks, blocks)
	require.Equal(t, expected, computeDigest(blocks[:1], blocks), "missing rows count")
	require.Equal(t, expected, computeDigest(slices.Concat(blocks, newBlocks(2, 1, 100)), blocks),
		"an open transaction does not")
	require.NotEqual(t, expected, computeDigest(blocks, blocks[:2]))
}

func TestAddMissingNeedsReplicaOrJoinState(t *testing.T) {
	f := newFixture(t)
	_, err := f.AddMissing(2, newKeys(2, 1, 0), nil)
	require.ErrorIs(t, err, errcode.NotFound)
	_, err = f.AddMissing(1, newKeys(2, 1, 0), nil)
	require.ErrorIs(t, err, errcode.InvalidArgument)
}

var blockedAddMissingPattern = regexp.MustCompile(`\(\*Semaphore\)\.Acquire.*\n(.+\n)*.*\)\.AddMissing`)

func isAddMissingBlocked() bool {
	stacks := make([]byte, 4<<20)
	return blockedAddMissingPattern.Match(stacks[:runtime.Stack(stacks, true)])
}

func TestR11AddMissingDoesNotUndoAConcurrentSweep(t *testing.T) {
	f := newFixture(t)
	result := make(chan error, 1)
	_, err := f.Sweep(1, newFullPass(1, 2), func(func(block.Key, error) bool) {
		go func() {
			_, err := f.AddMissing(1, []block.Key{newKey(1, 1, 1, 0)}, nil)
			result <- err
		}()
		// An AddMissing that tests R11 before it waits for the sweep has done so by then.
		require.Eventually(t, isAddMissingBlocked, time.Minute, time.Millisecond)
	})
	require.NoError(t, errors.Join(err, <-result))
	require.Empty(t, f.listRows(1, store.AllRows))
}

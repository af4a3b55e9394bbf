package store_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestPutIsIdempotentAndRefusesSecondContent(t *testing.T) {
	f := newFixture(t)
	first, second := newBlocks(1, 1, 100), newBlocks(1, 1, 200)
	require.ErrorIs(t, f.Put(1, generation, slices.Concat(second, first)), errcode.Conflict)
	f.putBlocks(slices.Concat(first, first, first), 2)
	require.ErrorIs(t, f.Put(1, generation, second), errcode.Conflict)
	f.requireReadable(first...)
	require.EqualValues(t, 100, f.Usage().LiveBytes)

	f.corruptBlock(first[0], 0)
	require.ErrorIs(t, f.CheckBlock(1, first[0].Pointer), errcode.Corrupt)
	_, err := f.Fill(second)
	require.ErrorIs(t, err, errcode.Conflict, "a missing row remembers its content")
}

func TestPutRefusesInvalidBlocks(t *testing.T) {
	f := newFixture(t)
	damaged := newBlocks(1, 1, 100)
	damaged[0].Data[0]++
	require.ErrorIs(t, f.Put(1, generation, damaged), errcode.Corrupt)
	for _, b := range []store.Block{
		newBlock(newKey(2, 1, 1, 0), 100), newBlock(newKey(1, 1, 0, 0), 100),
		newBlock(newKey(1, 1, 1, 0), 0), newBlock(newKey(1, 1, 1, 0), block.MaxSize+1),
	} {
		require.ErrorIs(t, f.Put(1, generation, []store.Block{b}), errcode.InvalidArgument)
	}
	require.Zero(t, f.Usage().AllocatedBytes)
}

func TestWritesRequireMembershipAtCurrentGeneration(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks(1, 1, 100)
	f.SetRole(1, 3, true)
	f.SetRole(1, 2, false)
	require.ErrorIs(t, f.Put(1, 2, blocks), errcode.StaleRoute)
	require.ErrorIs(t, f.Put(1, 4, blocks), errcode.StaleRoute)
	require.NoError(t, f.Put(1, 3, blocks))
	f.SetRole(1, 4, false)
	require.ErrorIs(t, f.Put(1, 4, blocks), errcode.StaleRoute)
	_, err := f.Fill(blocks)
	require.ErrorIs(t, err, errcode.StaleRoute)
	f.requireReadable(blocks...)
}

func TestGetNeedsDigestAndSaysNotFoundOnlyWhenSynced(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks(1, 2, 100)
	f.putBlocks(blocks[:1], 1)
	guessed := blocks[0].Pointer
	guessed.Digest[15]++
	require.ErrorIs(t, f.CheckBlock(1, guessed), errcode.PermissionDenied)
	pointer, content, err := f.ReadBlock(t.Context(), blocks[0].Key())
	require.NoError(t, err)
	require.Equal(t, blocks[0], store.Block{Family: 1, Pointer: pointer, Data: content.Bytes})

	require.ErrorIs(t, f.CheckBlock(1, blocks[1].Pointer), errcode.Unavailable)
	f.MarkSynced(1)
	require.ErrorIs(t, f.CheckBlock(1, blocks[1].Pointer), errcode.NotFound)
	require.ErrorIs(t, f.CheckBlock(2, blocks[0].Pointer), errcode.NotFound, "another family")
	require.NoError(t, releaseReplica(f.Store, 1))
	require.ErrorIs(t, f.CheckBlock(1, blocks[0].Pointer), errcode.StaleRoute)
}

func TestReplacedPartitionDeniesOnlySweptOrDamagedBlocks(t *testing.T) {
	f := newFixture(t)
	blocks, unknown := newBlocks(1, 3, 100), newBlocks(5, 1, 100)[0]
	damaged, missing, swept := blocks[0], blocks[1], blocks[2]
	f.putBlocks([]store.Block{damaged, swept}, 1)
	f.sweepPartition(newFullPass(1, 2), blocks[:2])
	f.SetRole(1, 2, true)
	f.MarkSynced(1)
	f.corruptBlock(damaged, 50)
	require.ErrorIs(t, f.CheckBlock(1, damaged.Pointer), errcode.Corrupt)

	require.ErrorIs(t, f.CheckBlock(1, damaged.Pointer), errcode.Corrupt)
	require.ErrorIs(t, f.CheckBlock(1, swept.Pointer), errcode.NotFound)
	require.ErrorIs(t, f.CheckBlock(1, missing.Pointer), errcode.Unavailable)
	require.ErrorIs(t, f.CheckBlock(unknown.Family, unknown.Pointer), errcode.Unavailable)
}

// interceptOnce calls action before the next operation of one kind on a segment, which fails if action does.
func (f *fixture) interceptOnce(kind storetest.OperationKind, action func() error) {
	var isDone atomic.Bool
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		if operation.Kind != kind || !strings.HasSuffix(operation.Path, ".segment") || isDone.Swap(true) {
			return nil
		}
		return action()
	})
}

func TestPutInFlightIsRefusedByNewGeneration(t *testing.T) {
	f := newFixture(t)
	f.interceptOnce(storetest.Sync, func() error { f.SetRole(1, generation+1, true); return nil })
	require.ErrorIs(t, f.Put(1, generation, newBlocks(1, 1, 100)), errcode.StaleRoute)
	require.Empty(t, f.listRows(1, store.AllRows))
}

func TestPutInFlightDoesNotRecreateDroppedReplica(t *testing.T) {
	f := newFixture(t)
	f.interceptOnce(storetest.Sync, func() error { return releaseReplica(f.Store, 1) })
	require.ErrorIs(t, f.Put(1, generation, newBlocks(1, 1, 100)), errcode.StaleRoute)
	f.crashAndRestart()
	require.Empty(t, f.ListReplicas())
	f.requireNoLeak()
}

// A sweep that comes between a record's write and its indexing must not be undone, then or by recovery (R11, R12).
func TestWriteInFlightDoesNotUndoSweep(t *testing.T) {
	blocks := newBlocks(1, 1, 100)
	for name, write := range map[string]func(*fixture){
		"put": func(f *fixture) { require.ErrorIs(f.t, f.Put(1, generation, blocks), errcode.Aborted) },
		"fill": func(f *fixture) {
			filledCount, err := f.Fill(blocks)
			require.NoError(f.t, err)
			require.Zero(f.t, filledCount)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			_, err := f.AddMissing(1, getKeys(blocks), nil)
			require.NoError(t, err)
			f.interceptOnce(storetest.Sync, func() error { f.sweepPartition(newFullPass(1, 2), nil); return f.Flush() })
			write(f)
			f.crashAndRestart()
			require.Empty(t, f.listRows(1, store.AllRows))
			f.requireNoLeak()
		})
	}
}

func TestPutIsRefusedUntilReplicaIsDurable(t *testing.T) {
	f := newFixture(t)
	f.SetRole(2, generation, true)
	blocks := []store.Block{newBlock(newKey(2, 1, 1, 0), 100)}
	putDuringFlush := sync.OnceValue(func() error { return f.Put(2, generation, blocks) })
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		if operation.Kind == storetest.Sync && strings.HasSuffix(operation.Path, ".sst") {
			_ = putDuringFlush()
		}
		return nil
	})
	f.createReplica(2)
	require.ErrorIs(t, putDuringFlush(), errcode.StaleRoute)
	f.putBlocks(blocks, 1)
}

func TestFailedSyncTakesStoreOffline(t *testing.T) {
	for _, errno := range []error{syscall.EIO, syscall.ENOSPC} {
		f := newFixture(t)
		blocks := newBlocks(1, 2, 100)
		f.putBlocks(blocks[:1], 1)
		f.interceptOnce(storetest.Sync, func() error { return errno })
		require.ErrorIs(t, f.Put(1, generation, blocks[1:]), errcode.Unavailable)
		require.ErrorIs(t, f.Put(1, generation, blocks[1:]), errcode.Unavailable, "the fsync is not retried")
		require.ErrorContains(t, f.Err(), errno.Error())
		f.crashAndRestart()
		f.requireReadable(blocks[0])
	}
}

func TestPutsResumeAfterPartialWriteToFullFileSystem(t *testing.T) {
	f := newFixture(t)
	before, refused, after := newBlocks(1, 1, 100), newBlocks(2, 3, 3000), newBlocks(3, 1, 100)
	f.putBlocks(before, 1)
	f.interceptOnce(storetest.Write, func() error { return syscall.ENOSPC })
	require.ErrorIs(t, f.Put(1, generation, refused), errcode.NoSpace)
	f.putBlocks(after, 1)
	f.crashAndRestart()
	f.requireReadable(before[0], after[0])
	f.requireNoLeak()
}

func TestLargestBlocksOnRealFileSystem(t *testing.T) {
	f := newDiskFixture(t, 0)
	blocks := slices.Concat(newBlocks(1, 1, 1), newBlocks(2, 2, block.MaxSize), newBlocks(3, 1, 4096-record.HeaderSize))
	f.putBlocks(blocks, 3)
	f.restart()
	f.requireReadable(blocks...)
}

// TestConcurrentLoad runs writers and readers against sweeps, hole punching and compaction. No read of a live block may
// fail, although its record moves and its segment disappears.
func TestConcurrentLoad(t *testing.T) {
	const writerCount, cycleCount = 16, 30
	f := newFixture(t)
	live := newBlocks(1, 2, 300)
	f.putBlocks(live, 1)
	for cycle := uint64(1); cycle <= cycleCount; cycle++ {
		var group errgroup.Group
		blocks := newBlocks(block.TransactionID(cycle+1), writerCount*3, 3000)
		for share := range slices.Chunk(blocks, 3) {
			group.Go(func() error { return f.Put(1, generation, share) })
		}
		var isReclaimed atomic.Bool
		group.Go(func() (err error) {
			for position := 0; err == nil && !isReclaimed.Load(); position++ {
				err = f.CheckBlock(1, live[position%len(live)].Pointer)
			}
			return err
		})
		f.sweepPartition(newFullPass(cycle, block.TransactionID(cycle+1)), live)
		err := reclaimAll(f.Store)
		isReclaimed.Store(true)
		require.NoError(t, errors.Join(err, group.Wait()))
		live = append(live[1:], blocks[7], blocks[30])
	}
	require.Positive(t, f.Statistics().CompactedBytes)
	require.Zero(t, f.Statistics().CorruptBlocks)
	f.crashAndRestart()
	f.requireReadable(live...)
	f.requireNoLeak()
}

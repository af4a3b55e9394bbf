package store_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

// fillFileSystem makes each create and write fail while isFull returns true.
func (f *fixture) fillFileSystem(isFull func() bool) {
	f.getDisk().TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: smallCapacity, UsedBytes: smallCapacity})
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		isAllocation := operation.Kind == storetest.Write || operation.Kind == storetest.Create
		if isAllocation && isFull() {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestStoreRestartsWithoutAnyFreeSpace(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 5, 15000)
	f.putBlocks(blocks, 1)
	f.fillFileSystem(func() bool { return true })
	for range 3 {
		f.restart()
		f.requireReadable(blocks...)
	}
	f.getDisk().SetFault(nil)
	f.sweepPartition(newFullPass(1, 2), blocks[:1])
	require.Eventually(t, func() bool { return f.Flush() == nil }, time.Minute, time.Millisecond)
	f.crashAndRestart()
	require.Equal(t, []store.Row{{Key: blocks[0].Key()}}, f.listRows(1, store.AllRows))
}

func TestBallastIsKeptForAFlushThatFreesSpace(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 5, 15000)
	f.putBlocks(blocks, 1)
	f.fillFileSystem(func() bool { return true })
	f.sweepPartition(newFullPass(1, 2), blocks)
	require.ErrorIs(t, f.Flush(), errcode.NoSpace)

	// The program that took all released space has exited.
	entryCount := len(f.listFiles(""))
	f.fillFileSystem(func() bool { return len(f.listFiles("")) >= entryCount })
	f.sweepPartition(newFullPass(2, 2), nil)
	require.Eventually(t, func() bool { return reclaimAll(f.Store) == nil }, 20*time.Second, time.Millisecond)
	require.Empty(t, f.listFiles("segments"))
}

func TestStoreStaysOnlineAfterDescriptorShortage(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM} {
		var refusalCount atomic.Int64
		f := newMemberFixture(t, newOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
			opensFile := call.Kind == errorfs.OpCreate || call.Kind == errorfs.OpOpen || call.Kind == errorfs.OpOpenDir
			// Every other call fails, which reaches the second open of an operation too.
			if opensFile && refusalCount.Load() > 0 && refusalCount.Add(-1)%2 == 1 {
				return errno
			}
			return nil
		}))))
		blocks := newBlocks(1, 1, 15000)
		refusalCount.Store(1000)
		for range 2 {
			require.ErrorIs(t, f.Put(1, generation, blocks), errcode.Unavailable)
		}
		refusalCount.Store(6)
		f.sweepPartition(newFullPass(1, 1), nil)
		require.Eventually(t, func() bool { return f.Flush() == nil }, 20*time.Second, time.Millisecond)
		require.Empty(t, f.listRows(1, store.AllRows))
		refusalCount.Store(0)
		f.putBlocks(blocks, 1)
		require.Eventually(t, func() bool { return f.Flush() == nil }, 20*time.Second, time.Millisecond)
		refusalCount.Store(2)
		require.Len(t, f.listRows(1, store.AllRows), 1)
		refusalCount.Store(0)
		f.requireReadable(blocks...)
	}
}

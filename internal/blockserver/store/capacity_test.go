package store_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// fillStore puts blocks of a transaction until the store refuses one, and returns those that it accepted.
func (f *fixture) fillStore(transaction block.TransactionID, length int) (blocks []store.Block) {
	for {
		var batch []store.Block
		for range 4 {
			batch = append(batch, newBlock(newKey(1, 1, transaction, uint32(len(blocks)+len(batch))), length))
		}
		if err := f.Put(1, generation, batch); err != nil {
			require.ErrorIs(f.t, err, errcode.NoSpace)
			return blocks
		}
		blocks = append(blocks, batch...)
	}
}

// The file system cannot punch holes and every segment stays half live, so only compaction in the reserve frees space.
func TestFullStoreRestartsReadsAndCompacts(t *testing.T) {
	f := newMemberFixture(t, newOptions(vfs.NewMem()))
	blocks := f.fillStore(1, 64<<10)
	require.Greater(t, f.Usage().LiveBytes, int64(smallCapacity*9/10))
	f.restart()
	f.requireReadable(blocks...)
	live := selectBlocks(blocks, 2)
	f.sweepPartition(newFullPass(1, 2), live)
	for hasMore := true; hasMore; {
		var err error
		hasMore, err = f.Reclaim()
		require.NoError(t, err)
		require.LessOrEqual(t, f.Usage().AllocatedBytes, int64(smallCapacity))
	}
	require.Greater(t, len(f.fillStore(2, 64<<10)), len(live)*9/10)
	f.requireReadable(live...)
}

// Another program fills the file system. Only the store's own deletions make room again.
func TestBallastLetsStoreWorkOnFullFileSystem(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		f, live := newSweptFixture(t)
		disk := f.getDisk()
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: smallCapacity, UsedBytes: smallCapacity})
		disk.SetFault(func(operation storetest.Operation) error {
			if _, err := disk.Stat("/data/store/BALLAST"); err == nil && operation.Kind == storetest.Write {
				return syscall.ENOSPC
			}
			return nil
		})
		if isRestarted {
			f.restart()
		}
		require.ErrorIs(t, f.Put(1, generation, newBlocks(5, 1, 100)), errcode.NoSpace)
		require.Zero(t, f.Usage().FreeBytes)
		f.requireReadable(live...)
		f.sweepPartition(newFullPass(2, 2), nil)
		require.NoError(t, reclaimAll(f.Store))
		require.Empty(t, f.listFiles("segments"))

		disk.SetFault(nil)
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: smallCapacity, AvailBytes: smallCapacity})
		require.NoError(t, reclaimAll(f.Store))
		require.Contains(t, f.listFiles(""), "/data/store/BALLAST")
		f.putBlocks(newBlocks(5, 1, 100), 1)
	}
}

func TestStoreThatRefusesUploadsStillRepairs(t *testing.T) {
	f := newFixture(t)
	damaged := f.fillStore(1, 64<<10)[:4]
	for _, b := range damaged {
		f.corruptBlock(b, 0)
		require.ErrorIs(t, f.CheckBlock(1, b.Pointer), errcode.Corrupt)
	}
	_, err := f.Fill(damaged)
	require.NoError(t, err)
	f.requireReadable(damaged...)
}

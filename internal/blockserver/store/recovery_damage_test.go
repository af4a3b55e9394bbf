package store_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

func TestDamagedManifestRebuildsTheIndex(t *testing.T) {
	f, added := newFixture(t), newBlock(newKey(2, 1, 1, 0), 15000)
	manifests := slices.DeleteFunc(f.listFiles("index"), func(path string) bool {
		return !strings.Contains(path, "/MANIFEST-")
	})
	path := manifests[len(manifests)-1]
	earlierContent, err := storetest.ReadFile(f.options.FS, path)
	require.NoError(t, err)
	f.createReplica(2)
	f.putBlocks([]store.Block{added}, 1)
	f.cutPower()
	require.NoError(t, storetest.OverwriteFile(f.options.FS, path, int64(len(earlierContent))+10, []byte("damage")))
	f.restart()
	require.NoError(t, reclaimAll(f.Store))
	f.requireReadable(added)
}

func TestUnreadablePageInTheTailIsQuarantined(t *testing.T) {
	for _, isIndexLost := range []bool{false, true} {
		f, blocks := newFixture(t), newBlocks(1, 3, 15000)
		f.putBlocks(blocks, 1)
		f.cutPower()
		if isIndexLost {
			require.NoError(t, f.getDisk().RemoveAll(f.options.Directory+"/index"))
		}
		f.getDisk().SetReadFault(func(data []byte) error {
			if bytes.Contains(data, blocks[1].Data[:100]) {
				return syscall.EIO
			}
			return nil
		})
		f.restart()
		f.runCycles(5, 2, blocks)
		f.requireReadable(blocks[0], blocks[2])

		f.getDisk().SetReadFault(nil)
		f.runCycles(1, 2, blocks)
		f.requireReadable(blocks...)
	}
}

func TestRecordWithoutHeaderIsKeptUntilEarlierLeasesEnd(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		const lease block.LeaseID = 3
		transaction, end := lease.Transactions()
		f, blocks := newFixture(t), newBlocks(transaction, 1, 15000)
		runCycle := func(closedEnd block.TransactionID, live []store.Block) {
			plan := newFullPass(f.getSweptCycle()+1, closedEnd)
			plan.LastLease = lease
			f.sweepPartition(plan, live)
			require.NoError(t, reclaimAll(f.Store))
		}
		f.putBlocks(blocks, 1)
		f.cutPower()
		f.corruptBlock(blocks[0], -20)
		f.restart()
		for range 5 {
			runCycle(transaction, nil)
		}
		if isCommitted {
			f.corruptBlock(blocks[0], -20) // The second inversion restores the header.
			runCycle(end, blocks)
			f.requireReadable(blocks...)
		} else {
			runCycle(end, nil)
			require.Empty(t, f.listFiles("segments"))
		}
	}
}

func TestZeroedRecordIsKeptUntilEarlierTransactionsClose(t *testing.T) {
	const lease block.LeaseID = 3
	transaction, end := lease.Transactions()
	f, blocks := newFixture(t), newBlocks(transaction, 1, 15000)
	runCycles := func(closedEnd block.TransactionID) {
		for range 4 {
			plan := newFullPass(f.getSweptCycle()+1, closedEnd)
			plan.LastLease = lease
			f.sweepPartition(plan, nil)
			require.NoError(t, reclaimAll(f.Store))
		}
	}
	f.putBlocks(blocks, 1)
	f.cutPower()
	f.getDisk().SetReadFault(func(data []byte) error {
		clear(data)
		return nil
	})
	f.restart()
	// A report of the epoch in which the store has opened may be older than the transaction.
	f.RecordUnusedTransactions(10, 10, frontier.NewSet(frontier.Range{First: transaction, End: end}))
	f.RecordUnusedTransactions(12, 11, frontier.NewSet(frontier.Range{First: transaction + 1, End: end}))
	runCycles(transaction)
	require.Len(t, f.listFiles("segments"), 1)
	runCycles(transaction + 1)
	require.Empty(t, f.listFiles("segments"))
}

func TestSegmentThatReturnsAfterARebuildIsIndexed(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 2, 15000)
	f.putBlocks(blocks[:1], 1)
	f.restart()
	path := f.listFiles("segments")[0]
	f.putBlocks(blocks[1:], 1)
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.Rename(path, f.options.Directory+"/moved"))
	require.NoError(t, f.options.FS.RemoveAll(f.options.Directory+"/index"))
	f.restart()
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.Rename(f.options.Directory+"/moved", path))
	f.restart()
	f.requireReadable(blocks...)
}

func TestIDOfAnAbsentSegmentIsNotReused(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		f, blocks := newFixture(t), newBlocks(1, 3, 15000)
		f.putBlocks(blocks[:1], 1)
		f.restart()
		f.putBlocks(blocks[1:2], 1)
		f.cutPower()
		path := slices.Max(f.listFiles("segments"))
		require.NoError(t, f.options.FS.Rename(path, f.options.Directory+"/moved"))
		if losesIndex {
			require.NoError(t, f.options.FS.RemoveAll(f.options.Directory+"/index"))
		}
		f.restart()
		f.putBlocks(blocks[2:], 1)
		require.NoError(t, f.Close())
		require.NoError(t, f.options.FS.Rename(f.options.Directory+"/moved", path))
		f.restart()
		f.requireReadable(blocks...)
	}
}

func TestTailOfASegmentThatWasAbsentAfterACrashIsReplayed(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 2, 15000)
	f.putBlocks(blocks[:1], 1)
	require.NoError(t, f.SyncRevision())
	f.putBlocks(blocks[1:], 1)
	f.cutPower()
	path := f.listFiles("segments")[0]
	require.NoError(t, f.options.FS.Rename(path, f.options.Directory+"/moved"))
	f.restart()
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.Rename(f.options.Directory+"/moved", path))
	f.restart()
	f.requireReadable(blocks...)
}

func TestStartDetectsAShortenedSegment(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 2, 15000)
	f.putBlocks(blocks, 1)
	require.NoError(t, f.Close())
	require.NoError(t, os.Truncate(f.listFiles("segments")[0], 20000))
	f.restart()
	require.EqualValues(t, 1, f.Usage().MissingCount)
	f.requireReadable(blocks[0])
}

func TestRecordsOfAnUnlinkedSegmentAreCopied(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 10, 15000)
	f.putBlocks(blocks, 1)
	f.requireReadable(blocks...)
	for _, path := range f.listFiles("segments") {
		require.NoError(t, f.options.FS.Remove(path))
	}
	scrubber := store.NewScrubber(f.Store)
	for _, id := range scrubber.ListSegments(func(uint64) bool { return true }) {
		_, err := scrubber.ScanSegment(t.Context(), id)
		require.NoError(t, err)
	}
	require.NoError(t, reclaimAll(f.Store))
	f.restart()
	f.requireReadable(blocks...)
}

func TestBlocksOfARemovedActiveSegmentAreMissingAfterTheNextPut(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 4, 1500)
	f.putBlocks(blocks[:3], 1)
	require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[0]))
	f.putBlocks(blocks[3:], 1)
	require.NoError(t, reclaimAll(f.Store))
	require.EqualValues(t, 3, f.Usage().MissingCount)
}

func TestFillDoesNotAppendToAnUnlinkedSegment(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 2, 1500)
	f.putBlocks(blocks, 1)
	for _, path := range f.listFiles("segments") {
		require.NoError(t, f.options.FS.Remove(path))
	}
	for _, b := range blocks {
		require.ErrorIs(t, f.CheckBlock(b.Family, b.Pointer), errcode.Corrupt)
	}
	_, err := f.Fill(blocks)
	require.NoError(t, err)
	f.restart()
	f.requireReadable(blocks...)
}

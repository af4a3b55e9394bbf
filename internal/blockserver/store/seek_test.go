package store_test

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// hardDiskFixture is a store on the hard disk model, in a synctest bubble.
type hardDiskFixture struct {
	*fixture
	disk *diskmodel.Disk
}

func newHardDiskFixture(t *testing.T) hardDiskFixture {
	disk := diskmodel.New(storetest.NewUncrashableDisk())
	options := newOptions(disk)
	options.Capacity = 16 << 40
	f := newMemberFixture(t, options)
	f.SeparateSmallBlocks(store.SmallBlockLength)
	return hardDiskFixture{f, disk}
}

func (f hardDiskFixture) countSeeks(operation func()) int {
	time.Sleep(time.Minute) // The index finishes its compactions.
	before := f.disk.GetStatistics()
	operation()
	return int(f.disk.GetStatistics().SeekCount - before.SeekCount)
}

var seekTestRowCount = flag.Int("rows", 20_000, "the number of rows in TestGetTakesOneSeek")

func TestGetTakesOneSeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchLength = 1000
		f, random := newHardDiskFixture(t), rand.New(rand.NewPCG(1, 1))
		var sample []store.Block
		for range *seekTestRowCount / batchLength {
			batch := make([]store.Block, batchLength)
			for index := range batch {
				family, transaction := block.FamilyID(1+random.Uint64N(1<<24)), block.TransactionID(1+random.Uint64N(1<<44))
				batch[index] = newBlock(newKey(1, family, transaction, random.Uint32N(1000)), 1)
			}
			f.putBlocks(batch, batchLength)
			sample = append(sample, batch[0])
		}
		f.restart()
		require.Less(t, f.countSeeks(func() { f.sweepPartition(newFullPass(1, 2), nil) }), len(f.listFiles("index")))
		slices.Reverse(sample)
		require.Equal(t, len(sample), f.countSeeks(func() { f.requireReadable(sample...) }))
		var indexBytes int64
		for _, path := range f.listFiles("index") {
			info, err := f.disk.Stat(path)
			require.NoError(t, err)
			indexBytes += info.Size()
		}
		t.Logf("row_count=%d index_mib=%d", *seekTestRowCount, indexBytes>>20)
	})
}

func TestSmallPutsAvoidTheJournalSeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, blocks := newHardDiskFixture(t), newBlocks(1, 101, 4000)
		f.putBlocks(blocks[:1], 1)
		require.Equal(t, 100, f.countSeeks(func() { f.putBlocks(blocks[1:], 1) }))
		f.restart()
		f.requireReadable(blocks...)
	})
}

func TestScrubReadsSequentiallyAndFindsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, blocks := newHardDiskFixture(t), newBlocks(1, 60, 300<<10)
		slices.Reverse(blocks)
		f.putBlocks(blocks, 5)
		live := selectBlocks(blocks, 2)
		f.sweepPartition(newFullPass(1, 2), live)
		require.NoError(t, reclaimAll(f.Store))
		scrubber := store.NewScrubber(f.Store)
		requireScrubResult := func(expectedCorruptCount int) {
			checkedBytes, err := scrubber.ScanSegment(t.Context(), 1)
			require.NoError(t, err)
			require.EqualValues(t, (len(live)-expectedCorruptCount)*300<<10, checkedBytes)
			corruptCount, err := scrubber.VerifyDoubtfulSegments()
			require.NoError(t, err)
			require.EqualValues(t, expectedCorruptCount, corruptCount)
		}
		require.Equal(t, 1, f.countSeeks(func() { requireScrubResult(0) }))
		f.corruptBlock(live[3], 100)
		f.corruptBlock(live[20], -10)
		requireScrubResult(2)
		require.EqualValues(t, 2, f.Usage().MissingCount)
	})
}

func TestCancelledPutIsNotWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, blocks := newHardDiskFixture(t), newBlocks(1, 2, 1<<20)
		firstResult := make(chan error)
		go func() { firstResult <- f.Put(1, generation, blocks[:1]) }()
		synctest.Wait()
		ticket, err := f.ReservePut("user", 1<<20)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, f.PutReserved(ctx, ticket, 1, generation, blocks[1:]), context.DeadlineExceeded)
		require.NoError(t, <-firstResult)
		require.EqualValues(t, 1, f.Statistics().PutBlocks)
	})
}

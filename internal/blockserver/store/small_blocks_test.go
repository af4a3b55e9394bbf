package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
)

// smallModelLength makes two of the three lengths of newModelBlock small.
const smallModelLength = 10000

func TestSeparatedStoreMatchesModel(t *testing.T) { compareWithModel(t, smallModelLength) }

func TestCrashAtEveryOperationWithSeparateSmallBlocks(t *testing.T) {
	w := newWorkload()[:2]
	w.addStep(true, func(model) {}, func(s *store.Store) error {
		s.SeparateSmallBlocks(smallModelLength)
		return nil
	})
	for sequence := range uint32(14) {
		w.addPuts(newKeys(1, 3, sequence))
	}
	w.addPuts(newKeys(1, 3, 14, 15, 16, 17))
	w.addSweep(newFullPass(1, 4), newKeys(1, 3, 0, 2, 4, 8, 9, 13, 15, 17))
	w.addPuts(newKeys(1, 6, 1))
	w.addSweep(newFullPass(2, 4), newKeys(1, 3, 0, 8, 15))
	w.addSweep(newFullPass(3, 7), nil)
	crashAtEveryOperation(t, w)
}

func TestSmallBlocksAreCompactedInsteadOfPunched(t *testing.T) {
	f := newFixture(t)
	f.SeparateSmallBlocks(32 << 10)
	blocks := newBlocks(1, 200, 12<<10)
	f.putBlocks(blocks, 1)
	live := selectBlocks(blocks, 2)
	f.sweepPartition(newFullPass(1, 2), live)
	require.NoError(t, reclaimAll(f.Store))
	require.Zero(t, f.Statistics().PunchedBytes)
	usage := f.Usage()
	require.Less(t, usage.AllocatedBytes, usage.LiveBytes*21/20+smallCapacity/64)
	f.crashAndRestart()
	f.requireReadable(live...)
}

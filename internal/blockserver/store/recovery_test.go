package store_test

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

// newSweptFixture returns a store at durable cycle 1 with holes in its segments, and its live blocks.
func newSweptFixture(t *testing.T) (*fixture, []store.Block) {
	f := newFixture(t)
	blocks := newBlocks(1, 24, 10000)
	f.putBlocks(blocks, 4)
	live := selectBlocks(blocks, 2)
	f.sweepPartition(newFullPass(1, 2), live)
	require.NoError(t, reclaimAll(f.Store))
	require.Positive(t, f.Statistics().PunchedBytes)
	return f, live
}

func TestHolesAndTornTailKeepSweepState(t *testing.T) {
	f, live := newSweptFixture(t)
	tail := newBlocks(2, 4, 1000)
	f.putBlocks(tail, 2)
	f.cutPower()
	f.corruptBlock(tail[2], 0)
	f.restart()
	require.EqualValues(t, 1, f.getSweptCycle())
	f.requireReadable(append(live, tail[0], tail[1], tail[3])...)
}

func TestCorruptionInTailResetsSweepStateAndKeepsLaterRecords(t *testing.T) {
	for _, offset := range []int{0, -record.HeaderSize, -1} {
		f, live := newSweptFixture(t)
		tail := newBlocks(2, 4, 1000)
		f.putBlocks(tail, 2)
		f.cutPower()
		f.corruptBlock(tail[0], offset)
		f.restart()
		require.Zero(t, f.getSweptCycle())
		f.requireReadable(append(live, tail[1:]...)...)
	}
}

func TestDamagedIndexIsRebuiltWithSweepStateReset(t *testing.T) {
	overwriteFile := func(fileSystem vfs.FS, path string) error {
		return storetest.OverwriteFile(fileSystem, path, 0, bytes.Repeat([]byte{0xff}, 100))
	}
	for _, test := range []struct {
		pattern string
		damage  func(vfs.FS, string) error
	}{
		{"index", vfs.FS.Remove}, {".sst", vfs.FS.Remove}, {"MANIFEST", vfs.FS.Remove}, {"marker.manifest", vfs.FS.Remove},
		{".sst", overwriteFile}, {"/MANIFEST", overwriteFile},
	} {
		f, live := newSweptFixture(t)
		require.NoError(t, f.Close())
		for _, path := range f.listFiles("index") {
			if strings.Contains(path, test.pattern) {
				require.NoError(t, test.damage(f.options.FS, path))
			}
		}
		f.restart()
		require.Zero(t, f.getSweptCycle(), test.pattern)
		f.requireReadable(live...)
		f.requireNoLeak()
	}
}

func TestIndexDamageFoundInUseTakesStoreOfflineUntilRebuild(t *testing.T) {
	f := newFixture(t)
	f.options.CacheSize = 32 << 20 // It leaves no memory for whole tables, so lookups read the disk.
	blocks := newBlocks(1, 1000, 10)
	f.putBlocks(blocks, 100)
	f.sweepPartition(newFullPass(1, 2), blocks)
	f.restart()
	for _, path := range f.listFiles("index") {
		if strings.HasSuffix(path, ".sst") {
			require.NoError(t, storetest.OverwriteFile(f.options.FS, path, 100, []byte("damage")))
		}
	}
	require.ErrorIs(t, f.CheckBlock(1, blocks[0].Pointer), errcode.Unavailable)
	require.ErrorContains(t, f.Err(), "a restart will rebuild it")
	f.restart()
	require.Zero(t, f.getSweptCycle())
	f.requireReadable(blocks...)
}

// A record that only the page cache holds survives the crash of the process.
// Recovery must sync it before it indexes it.
func TestRecoverySyncsRecordsThatItIndexes(t *testing.T) {
	f := newFixture(t)
	blocks := newBlocks(1, 1, 100)
	f.interceptOnce(storetest.Sync, func() error { return syscall.EIO })
	require.Error(t, f.Put(1, generation, blocks))
	f.restart()
	f.requireReadable(blocks...)
	f.crashAndRestart()
	f.requireReadable(blocks...)
}

func TestLostSegmentBecomesMissingRows(t *testing.T) {
	f, live := newSweptFixture(t)
	require.NoError(t, f.options.FS.Remove(f.listFiles("segments")[0]))
	f.restart()
	require.EqualValues(t, 4, f.Usage().MissingCount)
	filledCount, err := f.Fill(live)
	require.NoError(t, err)
	require.Equal(t, 4, filledCount)
	f.requireReadable(live...)
	f.requireNoLeak()
}

func TestScrubFindsDamagedContentAndHeaders(t *testing.T) {
	f, live := newSweptFixture(t)
	f.corruptBlock(live[1], 9999)
	f.corruptBlock(live[11], -20)
	var checkedCount, corruptCount int64
	for step := (store.ScrubResult{HasMore: true}); step.HasMore; {
		var err error
		step, err = f.Scrub(1, step.Last, 45000)
		require.NoError(t, err)
		require.LessOrEqual(t, step.CheckedBytes, int64(50000))
		checkedCount, corruptCount = checkedCount+step.CheckedCount, corruptCount+step.CorruptCount
	}
	require.EqualValues(t, len(live), checkedCount)
	require.EqualValues(t, 2, corruptCount)
	require.Equal(t, []store.Row{
		{Key: live[1].Key(), IsMissing: true, IsSuspect: true}, {Key: live[11].Key(), IsMissing: true, IsSuspect: true},
	}, f.listRows(1, store.MissingRows))
}

func TestCompactionTurnsDamagedRecordsIntoMissingRows(t *testing.T) {
	f := newFixture(t)
	live := newBlocks(1, 3, 100)
	f.putBlocks(slices.Concat(live, newBlocks(2, 2, 70000)), 4)
	f.corruptBlock(live[1], -20)
	f.sweepPartition(newFullPass(1, 3), live)
	require.NoError(t, reclaimAll(f.Store))
	require.EqualValues(t, 200, f.Statistics().CompactedBytes)
	require.Equal(t, []store.Row{{Key: live[1].Key(), IsMissing: true, IsSuspect: true}},
		f.listRows(1, store.MissingRows))
	f.requireReadable(live[0], live[2])
}

package store_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestSyncedRevisionSurvivesACrash(t *testing.T) {
	f := newFixture(t)
	f.RecordRevision(7)
	require.NoError(t, f.SyncRevision())
	f.crashAndRestart()
	require.EqualValues(t, 7, f.GetRevision())
}

func TestRebuiltIndexIsDurableAndAcceptsPuts(t *testing.T) {
	f := newFixture(t)
	f.putBlocks(newBlocks(1, 1, 10), 1)
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.RemoveAll(f.options.Directory+"/index"))
	f.restart()
	blocks := newBlocks(2, 1, 10)
	f.putBlocks(blocks, 1)
	f.crashAndRestart()
	f.requireReadable(blocks...)
}

func TestReclaimFlushesDeletedRows(t *testing.T) {
	f := newFixture(t)
	_, err := f.AddMissing(1, getKeys(newBlocks(1, 1, 10)), nil)
	require.NoError(t, err)
	f.sweepPartition(newFullPass(1, 2), nil)
	require.NoError(t, reclaimAll(f.Store))
	f.crashAndRestart()
	require.Zero(t, f.Usage().MissingCount)
}

func TestRepeatedDropFailsUntilItIsDurable(t *testing.T) {
	f := newFixture(t)
	defer f.getDisk().SetFault(nil)
	f.getDisk().SetFault(func(operation storetest.Operation) error {
		if operation.Kind == storetest.Create && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	})
	for range 2 {
		require.ErrorIs(t, releaseReplica(f.Store, 1), errcode.NoSpace)
	}
	f.getDisk().SetFault(nil)
	require.Eventually(t, func() bool { return releaseReplica(f.Store, 1) == nil }, 30*time.Second, 10*time.Millisecond)
}

func TestCheckpointFlushesTheIndexAfter256MiB(t *testing.T) {
	f := newDiskFixture(t, 1<<30)
	blocks := newBlocks(1, 1, 4<<20)
	f.putBlocks(slices.Repeat(blocks, 65), 1)
	hasRow := func(path string) bool {
		content, _ := os.ReadFile(path) // A compaction may have removed the file.
		return bytes.Contains(content, blocks[0].Pointer.Digest[:])
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc(f.listFiles("index"), hasRow) },
		30*time.Second, 10*time.Millisecond)
}

func TestDetectedDamageSurvivesACrash(t *testing.T) {
	for name, detectDamage := range map[string]func(*testing.T, *fixture, store.Block){
		"get": func(t *testing.T, f *fixture, damaged store.Block) {
			require.ErrorIs(t, f.CheckBlock(damaged.Family, damaged.Pointer), errcode.Corrupt)
		},
		"copy to a peer": func(t *testing.T, f *fixture, damaged store.Block) {
			_, _, err := f.ReadBlock(t.Context(), damaged.Key())
			require.ErrorIs(t, err, errcode.Corrupt)
		},
		"scrub": func(t *testing.T, f *fixture, _ store.Block) {
			_, err := f.Scrub(1, block.Key{}, 1<<20)
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, blocks := newFixture(t), newBlocks(1, 1, 100)
			f.putBlocks(blocks, 1)
			require.NoError(t, f.Flush())
			f.corruptBlock(blocks[0], 50)
			detectDamage(t, f, blocks[0])
			f.crashAndRestart()
			require.Equal(t, []store.Row{{Key: blocks[0].Key(), IsMissing: true, IsSuspect: true}},
				f.listRows(1, store.AllRows))
		})
	}
}

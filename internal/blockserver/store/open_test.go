package store_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
)

// requireRefusedUntouched checks that Open fails without changing the disk.
func requireRefusedUntouched(t *testing.T, options store.Options, code errcode.Code, message string) {
	options.FS.(*storetest.Disk).SetFault(func(operation storetest.Operation) error {
		t.Errorf("unexpected operation %v", operation)
		return nil
	})
	defer options.FS.(*storetest.Disk).SetFault(nil)
	_, err := store.Open(options)
	require.ErrorIs(t, err, code)
	require.ErrorContains(t, err, message)
}

func TestOpenRefusesDirectoryInUse(t *testing.T) {
	f := newFixture(t)
	_, err := store.Open(f.options)
	require.ErrorIs(t, err, errcode.Conflict)
	// An open store writes in the background, so only its lock stays for the check that nothing is written.
	require.NoError(t, f.Close())
	lock, err := f.options.FS.Lock("/data/store/LOCK")
	require.NoError(t, err)
	defer lock.Close()
	requireRefusedUntouched(t, f.options, errcode.Conflict, "in use")
}

func TestOpenRefusesAnotherCluster(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Close())
	require.NoError(t, f.options.FS.Remove("/data/store/LOCK"))
	f.options.ClusterID = "other"
	requireRefusedUntouched(t, f.options, errcode.InvalidArgument, `cluster "test", not to this cluster "other"`)
	require.NotContains(t, f.listFiles(""), "/data/store/LOCK")
}

func TestOpenRefusesUnknownVersionAndDamagedIdentity(t *testing.T) {
	const path = "/data/store/STORE"
	f := newFixture(t)
	f.putBlocks(newBlocks(1, 1, 100), 1)
	require.NoError(t, f.Close())
	require.NoError(t, storetest.OverwriteFile(f.options.FS, path, 50, []byte("?")))
	requireRefusedUntouched(t, f.options, errcode.Corrupt, "STORE is damaged")
	require.NoError(t, storetest.OverwriteFile(f.options.FS, path, 0, []byte("cowstore store format 7")))
	requireRefusedUntouched(t, f.options, errcode.UnsupportedVersion, "version 7")
	require.NoError(t, f.options.FS.Remove(path))
	requireRefusedUntouched(t, f.options, errcode.Corrupt, "no file STORE")
}

func TestRestartKeepsIdentityAndForgetsRoles(t *testing.T) {
	f := newFixture(t)
	f.MarkSynced(1)
	f.RecordRevision(9)
	f.RecordRevision(8)
	f.sweepPartition(newFullPass(1, 2), nil)
	require.NoError(t, f.Flush())
	before, _ := f.GetReplica(1)
	f.cutPower()
	restarted := openFixture(t, f.options)
	defer restarted.Close()
	require.Equal(t, f.ID(), restarted.ID())
	require.NotEqual(t, f.BootID(), restarted.BootID())
	require.EqualValues(t, 9, restarted.GetRevision())
	after, _ := restarted.GetReplica(1)
	require.NotEqual(t, before.Incarnation, after.Incarnation)
	require.Equal(t, store.Replica{Partition: 1, Incarnation: after.Incarnation, SweepState: before.SweepState}, after)
	require.ErrorIs(t, restarted.Put(1, generation, newBlocks(5, 1, 100)), errcode.StaleRoute)
}

func TestClosedStoreIsUnavailable(t *testing.T) {
	s := storetest.Open(t, storetest.NewDisk(), 1)
	require.NoError(t, s.Close())
	require.ErrorIs(t, s.Err(), errcode.Unavailable)
	require.ErrorIs(t, s.Put(1, generation, newBlocks(1, 1, 100)), errcode.Unavailable)
}

// TestOpenFormatVersion1 opens a committed directory with a swept block, a missing row and a record to replay.
func TestOpenFormatVersion1(t *testing.T) {
	options := newOptions(vfs.Default)
	options.Directory = t.TempDir()
	require.NoError(t, os.CopyFS(options.Directory, os.DirFS("testdata/format1")))
	f := openFixture(t, options)
	defer f.Close()
	require.Equal(t, model{
		States: map[block.PartitionID]frontier.SweepState{1: {Cycle: 1, Closed: newFrontier(4)}},
		Rows:   map[block.Key]bool{newKey(1, 1, 3, 0): true, newKey(1, 1, 3, 6): false, newKey(1, 1, 6, 0): true},
	}, f.readModel())
	f.requireNoLeak()

	require.Equal(t, feature.Level1, f.GetLevel())
	f.createReplica(2)
	f.putBlocks([]store.Block{newBlock(newKey(2, 1, 9, 0), 100_000)}, 1)
	require.Equal(t, feature.MinLevel, f.GetLevel())
}

package raftlog

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMarkerOfAnotherBootVerifiesNoDisk(t *testing.T) {
	disk := vfs.NewMem()
	options := Options{FS: disk, Directory: "/raft", MarkerFS: disk, MarkerDirectory: "/markers", SegmentSize: 4096}
	for _, start := range []struct {
		bootID   string
		expected Freshness
	}{{"", Unverified}, {"boot-1", Current}, {"boot-1", Current}, {"boot-2", Unverified}, {"boot-2", Current}} {
		options.BootID = []byte(start.bootID)
		log, contents, err := Open(options)
		require.NoError(t, err)
		require.Equal(t, start.expected, contents.Freshness, start.bootID)
		require.NoError(t, log.Write(Batch{State: State{Incarnation: 1}, ResetIndex: 1}))
		require.NoError(t, log.Close())
	}
}

func TestRestoredMarkerVerifiesNoDisk(t *testing.T) {
	options := Options{
		FS: vfs.NewMem(), Directory: "/raft", MarkerFS: vfs.Default, MarkerDirectory: t.TempDir(), SegmentSize: 4096,
	}
	requireStart := func(expected Freshness) {
		log, contents := openLog(t, options)
		require.Equal(t, expected, contents.Freshness)
		require.NoError(t, log.Write(Batch{State: State{Incarnation: 1}, ResetIndex: 1}))
		require.NoError(t, log.Close())
	}
	requireStart(Unverified)
	requireStart(Current)
	require.NoError(t, os.Chtimes(options.getMarkerPath(), time.Time{}, time.Now().Add(-time.Minute)))
	requireStart(Unverified)
	requireStart(Current)
}

func TestMarkerWithChangedTimesStillRejectsAnOldDisk(t *testing.T) {
	options, disk := newTestOptions()
	options.MarkerFS, options.MarkerDirectory = vfs.Default, t.TempDir()
	log, _ := openLog(t, options)
	writeEntries(t, log, 1, 1)
	oldDisk := disk.Crash(rand.New(rand.NewPCG(0, 0)))
	writeEntries(t, log, 2, 2)
	for _, start := range []struct {
		disk     vfs.FS
		expected Freshness
	}{{oldDisk, Stale}, {disk, Unverified}, {oldDisk, Stale}, {disk, Unverified}} {
		require.NoError(t, log.Close())
		require.NoError(t, os.Chtimes(options.getMarkerPath(), time.Time{}, time.Now().Add(-time.Minute)))
		options.FS = start.disk
		var contents Contents
		log, contents = openLog(t, options)
		require.Equal(t, start.expected, contents.Freshness)
	}
	require.NoError(t, log.Close())
	log, contents := openLog(t, options)
	require.Equal(t, Unverified, contents.Freshness, "the erasure outlasts the process")
	require.NoError(t, log.Close())
}

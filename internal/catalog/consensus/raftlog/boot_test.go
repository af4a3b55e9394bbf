package raftlog

import (
	"testing"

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

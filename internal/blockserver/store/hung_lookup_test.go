package store_test

import (
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
)

// hangingIndexFS makes a put's reads of index tables wait for resumed while isHung is set. The reads of a compaction
// pass, or arrived could be signalled before the put has begun.
type hangingIndexFS struct {
	vfs.FS
	isHung           atomic.Bool
	arrived, resumed chan struct{}
}

type hangingTable struct {
	vfs.File
	fileSystem *hangingIndexFS
}

func (h *hangingIndexFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".sst") {
		file = hangingTable{file, h}
	}
	return file, err
}

func (h hangingTable) ReadAt(data []byte, offset int64) (int, error) {
	if h.fileSystem.isHung.Load() && strings.Contains(string(debug.Stack()), ").Put(") {
		select {
		case h.fileSystem.arrived <- struct{}{}:
		default:
		}
		<-h.fileSystem.resumed
	}
	return h.File.ReadAt(data, offset)
}

func TestHungIndexLookupOfAPutBlocksNoHeartbeatAndFailsTheStore(t *testing.T) {
	fileSystem := &hangingIndexFS{FS: storetest.NewDisk(), arrived: make(chan struct{}, 1), resumed: make(chan struct{})}
	options := newOptions(fileSystem)
	options.CacheSize = 1 << 20 // No table is resident.
	f, blocks := newMemberFixture(t, options), newBlocks(1, 2000, 10)
	f.putBlocks(blocks, 200)
	f.restart()
	fileSystem.isHung.Store(true)
	defer close(fileSystem.resumed)
	go func() { _ = f.Put(1, generation, blocks[1000:1001]) }() // Its result depends on when the store goes offline.
	<-fileSystem.arrived
	require.EqualValues(t, len(blocks), f.Usage().BlockCount)
	require.Len(t, f.ListReplicas(), 1)
	require.Zero(t, f.GetRevision())
	for range 13 {
		f.CheckForStall()
	}
	require.Error(t, f.Err())
}

package store_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureAllocatedBytes returns what du would report for the store's directory.
func (f *fixture) measureAllocatedBytes() (allocatedBytes int64) {
	for _, path := range slices.Concat(f.listFiles(""), f.listFiles("index"), f.listFiles("segments")) {
		// Pebble deletes obsolete files in the background.
		if info, err := os.Stat(path); err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
	}
	return allocatedBytes
}

// TestSpaceReturnsToFileSystem checks the bound on an idle store's size, with 10 MiB in place of the promised 16 MiB so
// that a small amount of data can exceed it.
func TestSpaceReturnsToFileSystem(t *testing.T) {
	for name, test := range map[string]struct{ blockCount, length, batchLength, liveStride int }{
		"garbage in the active segment": {800, 64 << 10, 4, 3},
		"every second block":            {2400, 64 << 10, 16, 2},
		"sparse segments":               {2400, 64 << 10, 16, 100},
		"large index":                   {200000, 8, 5000, 100000},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDiskFixture(t, 1<<40)
			blocks := newBlocks(1, test.blockCount, test.length)
			f.putBlocks(blocks, test.batchLength)
			live := selectBlocks(blocks, test.liveStride)
			f.sweepPartition(newFullPass(1, 2), live)
			require.NoError(t, reclaimAll(f.Store))
			limit := f.Usage().LiveBytes*105/100 + 10<<20
			require.Eventually(t, func() bool { return f.measureAllocatedBytes() <= limit }, time.Minute, 10*time.Millisecond)
			f.restart()
			f.requireReadable(live...)
		})
	}
}

package store_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/record"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// runCycles sweeps and reclaims count times. The transactions below closedEnd are closed.
func (f *fixture) runCycles(count int, closedEnd block.TransactionID, live []store.Block) {
	for range count {
		f.sweepPartition(newFullPass(f.getSweptCycle()+1, closedEnd), live)
		require.NoError(f.t, reclaimAll(f.Store))
	}
}

func TestRecordThatRecoveryCannotReadReturnsAfterTheFault(t *testing.T) {
	flipHeader := func(encoded []byte) { encoded[20] ^= 1 }
	flipContent := func(encoded []byte) { encoded[len(encoded)-1] ^= 1 }
	for name, test := range map[string]struct {
		damage                   func(encoded []byte)
		isIndexLost, isCommitted bool
	}{
		"content":                        {flipContent, false, true},
		"content of an open transaction": {flipContent, false, false},
		"header":                         {flipHeader, false, true},
		"zeros":                          {func(encoded []byte) { clear(encoded) }, false, true},
		"header in a rebuild":            {flipHeader, true, true},
		"zeroed page in a rebuild":       {func(encoded []byte) { clear(encoded[100:5000]) }, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, blocks := newFixture(t), newBlocks(1, 3, 15000)
			f.putBlocks(blocks, 1)
			f.cutPower()
			if test.isIndexLost {
				require.NoError(t, f.getDisk().RemoveAll(f.options.Directory+"/index"))
			}
			f.getDisk().SetReadFault(func(data []byte) error {
				if offset := bytes.Index(data, blocks[2].Data); offset >= 0 {
					test.damage(data[offset-record.HeaderSize : offset+len(blocks[2].Data)])
				}
				return nil
			})
			for range 2 {
				if f.restart(); test.isCommitted {
					f.runCycles(5, 2, blocks[2:])
				} else {
					f.runCycles(5, 1, nil)
				}
			}
			require.Error(t, f.CheckBlock(1, blocks[2].Pointer))

			f.getDisk().SetReadFault(nil)
			f.runCycles(2, 2, blocks[2:])
			f.requireReadable(blocks[2])
			require.EqualValues(t, 1, f.Statistics().RemovedSegments)
		})
	}
}

func TestTornWriteIsNotMissingAndIsFreedAfterThreeCycles(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 1, 15000)
	f.putBlocks(blocks, 1)
	f.cutPower()
	f.corruptBlock(blocks[0], 0)
	f.restart()
	require.Zero(t, f.Usage().MissingCount)
	f.runCycles(2, 2, nil)
	require.Len(t, f.listFiles("segments"), 1)
	f.runCycles(1, 2, nil)
	require.Empty(t, f.listFiles("segments"))
}

func TestCompactionLeavesOnlyTheQuarantinedExtentsOfASegment(t *testing.T) {
	f, blocks := newDiskFixture(t, 16<<30), newBlocks(1, 400, 40<<10)
	f.SeparateSmallBlocks(store.SmallBlockLength)
	f.putBlocks(blocks, 4)
	uncommitted := newBlocks(2, 1, 40<<10)
	f.putBlocks(uncommitted, 1)
	// The store restarts from its segments alone, in which the last record reads as zeros.
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory+"/segments", os.DirFS(f.options.Directory+"/segments")))
	require.NoError(t, os.Link(f.options.Directory+"/STORE", copyDirectory+"/STORE"))
	f.options.Directory = copyDirectory
	path := f.listFiles("segments")[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := int64(bytes.LastIndex(content, uncommitted[0].Data[:1024]) - record.HeaderSize)
	require.NoError(t, storetest.OverwriteFile(f.options.FS, path, offset, make([]byte, len(content[offset:]))))
	f.restart()
	f.SeparateSmallBlocks(store.SmallBlockLength)

	live := selectBlocks(blocks, 4)
	f.runCycles(1, 2, live)
	require.True(t, f.HasQuarantine())
	require.Less(t, f.Usage().AllocatedBytes, int64(6<<20))

	require.NoError(t, storetest.OverwriteFile(f.options.FS, path, offset, content[offset:]))
	f.runCycles(1, 2, live)
	f.requireReadable(append(live, uncommitted...)...)
}

package store_test

import (
	"bytes"
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func flipMiddleByte(data []byte) error {
	data[len(data)/2] ^= 1
	return nil
}

var readFaults = map[string]storetest.ReadFault{
	"EIO":               func([]byte) error { return syscall.EIO },
	"checksum mismatch": flipMiddleByte,
}

func TestUnreadableRecordSurvivesReclamationAndRestart(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			f, blocks := newFixture(t), newBlocks(1, 1, 20000)
			f.putBlocks(blocks, 1)
			f.getDisk().SetReadFault(fault)
			require.ErrorIs(t, f.CheckBlock(1, blocks[0].Pointer), errcode.Corrupt)
			require.NoError(t, reclaimAll(f.Store))
			f.crashAndRestart()
			require.NoError(t, reclaimAll(f.Store))
			require.Equal(t, []store.Row{{Key: blocks[0].Key(), IsMissing: true, IsSuspect: true}},
				f.listRows(1, store.MissingRows))

			f.requireReadable(blocks...)
			require.Zero(t, f.Usage().MissingCount)
		})
	}
}

func TestCompactionKeepsUnreadableRecord(t *testing.T) {
	for name, fault := range readFaults {
		t.Run(name, func(t *testing.T) {
			f, blocks := newFixture(t), newBlocks(1, 40, 2000)
			f.putBlocks(blocks, len(blocks))
			f.restart()
			f.sweepPartition(newFullPass(1, 2), blocks[:1])
			f.getDisk().SetReadFault(fault)
			require.NoError(t, reclaimAll(f.Store))
			require.EqualValues(t, 1, f.Usage().MissingCount)

			f.getDisk().SetReadFault(nil)
			f.requireReadable(blocks[0])
			require.NoError(t, reclaimAll(f.Store))
			require.EqualValues(t, 1, f.Statistics().RemovedSegments)
			f.requireReadable(blocks[0])
		})
	}
}

func TestReplayKeepsRecordWithTransientMismatch(t *testing.T) {
	for name, test := range map[string]struct {
		blockIndex, failureCount int
		isIndexLost              bool
	}{
		"one read of the last record":     {2, 1, false},
		"every read of an earlier record": {1, math.MaxInt, false},
		"every read of a rebuild":         {2, math.MaxInt, true},
	} {
		t.Run(name, func(t *testing.T) {
			f, blocks := newFixture(t), newBlocks(1, 3, 15000)
			f.putBlocks(blocks, 1)
			f.cutPower()
			if test.isIndexLost {
				require.NoError(t, f.getDisk().RemoveAll(f.options.Directory+"/index"))
			}
			f.getDisk().SetReadFault(func(data []byte) error {
				if offset := bytes.Index(data, blocks[test.blockIndex].Data); offset >= 0 && test.failureCount > 0 {
					test.failureCount--
					data[offset] ^= 1
				}
				return nil
			})
			f.restart()
			require.NoError(t, reclaimAll(f.Store))
			f.getDisk().SetReadFault(nil)
			f.requireReadable(blocks...)
		})
	}
}

func TestR13DropByMemberFreesNothing(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 3, 15000)
	f.putBlocks(blocks, 1)
	require.ErrorContains(t, f.DropReplica(1), "invariant violated: R13")
	require.ErrorIs(t, reclaimAll(f.Store), errcode.Unavailable)
	f.restart()
	f.requireReadable(blocks...)
}

func TestDeriveRangesReadsASuspectAgain(t *testing.T) {
	f, blocks := newFixture(t), newBlocks(1, 1, 20000)
	f.putBlocks(blocks, 1)
	selection := block.SelectBlock(1, blocks[0].Pointer)
	f.getDisk().SetReadFault(flipMiddleByte)
	require.ErrorIs(t, f.CheckBlock(1, blocks[0].Pointer), errcode.Corrupt)
	_, err := f.DeriveRanges(selection)
	require.ErrorIs(t, err, errcode.Corrupt)

	f.getDisk().SetReadFault(nil)
	_, err = f.DeriveRanges(selection)
	require.NoError(t, err)
	require.Zero(t, f.Usage().MissingCount)
}

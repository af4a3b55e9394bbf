package store_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// replaceSegments renames a new file over each segment: a copy if keepsContent, otherwise zeros of the same length.
func (f *fixture) replaceSegments(keepsContent bool) {
	for _, path := range f.listFiles("segments") {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		if !keepsContent {
			clear(content)
		}
		require.NoError(f.t, os.WriteFile(path+".new", content, 0o600))
		require.NoError(f.t, os.Rename(path+".new", path))
	}
}

func TestPutDoesNotAppendToAReplacedSegment(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 2, 1500)
	f.putBlocks(blocks[:1], 1)
	f.replaceSegments(true)
	f.putBlocks(blocks[1:], 1)
	f.restart()
	f.requireReadable(blocks...)
}

func TestFillDoesNotAppendToAReplacedSegment(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 1, 1500)
	f.putBlocks(blocks, 1)
	f.replaceSegments(false)
	require.ErrorIs(t, f.CheckBlock(blocks[0].Family, blocks[0].Pointer), errcode.Corrupt)
	_, err := f.Fill(blocks)
	require.NoError(t, err)
	f.restart()
	f.requireReadable(blocks...)
}

func TestVerificationCopiesRecordsOfAReplacedSegment(t *testing.T) {
	f, blocks := newDiskFixture(t, smallCapacity), newBlocks(1, 10, 15000)
	f.putBlocks(blocks, 1)
	f.requireReadable(blocks...)
	f.replaceSegments(false)
	for _, b := range blocks {
		_, err := f.VerifyBlock(b.Key())
		require.NoError(t, err)
	}
	require.NoError(t, reclaimAll(f.Store))
	f.restart()
	f.requireReadable(blocks...)
}

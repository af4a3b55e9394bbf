package store_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

func TestGetCachedChecksWhatGetChecks(t *testing.T) {
	f := newDiskFixture(t, 1<<30)
	blocks := newBlocks(1, 3, 5000)
	f.putBlocks(blocks, len(blocks))
	f.requireReadable(blocks...)
	kept, damaged, swept := blocks[0], blocks[1], blocks[2]
	content := f.GetCached(block.SelectBlock(kept.Family, kept.Pointer))
	if content == nil {
		t.Skip("the file system does not support non-blocking reads")
	}
	require.Equal(t, kept.Data, content.Bytes)

	f.sweepPartition(newFullPass(1, 2), blocks[:2])
	f.corruptBlock(damaged, 100)
	kept.Pointer.Digest[0]++
	require.Nil(t, f.GetCached(block.SelectBlock(kept.Family, kept.Pointer)), "wrong digest")
	require.Nil(t, f.GetCached(block.SelectBlock(damaged.Family, damaged.Pointer)), "wrong CRC")
	require.Nil(t, f.GetCached(block.SelectBlock(swept.Family, swept.Pointer)), "deleted row")
}

func TestOpenCachedRequiresTheDigestOfALiveBlock(t *testing.T) {
	f := newDiskFixture(t, 1<<30)
	blocks := newBlocks(1, 2, 50_000)
	f.putBlocks(blocks, len(blocks))
	f.requireReadable(blocks...)
	kept, swept := blocks[0], blocks[1]
	opened := f.OpenCached(kept.Family, kept.Pointer)
	if opened == nil {
		t.Skip("the kernel or the file system cannot tell what is in the page cache")
	}
	defer opened.Release()
	content := make([]byte, opened.Length)
	_, err := syscall.Pread(opened.Descriptor, content, opened.Offset)
	require.NoError(t, err)
	require.Equal(t, kept.Data, content)

	f.sweepPartition(newFullPass(1, 2), blocks[:1])
	kept.Pointer.Digest[0]++
	require.Nil(t, f.OpenCached(kept.Family, kept.Pointer), "wrong digest")
	require.Nil(t, f.OpenCached(swept.Family, swept.Pointer), "deleted row")
}

func TestGroupOfDirectAndBufferedWritesIsDurable(t *testing.T) {
	blocks := newBlocks(1, 12, 5000)
	for index := range blocks {
		blocks[index].ExpectsReads = index%3 == 0
	}
	onDisk, inMemory := newDiskFixture(t, 1<<30), newFixture(t)
	onDisk.putBlocks(blocks, 4)
	onDisk.restart()
	onDisk.requireReadable(blocks...)
	inMemory.putBlocks(blocks, 4)
	inMemory.crashAndRestart()
	inMemory.requireReadable(blocks...)
}

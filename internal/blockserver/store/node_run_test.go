package store_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// buildPath returns a small data block and the three nodes above it, in the order of a put.
func buildPath(t *testing.T) []store.Block {
	path := []store.Block{newBlock(newKey(1, 1, 1, 1), 1000)}
	empty := tree.Tree{Root: tree.Root{Family: 1, BlockSize: block.MinSize, Fanout: 4}}
	edit := tree.Edit{Size: 64 * block.MinSize, Changes: []tree.Entry{{Slot: tree.Slot{Pointer: path[0].Pointer}}}}
	_, err := empty.Apply(context.Background(), edit, func(node tree.Node) block.Pointer {
		pointer := block.NewPointer(newKey(1, 1, 1, uint32(len(path)+1)).ID, node.Bytes())
		path = append(path, store.Block{Family: 1, Pointer: pointer, Data: node.Bytes()})
		return pointer
	})
	require.NoError(t, err)
	return path
}

func selectWhole(b store.Block) block.Selection { return block.SelectBlock(b.Family, b.Pointer) }

func TestPathOfOnePutTakesOneSeekInItsSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, path := newHardDiskFixture(t), buildPath(t)
		f.putBlocks(path, len(path))
		f.restart()
		before := f.disk.GetStatistics().ReadSeekCount
		root, err := f.ReadNodeRun(t.Context(), store.ReadRequest{Selection: selectWhole(path[3])})
		require.NoError(t, err)
		require.Equal(t, path[3].Data, root)
		require.Equal(t, path[2].Data, f.GetCachedNode(selectWhole(path[2])))
		require.Equal(t, path[1].Data, f.GetCachedNode(selectWhole(path[1])))
		require.Equal(t, before+1, f.disk.GetStatistics().ReadSeekCount)
		require.Nil(t, f.GetCachedNode(selectWhole(path[0])))
	})
}

func TestNodeRunServesNoDamagedOrUnauthorizedBlock(t *testing.T) {
	f, path := newFixture(t), buildPath(t)
	f.putBlocks(path, len(path))
	f.corruptBlock(path[2], 10)
	f.restart()
	readRun := func(b store.Block) []byte {
		content, err := f.ReadNodeRun(t.Context(), store.ReadRequest{Selection: selectWhole(b)})
		require.NoError(t, err)
		return content
	}
	require.Equal(t, path[3].Data, readRun(path[3]))
	require.Nil(t, f.GetCachedNode(selectWhole(path[2])))
	require.Nil(t, readRun(path[2]))
	path[1].Pointer.Digest[0]++
	require.Nil(t, f.GetCachedNode(selectWhole(path[1])))
	require.Nil(t, readRun(path[1]))
}

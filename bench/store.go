package main

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/buffer"
	"github.com/timbrel-animation/cowstore/internal/cli/synthetic"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// transferConcurrency bounds the blocks of one file in flight.
const transferConcurrency = 16

// assembledStore has copy-on-write files of one size. It has no garbage collection and no failover.
type assembledStore struct {
	options
	roots  rootStore
	blocks *blockStore
}

func (s *assembledStore) newTree(root block.Pointer) tree.Tree {
	// The widest fanout that cowstore's design proposes gives the peer the fewest requests.
	return tree.Tree{
		Root: tree.Root{Pointer: root, Size: s.fileSize, BlockSize: s.blockSize, Fanout: 256, Family: 1}, Loader: s.blocks,
	}
}

func (s *assembledStore) openFile(ctx context.Context, name string) (tree.Tree, error) {
	value, _, err := s.roots.getValue(ctx, name)
	if err != nil {
		return tree.Tree{}, err
	}
	root, err := block.DecodePointer(value)
	return s.newTree(root), err
}

// publishFile creates name from base, with the blocks at the sorted indexes taken from the stream of seed.
func (s *assembledStore) publishFile(
	ctx context.Context, name string, base tree.Tree, indexes []uint64, seed uint64,
) error {
	var uploads errgroup.Group
	uploads.SetLimit(transferConcurrency)
	edit := tree.Edit{KeepCount: tree.KeepAll, Size: s.fileSize}
	for _, index := range indexes {
		pointer := s.blocks.newPointer(s.blockSize)
		edit.Changes = append(edit.Changes, tree.Entry{Index: index, Slot: tree.Slot{Pointer: pointer}})
		uploads.Go(func() error {
			data := buffer.Get(s.blockSize)
			defer data.Release()
			synthetic.Write{Seed: seed}.Fill(data.Bytes, int64(index)*int64(s.blockSize))
			return s.blocks.putBlock(ctx, pointer, data.Bytes)
		})
	}
	root, err := base.Apply(ctx, edit, func(node tree.Node) block.Pointer {
		pointer := s.blocks.newPointer(len(node.Bytes()))
		uploads.Go(func() error { return s.blocks.putBlock(ctx, pointer, node.Bytes()) })
		return pointer
	})
	if err := errors.Join(err, uploads.Wait()); err != nil {
		return err
	}
	return s.roots.createName(ctx, name, root.Pointer.Encode())
}

// verifyBlock reads one block and checks it against the stream of seed.
func (s *assembledStore) verifyBlock(ctx context.Context, file tree.Tree, index, seed uint64) error {
	slot, err := file.Lookup(ctx, index)
	if err != nil {
		return err
	}
	data := buffer.Get(s.blockSize)
	defer data.Release()
	if err := s.blocks.getBlock(ctx, slot.Pointer, data.Bytes); err != nil {
		return err
	}
	return synthetic.Content{{Seed: seed, Length: s.fileSize}}.Verify(data.Bytes, int64(index)*int64(s.blockSize))
}

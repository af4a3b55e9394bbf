package inspect

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const concurrentFamilyCount = 16

// MeasureDistinctBytes sums the lengths of the distinct data blocks and tree nodes of the current versions at and below
// path, counting one copy of each. It pins nothing, so it fails if a version is collected while it runs.
func MeasureDistinctBytes(
	ctx context.Context, catalog *catalogclient.Client, loader tree.Loader, path string,
) (int64, error) {
	groups := familyGroups{maxRootCount: maxGroupedRootCount}
	defer groups.closeFiles()
	if err := visitFiles(ctx, catalog, path, func(file *protocol.FileInfo) { groups.addRoot(file.Root) }); err != nil {
		return 0, err
	}
	var total atomic.Int64
	err := groups.forEachBatch(func(families familyRoots) error {
		return forEachFamily(ctx, maps.Keys(families), func(ctx context.Context, family uint64) error {
			return blockSet{}.addRoots(ctx, loader, slices.Collect(maps.Values(families[family])), &total)
		})
	})
	return total.Load(), err
}

// forEachFamily runs measure concurrently. No block belongs to two families, so only the families in progress keep
// their block IDs in memory.
func forEachFamily(ctx context.Context, families iter.Seq[uint64], measure func(context.Context, uint64) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentFamilyCount)
	for family := range families {
		group.Go(func() error { return measure(ctx, family) })
	}
	return group.Wait()
}

// visitFiles calls visit for the current version of each file at or below path.
func visitFiles(ctx context.Context, catalog *catalogclient.Client, path string, visit func(*protocol.FileInfo)) error {
	top, err := catalogclient.Call(ctx, catalog, protocol.Lookup, &protocol.LookupRequest{Path: path})
	if err != nil {
		return err
	}
	return visitEntry(ctx, catalog, top.File, visit)
}

func visitEntry(
	ctx context.Context, catalog *catalogclient.Client, entry *protocol.FileInfo, visit func(*protocol.FileInfo),
) error {
	if entry.Root != nil {
		visit(entry)
	}
	if entry.Type != protocol.FileType_FILE_TYPE_DIRECTORY {
		return nil
	}
	for child, err := range catalog.ListFiles(ctx, protocol.ListDirectory, entry.Path) {
		if err != nil {
			return err
		}
		if err := visitEntry(ctx, catalog, child, visit); err != nil {
			return err
		}
	}
	return nil
}

type blockSet map[block.ID]bool

// addRoots adds the blocks of roots to s, and the lengths of those that were not in it to addedBytes.
func (s blockSet) addRoots(
	ctx context.Context, loader tree.Loader, roots []*protocol.Root, addedBytes *atomic.Int64,
) error {
	addBlock := func(visible block.Range, _ int) (descend bool, err error) {
		if s[visible.ID] {
			return false, nil
		}
		s[visible.ID] = true
		addedBytes.Add(int64(visible.BlockLength))
		return true, nil
	}
	for _, encoded := range roots {
		root, err := tree.DecodeRoot(encoded)
		if err != nil {
			return err
		}
		if err := (tree.Tree{Root: root, Loader: loader}).Walk(ctx, addBlock); err != nil {
			return err
		}
	}
	return nil
}

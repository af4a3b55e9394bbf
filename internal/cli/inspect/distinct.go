package inspect

import (
	"context"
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
	top, err := catalogclient.Call(ctx, catalog, protocol.Lookup, &protocol.LookupRequest{Path: path})
	if err != nil {
		return 0, err
	}
	families := map[uint64][]*protocol.Root{}
	if err := collectRoots(ctx, catalog, top.File, families); err != nil {
		return 0, err
	}
	// No block belongs to two families, so only the families in progress keep their block IDs in memory.
	var total atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentFamilyCount)
	for _, roots := range families {
		group.Go(func() error {
			size, err := measureFamily(ctx, loader, roots)
			total.Add(size)
			return err
		})
	}
	err = group.Wait()
	return total.Load(), err
}

// collectRoots adds the roots at and below file to families.
func collectRoots(
	ctx context.Context, catalog *catalogclient.Client, file *protocol.FileInfo, families map[uint64][]*protocol.Root,
) error {
	if root := file.Root; root != nil {
		families[root.Family] = append(families[root.Family], root)
	}
	if file.Type != protocol.FileType_FILE_TYPE_DIRECTORY {
		return nil
	}
	for child, err := range catalog.ListFiles(ctx, protocol.ListDirectory, file.Path) {
		if err != nil {
			return err
		}
		if err := collectRoots(ctx, catalog, child, families); err != nil {
			return err
		}
	}
	return nil
}

func measureFamily(ctx context.Context, loader tree.Loader, roots []*protocol.Root) (size int64, err error) {
	visited := map[block.ID]bool{}
	countBlock := func(visible block.Range, _ int) (descend bool, err error) {
		if visited[visible.ID] {
			return false, nil
		}
		visited[visible.ID] = true
		size += int64(visible.BlockLength)
		return true, nil
	}
	for _, encoded := range roots {
		root, err := tree.DecodeRoot(encoded)
		if err != nil {
			return 0, err
		}
		if err := (tree.Tree{Root: root, Loader: loader}).Walk(ctx, countBlock); err != nil {
			return 0, err
		}
	}
	return size, nil
}

package inspect

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// ExclusiveUsage is one copy of the blocks that no version outside a path uses.
type ExclusiveUsage struct {
	// ExclusiveBytes counts the blocks of the current versions.
	ExclusiveBytes int64 `json:"exclusive_bytes"`
	// RetainedBytes counts the blocks that only earlier and deleted versions use.
	RetainedBytes int64 `json:"retained_bytes"`
}

// MeasureExclusiveUsage tells what deleting path would free. Like MeasureDistinctBytes, it pins nothing.
func MeasureExclusiveUsage(
	ctx context.Context, catalog *catalogclient.Client, loader tree.Loader, path string,
) (ExclusiveUsage, error) {
	// families maps each version at or below path to whether it is current.
	families := map[uint64]map[uint64]bool{}
	addVersion := func(file *protocol.FileInfo, isCurrent bool) {
		if families[file.Root.Family] == nil {
			families[file.Root.Family] = map[uint64]bool{}
		}
		families[file.Root.Family][file.Version] = isCurrent
	}
	for file, err := range catalog.ListFiles(ctx, protocol.ListTreeVersions, path) {
		if err != nil {
			return ExclusiveUsage{}, err
		}
		addVersion(file, false)
	}
	if err := visitFiles(ctx, catalog, path, func(file *protocol.FileInfo) { addVersion(file, true) }); err != nil {
		return ExclusiveUsage{}, err
	}
	var exclusiveBytes, retainedBytes atomic.Int64
	err := forEachFamily(ctx, maps.Keys(families), func(ctx context.Context, family uint64) error {
		var outside, current, retained []*protocol.Root
		for file, err := range catalog.ListPages(ctx, protocol.ListFamilyVersions, &protocol.ListRequest{Family: family}) {
			switch isCurrent, isInside := families[family][file.GetVersion()]; {
			case err != nil:
				return err
			case isCurrent:
				current = append(current, file.Root)
			case isInside:
				retained = append(retained, file.Root)
			default:
				outside = append(outside, file.Root)
			}
		}
		visited := blockSet{}
		return cmp.Or(
			visited.addRoots(ctx, loader, outside, new(atomic.Int64)),
			visited.addRoots(ctx, loader, current, &exclusiveBytes),
			visited.addRoots(ctx, loader, retained, &retainedBytes))
	})
	return ExclusiveUsage{exclusiveBytes.Load(), retainedBytes.Load()}, err
}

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
	// ExclusiveBytes counts the blocks of the current versions that no snapshot keeps.
	ExclusiveBytes int64 `json:"exclusive_bytes"`
	// RetainedBytes counts the blocks that only earlier and deleted versions use, and no snapshot.
	RetainedBytes int64 `json:"retained_bytes"`
	// SnapshotBytes counts the blocks that snapshots keep, also after a deletion.
	SnapshotBytes int64 `json:"snapshot_bytes"`
}

// versionClass decides where a block counts: at the first class that has it.
type versionClass int

const (
	outsideVersion versionClass = iota
	snapshotVersion
	currentVersion
	retainedVersion
	versionClassCount
)

// MeasureExclusiveUsage tells what deleting path would free. Like MeasureDistinctBytes, it pins nothing.
func MeasureExclusiveUsage(
	ctx context.Context, catalog *catalogclient.Client, loader tree.Loader, path string,
) (ExclusiveUsage, error) {
	// families has the class of each version at or below path.
	families := map[uint64]map[uint64]versionClass{}
	addVersion := func(file *protocol.FileInfo, class versionClass) {
		if families[file.Root.Family] == nil {
			families[file.Root.Family] = map[uint64]versionClass{}
		}
		if classes := families[file.Root.Family]; file.IsInSnapshot {
			classes[file.Version] = snapshotVersion
		} else {
			classes[file.Version] = min(class, cmp.Or(classes[file.Version], class))
		}
	}
	for file, err := range catalog.ListFiles(ctx, protocol.ListTreeVersions, path) {
		if err != nil {
			return ExclusiveUsage{}, err
		}
		addVersion(file, retainedVersion)
	}
	addCurrent := func(file *protocol.FileInfo) { addVersion(file, currentVersion) }
	if err := visitFiles(ctx, catalog, path, addCurrent); err != nil {
		return ExclusiveUsage{}, err
	}
	if err := visitHeldVersions(ctx, catalog, path, func(file *protocol.FileInfo) error {
		addVersion(file, snapshotVersion)
		return nil
	}); err != nil {
		return ExclusiveUsage{}, err
	}
	var sizes [versionClassCount]atomic.Int64
	err := forEachFamily(ctx, maps.Keys(families), func(ctx context.Context, family uint64) error {
		var roots [versionClassCount][]*protocol.Root
		for file, err := range catalog.ListPages(ctx, protocol.ListFamilyVersions, &protocol.ListRequest{Family: family}) {
			if err != nil {
				return err
			}
			class := families[family][file.Version]
			roots[class] = append(roots[class], file.Root)
		}
		visited := blockSet{}
		for class := range versionClassCount {
			if err := visited.addRoots(ctx, loader, roots[class], &sizes[class]); err != nil {
				return err
			}
		}
		return nil
	})
	return ExclusiveUsage{
		ExclusiveBytes: sizes[currentVersion].Load(), RetainedBytes: sizes[retainedVersion].Load(),
		SnapshotBytes: sizes[snapshotVersion].Load(),
	}, err
}

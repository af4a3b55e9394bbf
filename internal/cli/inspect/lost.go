package inspect

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/surveyclient"
)

// maxPreciseVersionCount bounds the requests whose ranges are reported. The versions of a request share the space for
// ranges in its response, so the damaged ones of a larger request are checked again.
const maxPreciseVersionCount = 1024

// LostVersion is a version with bytes of which no running server has a copy.
type LostVersion struct {
	Path    string           `json:"path"`
	Version uint64           `json:"version"`
	State   string           `json:"state"`
	Ranges  []cowstore.Range `json:"ranges"`
	// HasSilentHolder means that a server which may have some of those bytes does not answer.
	HasSilentHolder bool `json:"server_down"`
}

// DecodeRanges converts the ranges of a protocol.VersionDamage.
func DecodeRanges(encoded []*protocol.ByteRange) (ranges []cowstore.Range) {
	for _, lost := range encoded {
		ranges = append(ranges, cowstore.Range{Offset: lost.Offset, Length: lost.Length})
	}
	return ranges
}

// ListLostVersions has the servers of pool check the versions at or below path, by their tree nodes and the stores'
// indexes. It includes the versions that only snapshots keep. The result is sorted by path and version.
func ListLostVersions(
	ctx context.Context, catalog *catalogclient.Client, pool *surveyclient.Pool, path string,
) ([]LostVersion, error) {
	var mutex sync.Mutex
	lost := []LostVersion{}
	calls := sched.NewGroup(sched.System, pool.CountServers())
	batcher := pool.NewBatcher(func(batch []*protocol.VersionRoot) error {
		calls.Go(func() error {
			found, err := findLostVersions(ctx, catalog, pool, batch)
			mutex.Lock()
			defer mutex.Unlock()
			lost = append(lost, found...)
			return err
		})
		return calls.Err()
	})
	err := visitRootPages(ctx, catalog, path, batcher.AddVersions)
	if err == nil {
		err = batcher.Flush()
	}
	if err = cmp.Or(err, calls.Wait()); err != nil {
		return nil, err
	}
	slices.SortFunc(lost, func(a, b LostVersion) int {
		return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Version, b.Version))
	})
	return lost, nil
}

func visitRootPages(
	ctx context.Context, catalog *catalogclient.Client, path string, visit func([]*protocol.VersionRoot) error,
) error {
	if path == "/" {
		for page, err := range surveyclient.ListRootPages(ctx, catalog, &protocol.ListVersionRootsRequest{}) {
			if err = cmp.Or(err, visit(page.GetVersions())); err != nil {
				return err
			}
		}
		return nil
	}
	var page []*protocol.VersionRoot
	visitPage := func() error {
		slices.SortStableFunc(page, func(a, b *protocol.VersionRoot) int { return cmp.Compare(a.Root.Family, b.Root.Family) })
		defer func() { page = nil }()
		return visit(page)
	}
	if err := visitVersions(ctx, catalog, path, func(file *protocol.FileInfo, _ bool) error {
		page = append(page, &protocol.VersionRoot{Version: file.Version, Root: file.Root})
		if len(page) < protocol.MaxSurveyedVersionCount {
			return nil
		}
		return visitPage()
	}); err != nil {
		return err
	}
	return visitPage()
}

// findLostVersions omits a version that was purged meanwhile, because its blocks may have been freed.
func findLostVersions(
	ctx context.Context, catalog *catalogclient.Client, pool *surveyclient.Pool, batch []*protocol.VersionRoot,
) (lost []LostVersion, err error) {
	response, err := surveyclient.Call(ctx, pool, protocol.SurveyVersions,
		&protocol.SurveyVersionsRequest{Versions: batch})
	if err != nil {
		return nil, err
	}
	var versions []uint64
	for _, damage := range response.Damaged {
		versions = append(versions, damage.Version)
	}
	if len(batch) > maxPreciseVersionCount {
		slices.Sort(versions)
		damaged := slices.DeleteFunc(batch, func(root *protocol.VersionRoot) bool {
			_, isDamaged := slices.BinarySearch(versions, root.Version)
			return !isDamaged
		})
		for part := range slices.Chunk(damaged, maxPreciseVersionCount) {
			found, err := findLostVersions(ctx, catalog, pool, part)
			if lost = append(lost, found...); err != nil {
				return nil, err
			}
		}
		return lost, nil
	}
	descriptions, err := surveyclient.DescribeVersions(ctx, catalog, versions)
	for _, damage := range response.Damaged {
		if description := descriptions[damage.Version]; description != nil {
			lost = append(lost, LostVersion{
				description.Path, damage.Version, surveyclient.FormatVersionState(description.State),
				DecodeRanges(damage.Ranges), damage.HasSilentHolder,
			})
		}
	}
	return lost, err
}

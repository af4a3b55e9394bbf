package transfer

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

func syncDirectories(ctx context.Context, ancestors []string, directories *spool) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, ancestor := range ancestors {
		syncs.Go(func() error { return atomicfile.SyncDirectoryIfPossible(ancestor) })
	}
	err := forEachDirectory(ctx, directories, func(directory *entry) error {
		syncs.Go(func() error { return atomicfile.SyncDirectoryIfPossible(directory.LocalPath) })
		return nil
	})
	return cmp.Or(err, syncs.Wait())
}

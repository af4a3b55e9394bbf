package transfer

import (
	"context"

	"github.com/timbrel-animation/cowstore"
)

// WalkDirectory calls visit for each entry below directory, parents first and in name order. It does not follow
// symlinks. The walk is not a snapshot: it fails if a subdirectory is removed before it is listed.
func WalkDirectory(ctx context.Context, client *cowstore.Client, directory string, visit func(cowstore.FileInfo)) error {
	for info, err := range client.ReadDir(ctx, directory) {
		if err != nil {
			return err
		}
		visit(info)
		if info.Type != cowstore.TypeDirectory {
			continue
		}
		if err := WalkDirectory(ctx, client, info.Path, visit); err != nil {
			return err
		}
	}
	return nil
}

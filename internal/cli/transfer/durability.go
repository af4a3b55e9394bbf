package transfer

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile"
)

// syncDirectory makes the names in a local directory durable. That is impossible, and no error, if the user may not
// read the directory or its file system has no such operation.
func syncDirectory(localPath string) error {
	err := atomicfile.SyncDirectory(os.Open, localPath)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}

// listChangingAncestors returns the directories that gain an entry when localPath is created with its parents.
func listChangingAncestors(localPath string) []string {
	parent := filepath.Dir(filepath.Clean(localPath))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) && parent != localPath {
		return append(listChangingAncestors(parent), parent)
	}
	return []string{parent}
}

func syncDirectories(ctx context.Context, ancestors []string, directories *spool) error {
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)
	for _, ancestor := range ancestors {
		syncs.Go(func() error { return syncDirectory(ancestor) })
	}
	err := forEachDirectory(ctx, directories, func(directory *entry) error {
		syncs.Go(func() error { return syncDirectory(directory.LocalPath) })
		return nil
	})
	return cmp.Or(err, syncs.Wait())
}

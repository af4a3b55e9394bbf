package cli

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
)

const (
	defaultDiskCacheSize = 20 << 30
	// maxWarmedFileCount files are read at once.
	maxWarmedFileCount = 16
)

type diskCacheFlags struct {
	directory string
	size      int64
}

func (f *diskCacheFlags) register(command *cobra.Command) {
	f.size = defaultDiskCacheSize
	command.Flags().StringVar(&f.directory, "cache-directory", "",
		"local `DIRECTORY` that keeps downloaded blocks for all mounts of this user")
	command.Flags().Var((*sizeFlag)(&f.size), "disk-cache-size", "`SIZE` from which the disk cache evicts blocks")
}

func (f *diskCacheFlags) getOption() cowstore.Option {
	return cowstore.WithDiskCache(f.directory, f.size)
}

func (f *diskCacheFlags) validateForMount(command *cobra.Command, mountPoint string) error {
	if f.directory == "" && command.Flags().Changed("disk-cache-size") {
		return newUsageError("--disk-cache-size requires --cache-directory")
	}
	if f.directory != "" && limits.ContainsPath(resolveExistingPrefix(mountPoint), resolveExistingPrefix(f.directory)) {
		return newUsageError("--cache-directory %q is under the mount point", f.directory)
	}
	return nil
}

// resolveExistingPrefix returns the absolute form of a local path, without symbolic links in the part that exists.
func resolveExistingPrefix(path string) string {
	path, _ = filepath.Abs(path)
	if resolved, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path {
		return resolved
	}
	return filepath.Join(resolveExistingPrefix(filepath.Dir(path)), filepath.Base(path))
}

func newWarmCommand(app *application) *cobra.Command {
	var diskCache diskCacheFlags
	var past pastFlags
	command := &cobra.Command{
		Use:   "warm PATH... --cache-directory DIRECTORY",
		Short: "Download files and directory trees into a mount's disk cache",
		Long: `Download files and directory trees into a mount's disk cache.
Blocks that the cache has are only verified. Symbolic links within a tree are not followed.`,
		Example: "  cowstore warm /show/textures --cache-directory /var/tmp/cowstore-cache",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if diskCache.directory == "" {
				return newUsageError("--cache-directory must name the directory that the mount uses")
			}
			if past.snapshot == "" && command.Flags().Changed("snapshot") {
				return newUsageError("--snapshot requires a name")
			}
			return app.warmCache(command.Context(), diskCache, past, paths)
		},
	}
	diskCache.register(command)
	command.Flags().StringVar(&past.snapshot, "snapshot", "",
		"read the snapshot `NAME` of each path or of its nearest ancestor")
	return command
}

func (a *application) warmCache(ctx context.Context, diskCache diskCacheFlags, past pastFlags, paths []string) error {
	client, err := a.dialClient(ctx, cowstore.WithCacheSize(0), diskCache.getOption())
	if err != nil {
		return err
	}
	defer client.Close()
	client.RetainDiskCache()
	w := &cacheWarmer{client: client, past: past, capacity: diskCache.size}
	w.readers, ctx = errgroup.WithContext(ctx)
	w.readers.SetLimit(1 + maxWarmedFileCount)
	w.readers.Go(func() error { return w.warmPaths(ctx, paths) })
	err = w.readers.Wait()
	for _, view := range w.views {
		view.Close()
	}
	if err != nil {
		return err
	}
	fileCount, size, downloaded := w.fileCount.Load(), w.size.Load(), int64(client.Statistics().DownloadedBytes)
	return a.printMessage(map[string]int64{"file_count": fileCount, "bytes": size, "downloaded_bytes": downloaded},
		"cached %d files of %s: downloaded %s", fileCount, units.FormatSize(size), units.FormatSize(downloaded))
}

// cacheWarmer reads files through a client with a disk cache.
type cacheWarmer struct {
	client          *cowstore.Client
	past            pastFlags
	views           []*cowstore.View
	capacity        int64
	readers         *errgroup.Group
	fileCount, size atomic.Int64
}

func (w *cacheWarmer) warmPaths(ctx context.Context, paths []string) error {
	for _, path := range paths {
		var tree cowstore.Tree = w.client
		if w.past.snapshot != "" {
			view, err := w.past.openView(ctx, w.client, false, &path)
			if err != nil {
				return err
			}
			tree, w.views = view, append(w.views, view)
		}
		resolved, err := tree.EvalSymlinks(ctx, path, true)
		if err != nil {
			return err
		}
		entry, err := tree.Stat(ctx, resolved)
		if err == nil {
			err = w.warmEntry(ctx, tree, entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// warmEntry skips an entry that has been removed since its listing.
func (w *cacheWarmer) warmEntry(ctx context.Context, tree cowstore.Tree, entry cowstore.FileInfo) error {
	switch entry.Type {
	case cowstore.TypeFile:
		w.readers.Go(func() error { return w.readFile(ctx, tree, entry.Path) })
	case cowstore.TypeDirectory:
		for child, err := range tree.ReadDir(ctx, entry.Path) {
			if err == nil {
				err = w.warmEntry(ctx, tree, child)
			}
			if err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
	}
	return ctx.Err()
}

func (w *cacheWarmer) readFile(ctx context.Context, tree cowstore.Tree, path string) error {
	reader, err := tree.Open(ctx, path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer reader.Close()
	extents, err := reader.ListExtents()
	if err != nil {
		return err
	}
	for _, extent := range extents {
		if _, err := reader.WriteRangeTo(capacityChecker{w}, extent.Offset, extent.Length); err != nil {
			return err
		}
	}
	w.fileCount.Add(1)
	w.size.Add(reader.Size())
	return w.checkCache()
}

// checkCache fails once further downloads would not stay in the cache. Files can share blocks, so their sizes do not
// show that beforehand.
func (w *cacheWarmer) checkCache() error {
	err := w.client.CheckDiskCache()
	if errors.Is(err, cowstore.ErrDiskCacheFull) {
		return newUsageError("the files do not fit in --disk-cache-size %s", units.FormatSize(w.capacity))
	}
	return err
}

// capacityChecker is io.Discard that fails as checkCache does.
type capacityChecker struct{ *cacheWarmer }

// Write implements io.Writer.
func (c capacityChecker) Write(p []byte) (int, error) { return len(p), c.checkCache() }

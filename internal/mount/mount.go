package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/mount/mountpoint"
)

// maxRequestSize is the kernel's default limit on one READ or WRITE.
const maxRequestSize = 1 << 20

// Options configures Serve.
type Options struct {
	// Directory is the local mount point, and Root the directory of the store that appears there.
	Directory, Root string
	// RecoveryDirectory is the local directory for the writes that the cluster cannot store. If empty, they are discarded.
	RecoveryDirectory string
	// ClusterID tells this cluster's spools from those of others in RecoveryDirectory.
	ClusterID string
	// FileTimeout bounds each call on an open file, and Timeout any other call and the shutdown.
	Timeout, FileTimeout time.Duration
	// IsReadOnly makes the kernel refuse every change. Such a mount leaves the spools of earlier ones alone.
	IsReadOnly bool
	// Snapshot, unless it is empty, names the snapshot of Root or of an ancestor that is mounted, read-only.
	Snapshot string
	// IsShared admits all local users. The mount then stores owners and groups, and the kernel enforces them.
	IsShared bool
	// StudioMountPoint is cowstore.Config.MountPoint.
	StudioMountPoint string
	// Source, unless it is empty, replaces "cowstore" in the first field of /proc/mounts.
	Source string
	// NotifyReady, unless it is nil, is called once the mount serves requests.
	NotifyReady func()
	// Logger must not block, because handlers log with locks held.
	Logger *slog.Logger
}

// Serve mounts the store and serves it until ctx ends or the directory is unmounted. Writes to files that are still
// open then are saved under recovery names. client must have cowstore.WithResumableWrites. A process serves one mount.
func Serve(ctx context.Context, client *cowstore.Client, options Options) error {
	root, snapshot, err := openRoot(ctx, client, options)
	if err != nil {
		return err
	}
	if snapshot != nil {
		defer snapshot.view.Close()
		options.IsReadOnly = true
	}
	if options.Directory, err = mountpoint.ResolvePath(options.Directory); err != nil {
		return fmt.Errorf("the mount point must be an existing directory: %s", err.Error())
	}
	if options.IsReadOnly {
		options.RecoveryDirectory = ""
	}
	if options.RecoveryDirectory, err = resolveRecoveryDirectory(options); err != nil {
		return fmt.Errorf("--recovery-directory must be a writable directory on a local disk: %s", err.Error())
	}
	if err := openLease(ctx, client, options); err != nil {
		return err
	}
	requestCtx, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelRequests()
	fs := newFileSystem(requestCtx, client, root, options)
	live := newCachedNamespace(client)
	defer live.cache.Close()
	fs.namespace = live
	recovered := fs.publisher.spools.StartRecovery(requestCtx, client, options.Logger)
	unmounted, err := startServer(fs, snapshot, options)
	if err == nil {
		options.Logger.Info("mounted", "root", root.Path, "directory", options.Directory)
		if options.NotifyReady != nil {
			options.NotifyReady()
		}
		go fs.relocator.pollOrigins(requestCtx)
		go fs.publisher.pollWriters(requestCtx)
		select {
		case <-unmounted:
		case <-ctx.Done():
			options.Logger.Info("unmounting", "cause", context.Cause(ctx))
			err = mountpoint.DetachOwn(options.Directory, fs.device)
		}
	}
	defer time.AfterFunc(options.Timeout, cancelRequests).Stop()
	err = errors.Join(err, fs.publisher.shutDown())
	<-recovered
	return err
}

// openRoot returns the directory at options.Root, and its snapshot if options select one.
func openRoot(
	ctx context.Context, client *cowstore.Client, options Options,
) (cowstore.FileInfo, *openedSnapshot, error) {
	if options.Snapshot != "" {
		snapshot, err := openSnapshot(ctx, client, options.Root, options.Snapshot, options.Root)
		if err != nil {
			return cowstore.FileInfo{}, nil, err
		}
		return snapshot.root, snapshot, nil
	}
	root, err := client.Stat(ctx, options.Root)
	if err == nil && root.Type != cowstore.TypeDirectory {
		err = fmt.Errorf("mount root %q: %w", root.Path, cowstore.ErrNotDirectory)
	}
	return root, nil, err
}

// openLease reports a refusal of the lease at the start, when it is not yet the error of a system call.
func openLease(ctx context.Context, client *cowstore.Client, options Options) error {
	transaction, err := client.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Abort()
	if options.IsShared {
		return feature.Level(transaction.GetFeatureLevel()).Require(feature.Level3, "`cowstore mount --allow-other`")
	}
	return nil
}

// startServer mounts fs, and returns a channel that is closed when the kernel has ended the connection.
// snapshot, unless it is nil, replaces the live namespace.
func startServer(fs *fileSystem, snapshot *openedSnapshot, options Options) (<-chan struct{}, error) {
	filtered := &parentFilter{RawFileSystem: permissionFilter{fs}, relocator: fs.relocator}
	handlers := newSupervisor(filtered, fs.volume, options)
	router := &snapshotRouter{RawFileSystem: handlers, snapshots: newSnapshotHandler(fs.volume, snapshot, options)}
	server, err := mountpoint.Attach(router, newMountOptions(options), options.Directory, options.Logger)
	if err != nil {
		return nil, err
	}
	root, err := process.IdentifyFile(options.Directory)
	if fs.device = root.Device; err == nil {
		handlers.watchdog.device, err = findFUSEDescriptor()
	}
	if err != nil {
		return nil, errors.Join(err, mountpoint.Detach(options.Directory))
	}
	if err := raiseReadAhead(fs.device); err != nil {
		options.Logger.Debug("keeping the kernel's default read-ahead", "error", err)
	}
	unmounted := make(chan struct{})
	go func() {
		if err := mountpoint.AbortConnectionAtExit(fs.device, unmounted); err != nil {
			options.Logger.Warn("if this mount is killed, calls may wait until `umount -f`", "error", err)
		}
	}()
	go func() {
		defer close(unmounted)
		server.Serve()
	}()
	return unmounted, nil
}

func newMountOptions(options Options) *fuse.MountOptions {
	flags := []string{"noatime"}
	if options.IsReadOnly {
		flags = append(flags, mountpoint.ReadOnlyFlag)
	}
	if options.IsShared {
		flags = append(flags, mountpoint.SharedFlag)
	}
	isLive := options.Snapshot == ""
	if options.IsShared || !isLive {
		flags = append(flags, mountpoint.KernelPermissionsFlag)
	}
	return &fuse.MountOptions{
		FsName:        cmp.Or(options.Source, "cowstore"),
		Name:          "cowstore",
		Options:       flags,
		EnableLocks:   isLive,
		MaxWrite:      maxRequestSize,
		MaxBackground: 64,
		Logger:        slog.NewLogLogger(options.Logger.Handler(), slog.LevelWarn),
		// A handler that has panicked may have left a draft half changed. The next mount recovers the spools.
		PanicHandler: func(value any) fuse.Status { panic(value) },
		// Replies come from memory, so a pipe would only add a copy.
		DisableSplice: true,
		// The kernel caches no live name, so it would discard the attributes of a listing.
		DisableReadDirPlus:   isLive,
		EnableSymlinkCaching: !isLive,
		// An inode's content changes only through the kernel, so its cached pages are never stale.
		ExplicitDataCacheControl: true,
		// ATOMIC_O_TRUNC makes O_TRUNC a part of OPEN; a separate SETATTR would look like truncate(2), which commits.
		// HANDLE_KILLPRIV_V2 saves a GETXATTR before each WRITE. For DIRECT_IO_ALLOW_MMAP, see fillOpen.
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	}
}

// raiseReadAhead lets the kernel read maxRequestSize ahead on a mount instead of 128 KiB, which only root may do.
func raiseReadAhead(device uint64) error {
	setting := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(device), unix.Minor(device))
	return os.WriteFile(setting, fmt.Append(nil, maxRequestSize>>10), 0)
}

// resolveRecoveryDirectory returns the absolute path of options.RecoveryDirectory, after checking it.
func resolveRecoveryDirectory(options Options) (string, error) {
	if options.RecoveryDirectory == "" {
		return "", nil
	}
	mountPoint, mountError := mountpoint.ResolvePath(options.Directory)
	directory, err := mountpoint.ResolvePath(options.RecoveryDirectory)
	if err := cmp.Or(mountError, err); err != nil {
		return "", err
	}
	if strings.HasPrefix(directory+"/", mountPoint+"/") {
		return "", fmt.Errorf("%q is under the mount point", directory)
	}
	return directory, unix.Access(directory+"/", unix.W_OK|unix.X_OK)
}

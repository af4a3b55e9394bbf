package mount

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/timbrel-animation/cowstore"
)

// maxRequestSize is the kernel's default limit on one READ or WRITE.
const maxRequestSize = 1 << 20

// Options configures Serve.
type Options struct {
	// Directory is the local mount point, and Root the directory of the store that appears there.
	Directory, Root string
	// RecoveryDirectory is the local directory for the writes that the cluster cannot store. If empty, they are discarded.
	RecoveryDirectory string
	Logger            *slog.Logger
}

// Serve mounts the store and serves it until ctx ends or the directory is unmounted. Writes to files that are still
// open then are saved under recovery names. client must have cowstore.WithResumableWrites.
func Serve(ctx context.Context, client *cowstore.Client, options Options) error {
	root, err := client.Stat(ctx, options.Root)
	if err != nil {
		return err
	}
	if root.Type != cowstore.TypeDirectory {
		return fmt.Errorf("mount root %q: %w", root.Path, cowstore.ErrNotDirectory)
	}
	if err := prepareMountPoint(options.Directory); err != nil {
		return err
	}
	if err := checkRecoveryDirectory(options); err != nil {
		return fmt.Errorf("--recovery-directory must be a writable directory on a local disk: %s", err.Error())
	}
	fs := newFileSystem(context.WithoutCancel(ctx), client, root, options)
	server, err := fuse.NewServer(fs, options.Directory, newMountOptions(options.Logger))
	if err != nil {
		return fmt.Errorf("mount %q, which requires fusermount3 (package fuse3) and access to /dev/fuse: %s",
			options.Directory, strings.TrimSpace(err.Error()))
	}
	if err := fs.raiseReadAhead(); err != nil {
		options.Logger.Debug("keeping the kernel's default read-ahead", "error", err)
	}
	unmounted := make(chan struct{})
	go func() {
		defer close(unmounted)
		server.Serve()
	}()
	options.Logger.Info("mounted", "root", root.Path, "directory", options.Directory)
	select {
	case <-unmounted:
	case <-ctx.Done():
		err = detachMount(options.Directory)
	}
	return errors.Join(err, fs.publisher.shutDown())
}

func newMountOptions(logger *slog.Logger) *fuse.MountOptions {
	return &fuse.MountOptions{
		FsName:        "cowstore",
		Name:          "cowstore",
		Options:       []string{"default_permissions", "noatime"},
		EnableLocks:   true,
		MaxWrite:      maxRequestSize,
		MaxBackground: 64,
		Logger:        slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		// Replies come from memory, so a pipe would only add a copy.
		DisableSplice: true,
		// An inode's content changes only through the kernel, so its cached pages are never stale.
		ExplicitDataCacheControl: true,
		// ATOMIC_O_TRUNC makes O_TRUNC a part of OPEN; a separate SETATTR would look like truncate(2), which commits.
		// HANDLE_KILLPRIV_V2 saves a GETXATTR before each WRITE. For DIRECT_IO_ALLOW_MMAP, see fillOpen.
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC | fuse.CAP_HANDLE_KILLPRIV_V2 | fuse.CAP_DIRECT_IO_ALLOW_MMAP,
	}
}

// raiseReadAhead lets the kernel read maxRequestSize ahead on this mount instead of 128 KiB, which only root may do.
func (v *volume) raiseReadAhead() error {
	device, err := v.getDevice()
	if err != nil {
		return err
	}
	setting := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", unix.Major(device), unix.Minor(device))
	return os.WriteFile(setting, fmt.Append(nil, maxRequestSize>>10), 0)
}

// prepareMountPoint checks directory, and removes the disconnected mount that a killed process has left there.
func prepareMountPoint(directory string) error {
	opened, err := os.OpenFile(directory, unix.O_DIRECTORY, 0)
	if errors.Is(err, unix.ENOTCONN) {
		return detachMount(directory)
	}
	if err != nil {
		return fmt.Errorf("the mount point must be an existing directory: %s", err.Error())
	}
	return opened.Close()
}

// detachMount unmounts directory even if it is in use, which fuse.Server.Unmount cannot.
func detachMount(directory string) error {
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %q: %w: %s", directory, err, output)
	}
	return nil
}

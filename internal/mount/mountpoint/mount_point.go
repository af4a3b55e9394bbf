// Package mountpoint attaches a FUSE server to a local directory without hiding its entries, and detaches it.
package mountpoint

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The elements of fuse.MountOptions.Options that make a mount read-only, admit all users, and let the kernel
// check modes.
const (
	ReadOnlyFlag          = "ro"
	SharedFlag            = "allow_other"
	KernelPermissionsFlag = "default_permissions"
)

var errMountInProgress = errors.New("another process is mounting it")

// ResolvePath returns an absolute path without symbolic links. It also accepts a disconnected mount.
func ResolvePath(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	return os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
}

// Attach mounts handlers on directory. Calls wait until the result serves them.
func Attach(
	handlers fuse.RawFileSystem, options *fuse.MountOptions, directory string, logger *slog.Logger,
) (*fuse.Server, error) {
	if isDisconnected(directory) {
		device, err := replaceDisconnectedMount(directory, options)
		if err == nil {
			return fuse.NewServer(handlers, fmt.Sprint("/dev/fd/", device), options)
		}
		if errors.Is(err, errMountInProgress) {
			return nil, fmt.Errorf("cannot mount on %q: %w", directory, err)
		}
		logger.Warn("the local directory is exposed while the disconnected mount is replaced", "cause", err)
	}
	reservation, err := reserveMountPoint(directory, false)
	if err != nil {
		return nil, fmt.Errorf("cannot mount on %q: %s", directory, err.Error())
	}
	defer reservation.Close()
	server, err := fuse.NewServer(handlers, directory, options)
	if err != nil {
		requirements := "fusermount3 (package fuse3) and access to /dev/fuse"
		if slices.Contains(options.Options, SharedFlag) && os.Getuid() != 0 {
			requirements += ", and for --allow-other root or user_allow_other in /etc/fuse.conf"
		}
		return nil, fmt.Errorf("mount %q, which requires %s: %s", directory, requirements, strings.TrimSpace(err.Error()))
	}
	logHiddenEntries(logger, reservation)
	return server, nil
}

// isDisconnected reports whether directory has the FUSE mount of a process that has ended.
func isDisconnected(directory string) bool {
	opened, err := os.OpenFile(directory, unix.O_DIRECTORY, 0)
	if err == nil {
		opened.Close()
	}
	return errors.Is(err, unix.ENOTCONN) || errors.Is(err, unix.ECONNABORTED)
}

// reserveMountPoint checks that a mount on directory would hide nothing, after removing the disconnected mounts that
// killed processes have left there. Other processes cannot reserve directory until the result is closed. isRemount
// permits entries: programs that retry their calls create them at once, and would continue on the local disk.
func reserveMountPoint(directory string, isRemount bool) (*os.File, error) {
	if isDisconnected(directory) {
		if err := Detach(directory); err != nil {
			return nil, err
		}
		return reserveMountPoint(directory, true)
	}
	opened, err := os.OpenFile(directory, unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	if err := checkMountPoint(opened, isRemount); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func lockMountPoint(directory *os.File) error {
	// Any other error means that the file system, such as NFS, cannot lock a directory.
	if errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return errMountInProgress
	}
	return nil
}

func checkMountPoint(directory *os.File, permitsEntries bool) error {
	if err := lockMountPoint(directory); err != nil {
		return err
	}
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory.Name(), unix.AT_STATX_DONT_SYNC, 0, &stat); err != nil {
		return err
	}
	if stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		// An empty volume of another type, as in a container, is a valid mount point.
		var usage unix.Statfs_t
		if err := unix.Statfs(directory.Name(), &usage); err != nil || usage.Type == unix.FUSE_SUPER_MAGIC {
			return errors.New("it is already mounted")
		}
	}
	if permitsEntries {
		return nil
	}
	names, err := directory.Readdirnames(1)
	if err == nil {
		return fmt.Errorf("it is not empty, and the mount would hide %q", names[0])
	}
	if err == io.EOF {
		return nil
	}
	return err
}

// logHiddenEntries follows the mount on the reserved directory.
func logHiddenEntries(logger *slog.Logger, reserved *os.File) {
	const maxLoggedNameCount = 100
	// The directory has been listed, or has just been opened.
	_, _ = reserved.Seek(0, io.SeekStart)
	if names, _ := reserved.Readdirnames(maxLoggedNameCount); len(names) > 0 {
		logger.Error("the mount hides entries that were created on the local disk during its start: unmount to move them",
			"directory", reserved.Name(), "names", names)
	}
}

// DetachOwn leaves directory alone if the mount with st_dev device is no longer there: after a lazy unmount,
// another process may have mounted it.
func DetachOwn(directory string, device uint64) error {
	isMounted := func() bool {
		identity, _ := process.IdentifyFile(directory)
		return identity.Device == device
	}
	if isMounted() {
		if err := Detach(directory); isMounted() {
			return err
		}
	}
	return nil
}

// Detach unmounts directory even if it is in use, which fuse.Server.Unmount cannot.
func Detach(directory string) error {
	if output, err := exec.Command("fusermount3", "-u", "-z", "--", directory).CombinedOutput(); err != nil {
		return fmt.Errorf("unmount %q: %w: %s", directory, err, output)
	}
	return nil
}

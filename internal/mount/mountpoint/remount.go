package mountpoint

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// replaceDisconnectedMount attaches a new mount beneath the disconnected one on directory, and then detaches that, so
// that no call reaches the local directory. It returns the new mount's descriptor of /dev/fuse. It requires
// CAP_SYS_ADMIN and Linux 6.5.
func replaceDisconnectedMount(directory string, options *fuse.MountOptions) (device int, err error) {
	reservation, err := reserveCoveredDirectory(directory)
	if err != nil {
		return 0, err
	}
	defer reservation.Close()
	if !isDisconnected(directory) {
		return 0, errMountInProgress
	}
	if err := checkSingleMount(directory); err != nil {
		return 0, err
	}
	if device, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return 0, err
	}
	if err = mountBeneath(directory, device, options); err == nil {
		err = Detach(directory)
	}
	if err != nil {
		return 0, errors.Join(err, unix.Close(device))
	}
	return device, nil
}

// reserveCoveredDirectory takes the lock of reserveMountPoint, through a copy of the parent's mount without submounts.
func reserveCoveredDirectory(directory string) (*os.File, error) {
	parent, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(directory), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(parent)
	covered, err := os.Open(fmt.Sprintf("/proc/self/fd/%d/%s", parent, filepath.Base(directory)))
	if err != nil {
		return nil, err
	}
	if err := lockMountPoint(covered); err != nil {
		return nil, errors.Join(err, covered.Close())
	}
	return covered, nil
}

// checkSingleMount fails if the mount on directory covers another FUSE mount, which a replacement would leave there.
func checkSingleMount(directory string) error {
	var stat unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &stat); err != nil {
		return os.NewSyscallError("statx", err)
	}
	mounts, err := procfs.GetMounts()
	for _, top := range mounts {
		if uint64(top.MountID) == stat.Mnt_id && slices.ContainsFunc(mounts, func(other *procfs.MountInfo) bool {
			return other != top && other.MountPoint == top.MountPoint && strings.HasPrefix(other.FSType, "fuse")
		}) {
			return errors.New("the disconnected mount covers another FUSE mount")
		}
	}
	return err
}

// mountBeneath mounts the connection of device with the parameters that fusermount3 would use.
func mountBeneath(directory string, device int, options *fuse.MountOptions) error {
	configuration, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(configuration)
	for key, value := range map[string]any{
		"source": options.FsName, "subtype": options.Name, "max_read": options.MaxWrite, "fd": device,
		"rootmode": fmt.Sprintf("%o", unix.S_IFDIR), "user_id": os.Getuid(), "group_id": os.Getgid(),
	} {
		if err := unix.FsconfigSetString(configuration, key, fmt.Sprint(value)); err != nil {
			return fmt.Errorf("fsconfig %s=%v: %w", key, value, err)
		}
	}
	attributes := unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOATIME
	if slices.Contains(options.Options, ReadOnlyFlag) {
		attributes |= unix.MOUNT_ATTR_RDONLY
	}
	for _, flag := range []string{ReadOnlyFlag, SharedFlag, KernelPermissionsFlag} {
		if !slices.Contains(options.Options, flag) {
			continue
		}
		if err := unix.FsconfigSetFlag(configuration, flag); err != nil {
			return fmt.Errorf("fsconfig %s: %w", flag, err)
		}
	}
	if err := unix.FsconfigCreate(configuration); err != nil {
		return os.NewSyscallError("fsconfig", err)
	}
	detached, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, attributes)
	if err != nil {
		return os.NewSyscallError("fsmount", err)
	}
	defer unix.Close(detached)
	const moveMountBeneath = 0x200 // Package unix lacks MOVE_MOUNT_BENEATH.
	return os.NewSyscallError("move_mount",
		unix.MoveMount(detached, "", unix.AT_FDCWD, directory, unix.MOVE_MOUNT_F_EMPTY_PATH|moveMountBeneath))
}

package cli

import (
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// maxLocalSymlinkCount is the limit of Linux.
const maxLocalSymlinkCount = 40

// findDescriptor returns the descriptor of this process that localPath names, as /dev/stdout and /dev/fd/3 do.
func findDescriptor(localPath string) (descriptor int, isDescriptor bool) {
	for range maxLocalSymlinkCount {
		directory, name := filepath.Split(localPath)
		if isSameFile(directory+".", "/proc/self/fd") {
			descriptor, err := strconv.Atoi(name)
			return descriptor, err == nil
		}
		target, err := os.Readlink(localPath)
		if err != nil {
			break
		}
		if localPath = target; !filepath.IsAbs(target) {
			localPath = directory + target
		}
	}
	return 0, false
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}

// duplicateInheritedDescriptor shares the offset and the append mode of descriptor, which opening name would not. It
// refuses the descriptors that this process opened itself, all of which have FD_CLOEXEC.
func duplicateInheritedDescriptor(descriptor int, name string) (*os.File, error) {
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0)
	if err != nil || flags&unix.FD_CLOEXEC != 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: unix.EBADF}
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(duplicate), name), nil
}

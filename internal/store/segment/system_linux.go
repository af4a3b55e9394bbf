package segment

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// requestDirectIO makes writes bypass the page cache. A file system that refuses keeps buffered writes, which are
// equally correct.
func requestDirectIO(descriptor uintptr) {
	if descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}

func punchHole(descriptor uintptr, hole Extent) error {
	if descriptor == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	for {
		err := unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, hole.Start, hole.Length())
		if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

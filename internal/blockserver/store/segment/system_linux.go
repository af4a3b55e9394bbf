package segment

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirectIO selects whether writes bypass the page cache. A file system that refuses keeps buffered writes, which are
// equally correct.
func setDirectIO(descriptor uintptr, isDirect bool) {
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	if descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, flags)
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

// readPageCache fills destination if that needs no disk read. The read is announced to the Go scheduler: if a page is
// evicted just before it, it may wait for a hung disk, which in a raw system call would stop the whole process.
func readPageCache(descriptor uintptr, destination []byte, offset int64) bool {
	if descriptor == vfs.InvalidFd {
		return false
	}
	// On a miss, recent kernels submit the disk read despite RWF_NOWAIT, and wait if the disk's queue is full. Those that
	// predate cachestat do not.
	if isCached, errno := queryPageCache(descriptor, offset, len(destination)); !isCached && errno != unix.ENOSYS {
		return false
	}
	vector := unix.Iovec{Base: unsafe.SliceData(destination)}
	vector.SetLen(len(destination))
	// A 64-bit kernel ignores the argument for the upper half of the offset.
	count, _, errno := syscall.Syscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(destination)
}

// isInPageCache is always false before Linux 6.5.
func isInPageCache(descriptor uintptr, offset int64, length int) bool {
	isCached, _ := queryPageCache(descriptor, offset, length)
	return isCached
}

// queryPageCache reports whether every page of a range is cached. It never starts I/O.
func queryPageCache(descriptor uintptr, offset int64, length int) (bool, syscall.Errno) {
	var statistics unix.Cachestat_t
	queried := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	_, _, errno := syscall.RawSyscall6(unix.SYS_CACHESTAT, descriptor,
		uintptr(unsafe.Pointer(&queried)), uintptr(unsafe.Pointer(&statistics)), 0, 0, 0)
	pageSize := int64(unix.Getpagesize())
	return errno == 0 && int64(statistics.Cache)*pageSize >= offset%pageSize+int64(length), errno
}

func evictPageCache(descriptor uintptr, extent Extent) {
	// The call is advisory: after a failure, the next read only finds the same pages.
	_ = unix.Fadvise(int(descriptor), extent.Start, extent.Length(), unix.FADV_DONTNEED)
}

func isAllocated(descriptor uintptr, extent Extent) bool {
	holeOffset, err := unix.Seek(int(descriptor), extent.Start, unix.SEEK_HOLE)
	return err == nil && holeOffset >= extent.End
}

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// fileIdentity is a file's st_dev and st_ino.
type fileIdentity struct{ device, inodeNumber uint64 }

// identifyFile follows symbolic links. It uses cached attributes, so it sends no request to any file system.
func identifyFile(path string) (fileIdentity, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return fileIdentity{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}

// listDescriptors returns the descriptors of a process, and the thread whose directory in /proc shows them. That of the
// main thread does not after its pthread_exit.
func listDescriptors(processID int) (threadID int, descriptors []os.DirEntry, err error) {
	if descriptors, err = os.ReadDir(getProcPath(processID, "fd")); len(descriptors) > 0 {
		return processID, descriptors, err
	}
	threads, listError := os.ReadDir(getProcPath(processID, "task"))
	for _, thread := range threads {
		threadID, _ = strconv.Atoi(thread.Name())
		if descriptors, err := os.ReadDir(getProcPath(threadID, "fd")); len(descriptors) > 0 {
			return threadID, descriptors, err
		}
	}
	return processID, nil, cmp.Or(err, listError)
}

// findWritableDescriptor returns the open flags of a descriptor through which the process can write to file, or 0. It
// skips those that have one of ignoredFlags.
func findWritableDescriptor(processID int, file fileIdentity, ignoredFlags int) (flags int, err error) {
	threadID, descriptors, err := listDescriptors(processID)
	for _, descriptor := range descriptors {
		switch flags, err := readOpenFlags(threadID, descriptor.Name(), file); {
		case errors.Is(err, os.ErrNotExist):
			// The descriptor has just been closed.
		case err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY && flags&ignoredFlags == 0:
			return flags, err
		}
	}
	return 0, err
}

// maxPathSearchLength bounds the descriptors that one open examines.
const maxPathSearchLength = 64

// pathDescriptorUsers has the processes whose last search found an O_PATH descriptor, by ID modulo its length.
var pathDescriptorUsers [4096]atomic.Int64

// hasPathDescriptor reports whether the process is known to have opened file with O_PATH or, if it has too many
// descriptors to tell, to have opened an earlier file so.
func hasPathDescriptor(processID int, file fileIdentity) bool {
	directory, err := os.Open(getProcPath(processID, "fd"))
	if err != nil {
		return false
	}
	defer directory.Close()
	descriptors, _ := directory.Readdirnames(maxPathSearchLength)
	user := &pathDescriptorUsers[processID%len(pathDescriptorUsers)]
	if slices.ContainsFunc(descriptors, func(descriptor string) bool {
		// The link of such a descriptor has no permission bits.
		if link, err := os.Lstat(getProcPath(processID, "fd/"+descriptor)); err != nil || link.Mode().Perm() != 0 {
			return false
		}
		flags, _ := readOpenFlags(processID, descriptor, file)
		return flags&unix.O_PATH != 0
	}) {
		user.Store(int64(processID))
	} else if len(descriptors) < maxPathSearchLength {
		user.CompareAndSwap(int64(processID), 0)
	}
	return user.Load() == int64(processID)
}

var queuedDescriptorPattern = regexp.MustCompile(`\nscm_fds:\s+[1-9]`)

// hasQueuedDescriptor reports whether a Unix socket of the process has an SCM_RIGHTS message that is not received yet.
func hasQueuedDescriptor(processID int) bool {
	descriptors, _ := os.ReadDir(getProcPath(processID, "fd"))
	return slices.ContainsFunc(descriptors, func(descriptor os.DirEntry) bool {
		if target, _ := os.Readlink(getProcPath(processID, "fd/"+descriptor.Name())); !strings.HasPrefix(target, "socket:") {
			return false
		}
		info, _ := os.ReadFile(getProcPath(processID, "fdinfo/"+descriptor.Name()))
		return queuedDescriptorPattern.Match(info)
	})
}

// readOpenFlags returns 0 if descriptor does not refer to file.
func readOpenFlags(processID int, descriptor string, file fileIdentity) (flags int, err error) {
	if identity, err := identifyFile(getProcPath(processID, "fd/"+descriptor)); err != nil || identity != file {
		return 0, err
	}
	info, err := os.ReadFile(getProcPath(processID, "fdinfo/"+descriptor))
	if err == nil {
		_, err = fmt.Sscanf(string(info), "pos: %d\nflags: %o", new(int64), &flags)
	}
	return flags, err
}

func hasWritableMapping(processID int, file fileIdentity) (bool, error) {
	root, err := procfs.NewFS(getProcRoot())
	if err != nil {
		return false, err
	}
	threadID, _, _ := listDescriptors(processID)
	process, err := root.Proc(threadID)
	if err != nil {
		return false, err
	}
	mappings, err := process.ProcMaps()
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Shared && mapping.Perms.Write && file == fileIdentity{mapping.Dev, mapping.Inode}
	}), err
}

package mount

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// exitCodeIndex is the index of exit_code among the fields that follow the command name in /proc/PID/stat.
	exitCodeIndex = 49
	// A shell or a runtime that catches a fatal signal exits with signalExitBase plus the signal's number.
	signalExitBase = 128
)

// threadState describes a thread at one moment.
type threadState struct {
	processID           int
	isExiting, isKilled bool
}

// inspectThread also accepts a process ID. An exiting thread records its exit code, drops its memory and then closes
// its descriptors, waiting for each FLUSH, so the code is readable while the FLUSH is being served.
func inspectThread(threadID int) (threadState, error) {
	thread, err := procfs.NewProc(threadID)
	if err != nil {
		return threadState{}, err
	}
	status, err := thread.NewStatus()
	state := threadState{processID: status.TGID, isExiting: err == nil && status.VmSize == 0}
	if !state.isExiting {
		// Unlike status, stat waits for an execve, which may be waiting for the FLUSH of a close-on-exec descriptor.
		return state, err
	}
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", threadID))
	if err != nil {
		return state, err
	}
	exitCode, err := strconv.Atoi(string(bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[exitCodeIndex]))
	exit := syscall.WaitStatus(exitCode)
	state.isKilled = exit.Signaled() ||
		exit.ExitStatus() > signalExitBase && exit.ExitStatus() <= signalExitBase+int(unix.SIGSYS)
	return state, err
}

func isProcessKilled(processID int) bool {
	state, _ := inspectThread(processID)
	return state.isKilled
}

// processSet maps process IDs to the inode numbers of their directories in /proc, which tell a reused ID apart.
type processSet map[int]uint64

func listProcesses() (processSet, error) {
	directory, err := os.Open("/proc")
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	processes, buffer := processSet{}, make([]byte, 16<<10)
	for {
		length, err := unix.Getdents(int(directory.Fd()), buffer)
		if length <= 0 {
			return processes, err
		}
		for remaining := buffer[:length]; len(remaining) > 0; {
			var entry fuse.DirEntry
			remaining = remaining[entry.Parse(remaining):]
			if processID, err := strconv.Atoi(entry.Name); err == nil {
				processes[processID] = entry.Ino
			}
		}
	}
}

// fileIdentity is a file's st_dev and st_ino.
type fileIdentity struct{ device, inodeNumber uint64 }

// identifyFile follows symbolic links. It uses cached attributes, so it sends no request to any file system.
func identifyFile(path string) (fileIdentity, error) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	return fileIdentity{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}, err
}

// findWritableDescriptor returns the open flags of a descriptor through which the process can write to file, or 0.
func findWritableDescriptor(processID int, file fileIdentity) (flags int, err error) {
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	for _, descriptor := range descriptors {
		identity, err := identifyFile(fmt.Sprintf("/proc/%d/fd/%s", processID, descriptor.Name()))
		if errors.Is(err, os.ErrPermission) {
			return 0, err
		}
		if identity != file {
			continue
		}
		// An error means that the descriptor has just been closed.
		info, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%s", processID, descriptor.Name()))
		_, scanError := fmt.Sscanf(string(info), "pos: %d\nflags: %o", new(int64), &flags)
		if scanError == nil && flags&unix.O_ACCMODE != unix.O_RDONLY {
			return flags, nil
		}
	}
	return 0, err
}

func hasWritableMapping(processID int, file fileIdentity) (bool, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return false, err
	}
	mappings, err := process.ProcMaps()
	return slices.ContainsFunc(mappings, func(mapping *procfs.ProcMap) bool {
		return mapping.Perms.Shared && mapping.Perms.Write && file == fileIdentity{mapping.Dev, mapping.Inode}
	}), err
}
